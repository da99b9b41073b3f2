package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// refreshTime lets every phone fetch a new directory and register again.
const refreshTime = 2*timing.KeepaliveInterval + timing.MoveRefreshWindow

func isMoveMessage(m *simnet.Message) bool {
	return m.GetHop() == simnet.LighthouseToLighthouse && m.Class == wire.ClassControl && m.From.Group != m.To.Group
}

// isServedBy returns the condition that the leader of group serves p's slot.
func isServedBy(network *simnet.Network, group topology.GroupID, p *simnet.Phone) func() bool {
	return func() bool {
		leader := network.GetLeader(group)
		return leader != nil && leader.GetReplica().GetMoveProgress().Move != 0 && !leader.GetReplica().HasMoved(&p.Identity.ID)
	}
}

func requireMessagesBothWays(t *testing.T, network *simnet.Network, call *simnet.Call) {
	t.Helper()
	for _, side := range sides {
		require.NoError(t, call.SendMessage(side, []byte("text")))
		network.Run(ringTarget)
		require.Len(t, call.TakeMessages(1-side), 1)
	}
}

func TestMoveKeepsBindingAndCallWithoutThePhonesKnowing(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	expected, _ := network.GetLeader(bob.Identity.Group).GetReplica().Lookup(&bob.Identity.ID)
	for range 2 {
		source, target := startMove(network, bob)
		network.WaitUntil(network.HasFinishedMoves)
		network.Run(time.Second)
		for index := range topology.LighthouseGroupSize {
			moved, _ := network.GetGroup(topology.Lighthouse, target)[index].GetReplica().Lookup(&bob.Identity.ID)
			require.Equal(t, expected, moved)
			erased, _ := network.GetGroup(topology.Lighthouse, source)[index].GetReplica().Lookup(&bob.Identity.ID)
			require.Zero(t, erased)
		}
		requireMessagesBothWays(t, network, call)
	}
	require.Equal(t, expected.Version, bob.Version)
	requireHangup(t, network, call, phone.SideCallee)
	requireRing(t, network, alice, bob)
}

func TestPhonesWithAnOldDirectoryRegisterAtTheNewGroup(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	carol := network.AddPhoneInGroup("carol", bob.Identity.Group)
	network.MoveIdentities(alice.Identity.Group, carol.Identity)
	startMove(network, bob)
	network.WaitUntil(network.HasFinishedMoves)
	bob.Roam(1)
	network.Register(carol)
	network.Run(time.Second)
	require.Equal(t, 2, countVersions(bob, bob.Version))
	requireRing(t, network, alice, bob)
	requireRing(t, network, bob, carol)
}

func TestPhonesWithANewDirectoryWorkBeforeTheMove(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	blocked := network.Drop(isMoveMessage)
	source, _ := startMove(network, bob)
	reloadLevels(network, topology.Levels[:]...)
	network.Run(refreshTime)
	require.True(t, isServedBy(network, source, bob)())
	require.Equal(t, []int{2, 2}, []int{countVersions(alice, alice.Version), countVersions(bob, bob.Version)}, "each phone registers once, moved or not")
	requireMessagesBothWays(t, network, call)
	requireHangup(t, network, call, phone.SideCaller)
	requireRing(t, network, alice, bob)
	blocked.Remove()
	network.WaitUntil(network.HasFinishedMoves)
	requireRing(t, network, bob, alice)
}

func TestMoveIsReversedBeforeTheRelease(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	blocked := network.Drop(isMoveMessage)
	startMove(network, bob)
	network.Run(time.Second)
	startMove(network, bob)
	blocked.Remove()
	network.WaitUntil(network.HasFinishedMoves)
	requireRing(t, network, alice, bob)
}

func TestDisplacedDeviceCannotCallThroughTheOldGroup(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	startMove(network, bob)
	network.WaitUntil(network.HasFinishedMoves)
	notices := network.Drop(simnet.To(bob), simnet.IsSignaling)
	network.Register(bob.AddDevice())
	network.Run(timing.MaxFrameLifetime)
	notices.Remove()
	call := bob.Call(alice)
	network.WaitUntil(bob.IsOffline)
	require.False(t, call.HasRung())
}

func TestSuspendedPhoneIsWokenAfterAMove(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, bob)
	startMove(network, bob)
	reloadLevels(network, topology.Levels[:]...)
	network.WaitUntil(network.HasFinishedMoves)
	network.Run(refreshTime)
	require.Len(t, network.Connect(alice, bob).Rings, 1)
	require.Zero(t, bob.CountEvents(phone.EventCallReport))
}

func TestFenceCoversTheInvitesOfTheOldGroup(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	invites := network.Hold(isInvite, simnet.AtHop(simnet.SpineToRelay))
	alice.Call(bob)
	network.WaitUntil(invites.HasMatched)
	_, target := startMove(network, bob)
	network.WaitUntil(isServedBy(network, target, bob))
	network.Register(bob.AddDevice())
	require.Greater(t, network.GetTime(), invites.Messages[0].Deadline)
}

// The registration arrives before the copy, between the copy and the release, and while the release awaits its commit.
func TestRegistrationAtEveryStepOfAMove(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for delay := time.Duration(0); delay < 50*time.Millisecond; delay += 2 * time.Millisecond {
		runCase(delay.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			request := network.Hold(isRegistration, simnet.AtHop(simnet.SpineToLighthouse))
			bob.Roam(1)
			network.WaitUntil(request.HasMatched)
			network.Conditions.SyncDelay = 10 * time.Millisecond
			_, target := startMove(network, bob)
			network.Run(delay)
			request.Release()
			network.WaitUntil(network.HasFinishedMoves, bob.IsRegistered)
			binding, _ := network.GetLeader(target).GetReplica().Lookup(&bob.Identity.ID)
			require.Equal(t, bob.Version, binding.Version)
			requireRing(t, network, alice, bob)
		})
	}
}

func TestFaultAtEveryStepOfAMove(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	// A move without faults has this many messages: queries, the copy and its receipt, the last chunk and the confirmation.
	const messageCount = 8
	for name, listVictims := range map[string]func(*simnet.Network, topology.GroupID) []*simnet.Router{
		"leader": func(n *simnet.Network, group topology.GroupID) []*simnet.Router {
			return []*simnet.Router{n.GetLeader(group)}
		},
		"group": func(n *simnet.Network, group topology.GroupID) []*simnet.Router {
			return n.GetGroup(topology.Lighthouse, group)
		},
	} {
		for index := range 2 * messageCount {
			step, isSource := 1+index/2, index%2 == 0
			runCase(fmt.Sprintf("%s/source=%t/message %d", name, isSource, step), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSeededPair(t, uint64(index))
				call := network.Connect(alice, bob)
				messages := network.Copy(isMoveMessage)
				source, group := startMove(network, bob)
				if isSource {
					group = source
				}
				victims := listVictims(network, group)
				network.WaitUntil(func() bool { return len(messages.Messages) >= step })
				for _, victim := range victims {
					victim.CutPower()
					network.Schedule(3*time.Second, victim.Restart)
				}
				if step%2 == 0 {
					victims[0].WipeDisk()
				}
				bob.Roam(1)
				network.WaitUntil(victims[0].IsReady, network.HasFinishedMoves, bob.IsRegistered)
				requireHangup(t, network, call, sides[step%2])
				requireRing(t, network, alice, bob)
			})
		}
	}
}

func TestGroupIsAddedAndAnotherSwitchedOffDuringACall(t *testing.T) {
	t.Parallel()
	shape := simnet.DefaultShape
	shape.LighthouseGroups = 1
	network := simnet.Start(t, simnet.Config{Shape: shape})
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	network.Run(time.Second)
	call := network.Connect(alice, bob)

	network.Rebalance(network.AddLighthouseGroup(), network.AddLighthouseGroup())
	reloadLevels(network, topology.Lighthouse)
	network.Run(15 * time.Second)
	require.True(t, isServedBy(network, 1, bob)(), "no spine has a link to the new groups")
	reloadLevels(network, topology.Levels[:]...)
	network.WaitUntil(network.HasFinishedMoves)
	requireMessagesBothWays(t, network, call)

	network.Run(timing.MoveDrainTime)
	for _, router := range network.GetGroup(topology.Lighthouse, 1) {
		router.CutPower()
	}
	requireMessagesBothWays(t, network, call)
	requireHangup(t, network, call, phone.SideCaller)
	requireRing(t, network, bob, alice)
}

func TestGroupRestoredFromBeforeAMoveStopsServingTheSlot(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	members := network.GetGroup(topology.Lighthouse, bob.Identity.Group)
	var backups []simnet.Disk
	for _, member := range members {
		backups = append(backups, member.SaveDisk())
	}
	source, _ := startMove(network, bob)
	network.WaitUntil(network.HasFinishedMoves)
	for index, member := range members {
		member.RestoreDisk(backups[index])
		member.Restart()
	}
	network.WaitUntil(network.IsReady, network.HasFinishedMoves)
	require.False(t, isServedBy(network, source, bob)())
	requireRing(t, network, alice, bob)
}

func TestGroupThatLosesItsDataAfterAMoveServesOnlyItsSlots(t *testing.T) {
	t.Parallel()
	for _, lostGroup := range []topology.GroupID{1, 2} {
		t.Run(fmt.Sprint("group ", lostGroup), func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{})
			alice, bob := network.AddPhoneInGroup("alice", 1), network.AddPhoneInGroup("bob", 1)
			network.Register(alice, bob)
			source, target := startMove(network, bob)
			network.WaitUntil(network.HasFinishedMoves)
			network.WipeGroup(lostGroup)
			network.WaitUntil(network.IsReady, network.HasFinishedMoves)
			require.False(t, isServedBy(network, source, bob)())
			require.True(t, isServedBy(network, target, bob)())
			alice.Roam(2)
			bob.Roam(2)
			network.Run(refreshTime)
			requireRing(t, network, alice, bob)
		})
	}
}
