package lighthouse

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// NeighborClockReader returns a neighbor's wall time at the local clock.Time zero, by the announcement that arrived at
// sampleTime. origin is zero if there was none.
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
	earliestOrigin time.Time
	updateTime     clock.Time
	// origins is a buffer.
	origins []time.Time
}

// listClockOrigins returns the sorted origins that were announced on the current links, or nil if they are fewer than quorum.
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
	if len(c.origins) < quorum {
		return nil, quorum
	}
	slices.SortFunc(c.origins, time.Time.Compare)
	return c.origins, quorum
}

func (l *Lighthouse) advanceNeighborClocks(now clock.Time) {
	if c := &l.heldInvites.neighborClocks; now.Sub(c.updateTime) >= timing.LinkRedialInterval {
		c.updateTime = now
		if origins, quorum := l.listClockOrigins(); origins != nil {
			c.earliestOrigin = origins[len(origins)-quorum]
		}
	}
}

// getStartWallTime returns the value for heldInvite.startWallTime.
func (c *neighborClocks) getStartWallTime(header *recentDelivery) uint32 {
	if c.earliestOrigin.IsZero() || header.confirmationTime == neverConfirmed {
		return 0
	}
	return uint32(c.earliestOrigin.Add(header.sendTime.Sub(0) - header.delivery.Age).Unix())
}

// findWallClockAge returns an upper bound on the age of invite. It takes the latest clock, because most neighbors may have stopped
// with this router.
func (l *Lighthouse) findWallClockAge(now clock.Time, invite *heldInvite) (age time.Duration, isFound bool) {
	origins, _ := l.listClockOrigins()
	if origins == nil || invite.startWallTime == 0 {
		return 0, false
	}
	return origins[len(origins)-1].Add(now.Sub(0) + timing.AnnouncedClockLag).Sub(time.Unix(int64(invite.startWallTime), 0)), true
}
