package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// startSleepingCaller returns a pair in which bob has no process. It has suspended, or was killed with a push subscription.
func startSleepingCaller(t *testing.T, isKilled bool) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	network, alice, bob = startPair(t)
	require.NoError(t, bob.StartSuspension())
	network.WaitUntil(bob.IsSuspended)
	if isKilled {
		bob.Wake()
		network.WaitUntil(bob.IsRegistered)
		bob.PowerOff()
	}
	return network, alice, bob
}

func runForSleepingCallers(t *testing.T, test func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone)) {
	for name, isKilled := range map[string]bool{"suspended": false, "killed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSleepingCaller(t, isKilled)
			test(t, network, alice, bob)
		})
	}
}

func TestAttemptThatStartsWithAWakeRingsAndHidesTheWakesDuration(t *testing.T) {
	t.Parallel()
	runForSleepingCallers(t, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		const timeout, outage = 20 * time.Second, 5 * time.Second
		network.Schedule(outage, network.Isolate(bob).Heal)
		bob.Wake()
		call := startCall(t, bob, alice, simnet.CallOptions{Timeout: timeout})
		network.WaitUntil(call.HasRung)
		ringTime := network.GetTime()
		network.WaitUntil(func() bool { return !call.IsActive(phone.SideCallee) })
		require.InDelta(t, timeout, network.GetTime()-ringTime, float64(time.Second), "the callee's timeout shows the invite's age")
		network.WaitUntil(call.HasOutcome)
		require.InDelta(t, timeout, call.OutcomeTime-ringTime, float64(time.Second))
	})
}

func TestAttemptOfAWakingPhoneWhoseGroupIsDownIsBusyWithin15Seconds(t *testing.T) {
	t.Parallel()
	runForSleepingCallers(t, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		for _, router := range network.Routers {
			if router.Level == topology.Lighthouse && router.Group == bob.Identity.Group {
				router.Crash()
			}
		}
		bob.Wake()
		call := bob.Call(alice)
		require.True(t, network.RunUntil(call.HasOutcome, 15*time.Second))
		requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)
		network.Heal()
		network.WaitUntil(bob.IsRegistered)
		network.Run(5 * time.Second)
		require.False(t, call.HasRung() || call.IsReported())
	})
}

func TestCallThatWaitsForAWakeDoesNotDisplaceTheUsersOwnAttempt(t *testing.T) {
	t.Parallel()
	runForSleepingCallers(t, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		carol := network.AddPhone("carol")
		network.Register(carol)
		bob.IgnoresPush = true
		waiting := carol.Call(bob)
		network.Run(2 * time.Second)
		bob.Wake()
		network.WaitUntil(bob.Call(alice).HasRung, waiting.HasOutcome, waiting.IsReported)
		requireOutcome(t, waiting, phone.OutcomeBusy, phone.ReasonCalleeBusy)
	})
}

func TestAttemptOfADisplacedWakingPhoneReachesNobody(t *testing.T) {
	t.Parallel()
	runForSleepingCallers(t, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		network.Register(bob.AddDevice())
		bob.Wake()
		call := bob.Call(alice)
		network.WaitUntil(call.HasOutcome)
		requireOutcome(t, call, phone.OutcomeTimedOut, phone.ReasonSuperseded)
		network.Run(5 * time.Second)
		require.False(t, call.HasRung() || call.IsReported())
	})
}
