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
	invite := heldInvite{startWallTime: f.heldInvites.neighborClocks.getStartWallTime(&recentDelivery{sendTime: f.now, deadline: f.now.Add(timing.CoreLifetime)})}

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

func TestWallClockAgeKeepsAStopThatANeighborHasShown(t *testing.T) {
	for name, isDisconnected := range map[string]bool{"its link closes": true, "its clock stops too": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			offsets, neighbor := map[topology.RouterID]time.Duration{}, f.view.Neighbors[0].ID
			f.SetNeighborClockReader(func(id topology.RouterID) (time.Time, clock.Time) { return f.wallTime.Add(offsets[id]), f.now })
			holdInvite := func() *heldInvite {
				f.now = f.now.Add(time.Second)
				f.advanceNeighborClocks(f.now)
				header := recentDelivery{sendTime: f.now, deadline: f.now.Add(timing.CoreLifetime)}
				return &heldInvite{header: header, startWallTime: f.heldInvites.neighborClocks.getStartWallTime(&header)}
			}
			earlierInvite := holdInvite()
			offsets[neighbor] = time.Minute
			holdInvite()
			if isDisconnected {
				peer := f.network.Peers[neighbor]
				peer.Connected = false
				f.network.Peers[neighbor] = peer
			} else {
				offsets[neighbor] = 0
			}
			laterInvite := holdInvite()

			for invite, expectedAge := range map[*heldInvite]time.Duration{earlierInvite: time.Minute + 2*time.Second, laterInvite: 0} {
				age, isFound := f.findWallClockAge(f.now, invite)
				require.True(t, isFound)
				require.InDelta(t, expectedAge+timing.AnnouncedClockLag, age, float64(time.Second))
			}
		})
	}
}

func TestWallClockAgeIncludesAStopOfAllNeighbors(t *testing.T) {
	f := newFixture(t)
	offsets := map[topology.RouterID]time.Duration{f.view.Self.ID: time.Minute}
	f.SetNeighborClockReader(func(id topology.RouterID) (time.Time, clock.Time) { return f.wallTime.Add(offsets[id]), f.now })
	copiedInvite := heldInvite{startWallTime: uint32(f.wallTime.Add(f.now.Sub(0)).Unix())}
	age, isFound := f.findWallClockAge(f.now, &copiedInvite)
	require.True(t, isFound)
	require.InDelta(t, time.Minute+timing.AnnouncedClockLag, age, float64(time.Second))
}
