package lighthouse

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestWakeClaimsInItsOwnCommit(t *testing.T) {
	for name, isKilled := range map[string]bool{"suspended": false, "killed": true} {
		t.Run(name, func(t *testing.T) {
			f := newCallFixture(t)
			wake, expectedDelay := f.restartCallee, timing.AwakePushDelay
			if !isKilled {
				f.suspendCallee()
				wake, expectedDelay = f.wakeCallee, 0
			}
			invite, dialTime := f.newInvite(f.callee), f.now
			f.exchange(f.caller, invite)
			f.run(expectedDelay)
			require.Equal(t, signaling.RecordPending, f.lookupRecord(invite).State)
			require.Len(t, f.pushTimes, 1)
			require.InDelta(t, expectedDelay, f.pushTimes[0].Sub(dialTime), float64(time.Millisecond))

			deliveries := wake(testNonce)
			require.Equal(t, []signaling.Kind{signaling.KindInvite}, listKinds(deliveries))
			require.Equal(t, signaling.RecordClaimed, deliveries[0].State)
			require.Equal(t, testNonce, deliveries[0].Nonce)
			require.GreaterOrEqual(t, deliveries[0].Age, invite.Age+expectedDelay)
			require.False(t, f.callee.reply.HasRecords)
			f.keepCalling(invite, 30*time.Second)
			require.Len(t, f.pushTimes, 1)
		})
	}
}

func TestRefreshDuringTheCommitOfAWakeCausesNoPush(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	invite := f.newInvite(f.callee)
	f.exchange(f.caller, invite)
	f.callee.registration.ClaimNonce = testNonce
	f.startRegistration(f.callee, resumed)
	_, err := f.Advance(f.now)
	require.NoError(t, err)
	require.Equal(t, signaling.RecordPending, f.lookupRecord(invite).State)
	f.exchange(f.caller, newInviteRefresh(invite))
	require.Equal(t, signaling.RecordClaimed, f.lookupRecord(invite).State)
	require.Len(t, f.pushTimes, 1)
}

func TestOnlyTheHolderClaimsByItsRegistration(t *testing.T) {
	for name, prepare := range map[string]func(registration *signaling.Registration){
		"takeover":       func(registration *signaling.Registration) { registration.Takeover = true },
		"another device": func(registration *signaling.Registration) { registration.Takeover, registration.Device = true, 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newCallFixture(t)
			f.suspendCallee()
			f.exchange(f.caller, f.newInvite(f.callee))
			prepare(&f.callee.registration)
			require.Equal(t, signaling.RecordPending, f.restartCallee(testNonce)[0].State)
		})
	}
}

func TestWakeGetsAllFragmentsInAnyOrder(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	invite := f.newInvite(f.callee)
	var expected [3][]byte
	for _, index := range []byte{2, 1, 0} {
		require.Empty(t, f.pushTimes, "a push precedes the first fragment")
		invite.Body[17], invite.Body[18] = index, byte(len(expected))
		expected[index] = slices.Clone(invite.Body)
		f.exchange(f.caller, invite)
	}
	deliveries := f.wakeCallee(testNonce)
	require.Len(t, deliveries, len(expected))
	for index, delivery := range deliveries {
		require.Equal(t, expected[index], delivery.Body)
	}
}

func TestWakeAfterTheCallerIsSilentClaimsNothing(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	invite := f.newInvite(f.callee)
	f.exchange(f.caller, invite)
	f.run(timing.MaxFrameLifetime - 2*time.Second)
	require.Empty(t, f.wakeCallee(testNonce))
	require.True(t, f.callee.reply.HasRecords)
	f.exchange(f.callee, &signaling.Submission{Kind: signaling.KindInboxRequest, Tag: 1, Fetches: true})
	require.Empty(t, f.toCallee, "the caller may be in a short outage")
	f.run(4 * time.Second)
	report := f.requestInbox(signaling.Submission{Fetches: true, Nonce: testNonce})
	require.Equal(t, signaling.RecordMissed, report.State)
	require.Equal(t, invite.Body, report.Body)
}

func TestPushesRepeatWhileTheCallerWaits(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	invite, dialTime := f.newInvite(f.callee), f.now
	f.exchange(f.caller, invite)
	f.keepCalling(invite, 3*timing.MaxAttempt)
	require.Len(t, f.pushTimes, len(timing.PushSchedule)+1)
	require.Less(t, f.pushTimes[2].Sub(dialTime), 13*time.Second)
}

func TestCancelledAttemptGetsOnePush(t *testing.T) {
	for _, isSuspended := range []bool{false, true} {
		f := newCallFixture(t)
		if isSuspended {
			f.suspendCallee()
		}
		invite := f.newInvite(f.callee)
		f.submit(f.caller, wire.ClassInvite, invite)
		for range 20 {
			f.exchange(f.caller, newCancel(invite))
			f.run(3 * time.Second)
		}
		require.Len(t, f.pushTimes, 1)
		require.Equal(t, signaling.RecordMissed, f.lookupRecord(invite).State)
	}
}

func TestIgnoredAttemptGetsNoPush(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	f.deliverInvite(invite)
	f.requestInbox(signaling.Submission{Acknowledged: []signaling.CallID{invite.GetCallID()}})
	f.suspendCallee()
	f.keepCalling(invite, 20*time.Second)
	f.changeLeader()
	f.exchange(f.caller, invite)
	f.keepCalling(invite, 20*time.Second)
	require.Empty(t, f.pushTimes)
}

func TestInviteThatCrossesASuspensionIsPushedAtOnce(t *testing.T) {
	f := newCallFixture(t)
	f.deliverInvite(f.newInvite(f.callee))
	f.suspendCallee()
	require.Len(t, f.pushTimes, 1)
	f.suspendCallee()
	require.Len(t, f.pushTimes, 1, "a retransmitted suspension repeats the push")
}

func TestNextCallAfterAWakeIsPushedAtOnce(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	first := f.newInvite(f.callee)
	f.exchange(f.caller, first)
	f.wakeCallee(testNonce)
	f.exchange(f.callee, f.newSuspension(first.GetCallID()))
	f.exchange(f.caller, f.newInvite(f.callee))
	require.Len(t, f.pushTimes, 2)
}

func TestSuspensionWaitsForAnInviteThatItsWakeHasClaimed(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	invite := f.newInvite(f.callee)
	f.exchange(f.caller, invite)
	f.wakeCallee(testNonce)
	f.exchange(f.callee, f.newSuspension())
	require.Equal(t, []signaling.Kind{signaling.KindInvite}, listKinds(f.toCallee))
	require.Equal(t, testNonce, f.toCallee[0].Nonce)

	f.submit(f.callee, wire.ClassInCall, f.newSuspension(invite.GetCallID()))
	require.Empty(t, f.openDeliveries(f.callee, slices.Clone(f.network.TakeSent())), "the confirmation precedes the commit")
	f.collect(commitTime)
	require.Equal(t, []signaling.Kind{signaling.KindSuspension}, listKinds(f.toCallee))
	require.False(t, f.toCallee[0].HasRecords)
}

func TestNextLeaderKnowsOfASuspension(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	f.changeLeader()
	f.exchange(f.caller, f.newInvite(f.callee))
	require.Empty(t, f.toCallee)
	require.Len(t, f.pushTimes, 1)
}

func TestNoTimerSendsAFrameAfterTheCallerIsSilent(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	f.deliverInvite(invite)
	f.collect(10 * time.Minute)
	require.Empty(t, f.output)
	require.Equal(t, signaling.RecordPending, f.lookupRecord(invite).State)
}

// exhaustPushBudget leaves the callee no push for an attempt of low priority, for about timing.PushRefillInterval.
func (f *callFixture) exhaustPushBudget() {
	f.usePriorityAttempts()
	for range push.OrdinaryBurstSize {
		invite := f.newInvite(f.callee)
		f.exchange(f.caller, invite)
		f.wakeCallee(testNonce)
		f.exchange(f.callee, f.newSuspension(invite.GetCallID()))
	}
	require.Len(f.t, f.pushTimes, push.OrdinaryBurstSize)
	f.pushTimes = nil
}

func TestSilentCallerCannotScheduleALatePush(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	f.runUntilNextCallerWindow()
	f.exhaustPushBudget()
	invite := f.newInvite(f.callee)
	f.exchange(f.caller, invite)
	f.run(2 * timing.PushLifetime)
	require.Empty(t, f.pushTimes)
	require.NotEmpty(t, f.lookupRecord(invite).Body)
	require.Equal(t, 1, f.network.GetCount(t, "push_over_budget"))
}

func TestWaitingCallerIsPushedOnceTheBudgetPermits(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	f.runUntilNextCallerWindow()
	f.exhaustPushBudget()
	invite := f.newInvite(f.callee)
	f.exchange(f.caller, invite)
	f.keepCalling(invite, timing.PushRefillInterval/2)
	require.Empty(t, f.pushTimes)
	f.keepCalling(invite, timing.PushRefillInterval/2+2*timing.RetainedTimeStep)
	require.NotEmpty(t, f.pushTimes)
}

// The last sweep of the call ID falls between the repetition of the invite and the erasure of its attempt.
func TestRepeatedInviteOfAnAcknowledgedCallCausesNoLatePush(t *testing.T) {
	for delay := timing.InboxIDRetention - 20*time.Second; delay < 2*timing.InboxIDRetention; delay += 5 * time.Second {
		f := newCallFixture(t)
		invite := f.newInvite(f.callee)
		f.deliverInvite(invite)
		f.requestInbox(signaling.Submission{Acknowledged: []signaling.CallID{invite.GetCallID()}})
		f.suspendCallee()
		f.run(delay)
		if f.lookupRecord(invite).State != signaling.RecordAcknowledged {
			return
		}
		f.exchange(f.caller, invite)
		f.run(time.Minute)
		require.Empty(t, f.pushTimes, "delay %s", delay)
		require.Empty(t, f.lookupRecord(invite).Body, "delay %s", delay)
	}
	require.Fail(t, "no sweep has erased the call ID")
}
