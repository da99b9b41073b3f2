package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// killDuringWake wakes callee, and kills it at the first message that matches filters.
func killDuringWake(network *simnet.Network, callee *simnet.Phone, filters ...simnet.Filter) {
	rule := network.Drop(filters...)
	callee.Wake()
	network.WaitUntil(rule.HasMatched)
	callee.PowerOff()
	rule.Remove()
}

func TestPhoneKilledDuringAWakeReportsTheCallAtItsNextStart(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, getFilter := range map[string]func(*simnet.Phone) simnet.Filter{
		"before the request": simnet.SentBy,
		"before the reply":   simnet.IsResponseTo,
		"before the record": func(p *simnet.Phone) simnet.Filter {
			return func(message *simnet.Message) bool {
				return message.Origin == p && isInCall(message) && simnet.To(p)(message)
			}
		},
	} {
		for _, absence := range []time.Duration{time.Second, 2 * timing.MaxAttempt} {
			runCase(name+"/"+absence.String(), func(t *testing.T) {
				t.Parallel()
				network, bob, call := startCancelledAttempt(t)
				killDuringWake(network, bob, getFilter(bob))
				network.Run(absence)
				bob.Wake()
				requireMissedOnce(t, network, call)
			})
		}
	}
}

func TestNextPushRingsAPhoneThatWasKilledBeforeItsWakeRegistered(t *testing.T) {
	t.Parallel()
	network, bob, call := startHeldAttempt(t, 64)
	killDuringWake(network, bob, simnet.SentBy(bob))
	bob.IgnoresPush = false
	require.True(t, network.RunUntil(call.HasRung, 10*time.Second))
}

// The wake has claimed the attempt, so the next process cannot know that it has not rung. The caller still waits, and only a push
// tells the callee of the call.
func TestPhoneKilledBeforeTheInviteOfItsWakeArrivesReportsTheCall(t *testing.T) {
	t.Parallel()
	network, bob, call := startHeldAttempt(t, 64)
	killDuringWake(network, bob, simnet.IsGrant)
	network.Run(time.Minute)
	bob.Wake()
	requireMissedOnce(t, network, call)
	require.Equal(t, []string{"unconfirmed"}, getReportStates(call))
}

func TestIgnoredCallerCausesOnePushIfTheWokenPhoneCloses(t *testing.T) {
	t.Parallel()
	for name, isKilled := range map[string]bool{"suspended": false, "killed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			setScreening(bob, phone.ScreeningIgnore)
			if isKilled {
				bob.PowerOff()
			} else {
				suspendPhone(t, network, bob)
			}
			startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt})
			network.WaitUntil(bob.IsPowered)
			network.Run(3 * time.Second)
			bob.Close()
			network.Run(timing.MaxAttempt)
			require.Equal(t, 1, bob.PushCount)
		})
	}
}

func TestPhoneKilledAtEveryPushShowsTheCallAtItsNextStart(t *testing.T) {
	t.Parallel()
	network, bob, call := startHeldAttempt(t, 64)
	loss := network.Drop(simnet.SentBy(bob))
	for pushCount := 1; network.RunUntil(func() bool { return bob.PushCount >= pushCount }, timing.MaxAttempt); pushCount++ {
		bob.Wake()
		network.Run(100 * time.Millisecond)
		bob.PowerOff()
	}
	require.True(t, loss.HasMatched())
	loss.Remove()
	bob.Wake()
	requireMissedOnce(t, network, call)
}

func TestKilledPhoneShowsItsCallAfterAFastRollingRestart(t *testing.T) {
	t.Parallel()
	network, bob, call := startSingleGroupAttempt(t, true)
	members := getLighthouses(network, bob)
	members[0].Crash()
	network.Run(10 * time.Second)
	for _, member := range members[1:] {
		member.Restart()
		network.Run(2 * time.Second)
	}
	bob.Wake()
	network.Run(time.Minute)
	require.Equal(t, []string{"missed"}, getReportStates(call))
}

// An earlier call's fence delays the acknowledgment of the wake.
func TestCallDuringTheLoginOfAKilledPhoneRings(t *testing.T) {
	t.Parallel()
	for name, restoresBackup := range map[string]bool{"latest profile": false, "backup": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			backup := bob.Record
			bob.Wake()
			network.Run(time.Minute)
			requireRing(t, network, alice, bob)
			if bob.PowerOff(); restoresBackup {
				bob.Record = backup
			}
			bob.Wake()
			network.Run(2 * time.Second)
			requireRing(t, network, alice, bob)
			require.False(t, bob.IsRegistered())
		})
	}
}

// The caller sends no CANCEL, and the phone gets neither a grant nor the time to release the attempt.
func TestShortAttemptDuringALoginIsShownAfterAKill(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	requireRing(t, network, alice, bob) // Its fence delays the acknowledgment.
	bob.Reboot()
	network.Run(time.Second)
	call := startLongCall(t, alice, bob)
	network.Run(time.Second)
	alice.PowerOff()
	require.False(t, bob.IsRegistered())
	bob.PowerOff()
	bob.IgnoresPush = true
	network.Run(time.Minute)
	bob.Wake()
	requireMissedOnce(t, network, call)
}

func TestRestoredBackupDoesNotRepeatAnAcknowledgedReport(t *testing.T) {
	t.Parallel()
	for _, restoreDelay := range []time.Duration{time.Second, 2 * timing.MaxAttempt} {
		t.Run(restoreDelay.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			backup := bob.Record
			setScreening(bob, phone.ScreeningBusy)
			network.Drop(simnet.IsResponseTo(alice)) // The caller keeps inviting.
			call := startLongCall(t, alice, bob)
			network.WaitUntil(call.IsReported)
			bob.ScreenCaller = nil
			suspendPhone(t, network, bob)
			network.Run(restoreDelay)
			bob.Record = backup
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

// The verdict passes the callee's lighthouses, but only a retransmission makes the callee repeat it.
func TestCallerOfAWokenPhoneGetsALostRefusalAgain(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	setScreening(bob, phone.ScreeningBusy)
	suspendPhone(t, network, bob)
	loss := dropResponses(network, bob)
	call := startLongCall(t, alice, bob)
	network.WaitUntil(loss.HasMatched)
	network.Run(2 * time.Second)
	require.False(t, call.HasOutcome())
	loss.Remove()
	require.True(t, network.RunUntil(call.HasOutcome, 2*timing.MaxRefreshInterval), "the caller got no refusal")
}
