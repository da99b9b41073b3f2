package registry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *testMember) reportsReady() bool { return m.hasLease() && !m.IsDemotionEnding() }

func (g *testGroup) areAllReady() bool {
	return !slices.ContainsFunc(g.members, func(m *testMember) bool { return !m.reportsReady() })
}

// returnToWitness reconnects a demoted member to the leader only, so that the follower keeps its demotion.
func returnToWitness(t *testing.T, index int) (g *testGroup, returned, witness, third *testMember) {
	t.Helper()
	g, returned, witness, third = demoteMember(t, index)
	g.waitUntil(func() bool { return witness.IsLeader() || third.IsLeader() })
	if third.IsLeader() {
		witness, third = third, witness
	}
	require.True(t, witness.reportsReady() && third.reportsReady(), "two members are ready while the demoted one is absent")
	g.isBlocked[returned.index][witness.index], g.isBlocked[witness.index][returned.index] = false, false
	g.updateLinks()
	g.waitUntil(returned.hasLease)
	return g, returned, witness, third
}

func TestReturnedMemberIsNotReadyWhileOnePeerDemotesIt(t *testing.T) {
	for index := range memberCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			g, returned, _, third := returnToWitness(t, index)
			for range 100 {
				require.NotNil(t, third.demotion.demoted)
				require.False(t, returned.reportsReady())
				g.run(100 * time.Millisecond)
			}
			g.heal()
			require.Less(t, g.waitUntil(g.areAllReady), 3*time.Second)
		})
	}
}

func TestReturnedMemberIsReadyIfTheDemotingPeerHasCrashed(t *testing.T) {
	g, returned, _, third := returnToWitness(t, 0)
	third.crash()
	require.Less(t, g.waitUntil(returned.reportsReady), 3*time.Second)
}

func TestGroupSurvivesAnyCrashOnceAllMembersAreReady(t *testing.T) {
	for index := range memberCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			g, _, _, _ := returnToWitness(t, 0)
			g.heal()
			g.waitUntil(g.areAllReady)
			g.members[index].crash()
			g.run(10 * time.Second)
			require.True(t, g.hasLeader())
		})
	}
}
