package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// markTimeout is the time after a call or a wake from which no router below the lighthouses may show the callee. A relay holds each
// frame until its link has acknowledged it, and a portal holds a repair for it, so no frame may follow.
const markTimeout = 10 * time.Second

// requireNoFrameAfter requires that no portal handles a frame of a call in the 30 s that follow delay.
func requireNoFrameAfter(t *testing.T, network *simnet.Network, delay time.Duration) {
	t.Helper()
	network.Run(delay)
	frames := network.Copy(func(message *simnet.Message) bool {
		return (isInCall(message) || message.Class == wire.ClassInvite) && (simnet.AtHop(simnet.RelayToPortal)(message) || simnet.AtHop(simnet.PortalToRelay)(message))
	})
	network.Run(30 * time.Second)
	require.False(t, frames.HasMatched(), "a frame marks the callee more than %s after its caller has fallen silent", delay)
}

func TestEndIsNotRepeatedToASilentCallee(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUndisturbedPair(t)
	call := network.Connect(alice, bob)
	network.Run(time.Second)
	bob.PowerOff()
	require.NoError(t, call.Hangup(phone.SideCaller))
	requireNoFrameAfter(t, network, markTimeout)
}

func TestWakeForASilentProvisionalCallerSendsNoLateFrame(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	call := callAndLoseAccess(t, network, caller, callee, time.Minute, simnet.CallOptions{})
	requireNoFrameAfter(t, network, markTimeout)
	require.Equal(t, []string{"missed"}, getReportStates(call))
}

func TestSuspensionAfterAnIncompleteInviteSendsNoLateFrame(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 9000})
	network.WaitUntil(func() bool { return call.HasReceipt })
	network.Isolate(alice)
	suspendAtEachWake(network, bob, call)
	requireNoFrameAfter(t, network, markTimeout)
	require.True(t, bob.IsSuspended())
	require.Equal(t, []string{"missed"}, getReportStates(call))
}

func TestSuspensionWithAPausedClaimDoesNotAskASilentCaller(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	network.Drop(simnet.IsGrant)
	claimCount, call := bob.ClaimCount, alice.Call(bob)
	network.WaitUntil(func() bool { return bob.ClaimCount > claimCount })
	network.Isolate(alice)
	suspendAtEachWake(network, bob, call)
	requireNoFrameAfter(t, network, markTimeout)
	require.True(t, bob.IsSuspended())
	require.Equal(t, []string{"missed"}, getReportStates(call))
}
