package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// interruptMove pauses two members of the target for outageDuration, between the release of callee's slot and its acquisition.
func interruptMove(t *testing.T, network *simnet.Network, callee *simnet.Phone, outageDuration time.Duration) {
	t.Helper()
	sourceLeader := network.GetLeader(callee.Identity.Group)
	_, target := startMove(network, callee)
	targetLeader := network.GetLeader(target)
	network.WaitUntil(func() bool { return sourceLeader.GetReplica().HasMoved(&callee.Identity.ID) })
	require.True(t, targetLeader.GetReplica().HasMoved(&callee.Identity.ID), "the target has already acquired the slot")
	for _, member := range network.GetGroup(topology.Lighthouse, target) {
		if member != targetLeader {
			member.Pause()
			network.Schedule(outageDuration, member.Resume)
		}
	}
}

// startPairInOneGroup returns a suspended callee, and a caller whose own group is the source of the callee's move.
func startPairInOneGroup(t *testing.T) (network *simnet.Network, caller, callee *simnet.Phone) {
	t.Helper()
	network, _, callee = startSubscribedPair(t)
	caller = network.AddPhoneInGroup("carol", callee.Identity.Group)
	network.Register(caller)
	suspendPhone(t, network, callee)
	network.Run(10 * time.Second)
	return network, caller, callee
}

func TestAttemptIsReportedIfItEndsWhileTheTargetOfItsMoveHasNoLeader(t *testing.T) {
	t.Parallel()
	for _, outageDuration := range []time.Duration{8 * time.Second, 30 * time.Second} {
		for _, dialDelay := range []time.Duration{0, 2 * time.Second} {
			t.Run(fmt.Sprint("outage ", outageDuration, ", delay ", dialDelay), func(t *testing.T) {
				t.Parallel()
				network, caller, callee := startPairInOneGroup(t)
				interruptMove(t, network, callee, outageDuration)
				network.Run(dialDelay)
				call := startCall(t, caller, callee, simnet.CallOptions{Timeout: 4 * time.Second})
				network.WaitUntil(network.HasFinishedMoves)
				reloadLevels(network, topology.Spine, topology.Relay, topology.Portal)
				require.True(t, network.RunUntil(call.IsReported, 30*time.Second), "the attempt is not reported")
				network.Run(3 * time.Minute)
				requireMissedOnce(t, network, call)
			})
		}
	}
}

func TestAttemptRingsOnceIfItOutlastsAnOutageOfTheTargetOfItsMove(t *testing.T) {
	t.Parallel()
	runForGaps(t, []time.Duration{time.Second, 3 * time.Second, 6 * time.Second}, func(t *testing.T, outageDuration time.Duration) {
		network, caller, callee := startPairInOneGroup(t)
		interruptMove(t, network, callee, outageDuration)
		call := startCall(t, caller, callee, longestAttempt)
		requireConnection(t, network, call)
		requireHangup(t, network, call, phone.SideCaller)
		network.Run(3 * time.Minute)
		require.Len(t, call.Rings, 1)
		require.False(t, call.IsReported())
	})
}
