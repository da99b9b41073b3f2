package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The fetch of the woken callee is answered about 7 s after the caller's only packet, so the policy of its acknowledgment would outlast markTimeout.
func TestPortalHoldsNoPolicyAfterTheReportOfASilentCaller(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	call := callAndLoseAccess(t, network, caller, callee, time.Minute, simnet.CallOptions{})
	network.WaitUntil(call.IsReported)
	network.Run(time.Second)
	for _, portal := range network.GetLevel(topology.Portal) {
		require.Zero(t, portal.GetLease(callee).Policy, "%s shows the callee", portal)
	}
}

func TestWakeThatLosesAllGrantsOfASilentCallerSendsNoLateFrame(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	network.Run(markTimeout)
	grants, call := network.Drop(simnet.IsGrant), alice.Call(bob)
	network.WaitUntil(func() bool { return call.HasReceipt })
	network.Isolate(alice)
	suspendAtEachWake(network, bob, call)
	requireNoFrameAfter(t, network, markTimeout)
	require.True(t, grants.HasMatched())
	require.True(t, bob.IsSuspended())
	require.Equal(t, []string{"missed"}, getReportStates(call))
}
