package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// The calls do not fit in the suspension's list of acknowledgments.
func TestCallsThatRangJustBeforeASuspensionCauseNoPush(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	callers := []*simnet.Phone{alice}
	for index := range signaling.MaxSuspensionCalls {
		callers = append(callers, network.AddPhone(fmt.Sprint("caller", index)))
	}
	network.Register(callers[1:]...)
	bob.PushDelay = 100 * time.Millisecond
	network.Run(10 * time.Second)
	for _, caller := range callers {
		call := caller.Call(bob)
		network.WaitUntil(isRinging(call))
		require.NoError(t, call.Reject())
		network.WaitUntil(call.HasOutcome)
	}
	network.Run(200 * time.Millisecond)
	suspendPhone(t, network, bob)
	network.Run(timing.MaxAttempt)
	require.Zero(t, bob.PushCount)
}

func TestCallerThatIsIgnoredAfterADeferralCausesOnePush(t *testing.T) {
	t.Parallel()
	network, bob, _ := startCancelledAttempt(t)
	setScreening(bob, phone.ScreeningDefer)
	bob.Wake()
	network.Run(10 * time.Second)
	setScreening(bob, phone.ScreeningIgnore)
	network.Run(timing.MaxAttempt)
	require.Equal(t, 1, bob.PushCount)
}

func TestCallerThatIsIgnoredAfterADeferralAndASuspensionCausesOnePush(t *testing.T) {
	t.Parallel()
	network, bob, _ := startCancelledAttempt(t)
	setScreening(bob, phone.ScreeningDefer)
	bob.Wake()
	network.Run(5 * time.Second)
	require.NoError(t, bob.StartSuspension())
	network.Run(5 * time.Second)
	setScreening(bob, phone.ScreeningIgnore)
	network.WaitUntil(bob.IsSuspended)
	network.Run(timing.MaxAttempt)
	require.Equal(t, 1, bob.PushCount, "the ignored caller caused a second push")
}

func TestCallerThatIsIgnoredAfterADeferralAndACloseCausesOnePush(t *testing.T) {
	t.Parallel()
	network, bob, _ := startCancelledAttempt(t)
	setScreening(bob, phone.ScreeningDefer)
	bob.Wake()
	network.Run(5 * time.Second)
	bob.Close()
	setScreening(bob, phone.ScreeningIgnore)
	network.Run(timing.MaxAttempt)
	require.Equal(t, 1, bob.PushCount, "the ignored caller caused a second push")
}

func TestShortAttemptsShareTheirPushes(t *testing.T) {
	t.Parallel()
	const callCount = 5
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	for range callCount {
		network.WaitUntil(startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Second}).HasOutcome)
	}
	network.Run(timing.MaxAttempt)
	require.Positive(t, bob.PushCount)
	require.Less(t, bob.PushCount, callCount)
	bob.Wake()
	network.Run(time.Minute)
	require.Equal(t, callCount, bob.CountEvents(phone.EventCallReport))
}

func TestIgnoredCallerCausesOnePushAfterALateGatewayReply(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	setScreening(bob, phone.ScreeningIgnore)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	for index := range network.PushGateways {
		network.PushGateways[index].ResponseTime = network.GetTime() + 3*time.Second
	}
	startCall(t, alice, bob, simnet.CallOptions{Timeout: 12 * time.Second})
	network.WaitUntil(bob.IsRegistered)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	network.Run(timing.MaxAttempt)
	require.Equal(t, 1, bob.PushCount)
}

func TestIgnoredDeferredRingCausesNoPush(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.DeferRinging = true
	bob.Wake()
	network.Run(15 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 12 * time.Second})
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Ignore())
	network.Run(3 * time.Second)
	suspendPhone(t, network, bob)
	network.Run(timing.MaxAttempt)
	require.Zero(t, bob.PushCount)
}

func TestWaitingCallerThatIsIgnoredAfterADeferralCausesNoFurtherPush(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, pushDelay := range []time.Duration{0, 8 * time.Second, 17 * time.Second} {
		for _, action := range []string{"stay awake", "suspend during", "suspend after", "close"} {
			runCase(fmt.Sprint(pushDelay, " ", action), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				bob.PushDelay = pushDelay
				setScreening(bob, phone.ScreeningDefer)
				suspendPhone(t, network, bob)
				network.Run(10 * time.Second)
				call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
				network.Run(pushDelay + time.Second)
				if action == "suspend during" {
					require.NoError(t, bob.StartSuspension())
				}
				require.False(t, network.RunUntil(bob.IsSuspended, 5*time.Second))
				setScreening(bob, phone.ScreeningIgnore)
				network.WaitUntil(hasRecordState(network, call, signaling.RecordAcknowledged))
				pushCount := bob.PushCount
				require.LessOrEqual(t, pushCount, countScheduledPushes(pushDelay+time.Second), "a push followed the wake")
				network.Run(6 * time.Second)
				switch action {
				case "suspend after":
					suspendPhone(t, network, bob)
				case "close":
					bob.Close()
				}
				network.Run(timing.MaxAttempt)
				require.Equal(t, pushCount, bob.PushCount)
				require.False(t, call.HasRung())
				require.Empty(t, call.Misses)
			})
		}
	}
}

// countPushesAfterIgnoredCall lets a call wake a killed phone, which ignores it and suspends. While the caller
// retransmits, restartCount members of the callee's group restart in turn.
func countPushesAfterIgnoredCall(t *testing.T, restartCount int) int {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	setScreening(bob, phone.ScreeningIgnore)
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(hasRecordState(network, call, signaling.RecordAcknowledged), bob.IsRegistered)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	pushCount := bob.PushCount
	for _, member := range getLighthouses(network, bob)[:restartCount] {
		member.Crash()
		member.Restart()
		network.WaitUntil(network.IsReady)
		network.Run(time.Second)
	}
	require.False(t, call.HasOutcome())
	network.Run(2 * timing.MaxAttempt)
	require.Empty(t, call.Reports)
	return bob.PushCount - pushCount
}

func TestRestartOfTwoMembersAfterAnIgnoredCallCausesNoPush(t *testing.T) {
	t.Parallel()
	require.Zero(t, countPushesAfterIgnoredCall(t, 2), "a push followed the acknowledgment")
}

func TestRollingRestartAfterAnIgnoredCallCausesNoPush(t *testing.T) {
	t.Parallel()
	require.Zero(t, countPushesAfterIgnoredCall(t, 3), "a push followed the acknowledgment")
}

func TestIgnoredLongInviteCausesNoFurtherPush(t *testing.T) {
	t.Parallel()
	for _, wakeDelay := range []time.Duration{0, 10 * time.Second} {
		t.Run(wakeDelay.String(), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startHeldAttempt(t, 9000)
			bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningIgnore }
			network.Run(wakeDelay)
			expectedCount := countScheduledPushes(network.GetTime() - call.StartTime)
			bob.Wake()
			network.Run(timing.MaxAttempt)
			require.Equal(t, expectedCount, bob.PushCount)
		})
	}
}

func TestDeferredRingOfASlowInviteCausesOnePush(t *testing.T) {
	t.Parallel()
	network, bob, call := startHeldAttempt(t, 9000)
	network.Schedule(6*time.Second, network.Drop(simnet.SentBy(call.Caller), isInvite).Remove)
	bob.DeferRinging = true
	bob.PowerOff()
	bob.Wake()
	network.Run(timing.MaxAttempt)
	require.True(t, call.HasRung())
	require.False(t, call.HasRingback())
	require.Equal(t, 1, bob.PushCount)
}

func TestLateWakeForADeadCallerSendsNoLateFrame(t *testing.T) {
	t.Parallel()
	network, bob, call := startHeldAttempt(t, 64)
	call.Caller.PowerOff()
	network.Run(10 * time.Second)
	pushCount := bob.PushCount
	bob.Wake()
	network.Run(10 * time.Second)
	// The periodic refresh of the binding has a random phase, and writes no version.
	frames, version := network.Copy(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay), simnet.OfClass(wire.ClassInCall, wire.ClassInvite)), bob.Version
	network.Run(time.Minute)
	require.Equal(t, version, bob.Version)
	require.Len(t, call.Misses, 1)
	require.Equal(t, pushCount, bob.PushCount)
	require.False(t, frames.HasMatched(), "the callee sent a frame more than 10 s after its wake")
}

func TestPhoneThatDoesNotWakeGetsABoundedNumberOfPushes(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, bob)
	bob.IgnoresPush = true
	startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt})
	network.Run(13 * time.Second)
	require.Equal(t, 3, bob.PushCount)
	network.Run(time.Hour)
	require.Equal(t, len(timing.PushSchedule)+1, bob.PushCount)
}

// requireNoPushFromACutOffMember separates the member with memberIndex from its group while the callee shows a missed call and
// suspends, and for outage afterward. With knowsOfWake, the separation starts after the callee's registration.
func requireNoPushFromACutOffMember(t *testing.T, memberIndex int, knowsOfWake bool, outage time.Duration) {
	t.Helper()
	network := simnet.Start(t, simnet.Config{})
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	bob.IgnoresPush = true
	call := runShortAttempt(t, network, alice, bob)
	network.Run(time.Second)
	if knowsOfWake {
		rule := dropResponses(network, bob)
		bob.Wake()
		network.Run(500 * time.Millisecond)
		rule.Remove()
	}
	members := getLighthouses(network, bob)
	partition := network.Separate([]simnet.Node{members[memberIndex]}, []simnet.Node{members[(memberIndex+1)%3], members[(memberIndex+2)%3]})
	network.Run(time.Second)
	if !knowsOfWake {
		bob.Wake()
	}
	network.WaitUntil(func() bool { return len(call.Misses) == 1 })
	suspendPhone(t, network, bob)
	pushCount := bob.PushCount
	network.Run(outage)
	partition.Heal()
	network.Run(timing.MaxAttempt)
	require.Len(t, call.Misses, 1)
	require.LessOrEqual(t, pushCount, 2, "each leader pushes once")
	require.Equal(t, pushCount, bob.PushCount, "a push followed the acknowledgment")
}

func TestMemberThatIsCutOffDuringAWakeCausesNoFurtherPush(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, outage := range []time.Duration{2 * time.Second, 6 * time.Second, 80 * time.Second} {
		for index := range 2 * topology.LighthouseGroupSize {
			runCase(fmt.Sprint(outage, " ", index), func(t *testing.T) {
				t.Parallel()
				requireNoPushFromACutOffMember(t, index/2, index%2 == 1, outage)
			})
		}
	}
}

func TestMemberThatIsCutOffForMinutesCausesNoFurtherPush(t *testing.T) {
	t.Parallel()
	requireNoPushFromACutOffMember(t, 0, false, timing.MaxAttempt)
}

func TestDeferredRingAfterAFastWakeCausesOnePush(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.DeferRinging = true
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{})
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Cancel())
	network.Run(time.Second)
	bob.Close()
	network.Run(timing.MaxAttempt)
	require.Equal(t, 1, bob.PushCount)
}

func TestSuspensionJustAfterARingCausesNoPush(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	network.Run(10 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{})
	network.WaitUntil(call.HasRingback)
	require.NoError(t, call.Cancel())
	network.WaitUntil(call.HasEnded)
	suspendPhone(t, network, bob)
	network.Run(timing.MaxAttempt)
	require.Zero(t, bob.PushCount)
}

func TestSuspensionJustAfterADeferredScreeningShowsTheCall(t *testing.T) {
	t.Parallel()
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
	network.Run(timing.MaxAttempt)
	require.Zero(t, bob.PushCount)
}

func TestMemberThatWasPausedDuringAWakeSendsNoFurtherPush(t *testing.T) {
	t.Parallel()
	for index := range 4 * topology.LighthouseGroupSize {
		network, alice, bob := startUncheckedPair(t)
		suspendPhone(t, network, bob)
		bob.IgnoresPush = true
		call := alice.Call(bob)
		network.Run(time.Second)
		require.NoError(t, call.Cancel())
		network.Run(time.Second)
		member := getLighthouses(network, bob)[index/4]
		member.Pause()
		network.Isolate(member)
		network.Schedule(time.Duration(5+2*(index%4))*time.Second, network.Heal)
		network.Run(3700 * time.Millisecond)
		bob.Wake()
		network.Run(time.Second)
		suspendPhone(t, network, bob)
		pushCount := bob.PushCount
		network.Run(time.Minute)
		require.Len(t, call.Misses, 1, "index %d", index)
		require.LessOrEqual(t, pushCount, 2, "each leader pushes once: index %d", index)
		require.Equal(t, pushCount, bob.PushCount, "index %d", index)
	}
}

// countScheduledPushes returns the number of pushes for a suspended phone whose caller has waited for waitTime.
func countScheduledPushes(waitTime time.Duration) int {
	pushCount := 1
	for _, interval := range timing.PushSchedule {
		if waitTime -= interval; waitTime >= 0 {
			pushCount++
		}
	}
	return pushCount
}
