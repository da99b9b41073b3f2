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

// killDuringWake wakes callee, kills it at the first message that matches filters, and runs for the hold time.
func killDuringWake(network *simnet.Network, callee *simnet.Phone, filters ...simnet.Filter) {
	rule := network.Drop(filters...)
	callee.IgnoresPush = false
	callee.Wake()
	network.WaitUntil(rule.HasMatched)
	callee.PowerOff()
	rule.Remove()
	network.Run(timing.InviteHoldTime)
}

func TestPhoneKilledBeforeTheHeldInviteArrivesShowsTheCall(t *testing.T) {
	t.Run("cancelled", func(t *testing.T) {
		network, bob, call := startCancelledAttempt(t)
		killDuringWake(network, bob, simnet.To(bob), isInvite)
		requireMissedOnce(t, network, call)
		require.Equal(t, 2, bob.PushCount)
	})
	t.Run("waiting caller", func(t *testing.T) {
		network, bob, call := startHeldAttempt(t, 64)
		killDuringWake(network, bob, simnet.To(bob), isInvite)
		requireMissedOnce(t, network, call)
		require.Equal(t, 2, bob.PushCount)
	})
}

func TestPhoneKilledBeforeItsWakeRegistersShowsTheCall(t *testing.T) {
	network, bob, call := startCancelledAttempt(t)
	killDuringWake(network, bob, simnet.SentBy(bob))
	require.Len(t, call.Misses, 1, "the held call was not shown as missed")
}

func TestIgnoredCallerCausesOnePushIfTheWokenPhoneCloses(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningIgnore }
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt})
	network.WaitUntil(bob.IsRegistered)
	network.Run(3 * time.Second)
	bob.Close()
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 1, bob.PushCount, "the ignored caller caused a second push")
}

func TestIgnoredCallerCausesOnePushIfTheRestartedPhoneCloses(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningIgnore }
	bob.PowerOff()
	startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt})
	network.WaitUntil(bob.IsPowered)
	network.Run(3 * time.Second)
	bob.Close()
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 1, bob.PushCount)
}

func TestPhoneKilledDuringAWakeAtTheEndOfTheHoldTimeShowsTheCall(t *testing.T) {
	for _, remainingTime := range []time.Duration{25 * time.Second, 15 * time.Second, 2 * time.Second} {
		t.Run(remainingTime.String(), func(t *testing.T) {
			network, bob, call := startCancelledAttempt(t)
			network.Run(call.StartTime + timing.InviteHoldTime - remainingTime - network.GetTime())
			killDuringWake(network, bob, simnet.To(bob), isInvite)
			requireMissedOnce(t, network, call)
		})
	}
}

func TestPhoneKilledDuringAWakeShowsTheCallIfNoMemberSawItSuspend(t *testing.T) {
	network, bob, call := startCancelledAttempt(t)
	for _, member := range getLighthouses(network, bob) {
		member.Crash()
		member.Restart()
		network.WaitUntil(network.IsReady)
		network.Run(time.Second)
	}
	killDuringWake(network, bob, simnet.To(bob), isInvite)
	requireMissedOnce(t, network, call)
	require.Equal(t, 2, bob.PushCount)
}

func TestPhoneThatNeverWakesGetsTwoPushes(t *testing.T) {
	network, bob, _ := startHeldAttempt(t, 64)
	network.Run(timing.InviteHoldTime - timing.FinalPushLeadTime - 3*time.Second)
	require.Equal(t, 1, bob.PushCount)
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 2, bob.PushCount)
}

func TestInterruptedWakeDoesNotEndTheRetriesOfAFailedPush(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	for index := range network.PushGateways {
		network.PushGateways[index].FailureCount = 3
	}
	call := alice.Call(bob)
	network.Run(500 * time.Millisecond)
	invites := network.Drop(simnet.To(bob), isInvite)
	bob.Wake()
	network.WaitUntil(invites.HasMatched)
	bob.PowerOff()
	invites.Remove()
	require.Zero(t, bob.PushCount)
	requireMissedOnce(t, network, call)
}

func TestPhoneKilledAtEveryPushShowsTheCallAtItsNextStart(t *testing.T) {
	knownissue.ExpectFailure(t, "the call was not shown as missed", func(t *testing.T) {
		network, bob, call := startCancelledAttempt(t)
		loss := network.Drop(simnet.SentBy(bob))
		for pushCount := 1; network.RunUntil(func() bool { return bob.PushCount >= pushCount }, timing.InviteHoldTime); pushCount++ {
			bob.Wake()
			network.Run(100 * time.Millisecond)
			bob.PowerOff()
			bob.Reboot()
		}
		require.True(t, loss.HasMatched())
		loss.Remove()
		bob.Wake()
		network.Run(time.Minute)
		require.Len(t, call.Misses, 1, "the call was not shown as missed")
	})
}
