// Package walltime is a router's policy for the time of day: which neighbors vote on it, when they correct the system clock, and when they
// only dispute it. Deadlines use package clock, and never the time of day.
package walltime

import (
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Clock is the time for memberships, TURN credentials and the key clock. It is the system's, unless most
// neighbors contradict that: what a router issues or denies at a wrong time outlasts the correction of its clock.
type Clock struct {
	ReadSystemClock func() time.Time
	// bounds is nil until enough neighbors have stated their time.
	bounds atomic.Pointer[Bounds]
	// majorityOrigin is the latest result of GetMedianOrigin, or nil.
	majorityOrigin atomic.Pointer[time.Time]
	// lastCorrection outlasts the majority that caused it, or is nil.
	lastCorrection atomic.Pointer[clockCorrection]
}

// clockCorrection is the offset that a majority has shown for the system clock with systemOrigin. A step of that clock voids it.
type clockCorrection struct {
	systemOrigin time.Time
	offset       time.Duration
}

// getOrigin returns the wall time at clock.Time zero of a clock that shows wallTime at now.
func getOrigin(wallTime time.Time, now clock.Time) time.Time {
	return wallTime.Round(0).Add(-time.Duration(now))
}

// CompareNeighbors applies the latest announcements in clocks.
func (c *Clock) CompareNeighbors(clocks *NeighborClocks, neighbors []topology.Router) {
	now := clock.Now()
	c.majorityOrigin.Store(new(clocks.GetMedianOrigin(neighbors, now, c.ReadSystemClock())))
	bounds, systemOrigin := clocks.GetBounds(neighbors, now), getOrigin(c.ReadSystemClock(), now)
	if offset := getOffsetToBounds(bounds, systemOrigin); offset != 0 {
		c.lastCorrection.Store(&clockCorrection{systemOrigin, offset})
	} else if last := c.lastCorrection.Load(); last != nil {
		corrected := systemOrigin.Add(last.offset)
		if !isWithinSkew(systemOrigin, last.systemOrigin) || getOffsetToBounds(bounds, corrected) != 0 ||
			clocks.CountSupporters(neighbors, now, systemOrigin) > clocks.CountSupporters(neighbors, now, corrected) {
			c.lastCorrection.Store(nil)
		}
	}
	c.bounds.Store(bounds)
}

// ReadMajorityTime returns the median of the system clock and the announced ones. Unlike ReadTime, it also corrects
// small errors, and does not wait for absent neighbors.
func (c *Clock) ReadMajorityTime(now clock.Time) time.Time {
	if origin := c.majorityOrigin.Load(); origin != nil {
		return origin.Add(time.Duration(now))
	}
	return c.ReadSystemClock()
}

// ReadTime returns the system's time, corrected if most neighbors contradict it.
func (c *Clock) ReadTime() time.Time { return c.ReadTimeAt(clock.Now()) }

// ReadTimeAt is ReadTime for an event loop that has just read now. It makes no system call.
func (c *Clock) ReadTimeAt(now clock.Time) time.Time {
	systemTime := c.ReadSystemClock()
	return systemTime.Add(c.getCorrection(getOrigin(systemTime, now)))
}

// getCorrection returns what ReadTime adds to a system clock with origin.
func (c *Clock) getCorrection(origin time.Time) time.Duration {
	offset := getOffsetToBounds(c.bounds.Load(), origin)
	if last := c.lastCorrection.Load(); offset == 0 && last != nil && isWithinSkew(origin, last.systemOrigin) {
		return last.offset
	}
	return offset
}

// getOffsetToBounds returns zero unless origin is more than timing.MaxClockSkew outside bounds, which may be nil.
func getOffsetToBounds(bounds *Bounds, origin time.Time) time.Duration {
	if bounds == nil {
		return 0
	}
	if excess := origin.Sub(bounds.LatestOrigin); excess > timing.MaxClockSkew {
		return -excess
	}
	if deficit := bounds.EarliestOrigin.Sub(origin); deficit > timing.MaxClockSkew {
		return deficit
	}
	return 0
}
