package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// These tests bound the effects of entries in docs/known-issues.md.

func TestNoCallIsLostAfterTheNATShortensItsTimeout(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Conditions.NATTimeout = 120 * time.Second
	bob.Roam(2)
	network.Run(4 * time.Minute)
	network.Conditions.NATTimeout = 12 * time.Second
	var calls []*simnet.Call
	for range 6 {
		network.Run(network.Conditions.NATTimeout + 3*time.Second)
		calls = append(calls, runShortAttempt(t, network, alice, bob))
	}
	network.Run(2 * timing.BindingRefreshInterval)
	reportCount := 0
	for _, call := range calls {
		require.Equal(t, 1, len(call.Rings)+len(call.Reports))
		reportCount += len(call.Reports)
	}
	require.Positive(t, reportCount, "every call rang, so the NAT dropped no invite")
}

func TestCallIsReportedAfterADataLossHasRemovedTheSubscription(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUncheckedPair(t)
	require.NoError(t, bob.SetSubscription())
	network.Run(10 * time.Second)
	wipeGroupOf(network, bob)
	network.Run(timing.BindingRecoveryTime)
	bob.PowerOff()
	call := runShortAttempt(t, network, alice, bob)
	network.Run(time.Hour)
	bob.Reboot()
	require.True(t, network.RunUntil(call.IsReported, time.Minute))
}

func TestPhoneWhoseWakeWasDeniedByWrongClocksRingsAtTheNextPush(t *testing.T) {
	t.Parallel()
	network, alice, bob := startApplication(t, 0)
	require.NoError(t, waitForResult(network, bob.Suspend(time.Minute)))
	setGroupClockOffset(t, network, bob.Phone, simnet.MembershipLifetime+time.Hour)
	wake := bob.Resume()
	network.Run(10 * time.Second)
	setGroupClockOffset(t, network, bob.Phone, 0)
	network.Run(time.Minute)
	require.True(t, wake.IsPending(), "the wake has ended with %v", wake.Err)
	call := startCall(t, alice, bob.Phone, simnet.CallOptions{})
	require.True(t, network.RunUntil(call.HasRung, 5*time.Second))
}
