package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestWallClockAgeIncludesAStopThatOneNeighborShows(t *testing.T) {
	f := newFixture(t)
	offsets, sampleTime := map[topology.RouterID]time.Duration{}, f.now
	f.SetNeighborClockReader(func(id topology.RouterID) (time.Time, clock.Time) { return f.wallTime.Add(offsets[id]), sampleTime })
	f.advanceNeighborClocks(f.now.Add(timing.LinkRedialInterval))
	invite := heldInvite{startWallTime: f.heldInvites.neighborClocks.getStartWallTime(&recentDelivery{sendTime: f.now})}

	offsets[f.view.Neighbors[0].ID] = time.Minute
	age, isFound := f.findWallClockAge(f.now, &invite)
	require.True(t, isFound)
	require.InDelta(t, time.Minute+timing.AnnouncedClockLag, age, float64(time.Second))

	for _, neighbor := range f.view.Neighbors[:2] {
		peer := f.network.Peers[neighbor.ID]
		peer.StartTime = sampleTime + 1
		f.network.Peers[neighbor.ID] = peer
	}
	_, isFound = f.findWallClockAge(f.now, &invite)
	require.False(t, isFound, "announcements from earlier links count toward the majority")
}
