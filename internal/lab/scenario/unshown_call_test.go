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

// killCalleeDuringFencedLogin restarts a killed phone, and kills it again after a short attempt has reached it during that login.
// The attempt starts dialDelay after the restart.
func killCalleeDuringFencedLogin(t *testing.T, dialDelay time.Duration, restoresBackup bool) *simnet.Call {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	holder := bob
	if restoresBackup {
		// The storage of bob is the backup, which lacks this process.
		bob.PowerOff()
		holder = bob.AddProcess()
		holder.Record = bob.Record
		holder.Wake()
		network.WaitUntil(holder.IsRegistered)
	}
	network.Run(time.Minute)
	earlierCall := alice.Call(holder) // Its fence delays the acknowledgment.
	network.WaitUntil(earlierCall.HasRung)
	require.NoError(t, earlierCall.Reject())
	network.WaitUntil(earlierCall.HasOutcome)
	holder.PowerOff()
	bob.Wake()
	network.Run(dialDelay)
	invites := network.Copy(simnet.To(bob), isInvite)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.Run(time.Second)
	alice.PowerOff() // A CANCEL would make the report due.
	require.True(t, invites.HasMatched())
	require.False(t, bob.IsRegistered())
	network.Run(500 * time.Millisecond)
	bob.PowerOff()
	network.Run(2 * timing.RedeliveryWindow)
	bob.Wake()
	network.Run(timing.InviteHoldTime)
	return call
}

func TestShortAttemptDuringALoginIsShownBeforeAKill(t *testing.T) {
	knownissue.ExpectFailure(t, "the call was not shown as missed", func(t *testing.T) {
		require.Len(t, killCalleeDuringFencedLogin(t, 2*time.Second, false).Misses, 1, "the call was not shown as missed")
	})
}

func TestCallDuringTheLoginOfAKilledPhoneRings(t *testing.T) {
	for _, dialDelay := range []time.Duration{2 * time.Second, 4 * time.Second, 6 * time.Second} {
		t.Run(dialDelay.String(), func(t *testing.T) {
			network, alice, bob := startSubscribedPair(t)
			network.Run(time.Minute)
			requireRing(t, network, alice, bob) // Its fence delays the acknowledgment.
			bob.Wake()
			network.Run(dialDelay)
			require.False(t, bob.IsRegistered())
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
			require.True(t, network.RunUntil(call.HasRingback, timing.FencedMissedCallDelay), "the call did not ring")
			require.Empty(t, call.Misses)
		})
	}
}

func TestShortAttemptDuringTheLoginOfARestoredBackupIsShownBeforeAKill(t *testing.T) {
	knownissue.ExpectFailure(t, "the call was not shown as missed", func(t *testing.T) {
		require.Len(t, killCalleeDuringFencedLogin(t, 2*time.Second, true).Misses, 1, "the call was not shown as missed")
	})
}

// showMissedCallAndRestoreBackup lets a call wake a killed phone, which shows it as missed and suspends. restoreDelay
// later the phone starts from a profile that precedes the call.
func showMissedCallAndRestoreBackup(t *testing.T, restoreDelay time.Duration) *simnet.Phone {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	backup := bob.Record
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(func() bool { return len(call.Misses) > 0 }, bob.IsRegistered)
	suspendPhone(t, network, bob)
	network.Run(restoreDelay)
	require.Equal(t, 1, bob.CountEvents(phone.EventCallReport))
	bob.Record = backup
	bob.Wake()
	network.Run(time.Minute)
	return bob
}

func TestRestoredBackupDoesNotRepeatTheMissedCallOfAnEndedAttempt(t *testing.T) {
	require.Equal(t, 1, showMissedCallAndRestoreBackup(t, time.Minute).CountEvents(phone.EventCallReport), "the missed call was shown again")
}

func TestRestoredBackupDoesNotRepeatTheMissedCallOfAWaitingCaller(t *testing.T) {
	knownissue.ExpectFailure(t, "the missed call was shown again", func(t *testing.T) {
		require.Equal(t, 1, showMissedCallAndRestoreBackup(t, time.Second).CountEvents(phone.EventCallReport), "the missed call was shown again")
	})
}

// The verdict passes the callee's lighthouses, but only a retransmission makes the callee repeat it.
func TestCallerOfAWokenPhoneGetsALostRefusalAgain(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	setScreening(bob, phone.ScreeningBusy)
	suspendPhone(t, network, bob)
	loss := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), simnet.SentBy(bob), isInCall)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(loss.HasMatched)
	network.Run(2 * time.Second)
	require.False(t, call.HasOutcome())
	loss.Remove()
	require.True(t, network.RunUntil(call.HasOutcome, 2*timing.MaxInviteInterval), "the caller got no refusal")
}
