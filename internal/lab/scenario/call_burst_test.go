package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// startBurst returns a callee with room for every call, and a function by which 30 callers place 30 calls each to it.
func startBurst(t *testing.T, interval time.Duration, defersRinging bool) (network *simnet.Network, callee *simnet.Phone, placeCalls func() []*simnet.Call) {
	t.Helper()
	const callerCount, callsPerCaller = 30, 30
	network = simnet.Start(t, simnet.Config{})
	callee = network.AddPhone("hotline")
	callee.MaxCalls, callee.DeferRinging = callerCount*callsPerCaller, defersRinging
	callers := make([]*simnet.Phone, callerCount)
	for index := range callers {
		callers[index] = network.AddPhone(fmt.Sprint("caller ", index))
		callers[index].MaxCalls = callsPerCaller
	}
	network.Register(slices.Concat(callers, []*simnet.Phone{callee})...)
	if defersRinging {
		callee.Reboot() // DeferRinging takes effect at the next incarnation.
		network.Run(10 * time.Second)
	}
	network.Run(10 * time.Second)
	return network, callee, func() (calls []*simnet.Call) {
		for range callsPerCaller {
			for _, caller := range callers {
				calls = append(calls, startCall(t, caller, callee, simnet.CallOptions{Timeout: 30 * time.Second}))
			}
			network.Run(interval)
		}
		return calls
	}
}

func countRingsAfterBusy(calls []*simnet.Call) (ringCount int) {
	for _, call := range calls {
		if call.Outcome == phone.OutcomeBusy && call.IsActive(phone.SideCallee) {
			ringCount++
		}
	}
	return ringCount
}

func TestBurstLeavesNoRingAfterBusy(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{0, 30 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			t.Parallel()
			network, callee, placeCalls := startBurst(t, interval, false)
			calls := placeCalls()
			network.Run(2 * time.Second)
			require.Greater(t, callee.CountEvents(phone.EventRing), 200)
			require.True(t, slices.ContainsFunc(calls, func(call *simnet.Call) bool { return call.Outcome == phone.OutcomeBusy }))
			require.Zero(t, countRingsAfterBusy(calls))
		})
	}
}

// loseResponsesDuringBurst returns the calls of a burst whose callee's first responses are lost.
func loseResponsesDuringBurst(t *testing.T) (*simnet.Network, []*simnet.Call) {
	t.Helper()
	network, _, placeCalls := startBurst(t, 0, false)
	// No phone is the origin of a message that follows a commit, which is a RINGING or a grant here.
	lost := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInCall, func(message *simnet.Message) bool { return message.Origin == nil }).Limit(80)
	calls := placeCalls()
	network.Run(2 * time.Second)
	require.Len(t, lost.Messages, 80)
	return network, calls
}

func TestRingEndsSoonAfterBusyAndALostResponse(t *testing.T) {
	t.Parallel()
	network, calls := loseResponsesDuringBurst(t)
	network.Run(6 * time.Second)
	require.Zero(t, countRingsAfterBusy(calls), "the callee still rings")
}

func TestDeferredCallEndsSoonAfterBusy(t *testing.T) {
	t.Parallel()
	network, callee, placeCalls := startBurst(t, 0, true)
	calls := placeCalls()
	network.Run(2 * time.Second)
	require.Positive(t, callee.CountEvents(phone.EventRing))
	network.Run(timing.RingbackCheckInterval + timing.MaxRoundTrip)
	require.Zero(t, countRingsAfterBusy(calls), "the callee still has the call")
}
