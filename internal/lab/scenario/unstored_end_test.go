package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Between homes an end without a receipt goes by identity, and an emptied group answers that like one for an unknown identity. The
// callee of an anonymous call cannot send a query.
func TestEndThatMeetsALostBindingArrivesAfterItsRestoration(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	caller, callee := globalOutside.register(network, "caller"), atHome.register(network, "callee")
	call := startCall(t, caller, callee, simnet.CallOptions{WithholdCallerID: true})
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Answer())
	network.WaitUntil(call.IsConnected)
	network.Run(time.Second)
	wipeGroupOf(network, callee)
	require.NoError(t, call.Hangup(phone.SideCaller))
	require.True(t, network.RunUntil(call.HasEnded, timing.BindingRecoveryTime), "the callee stays connected")
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCallee])
}

// A paused process restores the emptied group's binding with an earlier tenure, and would acknowledge an end record in place of the callee.
func TestEndIsNotStoredForAnEarlierTenureThanItsRecipients(t *testing.T) {
	t.Parallel()
	network, caller, earlier := startPair(t)
	earlier.Pause()
	callee := earlier.AddProcess()
	callee.LoginWithoutTakeover()
	network.WaitUntil(callee.IsRegistered)
	call := startCall(t, caller, callee, simnet.CallOptions{WithholdCallerID: true})
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Answer())
	network.WaitUntil(call.IsConnected)
	network.Run(time.Second)
	wipeGroupOf(network, callee)
	notices := network.Drop(simnet.To(earlier))
	earlier.Resume()
	network.Run(time.Second)
	notices.Remove()
	earlier.Roam(earlier.Region)
	network.Run(timing.MaxFrameLifetime)
	require.Equal(t, earlier.Version, getBinding(network, callee).Version)
	require.Less(t, earlier.Version, callee.Version)
	require.NoError(t, call.Hangup(phone.SideCaller))
	require.True(t, network.RunUntil(call.HasEnded, timing.BindingRecoveryTime), "the callee stays connected")
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCallee])
}
