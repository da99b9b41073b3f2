package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestDeferredRingAfterAFastWakeCausesOnePush(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.DeferRinging = true
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{})
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Cancel())
	network.Run(time.Second)
	bob.Close()
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 1, bob.PushCount)
}

func TestSuspensionJustAfterARingCausesNoPush(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	network.Run(10 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{})
	network.WaitUntil(call.HasRingback)
	require.NoError(t, call.Cancel())
	network.WaitUntil(call.HasEnded)
	suspendPhone(t, network, bob)
	network.Run(timing.InviteHoldTime)
	require.Zero(t, bob.PushCount)
}

func TestSuspensionJustAfterADeferredScreeningShowsTheCall(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningDefer }
	suspendPhone(t, network, bob)
	bob.Wake()
	network.Run(10 * time.Second)
	bob.IgnoresPush = true
	call := runShortAttempt(t, network, alice, bob)
	require.NoError(t, bob.StartSuspension())
	require.False(t, network.RunUntil(bob.IsSuspended, 2*time.Second))
	bob.ScreenCaller = nil
	require.True(t, network.RunUntil(bob.IsSuspended, maxSuspensionDelayAfterDeferral))
	require.Len(t, call.Misses, 1)
	network.Run(timing.InviteHoldTime)
	require.Zero(t, bob.PushCount)
}
