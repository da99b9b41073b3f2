package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestCallerThatIsIgnoredAfterADeferralCausesOnePush(t *testing.T) {
	network, bob, _ := startCancelledAttempt(t)
	setScreening(bob, phone.ScreeningDefer)
	bob.Wake()
	network.Run(10 * time.Second)
	setScreening(bob, phone.ScreeningIgnore)
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 1, bob.PushCount)
}

func TestCallerThatIsIgnoredAfterADeferralAndASuspensionCausesOnePush(t *testing.T) {
	network, bob, _ := startCancelledAttempt(t)
	setScreening(bob, phone.ScreeningDefer)
	bob.Wake()
	network.Run(5 * time.Second)
	require.NoError(t, bob.StartSuspension())
	network.Run(5 * time.Second)
	setScreening(bob, phone.ScreeningIgnore)
	network.WaitUntil(bob.IsSuspended)
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 1, bob.PushCount, "the ignored caller caused a second push")
}

func TestCallerThatIsIgnoredAfterADeferralAndACloseCausesOnePush(t *testing.T) {
	knownissue.ExpectFailure(t, "the ignored caller caused a second push", func(t *testing.T) {
		t.Helper()
		network, bob, _ := startCancelledAttempt(t)
		setScreening(bob, phone.ScreeningDefer)
		bob.Wake()
		network.Run(5 * time.Second)
		bob.Close()
		setScreening(bob, phone.ScreeningIgnore)
		network.Run(timing.InviteHoldTime)
		require.Equal(t, 1, bob.PushCount, "the ignored caller caused a second push")
	})
}

func TestAttemptsWithinTheRefillIntervalShareOneFinalPush(t *testing.T) {
	const callCount = 5
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	for range callCount {
		network.WaitUntil(startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Second}).HasOutcome)
	}
	network.Run(timing.InviteHoldTime - timing.FinalPushLeadTime + time.Second)
	require.Equal(t, callCount+1, bob.PushCount)
	bob.Wake()
	network.Run(time.Minute)
	require.Equal(t, callCount, bob.CountEvents(phone.EventCallReport))
}

func TestFinalPushSurvivesARollingRestart(t *testing.T) {
	network, bob, call := startCancelledAttempt(t)
	for _, member := range getLighthouses(network, bob) {
		member.Crash()
		member.Restart()
		network.WaitUntil(network.IsReady)
		network.Run(time.Second)
	}
	bob.IgnoresPush = false
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 2, bob.PushCount)
	requireMissedOnce(t, network, call)
}

// A retransmission makes the group hold the dismissed invite again before the gateway's reply arrives.
func TestIgnoredCallerCausesOnePushAfterALateGatewayReply(t *testing.T) {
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
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 1, bob.PushCount)
}

func TestIgnoredDeferredRingCausesOnePush(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.DeferRinging = true
	bob.Wake()
	network.Run(15 * time.Second)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 12 * time.Second})
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Ignore())
	network.Run(3 * time.Second)
	suspendPhone(t, network, bob)
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 1, bob.PushCount)
}

func TestKilledPhoneShowsItsCallAtTheEndOfTheHoldTimeAfterAFastRollingRestart(t *testing.T) {
	network, bob, call := startSingleGroupAttempt(t, true)
	members := getLighthouses(network, bob)
	members[0].Crash()
	network.Run(10 * time.Second)
	for _, member := range members[1:] {
		member.Crash()
		member.Restart()
		network.Run(2 * time.Second)
	}
	network.Run(call.StartTime + timing.InviteHoldTime - 3*time.Second - network.GetTime())
	bob.Wake()
	network.Run(time.Minute)
	require.Len(t, call.Misses, 1, "the call was not shown as missed")
}

func TestWaitingCallerThatIsIgnoredAfterADeferralCausesOnePush(t *testing.T) {
	for _, pushDelay := range []time.Duration{0, 8 * time.Second, 17 * time.Second} {
		for _, action := range []string{"stay awake", "suspend during", "suspend after", "close"} {
			t.Run(fmt.Sprint(pushDelay, " ", action), func(t *testing.T) {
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
				network.Run(6 * time.Second)
				switch action {
				case "suspend after":
					suspendPhone(t, network, bob)
				case "close":
					bob.Close()
				}
				network.Run(timing.InviteHoldTime)
				require.Equal(t, 1, bob.PushCount)
				require.False(t, call.HasRung())
				require.Empty(t, call.Misses)
			})
		}
	}
}
