package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestStarvedLeaderStaysIfItsFollowersAreUnfit(t *testing.T) {
	for name, applyFault := range map[string]func(g *testGroup, leader, first, second *testMember){
		"they reach fewer spine groups": func(g *testGroup, leader, first, _ *testMember) {
			// The fake network has only members, so the link to first serves as that to a spine.
			leader.election.group.spines = []topology.Router{g.routers[first.index]}
		},
		"their disks are too slow for a handover": func(g *testGroup, _, _, _ *testMember) {
			g.syncDelay = timing.MinElectionTimeout * 2 / 3
		},
		"their delay exceeds its encoding": func(_ *testGroup, _, first, second *testMember) {
			first.queueDelay = unfitDelay.getDuration() + time.Millisecond
			second.queueDelay = first.queueDelay
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, first, second := startRegisteredGroup(t)
			applyFault(g, leader, first, second)
			// A sync of the fake disk also completes later writes, so a shorter interval would hide its latency.
			g.runRegistrations(3*time.Second, time.Second)
			leader.stallDelay = starvedDelay
			g.runRegistrations(10*time.Second, time.Second)
			require.NotContains(t, leader.log.String(), "handing over")
			require.True(t, leader.IsLeader())
		})
	}
}

func TestFormerLeaderAdvertisesThePeakDelayOfItsTerm(t *testing.T) {
	g, leader, successor, starved := startRegisteredGroup(t)
	starved.stallDelay, leader.stallDelay = 10*starvedDelay, 5*starvedDelay
	g.runRegistrations(timing.LeaderStallConfirmationTime/2, 10*time.Millisecond)
	leader.stallDelay = starvedDelay
	g.waitUntil(successor.IsLeader)
	leader.stallDelay, successor.stallDelay = 0, 6*starvedDelay
	g.runRegistrations(10*time.Second, 100*time.Millisecond)
	require.NotContains(t, successor.log.String(), "handing over")
}
