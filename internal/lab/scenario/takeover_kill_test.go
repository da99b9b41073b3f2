package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

const lostCallAfterTakeover = "the call after the takeover was not shown as missed"

// startSubscribedTakeover returns a new device whose login carries a push subscription.
func startSubscribedTakeover(t *testing.T, oldDevice *simnet.Phone) *simnet.Phone {
	t.Helper()
	newDevice := oldDevice.AddDevice()
	newDevice.Login()
	require.NoError(t, newDevice.SetSubscription())
	return newDevice
}

// requireMissedCallAfterKill kills callee, calls it after dialDelay, and requires that its wake shows the call as missed.
func requireMissedCallAfterKill(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone, dialDelay time.Duration) {
	t.Helper()
	callee.PowerOff()
	network.Run(dialDelay)
	call := startCall(t, caller, callee, simnet.CallOptions{Timeout: 12 * time.Second})
	network.WaitUntil(callee.IsRegistered, call.HasOutcome)
	network.Run(timing.FencedMissedCallDelay)
	require.Empty(t, call.Rings)
	require.Len(t, call.Misses, 1, lostCallAfterTakeover)
}

func TestPhoneKilledAfterItsTakeoverShowsAMissedCall(t *testing.T) {
	for _, dialDelay := range []time.Duration{0, 4500 * time.Millisecond} {
		t.Run(dialDelay.String(), func(t *testing.T) {
			network, alice, bob := startPair(t)
			network.Run(4 * time.Second) // The fence of the first login still separates the takeover's commit from its acknowledgment.
			newDevice := startSubscribedTakeover(t, bob)
			network.WaitUntil(newDevice.IsRegistered)
			requireMissedCallAfterKill(t, network, alice, newDevice, dialDelay)
		})
	}
}

// The caller gets no response from the displaced device, so it repeats its invite to the new one.
func TestPhoneKilledDuringOrAfterItsTakeoverHidesACallThatRangElsewhere(t *testing.T) {
	for _, lastEvent := range []phone.EventKind{phone.EventRecord, phone.EventRegistered} {
		t.Run(lastEvent.String(), func(t *testing.T) {
			network, alice, bob := startPair(t)
			dropResponses(network, bob)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
			network.WaitUntil(call.HasRung)
			newDevice := startSubscribedTakeover(t, bob)
			network.WaitUntil(hasEvent(newDevice, lastEvent))
			newDevice.PowerOff()
			network.Delay(1500*time.Millisecond, simnet.From(alice), isInvite)
			invites := network.Delay(3500*time.Millisecond, simnet.To(newDevice), isInvite)
			newDevice.Wake()
			require.True(t, network.RunUntil(call.HasOutcome, 2*time.Minute))
			network.Run(timing.FencedMissedCallDelay)
			require.True(t, invites.HasMatched())
			require.True(t, newDevice.IsRegistered())
			require.Equal(t, []string{bob.Name}, getRingNames(call))
			require.Empty(t, call.Misses)
		})
	}
}

func TestPhoneKilledBeforeItsTakeoverIsAcknowledgedShowsAMissedCall(t *testing.T) {
	for _, dialDelay := range []time.Duration{5 * time.Second, 8 * time.Second} {
		t.Run(dialDelay.String(), func(t *testing.T) {
			network, alice, newDevice := startUnacknowledgedTakeover(t)
			requireMissedCallAfterKill(t, network, alice, newDevice, dialDelay)
		})
	}
}

func TestPhoneKilledBeforeItsTakeoverIsAcknowledgedShowsAnImmediateCall(t *testing.T) {
	knownissue.ExpectFailure(t, lostCallAfterTakeover, func(t *testing.T) {
		t.Helper()
		network, alice, newDevice := startUnacknowledgedTakeover(t)
		requireMissedCallAfterKill(t, network, alice, newDevice, time.Second)
	})
}

func startUnacknowledgedTakeover(t *testing.T) (network *simnet.Network, caller, newDevice *simnet.Phone) {
	t.Helper()
	network, caller, oldDevice := startPair(t)
	newDevice = startSubscribedTakeover(t, oldDevice)
	network.WaitUntil(hasEvent(newDevice, phone.EventRecord))
	require.False(t, newDevice.IsRegistered())
	return network, caller, newDevice
}

func TestUnansweredAgeQueryAfterATakeoverCausesNoPushAndPermitsASuspension(t *testing.T) {
	network, alice, newDevice := startUnacknowledgedTakeover(t)
	newDevice.PowerOff()
	network.Run(5 * time.Second)
	startCall(t, alice, newDevice, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(newDevice.IsPowered)
	alice.PowerOff()
	network.WaitUntil(newDevice.IsRegistered)
	require.NoError(t, newDevice.StartSuspension())
	network.Run(3 * time.Minute)
	require.True(t, newDevice.IsSuspended())
	require.Equal(t, 1, newDevice.PushCount)
}

// On a slow link each invite states an age that is timing.MaxFrameLifetime minus timing.FrameLifetime too high.
func TestPhoneKilledAfterItsTakeoverShowsAMissedCallOfASlowCaller(t *testing.T) {
	network, _, bob := startPair(t)
	caller := network.AddPhone("carol")
	caller.ExtraDelay = timing.SlowRoundTrip * 3 / 4
	network.Register(caller)
	newDevice := startSubscribedTakeover(t, bob)
	network.WaitUntil(newDevice.IsRegistered)
	requireMissedCallAfterKill(t, network, caller, newDevice, time.Second)
}

// killAtTakeoverCommit returns a new device without a push subscription, which is killed before its takeover is acknowledged.
func killAtTakeoverCommit(t *testing.T, network *simnet.Network, oldDevice *simnet.Phone) *simnet.Phone {
	t.Helper()
	newDevice := oldDevice.AddDevice()
	newDevice.Login()
	network.WaitUntil(func() bool { return getBinding(network, newDevice).Version > oldDevice.Version })
	network.Run(500 * time.Millisecond)
	require.False(t, newDevice.IsRegistered())
	newDevice.PowerOff()
	return newDevice
}

func TestUnsubscribedPhoneKilledBeforeItsTakeoverIsAcknowledgedShowsAMissedCall(t *testing.T) {
	network, alice, bob := startPair(t)
	requireMissedCallAfterLogin(t, network, alice, killAtTakeoverCommit(t, network, bob))
}

func TestUnsubscribedPhoneKilledBeforeItsTakeoverIsAcknowledgedHidesACallThatRangElsewhere(t *testing.T) {
	for _, restartDelay := range []time.Duration{0, 15 * time.Second} {
		t.Run(restartDelay.String(), func(t *testing.T) {
			network, alice, bob := startPair(t)
			dropResponses(network, bob)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
			network.WaitUntil(call.HasRung)
			newDevice := killAtTakeoverCommit(t, network, bob)
			network.Run(restartDelay)
			network.Delay(1500*time.Millisecond, simnet.From(alice), isInvite)
			invites := network.Delay(3500*time.Millisecond, simnet.To(newDevice), isInvite)
			newDevice.Reboot()
			network.Run(2 * time.Minute)
			require.True(t, invites.HasMatched())
			require.True(t, newDevice.IsRegistered())
			require.Equal(t, []string{bob.Name}, getRingNames(call))
			require.Empty(t, call.Misses)
		})
	}
}
