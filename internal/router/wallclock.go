package router

import (
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/linksetup"
)

// wallClock is the time for memberships, TURN credentials and the key clock. It is the system's, unless most
// neighbors contradict that: what a router issues or denies at a wrong time outlasts the correction of its clock.
type wallClock struct {
	readSystemClock func() time.Time
	// bounds is nil until enough neighbors have stated their time.
	bounds atomic.Pointer[linksetup.ClockBounds]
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

// getOrigin returns the wall time at clock.Time zero of a clock that now shows wallTime.
func getOrigin(wallTime time.Time) time.Time {
	return wallTime.Round(0).Add(-time.Duration(clock.Now()))
}

// compareNeighbors applies the latest announcements in clocks.
func (w *wallClock) compareNeighbors(clocks *linksetup.NeighborClocks, neighbors []topology.Router) {
	now := clock.Now()
	w.majorityOrigin.Store(new(clocks.GetMedianOrigin(neighbors, now, w.readSystemClock())))
	bounds, systemOrigin := clocks.GetBounds(neighbors, now), getOrigin(w.readSystemClock())
	if offset := getOffsetToBounds(bounds, systemOrigin); offset != 0 {
		w.lastCorrection.Store(&clockCorrection{systemOrigin, offset})
	} else if last := w.lastCorrection.Load(); last != nil {
		corrected := systemOrigin.Add(last.offset)
		if !linksetup.IsWithinSkew(systemOrigin, last.systemOrigin) || getOffsetToBounds(bounds, corrected) != 0 ||
			clocks.CountSupporters(neighbors, now, systemOrigin) > clocks.CountSupporters(neighbors, now, corrected) {
			w.lastCorrection.Store(nil)
		}
	}
	w.bounds.Store(bounds)
}

// readMajorityTime returns the median of the system clock and the announced ones. Unlike readTime, it also corrects
// small errors, and does not wait for absent neighbors.
func (w *wallClock) readMajorityTime() time.Time {
	if origin := w.majorityOrigin.Load(); origin != nil {
		return origin.Add(time.Duration(clock.Now()))
	}
	return w.readSystemClock()
}

func (w *wallClock) readTime() time.Time {
	systemTime := w.readSystemClock()
	return systemTime.Add(w.getCorrection(systemTime))
}

// getCorrection returns what readTime adds to systemTime.
func (w *wallClock) getCorrection(systemTime time.Time) time.Duration {
	origin := getOrigin(systemTime)
	offset := getOffsetToBounds(w.bounds.Load(), origin)
	if last := w.lastCorrection.Load(); offset == 0 && last != nil && linksetup.IsWithinSkew(origin, last.systemOrigin) {
		return last.offset
	}
	return offset
}

// getOffsetToBounds returns zero unless origin is more than timing.MaxClockSkew outside bounds, which may be nil.
func getOffsetToBounds(bounds *linksetup.ClockBounds, origin time.Time) time.Duration {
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
