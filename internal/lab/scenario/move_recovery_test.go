package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestLoginAfterALossOfDataAndAMoveStands(t *testing.T) {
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

func TestAttemptThatRangBeforeALossOfDataAndAMoveDoesNotRingAgain(t *testing.T) {
	network, alice, displaced, holder := startDisplacedPair(t)
	dropResponses(network, holder)
	call := startCall(t, alice, holder, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(call.HasRung)
	wipeGroupOf(network, holder)
	startMove(network, holder)
	network.WaitUntil(network.HasFinishedMoves)
	displaced.Wake()
	network.WaitUntil(displaced.IsRegistered, call.HasOutcome)
	require.Equal(t, []string{holder.Name}, getRingNames(call))
}

func TestFirstInviteAfterAMovePushesASuspendedPhone(t *testing.T) {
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
	network, alice, bob := startPair(t)
	cutRouterLink(network, network.GetLeader(3-bob.Identity.Group), network.GetLevel(topology.Spine)[0])
	startMove(network, bob)
	network.WaitUntil(network.HasFinishedMoves)
	requireRing(t, network, alice, bob)
}

func TestMoveEndsWhileTheLeadersHaveNoLink(t *testing.T) {
	knownissue.ExpectFailure(t, "the move has not ended", func(t *testing.T) {
		network := simnet.Start(t, simnet.Config{})
		bob := network.AddPhone("bob")
		network.Register(bob)
		cutRouterLink(network, network.GetLeader(1), network.GetLeader(2))
		startMove(network, bob)
		require.True(t, network.RunUntil(network.HasFinishedMoves, time.Minute), "the move has not ended")
	})
}
