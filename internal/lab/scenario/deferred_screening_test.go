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

// maxSuspensionDelayAfterDeferral covers the next screening and the suspension's round trip.
const maxSuspensionDelayAfterDeferral = timing.ScreeningRetryInterval + 500*time.Millisecond

func wakeWithDeferredScreening(network *simnet.Network, callee *simnet.Phone, duration time.Duration) {
	endTime := network.GetTime() + duration
	callee.ScreenCaller = func(phone.Caller) phone.Screening {
		if network.GetTime() < endTime {
			return phone.ScreeningDefer
		}
		return phone.ScreeningRing
	}
	callee.Wake()
	network.Run(duration - time.Millisecond)
}

func TestAttemptRingsAfterDeferredScreening(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, descriptionSize := range []int{64, 3000, phone.MaxDescriptionSize} {
		for delay := time.Duration(0); delay < 24*time.Second; delay += 3 * time.Second {
			runCase(fmt.Sprint(descriptionSize, " bytes after ", delay), func(t *testing.T) {
				t.Parallel()
				network, bob, call := startHeldAttempt(t, descriptionSize)
				network.Run(delay)
				wakeWithDeferredScreening(network, bob, time.Second)
				require.False(t, call.HasRung())
				startTime := network.GetTime()
				require.True(t, network.RunUntil(call.HasRingback, 10*time.Second))
				t.Log("ringback after", network.GetTime()-startTime)
				require.Empty(t, call.Misses)
			})
		}
	}
}

func TestCancelledAttemptIsMissedAfterDeferredScreening(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
	wakeWithDeferredScreening(network, bob, 5*time.Second)
	require.Empty(t, call.Misses)
	requireMissedOnce(t, network, call)
}

func TestCancelledAttemptIsMissedAfterASuspensionDuringDeferredScreening(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
	bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningDefer }
	bob.Wake()
	network.Run(5 * time.Second)
	require.NoError(t, bob.StartSuspension())
	network.Run(5 * time.Minute)
	bob.ScreenCaller = nil
	network.WaitUntil(bob.IsSuspended)
	bob.Wake()
	network.Run(15 * time.Second)
	require.Len(t, call.Misses, 1, "the call was not shown as missed")
}

func TestCancelledAttemptIsMissedAfterAnExitDuringDeferredScreening(t *testing.T) {
	t.Parallel()
	for name, stopPhone := range map[string]func(*simnet.Phone){"kill": (*simnet.Phone).PowerOff, "close": (*simnet.Phone).Close} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, bob, call := startCancelledAttempt(t)
			setScreening(bob, phone.ScreeningDefer)
			bob.Wake()
			network.Run(5 * time.Second)
			stopPhone(bob)
			network.Run(5 * time.Minute)
			bob.ScreenCaller = nil
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

func TestRunningPhoneShowsAnAttemptAfterALongDeferredScreening(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
	wakeWithDeferredScreening(network, bob, 2*timing.MaxAttempt)
	require.Empty(t, call.Misses)
	requireMissedOnce(t, network, call)
}

func TestAwakePhoneShowsAnAttemptThatEndedDuringDeferredScreening(t *testing.T) {
	t.Parallel()
	for _, isCancelled := range []bool{false, true} {
		t.Run(fmt.Sprint("cancelled ", isCancelled), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningDefer }
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 30 * time.Second})
			network.Run(5 * time.Second)
			if isCancelled {
				require.NoError(t, call.Cancel())
			}
			network.WaitUntil(call.HasOutcome)
			network.Run(5 * time.Second)
			bob.ScreenCaller = nil
			requireMissedOnce(t, network, call)
		})
	}
}

func TestSuspensionCompletesAfterTheDeferredScreeningOfADeadCaller(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, test := range []struct{ callerLifetime, deferralDuration time.Duration }{
		{500 * time.Millisecond, 5 * time.Second}, {500 * time.Millisecond, 30 * time.Second}, {20 * time.Second, 11 * time.Second},
	} {
		for _, suspendsDuringDeferral := range []bool{false, true} {
			runCase(fmt.Sprint(test.callerLifetime, test.deferralDuration, suspendsDuringDeferral), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				network.Run(10 * time.Second)
				setScreening(bob, phone.ScreeningDefer)
				bob.IgnoresPush = true // A wake would abandon the suspension.
				call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 100 * time.Second})
				network.Run(test.callerLifetime)
				alice.PowerOff()
				if suspendsDuringDeferral {
					require.NoError(t, bob.StartSuspension())
				}
				require.False(t, network.RunUntil(bob.IsSuspended, test.deferralDuration))
				bob.ScreenCaller = nil
				if !suspendsDuringDeferral {
					require.NoError(t, bob.StartSuspension())
				}
				pushCount := bob.PushCount
				require.True(t, network.RunUntil(bob.IsSuspended, maxSuspensionDelayAfterDeferral))
				require.Len(t, call.Misses, 1)
				network.Run(timing.MaxAttempt)
				require.Equal(t, pushCount, bob.PushCount)
			})
		}
	}
}

func TestWaitingCallerRingsASuspendingPhoneAfterDeferredScreening(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for duration := 500 * time.Millisecond; duration < 20*time.Second; duration += 1500 * time.Millisecond {
		runCase(duration.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			network.Run(10 * time.Second)
			setScreening(bob, phone.ScreeningDefer)
			bob.IgnoresPush = true // A wake would abandon the suspension.
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
			network.Run(duration)
			require.NoError(t, bob.StartSuspension())
			bob.ScreenCaller = nil
			require.True(t, network.RunUntil(call.HasRingback, 11*time.Second))
			require.Empty(t, call.Misses)
		})
	}
}

// The first device cannot know of the takeover, so only its lighthouses can tell whether the record still needs a report.
func TestDisplacedDeviceDoesNotReportACallAfterDeferredScreening(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
	bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningDefer }
	bob.Wake()
	network.Run(5 * time.Second)
	outage := network.Drop(simnet.To(bob))
	holder := bob.AddDevice()
	network.Register(holder)
	requireMissedOnce(t, network, call)
	suspendPhone(t, network, holder)
	bob.ScreenCaller = nil
	network.Run(5 * timing.ScreeningRetryInterval)
	require.Len(t, call.Misses, 1, "the displaced device reported a call whose acknowledgment is committed")
	outage.Remove()
}
