package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestClaimRingsOnlyAfterItsDeferredScreening(t *testing.T) {
	t.Parallel()
	for _, hasRingback := range []bool{false, true} {
		for _, suspends := range []bool{false, true} {
			runForGaps(t, []time.Duration{time.Second, 5 * time.Second, 11 * time.Second, 22 * time.Second}, func(t *testing.T, gap time.Duration) {
				network, alice, bob := startSubscribedPair(t)
				call, outage := interruptClaim(t, network, alice, bob, hasRingback)
				setScreening(bob, phone.ScreeningDefer)
				network.Schedule(gap, outage.Heal)
				if suspends {
					suspendAtEachWake(network, bob, call)
				}
				network.Run(time.Minute)
				require.False(t, call.HasRung(), "the call has rung during the deferral")
				require.False(t, call.HasOutcome(), "the attempt has ended as %s", call.Reason)
				bob.ScreenCaller = nil
				requireConnection(t, network, call)
			})
		}
	}
}

func TestDeferredClaimOfAVanishedCallerIsReportedBeforeTheSuspension(t *testing.T) {
	t.Parallel()
	runForGaps(t, []time.Duration{40 * time.Second, 2 * timing.MaxAttempt}, func(t *testing.T, deferralDuration time.Duration) {
		network, alice, bob := startSubscribedPair(t)
		call, outage := interruptClaim(t, network, alice, bob, true)
		network.Isolate(alice)
		setScreening(bob, phone.ScreeningDefer)
		network.Schedule(timing.ClaimTimeout+time.Second, outage.Heal)
		suspendAtEachWake(network, bob, call)
		require.False(t, network.RunUntil(bob.IsSuspended, deferralDuration))
		require.False(t, call.IsReported())
		bob.ScreenCaller = nil
		require.True(t, network.RunUntil(call.IsReported, timing.ClaimTimeout+2*timing.ScreeningRetryInterval))
		require.Equal(t, []string{"missed"}, getReportStates(call))
		require.True(t, network.RunUntil(bob.IsSuspended, 5*time.Second))
	})
}
