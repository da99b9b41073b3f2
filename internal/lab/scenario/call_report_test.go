package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// startAbsentCallee returns a network in which bob is suspended, and no push wakes him.
func startAbsentCallee(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	network, alice, bob = startPair(t)
	suspendPhone(t, network, bob)
	bob.IgnoresPush = true
	return network, alice, bob
}

func TestAbsentPhoneGetsEachReportWithItsTime(t *testing.T) {
	t.Parallel()
	network, alice, bob := startAbsentCallee(t)
	var calls []*simnet.Call
	for _, options := range []simnet.CallOptions{{}, {WithholdCallerID: true}, {DescriptionSize: phone.MaxDescriptionSize}} {
		call := startCall(t, alice, bob, options)
		calls = append(calls, call)
		network.WaitUntil(call.HasOutcome)
		requireOutcome(t, call, phone.OutcomeTimedOut, phone.ReasonTimeout)
		network.Run(10 * time.Minute)
	}
	network.Run(time.Hour)
	bob.Wake()
	network.Run(time.Second)
	for _, call := range calls {
		require.Equal(t, []string{"missed"}, getReportStates(call))
		interval := call.Reports[0].Event.Time.Sub(calls[0].Reports[0].Event.Time)
		require.InDelta(t, call.StartTime-calls[0].StartTime, interval, float64(time.Minute))
	}
	require.Zero(t, network.CountRecords(bob.Identity))
}

func TestAttemptThatGotBusyIsReported(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	carol := network.AddPhone("carol")
	network.Register(carol)
	network.Connect(carol, bob)
	call := alice.Call(bob)
	network.Run(time.Second)
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonCalleeBusy)
	require.Equal(t, []string{"missed"}, getReportStates(call))
}

func TestNewDeviceRingsForAWaitingCallerAfterASuspensionAndAReboot(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.Run(time.Second)
	// The new device does not learn of the attempt before it suspends.
	invites := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
	newDevice := bob.AddDevice()
	newDevice.IgnoresPush = true
	network.Register(newDevice)
	suspendPhone(t, network, newDevice)
	invites.Remove()
	network.Run(5 * time.Second)
	newDevice.Wake() // The new process has an unrelated clock.
	require.True(t, network.RunUntil(call.HasRingback, ringTarget))
	require.Equal(t, []*simnet.Phone{newDevice}, call.Rings)
}

func TestSuspensionShowsALongInviteThatTimesOutJustAfterTheWake(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	const timeout = 10 * time.Second
	for leadTime := -200 * time.Millisecond; leadTime <= 1500*time.Millisecond; leadTime += 100 * time.Millisecond {
		runCase(fmt.Sprint("wake ", leadTime, " before the timeout"), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startAbsentCallee(t)
			alice.ExtraDelay = 150 * time.Millisecond
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timeout, DescriptionSize: phone.MaxDescriptionSize})
			network.Run(timeout - leadTime)
			bob.Wake()
			require.True(t, network.RunUntil(func() bool {
				if bob.GetState() == phone.StateRegistered && bob.IsIdle() {
					_ = bob.StartSuspension() // It fails while fragments arrive.
				}
				return bob.IsSuspended()
			}, timing.SilenceTimeout))
			require.Equal(t, 1, len(call.Rings)+len(call.Reports))
			require.NotContains(t, getReportStates(call), "unconfirmed")
		})
	}
}
