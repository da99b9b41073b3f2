package router

import (
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/linksetup"
)

// wallClock is the time for handle epochs, memberships and TURN credentials. It is the system's, unless most
// neighbors contradict that: what a router seals or denies at a wrong time outlasts the correction of its clock.
type wallClock struct {
	readSystemClock func() time.Time
	// bounds is nil until enough neighbors have stated their time.
	bounds atomic.Pointer[linksetup.ClockBounds]
	// majorityOrigin is the latest result of GetMedianOrigin, or nil.
	majorityOrigin atomic.Pointer[time.Time]
}

// compareNeighbors applies the latest announcements in clocks.
func (w *wallClock) compareNeighbors(clocks *linksetup.NeighborClocks, neighbors []topology.Router) {
	now := clock.Now()
	w.majorityOrigin.Store(new(clocks.GetMedianOrigin(neighbors, now, w.readSystemClock())))
	w.bounds.Store(clocks.GetBounds(neighbors, now))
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

// getCorrection returns zero unless systemTime is more than timing.MaxClockSkew outside the bounds.
func (w *wallClock) getCorrection(systemTime time.Time) time.Duration {
	bounds := w.bounds.Load()
	if bounds == nil {
		return 0
	}
	origin := systemTime.Add(-time.Duration(clock.Now()))
	if excess := origin.Sub(bounds.LatestOrigin); excess > timing.MaxClockSkew {
		return -excess
	}
	if deficit := bounds.EarliestOrigin.Sub(origin); deficit > timing.MaxClockSkew {
		return deficit
	}
	return 0
}
