package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
)

func TestDeferredRingLastsOnlyWhileItsCallerTransmits(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.DeferRinging = true
	bob.Reboot()
	network.WaitUntil(bob.IsRegistered)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	network.Run(18 * time.Second)
	require.True(t, call.IsActive(phone.SideCallee), "the call of a waiting caller has ended")
	alice.PowerOff()
	network.Run(10 * time.Second)
	require.Error(t, call.ConfirmRinging(), "the callee can still ring")
	require.False(t, call.IsActive(phone.SideCallee))
}

func TestDeferredRingEndsAfterItsCallersSilence(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.DeferRinging = true
	bob.Reboot()
	network.WaitUntil(bob.IsRegistered)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	alice.PowerOff()
	network.Run(14 * time.Second)
	require.True(t, call.IsActive(phone.SideCallee), "the call does not outlast an outage of 11 s between two refreshes")
	network.Run(4 * time.Second)
	require.False(t, call.IsActive(phone.SideCallee))
}
