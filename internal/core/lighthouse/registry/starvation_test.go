package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func starveMembers(members ...*testMember) {
	for _, m := range members {
		m.isStalling, m.queueDelay = true, 150*time.Millisecond
	}
}

func TestStarvedLeaderHandsOverToTheMemberWithCPUTime(t *testing.T) {
	g, leader, starved, idle := startRegisteredGroup(t)
	starveMembers(leader, starved)
	require.Less(t, g.waitUntil(idle.IsLeader), timing.LeaderStarvationTimeout+2*timing.LeaseRenewalInterval)
	g.run(time.Minute)
	require.Equal(t, leader.election.term, idle.election.term)
	require.True(t, idle.IsLeader())
}

func TestLeaderStaysIfNoSuccessorWouldBeFaster(t *testing.T) {
	for name, runLoad := range map[string]func(g *testGroup, leader *testMember){
		"all members are starved": func(g *testGroup, _ *testMember) {
			starveMembers(g.members...)
			g.run(time.Minute)
		},
		"the starvation is brief": func(g *testGroup, leader *testMember) {
			for range 10 {
				starveMembers(leader)
				g.run(timing.LeaderStarvationTimeout / 2)
				leader.isStalling, leader.queueDelay = false, 0
				g.run(2 * timing.LeaseRenewalInterval)
			}
		},
		"its registrations cause the delay": func(g *testGroup, leader *testMember) {
			starveMembers(leader)
			for number := range 10_000 {
				leader.submit(g.buildRequest(2+number, 0, 1))
				g.run(time.Millisecond)
			}
		},
		"its calls cause the delay": func(g *testGroup, leader *testMember) {
			starveMembers(leader)
			for number := range 10_000 {
				leader.propose(1, buildChange(inbox.Acknowledge, number%100, 0))
				g.run(time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, _, _ := startRegisteredGroup(t)
			term := leader.election.term
			runLoad(g, leader)
			require.Equal(t, term, leader.election.term)
		})
	}
}
