package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestRetransmissionWithinAHomeProbesNoUplink(t *testing.T) {
	regionalSpine, globalSpine := &peer{router: &topology.Router{Level: topology.Spine, Home: 1}}, &peer{router: &topology.Router{Level: topology.Spine}}
	set := peerSet{peers: []*peer{regionalSpine, globalSpine}, isInHomeRegion: true}
	regionalSpine.connected, globalSpine.connected = true, true
	const now = 1 << 40
	set.searchForFailures(now, regionalSpine)
	require.True(t, regionalSpine.probePending)
	require.False(t, globalSpine.probePending)
	set.searchForFailures(now, globalSpine)
	require.True(t, globalSpine.probePending, "a domestic retransmission must not use up the uplink's search")
}

func TestRetransmissionsProbeOnlyTheTransitLinksOfTheirGroupAndOnceBetweenRefreshes(t *testing.T) {
	var set peerSet
	set.setNeighbors(&topology.Router{Level: topology.Lighthouse}, []topology.Router{
		{ID: 1, Level: topology.Lighthouse, Group: 1, Home: 1},
		{ID: 2, Level: topology.Lighthouse, Group: 1, Home: 1},
		{ID: 3, Level: topology.Lighthouse, Group: 2, Home: 1},
		{ID: 4, Level: topology.Lighthouse, Group: 3},
	})
	probeCounts := map[topology.RouterID]int{}
	for index := range clock.Time(3) {
		for _, p := range set.peers {
			p.connected, p.probePending = true, false
		}
		set.searchForFailures(1<<40+index*clock.Time(timing.LinkSearchInterval), set.peers[0])
		for _, p := range set.peers {
			if p.probePending {
				probeCounts[p.router.ID]++
			}
		}
	}
	require.Equal(t, map[topology.RouterID]int{1: 1, 2: 1, 4: 3}, probeCounts)
}
