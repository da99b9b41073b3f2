package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// startGroupWithDistantFollower returns a busy group in which only far is 45 ms away from the others.
func startGroupWithDistantFollower(t *testing.T) (g *testGroup, leader, near, far *testMember) {
	g = startTestGroup(t)
	leader, near, far = g.getRoles()
	near.distance, far.distance = 5*time.Millisecond, 45*time.Millisecond
	g.run(2 * timing.FrameLifetime)
	g.submitLogins(leader, 0, 40)
	return g, leader, near, far
}

// submitLogins submits one login in each timing.ProposalInterval.
func (g *testGroup) submitLogins(leader *testMember, firstNumber, count int) {
	for number := range count {
		require.True(g.t, leader.submit(g.buildRequest(firstNumber+number, 0, 1)))
		g.run(timing.ProposalInterval)
	}
}

func TestOnlyTheSpareFollowerSyncsLessOften(t *testing.T) {
	g, leader, near, far := startGroupWithDistantFollower(t)
	near.syncCount, far.syncCount = 0, 0
	g.submitLogins(leader, 100, 80)
	require.GreaterOrEqual(t, near.syncCount, 79)
	require.InDelta(t, int(80*timing.ProposalInterval/timing.SpareSyncInterval), far.syncCount, 2)
	require.Less(t, leader.leadership.registrar.commitLatency, far.distance)

	g.run(far.distance + timing.SpareSyncInterval + 2*(g.delay+g.jitter+g.syncDelay) + timing.ProposalInterval)
	require.Zero(t, far.disk.GetUnsyncedCount(), "the last entry must become durable without a later one")
}

func TestSpareFollowerSyncsAtOnceWhenCommitsNeedIt(t *testing.T) {
	for name, injectFault := range map[string]func(leader, near *testMember){
		"crashed follower":        func(_, near *testMember) { near.crash() },
		"stalled follower's disk": func(_, near *testMember) { near.isDiskStalled = true },
		"stalled leader's disk":   func(leader, _ *testMember) { leader.isDiskStalled = true },
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, near, far := startGroupWithDistantFollower(t)
			require.True(t, leader.getPeer(far).isSpare)
			injectFault(leader, near)
			roundTrip := 2*(far.distance+g.delay+g.jitter) + g.syncDelay
			for number := range 40 {
				g.submitLogins(leader, 100+number, 1)
				limit := roundTrip
				if number < 12 {
					limit += timing.SpareSyncInterval
				}
				require.LessOrEqual(t, leader.leadership.registrar.getCommitLatency(leader.readClock()), limit+time.Millisecond, "login %d", number)
			}
		})
	}
}
