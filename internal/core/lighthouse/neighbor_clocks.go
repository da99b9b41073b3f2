package lighthouse

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// NeighborClockReader returns a neighbor's wall time at the local clock.Time zero, by the announcement that arrived at
// sampleTime. origin is zero if there was none. For this router's ID, it reads the clock that this router announces.
type NeighborClockReader func(neighbor topology.RouterID) (origin time.Time, sampleTime clock.Time)

// SetNeighborClockReader lets the lighthouse date a held invite whose age no links can confirm.
func (l *Lighthouse) SetNeighborClockReader(readClock NeighborClockReader) {
	l.heldInvites.neighborClocks.readClock = readClock
}

// neighborClocks dates held invites by the wall clocks of a majority of the neighbors. Unlike their links, those outlast a reboot.
// See journal/bug-unconfirmed-age-needs-suspension-record.md.
type neighborClocks struct {
	readClock NeighborClockReader
	// earliestOrigin is no later than the origins of the last majority, or zero. A stop of the local clock since then makes it earlier still.
	// Until hasHeardMajority is set, it is the earliest origin of this router and its connected neighbors.
	earliestOrigin   time.Time
	hasHeardMajority bool
	updateTime       clock.Time
	// originMaxima lists the samples that no later one has reached, the oldest first.
	originMaxima []originSample
	// origins is a buffer.
	origins []time.Time
}

// originSample is the origin of a connected neighbor's clock at sampleTime.
type originSample struct {
	origin     time.Time
	sampleTime clock.Time
}

// recordOrigin keeps origin in originMaxima until a later sample reaches it, or no invite from before now can be held.
func (c *neighborClocks) recordOrigin(now clock.Time, origin time.Time) {
	c.originMaxima = append(slices.DeleteFunc(c.originMaxima, func(sample originSample) bool {
		return !sample.origin.After(origin) || now.Sub(sample.sampleTime) > timing.InviteHoldTime+timing.DeferredHoldTime
	}), originSample{origin, now})
}

// listClockOrigins returns the sorted origins that were announced on the current links, and the size of a majority.
func (l *Lighthouse) listClockOrigins() (origins []time.Time, quorum int) {
	c := &l.heldInvites.neighborClocks
	c.origins, quorum = c.origins[:0], len(l.view.Neighbors)/2+1
	for index := 0; c.readClock != nil && index < len(l.view.Neighbors); index++ {
		id := l.view.Neighbors[index].ID
		origin, sampleTime := c.readClock(id)
		if peer := l.Network.GetPeer(id); peer.Connected && !origin.IsZero() && sampleTime >= peer.StartTime {
			c.origins = append(c.origins, origin)
		}
	}
	slices.SortFunc(c.origins, time.Time.Compare)
	return c.origins, quorum
}

func (l *Lighthouse) advanceNeighborClocks(now clock.Time) {
	if c := &l.heldInvites.neighborClocks; now.Sub(c.updateTime) >= timing.LinkRedialInterval {
		c.updateTime = now
		origins, quorum := l.listClockOrigins()
		if len(origins) > 0 {
			c.recordOrigin(now, origins[len(origins)-1])
		}
		if len(origins) >= quorum {
			c.earliestOrigin, c.hasHeardMajority = origins[len(origins)-quorum], true
		} else if len(origins) > 0 && !c.hasHeardMajority {
			localOrigin, _ := c.readClock(l.view.Self.ID)
			c.earliestOrigin = slices.MinFunc([]time.Time{origins[0], localOrigin}, time.Time.Compare)
		}
	}
}

// getStartWallTime returns the value for heldInvite.startWallTime.
func (c *neighborClocks) getStartWallTime(header *recentDelivery) uint32 {
	if c.earliestOrigin.IsZero() || header.confirmationTime == neverConfirmed {
		return 0
	}
	return uint32(c.earliestOrigin.Add(header.sendTime.Sub(0) - header.delivery.Age - header.getLifetimeExtension()).Unix())
}

// findWallClockAge returns an upper bound on the age of invite. It takes the latest origin since the attempt's start, because most
// neighbors may have stopped with this router, and the others may have stopped or disconnected since. The local wall clock counts too,
// because all neighbors may have stopped before one of them sent the invite's copy.
func (l *Lighthouse) findWallClockAge(now clock.Time, invite *heldInvite) (age time.Duration, isFound bool) {
	origins, quorum := l.listClockOrigins()
	if len(origins) < quorum || invite.startWallTime == 0 {
		return 0, false
	}
	origin, startTime := origins[len(origins)-1], invite.header.sendTime.Add(-invite.header.delivery.Age)
	if localOrigin, _ := l.heldInvites.neighborClocks.readClock(l.view.Self.ID); localOrigin.After(origin) {
		origin = localOrigin
	}
	for _, sample := range l.heldInvites.neighborClocks.originMaxima {
		if sample.sampleTime >= startTime && sample.origin.After(origin) {
			origin = sample.origin
		}
	}
	return origin.Add(now.Sub(0) + timing.AnnouncedClockLag).Sub(time.Unix(int64(invite.startWallTime), 0)), true
}

// isWithinHoldTimeByMajority reports whether the clocks of a majority of the neighbors give invite a plausible age. That majority
// may have stopped with this router, so the callee's clock must agree.
func (l *Lighthouse) isWithinHoldTimeByMajority(now clock.Time, invite *heldInvite) bool {
	origins, quorum := l.listClockOrigins()
	return invite.startWallTime != 0 && len(slices.DeleteFunc(origins, func(origin time.Time) bool {
		return !signaling.IsWithinHoldTime(invite.startWallTime, origin.Add(now.Sub(0)))
	})) >= quorum
}
