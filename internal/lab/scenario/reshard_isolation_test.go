package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// startFourGroups returns a network with four lighthouse groups, in which alice belongs to group 1 and bob to group 2.
func startFourGroups(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	config := simnet.Config{Shape: simnet.DefaultShape}
	config.Shape.LighthouseGroups = 4
	network = simnet.Start(t, config)
	oracle.Attach(network)
	alice, bob = network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	network.Run(time.Second)
	return network, alice, bob
}

func moveToGroup(network *simnet.Network, target topology.GroupID, p *simnet.Phone) {
	network.MoveIdentities(target, p.Identity)
	reloadLevels(network, topology.Lighthouse)
}

// involvesGroup selects the frames between group and another lighthouse group.
func involvesGroup(group topology.GroupID) simnet.Filter {
	return func(m *simnet.Message) bool {
		return m.GetHop() == simnet.LighthouseToLighthouse && (m.From.Group == group) != (m.To.Group == group)
	}
}

func TestUnknownCalleeReachesOnlyTheGroupsOfItsSlot(t *testing.T) {
	t.Parallel()
	network, alice, bob := startFourGroups(t)
	carol := network.AddPhoneInGroup("carol", 1)
	network.Register(carol)
	unmoved, moved := network.AddPhoneInGroup("unmoved", 2), network.AddPhoneInGroup("moved", 2)
	network.MoveIdentities(3, moved.Identity)
	moveToGroup(network, 3, bob)
	network.WaitUntil(network.HasFinishedMoves)
	atTarget, atThird := network.Copy(involvesGroup(3), simnet.IsSignaling), network.Copy(involvesGroup(4))
	alice.Call(unmoved)
	network.Run(ringTarget)
	require.Empty(t, atTarget.Messages)
	carol.Call(moved)
	network.Run(ringTarget)
	require.True(t, slices.ContainsFunc(atTarget.Messages, func(m *simnet.Message) bool { return m.Class == wire.ClassInvite }))
	require.Empty(t, atThird.Messages)
}

func TestThirdGroupTakesNoPartInAMove(t *testing.T) {
	t.Parallel()
	network, alice, bob := startFourGroups(t)
	call := network.Connect(alice, bob)
	atThird := network.Copy(involvesGroup(4))
	moveToGroup(network, 3, bob)
	network.WaitUntil(network.HasFinishedMoves)
	requireMessagesBothWays(t, network, call)
	require.Empty(t, atThird.Messages)
}

// Group 4 is the source of another move to the same target.
func TestMoveFinishesWhileAThirdGroupHasNoQuorum(t *testing.T) {
	t.Parallel()
	network, alice, bob := startFourGroups(t)
	carol := network.AddPhoneInGroup("carol", 4)
	network.MoveIdentities(3, carol.Identity, bob.Identity)
	for _, member := range network.GetGroup(topology.Lighthouse, 4)[1:] {
		member.CutPower()
	}
	reloadLevels(network, topology.Lighthouse)
	network.WaitUntil(isServedBy(network, 3, bob))
	requireRing(t, network, alice, bob)
}

func TestTargetRefusesRowsFromAThirdGroup(t *testing.T) {
	t.Parallel()
	network, _, bob := startFourGroups(t)
	fromSource := network.Drop(isMoveMessage, func(m *simnet.Message) bool { return m.From.Group == 2 && m.To.Group == 3 })
	network.Drop(isMoveMessage, involvesGroup(4))
	moveToGroup(network, 3, bob)
	network.Run(time.Second)
	replica := network.GetLeader(3).GetReplica()
	replayAs := func(group topology.GroupID) uint64 {
		sender := topology.Router{ID: network.GetLeader(group).ID, Level: topology.Lighthouse, Group: group}
		for _, message := range fromSource.Messages {
			replica.HandleMoveFrame(replica.GetLeaseStart(), node.Frame{From: &sender, Payload: message.Data})
		}
		network.Run(2 * time.Second)
		binding, _ := replica.Lookup(&bob.Identity.ID)
		return binding.Version
	}
	require.Zero(t, replayAs(4))
	require.Equal(t, bob.Version, replayAs(2))
}

func TestWipedSourceRefersTheHangupsOfItsFormerPhones(t *testing.T) {
	t.Parallel()
	for _, side := range sides {
		t.Run(sideNames[side], func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startFourGroups(t)
			call := network.Connect(alice, bob)
			moveToGroup(network, 3, bob)
			network.WaitUntil(network.HasFinishedMoves)
			network.WipeGroup(2)
			network.WaitUntil(network.IsReady)
			network.Run(time.Second)
			requireMessagesBothWays(t, network, call)
			requireHangup(t, network, call, side)
		})
	}
}

// Each group finds all moves in its view before the first has started.
func TestOverlappingMovesRunInOrder(t *testing.T) {
	t.Parallel()
	for _, targets := range [][]topology.GroupID{{3, 4}, {3, 2}, {3, 4, 2, 3}} {
		t.Run(fmt.Sprint(targets), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startFourGroups(t)
			call := network.Connect(alice, bob)
			for _, target := range targets {
				network.MoveIdentities(target, bob.Identity)
			}
			reloadLevels(network, topology.Lighthouse)
			network.WaitUntil(network.HasFinishedMoves)
			for group := topology.GroupID(1); group <= 4; group++ {
				require.Equal(t, group == bob.Identity.Group, isServedBy(network, group, bob)())
			}
			requireHangup(t, network, call, phone.SideCaller)
			requireRing(t, network, alice, bob)
		})
	}
}

func TestWipedFormerOwnerNeverServesTheSlotAgain(t *testing.T) {
	t.Parallel()
	network, alice, bob := startFourGroups(t)
	for _, target := range []topology.GroupID{3, 4} {
		moveToGroup(network, target, bob)
		network.WaitUntil(network.HasFinishedMoves)
	}
	network.WipeGroup(3)
	require.False(t, network.RunUntil(isServedBy(network, 3, bob), time.Minute))
	require.True(t, network.HasFinishedMoves())
	requireRing(t, network, alice, bob)
}

func TestTargetThatIsWipedBeforeTheLastChunkGetsTheRowsAgain(t *testing.T) {
	t.Parallel()
	network, alice, bob := startFourGroups(t)
	moveToGroup(network, 3, bob)
	network.WaitUntil(func() bool { return !isServedBy(network, 2, bob)() })
	network.WipeGroup(3)
	network.WaitUntil(isServedBy(network, 3, bob))
	binding, _ := network.GetLeader(3).GetReplica().Lookup(&bob.Identity.ID)
	require.Equal(t, bob.Version, binding.Version)
	requireRing(t, network, alice, bob)
}
