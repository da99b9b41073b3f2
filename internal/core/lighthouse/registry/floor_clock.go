package registry

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// floorClock is the source of version floors. See journal/bugs/two-wrong-clocks-lower-version-floor.md.
type floorClock struct {
	readTime func() time.Time
	// isMajority is false if readTime is the local wall clock, whose steps must not replace the floor.
	isMajority bool
	// origin is the wall time at clock.Time zero by which the floor was last replaced.
	origin time.Time
}

// SetMajorityClock derives version floors from readTime, the wall time of most connected routers, instead of the local
// wall clock. It must precede the first Advance.
func (r *Replica) SetMajorityClock(readTime func() time.Time) {
	r.group.floorClock = floorClock{readTime: readTime, isMajority: true}
}

// correctVersionFloor replaces a floor whose clock the majority now contradicts. The floor may fall, because one from a
// fast clock would outrank the takeovers after a later loss of data. The current time follows every earlier loss.
func (r *Replica) correctVersionFloor(now clock.Time) {
	g := r.group
	if !g.floorClock.isMajority {
		return
	}
	wallTime := g.floorClock.readTime().Round(0) // Sub would otherwise compare monotonic readings.
	origin := wallTime.Add(-time.Duration(now))
	if origin.Sub(g.floorClock.origin).Abs() <= timing.VersionFloorTolerance {
		return
	}
	g.floorClock.origin, g.versionFloor = origin, getVersionFloor(wallTime)
	g.epochs.RepeatAnnouncements()
	for _, peer := range g.peers {
		peer.requestHello(false)
	}
	r.scheduler.hasWork = true
}
