package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// startSubscribedPair is startPair with a push token for bob, who is awake.
func startSubscribedPair(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	network, alice, bob = startPair(t)
	require.NoError(t, bob.SetSubscription())
	network.WaitUntil(func() bool { return !bob.IsSubscriptionPending() })
	network.Run(time.Second)
	return network, alice, bob
}

func suspendPhone(t *testing.T, network *simnet.Network, p *simnet.Phone) {
	t.Helper()
	require.NoError(t, p.StartSuspension())
	network.WaitUntil(p.IsSuspended)
}

// startHeldAttempt returns an attempt whose invite waits for bob. He is suspended, and its push does not reach him.
func startHeldAttempt(t *testing.T, descriptionSize int) (network *simnet.Network, bob *simnet.Phone, call *simnet.Call) {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	call = startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt, DescriptionSize: descriptionSize})
	network.Run(2 * time.Second)
	return network, bob, call
}

func startCancelledAttempt(t *testing.T) (network *simnet.Network, bob *simnet.Phone, call *simnet.Call) {
	t.Helper()
	network, bob, call = startHeldAttempt(t, 64)
	require.NoError(t, call.Cancel())
	network.Run(10 * time.Second)
	return network, bob, call
}

// startCallerQuery wakes bob after wakeDelay, and returns 2 s after his registration. The caller is in an outage.
func startCallerQuery(t *testing.T, descriptionSize int, wakeDelay time.Duration) (*simnet.Network, *simnet.Phone, *simnet.Call, *simnet.Partition) {
	t.Helper()
	network, bob, call := startHeldAttempt(t, descriptionSize)
	outage := network.Isolate(call.Caller)
	network.Run(wakeDelay)
	bob.IgnoresPush = false
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	network.Run(2 * time.Second)
	return network, bob, call, outage
}

// startSingleGroupAttempt returns an ended attempt whose invite waits at lighthouses that have only four neighbors each.
func startSingleGroupAttempt(t *testing.T, isKilled bool) (*simnet.Network, *simnet.Phone, *simnet.Call) {
	t.Helper()
	shape := simnet.DefaultShape
	shape.LighthouseGroups, shape.SpineGroups = 1, 1
	network := simnet.Start(t, simnet.Config{Shape: shape})
	oracle.Attach(network)
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	bob.IgnoresPush = true
	if isKilled {
		require.NoError(t, bob.SetSubscription())
		network.Run(time.Second)
		bob.PowerOff()
	} else {
		suspendPhone(t, network, bob)
	}
	network.Run(10 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.PushSchedule[0] - time.Second})
	network.WaitUntil(call.HasOutcome)
	require.Equal(t, 1, bob.PushCount)
	return network, bob, call
}

func requireMissedOnce(t *testing.T, network *simnet.Network, call *simnet.Call) {
	t.Helper()
	network.Run(15 * time.Second)
	require.Empty(t, getRingNames(call))
	require.Len(t, call.Misses, 1)
}

// runShortAttempt returns an attempt that has ended before any retransmission could cause a push.
func runShortAttempt(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone) *simnet.Call {
	t.Helper()
	call := startCall(t, caller, callee, simnet.CallOptions{Timeout: 100 * time.Millisecond})
	network.WaitUntil(call.HasOutcome)
	return call
}

func setScreening(callee *simnet.Phone, screening phone.Screening) {
	callee.ScreenCaller = func(phone.Caller) phone.Screening { return screening }
}

// getReportStates returns "missed" or "unconfirmed" for each report of call.
func getReportStates(call *simnet.Call) (states []string) {
	for _, report := range call.Reports {
		states = append(states, map[bool]string{false: "missed", true: "unconfirmed"}[report.IsUnconfirmed])
	}
	return states
}

// hasRecordState returns the condition that the committed record of call has state.
func hasRecordState(network *simnet.Network, call *simnet.Call, state signaling.RecordState) func() bool {
	return func() bool { return network.GetRecord(call).State == state }
}

// hasEmptyInbox returns the condition that the identity of p has no record.
func hasEmptyInbox(network *simnet.Network, p *simnet.Phone) func() bool {
	return func() bool { return network.CountRecords(p.Identity) == 0 }
}
