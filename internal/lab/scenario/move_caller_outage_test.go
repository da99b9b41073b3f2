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
)

func TestAttemptReachesItsCalleeWhileTheCallersSlotIsNotServed(t *testing.T) {
	t.Parallel()
	network, caller, callee := startPairInOneGroup(t)
	interruptMove(t, network, caller, 8*time.Second)
	require.False(t, network.GetLeader(callee.Identity.Group).GetReplica().HasMoved(&callee.Identity.ID))
	call := startCall(t, caller, callee, simnet.CallOptions{Timeout: 4 * time.Second})
	network.Run(time.Minute)
	require.True(t, call.HasRung() || call.IsReported(), "the attempt has neither rung nor been reported")
}

func TestCallConnectsWhileTheCallersSlotIsNotServed(t *testing.T) {
	t.Parallel()
	network, caller, callee := startPairInOneGroup(t)
	interruptMove(t, network, caller, 20*time.Second)
	call := startCall(t, caller, callee, simnet.CallOptions{})
	require.True(t, network.RunUntil(call.HasRingback, 5*time.Second), "the caller has no ringback")
	requireConnection(t, network, call)
	requireHangup(t, network, call, phone.SideCaller)
}

func TestFetchDoesNotWaitForTheAcquisitionOfOtherSlots(t *testing.T) {
	t.Parallel()
	network, caller, callee := startPairInOneGroup(t)
	var others []*simnet.Identity
	for len(others) < 3 {
		if other := network.AddPhoneInGroup(fmt.Sprint("other-", len(others)), 3-callee.Identity.Group).Identity; other.ID.GetSlot() != callee.Identity.ID.GetSlot() {
			others = append(others, other)
		}
	}
	pushes := network.GetPushGateways(topology.GlobalHome)
	for index := range pushes {
		pushes[index].Crash()
	}
	call := startCall(t, caller, callee, simnet.CallOptions{})
	network.Run(2 * time.Second)
	caller.PowerOff()
	network.Run(timing.AttemptRetention + 10*time.Second)
	for index, other := range others {
		network.MoveIdentities(callee.Identity.Group, other)
		reloadLevels(network, topology.Lighthouse)
		network.Run(3 * time.Second)
		if index == 1 {
			callee.Wake()
		}
	}
	require.True(t, call.IsReported(), "the fetch waits for the callers of other slots")
}
