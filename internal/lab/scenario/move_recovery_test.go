package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestLoginAfterALossOfDataAndAMoveStands(t *testing.T) {
	t.Parallel()
	network, alice, holder, displaced := startDisplacedPair(t)
	// After this, the version of displaced is above the floor of the other group, which has not restarted.
	wipeGroupOf(network, displaced)
	displaced = holder.AddDevice()
	network.Register(displaced)
	suspendPhone(t, network, displaced)
	network.Run(timing.MaxFrameLifetime)
	wipeGroupOf(network, displaced)
	startMove(network, displaced)
	network.WaitUntil(network.HasFinishedMoves)
	holder = displaced.AddDevice()
	network.Register(holder)
	require.Greater(t, holder.Version, displaced.Version)
	displaced.Wake()
	network.WaitUntil(displaced.IsOffline)
	requireRing(t, network, alice, holder)
}

func TestVersionFloorOfAMovedSlotToleratesAWrongClockAtTheTargetLeader(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-4 * time.Minute, 4 * time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			network, _, bob := startPair(t)
			network.Run(time.Minute)
			startFloor := network.GetLeader(bob.Identity.Group).GetReplica().GetVersionFloor(&bob.Identity.ID)
			network.GetLeader(3 - bob.Identity.Group).WallClockOffset = offset
			_, target := startMove(network, bob)
			network.WaitUntil(network.HasFinishedMoves)
			floor := network.GetLeader(target).GetReplica().GetVersionFloor(&bob.Identity.ID)
			floorTime := time.Duration((floor-startFloor)/signaling.DeviceVersionGap) * time.Second
			require.GreaterOrEqual(t, floorTime, time.Minute)
			require.LessOrEqual(t, floorTime, network.GetTime())
		})
	}
}

func TestAttemptThatRangBeforeALossOfDataAndAMoveDoesNotRingAgain(t *testing.T) {
	t.Parallel()
	network, alice, displaced, holder := startDisplacedPair(t)
	dropResponses(network, holder)
	call := startCall(t, alice, holder, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(call.HasRung)
	wipeGroupAndTombstones(network, holder)
	startMove(network, holder)
	network.WaitUntil(network.HasFinishedMoves)
	displaced.Wake()
	network.WaitUntil(displaced.IsRegistered, call.HasOutcome)
	require.Equal(t, []string{holder.Name}, getRingNames(call))
}

func TestFirstInviteAfterAMovePushesASuspendedPhone(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, bob)
	startMove(network, bob)
	network.WaitUntil(network.HasFinishedMoves)
	alice.Call(bob)
	network.Run(time.Second)
	require.Equal(t, 1, bob.PushCount)
}

func cutRouterLink(network *simnet.Network, first, second *simnet.Router) {
	network.Block([]simnet.Node{first}, []simnet.Node{second})
	network.Block([]simnet.Node{second}, []simnet.Node{first})
	network.Run(15 * time.Second)
}

func TestMoveEndsWhileTheTargetLeaderLacksOneSpine(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	cutRouterLink(network, network.GetLeader(3-bob.Identity.Group), network.GetLevel(topology.Spine)[0])
	startMove(network, bob)
	network.WaitUntil(network.HasFinishedMoves)
	requireRing(t, network, alice, bob)
}

func TestMoveEndsWhileTheLeadersHaveNoLink(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, messageCount := range []int{0, 1, 2, 3, 4, 5, 6, 7} {
		runCase(fmt.Sprint("cut after message ", messageCount), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			messages := network.Copy(isMoveMessage)
			first, second := network.GetLeader(1), network.GetLeader(2)
			startMove(network, bob)
			network.WaitUntil(func() bool { return len(messages.Messages) >= messageCount })
			cutRouterLink(network, first, second)
			require.True(t, network.HasFinishedMoves(), "the move has not ended")
			require.Equal(t, []*simnet.Router{first, second}, []*simnet.Router{network.GetLeader(1), network.GetLeader(2)})
			requireRing(t, network, alice, bob)
		})
	}
}

// Bob registers at the target while the source still serves his slot, and sends his refreshes to the target.
func TestRefreshRestoresABindingThatWasRegisteredByReferral(t *testing.T) {
	t.Parallel()
	for _, hasPushToken := range []bool{false, true} {
		t.Run(fmt.Sprint("push token ", hasPushToken), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			blocked := network.Drop(isMoveMessage)
			source, target := startMove(network, bob)
			reloadLevels(network, topology.Levels[:]...)
			network.Run(refreshTime)
			if hasPushToken {
				require.NoError(t, bob.SetSubscription()) // Its parts are the largest referrals.
				network.Run(refreshTime)
				binding, _ := network.GetLeader(source).GetReplica().Lookup(&bob.Identity.ID)
				require.NotNil(t, binding.PushToken)
			}
			blocked.Remove()
			network.WaitUntil(network.HasFinishedMoves)
			network.WipeGroup(target)
			network.Run(timing.BindingRecoveryTime)
			requireRing(t, network, alice, bob)
		})
	}
}

func TestElectionsDoNotRestartTheFenceOfAMove(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	_, target := startMove(network, bob)
	network.WaitUntil(isServedBy(network, target, bob))
	successor := bob.AddDevice()
	successor.Login()
	for range 4 {
		network.Run(2 * time.Second)
		leader := network.GetLeader(target)
		leader.Pause()
		network.Run(4 * time.Second)
		leader.Resume()
	}
	require.True(t, successor.IsRegistered(), "the login has no acknowledgment after 24 s")
}
