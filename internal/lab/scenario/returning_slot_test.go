package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// slotRoutes lists the groups that a slot of group 2 visits. Group 3 is added.
var slotRoutes = [][]topology.GroupID{{1, 2}, {1, 3, 2}, {1, 2, 1, 2}}

// startMissedCall returns a suspended callee of group 2, with one missed call, in a network of three groups.
func startMissedCall(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone, call *simnet.Call) {
	t.Helper()
	network, alice, bob = startUncheckedPair(t)
	require.EqualValues(t, 2, bob.Identity.Group)
	network.AddLighthouseGroup()
	reloadLevels(network, topology.Levels[:]...)
	network.WaitUntil(network.IsReady)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	call = runShortAttempt(t, network, alice, bob)
	network.Run(time.Minute)
	return network, alice, bob, call
}

func TestGroupFromBeforeAMoveAndItsReversalKeepsItsRows(t *testing.T) {
	t.Parallel()
	for _, route := range slotRoutes {
		t.Run(fmt.Sprint(route), func(t *testing.T) {
			t.Parallel()
			network, _, bob, call := startMissedCall(t)
			members, expected := getLighthouses(network, bob), getBinding(network, bob)
			var backups []simnet.Disk
			for _, member := range members {
				backups = append(backups, member.SaveDisk())
			}
			for _, group := range route {
				network.MoveIdentities(group, bob.Identity)
				reloadLevels(network, topology.Lighthouse)
				network.WaitUntil(network.HasFinishedMoves)
			}
			for index, member := range members {
				member.RestoreDisk(backups[index])
			}
			applyToAll(members, (*simnet.Router).Restart)
			network.WaitUntil(network.IsReady, network.HasFinishedMoves)
			network.Run(10 * time.Second)
			binding := getBinding(network, bob)
			require.Equal(t, expected.Version, binding.Version, "the binding is erased")
			require.NotNil(t, binding.PushToken)
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

func TestSlotThatReturnsAtOnceBringsBackNoAcknowledgedRecord(t *testing.T) {
	t.Parallel()
	network, _, bob, call := startMissedCall(t)
	network.MoveIdentities(1, bob.Identity)
	reloadLevels(network, topology.Lighthouse)
	network.WaitUntil(isServedBy(network, 1, bob))
	blocked := network.Drop(isMoveMessage) // The source has yet to erase the slot.
	bob.Wake()
	requireMissedOnce(t, network, call)
	suspendPhone(t, network, bob)
	network.Run(5 * time.Minute)
	require.Equal(t, 1, network.GetLeader(2).GetReplica().GetInboxTotals().RecordCount)
	network.MoveIdentities(2, bob.Identity)
	reloadLevels(network, topology.Lighthouse)
	blocked.Remove()
	network.WaitUntil(network.HasFinishedMoves)
	require.Zero(t, network.CountRecords(bob.Identity))
}
