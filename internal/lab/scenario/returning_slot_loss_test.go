package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func countServedSlots(network *simnet.Network, groups []topology.GroupID) (slotCount int) {
	for _, group := range groups {
		if leader := network.GetLeader(group); leader != nil {
			slotCount += leader.GetReplica().GetMoveProgress().OwnedSlotCount
		}
	}
	return slotCount
}

// After the loss the groups repeat every move. Those of served slots wait for minutes, until no attempt from before the loss is alive.
func TestReturningSlotsDelayNoReleasedSlotAfterALossOfAllGroups(t *testing.T) {
	t.Parallel()
	groups := []topology.GroupID{1, 2, 3}
	network, alice, bob, _ := startMissedCall(t)
	for _, slotOwners := range [][]topology.GroupID{{2, 3}, {3}, {1, 3}, {1}, {1, 2}} {
		network.Rebalance(slotOwners...)
		reloadLevels(network, topology.Lighthouse)
		require.True(t, network.RunUntil(network.HasFinishedMoves, 5*time.Minute))
	}
	for _, group := range groups {
		network.WipeGroup(group)
	}
	network.WaitUntil(network.IsReady)
	network.Run(30 * time.Second)
	require.False(t, network.HasFinishedMoves())
	require.Equal(t, topology.SlotCount, countServedSlots(network, groups))
	require.True(t, network.RunUntil(network.HasFinishedMoves, 5*time.Minute))
	bob.Wake()
	network.Register(alice, bob)
	requireRing(t, network, alice, bob)
}

func TestReturningSlotIsExportedAgainIfItsTargetLosesAllDisksAfterTheConfirmation(t *testing.T) {
	t.Parallel()
	network, alice, bob, _ := startMissedCall(t)
	// Group 1 cannot reach group 3, so it keeps serving the slot, and group 2 keeps its copy.
	cut := network.Separate(simnet.ToNodes(network.GetGroup(topology.Lighthouse, 3)...), simnet.ToNodes(network.GetGroup(topology.Lighthouse, 1)...))
	for _, group := range []topology.GroupID{1, 3, 2} {
		network.MoveIdentities(group, bob.Identity)
	}
	reloadLevels(network, topology.Lighthouse)
	network.WaitUntil(isServedBy(network, 1, bob))
	network.Run(20 * time.Second)
	require.True(t, isServedBy(network, 1, bob)())
	network.WipeGroup(1)
	cut.Heal()
	require.True(t, network.RunUntil(network.HasFinishedMoves, 5*time.Minute))
	bob.Wake()
	network.Register(alice, bob)
	requireRing(t, network, alice, bob)
}
