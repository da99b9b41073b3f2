package lighthouse

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestFetchReturnsEachRecordAndTheDroppedCount(t *testing.T) {
	const droppedCount = 3
	f := newCallFixture(t)
	f.suspendCallee()
	for range inbox.MaxRecordCount + droppedCount {
		f.exchange(f.caller, f.newInvite(f.callee))
	}
	f.run(time.Minute)
	require.Empty(t, f.wakeCallee(testNonce))
	require.True(t, f.callee.reply.HasRecords)

	var callIDs []signaling.CallID
	for response := (signaling.Delivery{HasMore: true}); response.HasMore; callIDs = append(callIDs, response.CallID) {
		response = f.requestInbox(signaling.Submission{Fetches: true, Cursor: response.Cursor})
		require.Len(t, f.toCallee, 1)
		require.Equal(t, signaling.RecordMissed, response.State)
		require.Equal(t, inbox.GetUnixMinute(f.wallTime), response.UnixMinute)
		require.EqualValues(t, droppedCount, response.DroppedCount)
	}
	require.Len(t, callIDs, inbox.MaxRecordCount)
	response := f.requestInbox(signaling.Submission{Fetches: true, Acknowledged: callIDs, AcknowledgedDropCount: droppedCount})
	require.False(t, response.HasRecord() || response.HasMore)
	require.Zero(t, response.DroppedCount)
}

func TestFetchHidesOnlyWhatMayRingAtTheRequester(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	f.deliverInvite(invite)
	f.run(timing.AwakePushDelay)
	require.Zero(t, f.requestInbox(signaling.Submission{Fetches: true, Nonce: testNonce}).State)
	f.requireRing(invite)
	require.Zero(t, f.requestInbox(signaling.Submission{Fetches: true, Nonce: testNonce}).State)
	require.Equal(t, signaling.RecordClaimed, f.requestInbox(signaling.Submission{Fetches: true, Nonce: testNonce + 1}).State)
	f.run(timing.AttemptRetention)
	require.Equal(t, signaling.RecordClaimed, f.requestInbox(signaling.Submission{Fetches: true, Nonce: testNonce}).State)
}

func TestOnlyTheClaimantReleasesAClaim(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	f.requireRing(invite)
	for _, nonce := range []signaling.ClaimNonce{0, testNonce + 1} {
		f.requestInbox(signaling.Submission{Nonce: nonce, Released: []signaling.CallID{invite.GetCallID()}})
		require.Equal(t, signaling.RecordClaimed, f.lookupRecord(invite).State)
	}
	f.requestInbox(signaling.Submission{Nonce: testNonce, Released: []signaling.CallID{invite.GetCallID()}})
	require.Equal(t, signaling.RecordMissed, f.toCallee[0].State, "the report must follow at once")
}

func TestPhoneCannotStoreIDsOfItsChoice(t *testing.T) {
	f := newCallFixture(t)
	f.requestInbox(signaling.Submission{Nonce: testNonce, Acknowledged: []signaling.CallID{{1}}, Released: []signaling.CallID{{2}}})
	f.exchange(f.callee, &signaling.Submission{Kind: signaling.KindClaim, CallID: signaling.CallID{3}, Nonce: testNonce})
	require.Zero(t, f.replica.GetInboxTotals())
}

func TestNewLeaderWaitsForTheCallerOfAPendingRecord(t *testing.T) {
	for _, isWaiting := range []bool{true, false} {
		f := newCallFixture(t)
		f.suspendCallee()
		f.dropsInviteCopies = true
		invite := f.newInvite(f.callee)
		f.exchange(f.caller, invite)
		f.changeLeader()
		require.Empty(t, f.wakeCallee(testNonce))
		require.True(t, f.callee.reply.HasRecords)
		f.exchange(f.callee, &signaling.Submission{Kind: signaling.KindInboxRequest, Tag: 1, Fetches: true})
		require.Empty(t, f.toCallee)
		if isWaiting {
			f.requireRing(invite)
		} else {
			f.run(timing.AttemptRecoveryTime)
			require.Equal(t, signaling.RecordMissed, f.requestInbox(signaling.Submission{Fetches: true}).State)
		}
	}
}

func newInCall(invite *signaling.Submission, to handle.Peer) *signaling.Submission {
	return &signaling.Submission{Kind: signaling.KindInCall, Tag: 12, To: to, Body: signaling.PadBody(slices.Concat([]byte{5}, invite.Body[1:1+signaling.CallPrefixSize]))}
}

func TestInCallMessageAcknowledgesOnlyAClaimedRecord(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	answer := newInCall(invite, f.deliverInvite(invite))
	answer.AcknowledgesRecord = true
	f.run(timing.AwakePushDelay)
	f.selectMember(false)
	f.exchange(f.callee, answer)
	require.Equal(t, signaling.RecordPending, f.lookupRecord(invite).State)
	f.requireRing(invite)
	f.exchange(f.callee, answer)
	require.Equal(t, signaling.RecordAcknowledged, f.lookupRecord(invite).State)
	require.Empty(t, f.toCallee)
}

// newFinalMessage connects a call, and returns the caller's hang-up.
func (f *callFixture) newFinalMessage() (hangup, probe *signaling.Submission) {
	invite := f.newInvite(f.callee)
	probe = newInCall(invite, f.requireRing(invite).To)
	hangup = newInCall(invite, f.toCaller[0].From)
	hangup.IsFinal = true
	f.requestInbox(signaling.Submission{Acknowledged: []signaling.CallID{invite.GetCallID()}})
	return hangup, probe
}

func TestEndRecordIsStoredOnceAndRepeatedUntilAcknowledged(t *testing.T) {
	f := newCallFixture(t)
	hangup, probe := f.newFinalMessage()
	f.selectMember(false)
	for range 3 {
		f.exchange(f.caller, hangup)
		require.Len(t, f.toCaller, 1)
		require.Equal(t, wire.Refusal{Reason: wire.ReasonForwarded, Tag: hangup.Tag}, f.toCaller[0].Refusal)
	}
	require.Len(t, f.replica.ListRecords(&f.calleeID), 1)
	f.run(time.Hour)
	require.Empty(t, f.pushTimes)

	f.exchange(f.callee, probe)
	require.True(t, f.toCallee[0].IsEndRecord)
	require.Equal(t, hangup.Body, f.toCallee[0].Body)
	end := f.requestInbox(signaling.Submission{Fetches: true})
	require.Equal(t, hangup.Body, end.Body)
	f.requestInbox(signaling.Submission{Acknowledged: []signaling.CallID{end.CallID}})
	f.exchange(f.callee, probe)
	require.Empty(t, f.toCallee)
}

func TestReceiptOfAnEndFollowsACommitForEveryRecipient(t *testing.T) {
	for name, prepare := range map[string]func(f *callFixture){
		"awake":     func(*callFixture) {},
		"suspended": (*callFixture).suspendCallee,
		"restarted": func(f *callFixture) { f.restartCallee(0) },
		"revoked":   func(f *callFixture) { revokeMember(f.fixture, f.callee) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newCallFixture(t)
			hangup, _ := f.newFinalMessage()
			prepare(f)
			f.wallTime = f.wallTime.Add(timing.GoneNoticePeriod)
			f.submit(f.caller, wire.ClassInCall, hangup)
			require.Empty(t, f.openDeliveries(f.caller, f.network.TakeSent()))
			f.collect(commitTime)
			require.Len(t, f.toCaller, 1)
			require.Equal(t, wire.ReasonForwarded, f.toCaller[0].Refusal.Reason)
		})
	}
}

func TestFinalMessagesHaveAQuota(t *testing.T) {
	f := newCallFixture(t)
	hangup, _ := f.newFinalMessage()
	for index := range 4 * maxFinalMessages {
		hangup.Body[1] = byte(index)
		f.submit(f.caller, wire.ClassInCall, hangup)
	}
	f.collect(commitTime)
	require.Len(t, f.toCaller, maxFinalMessages)
	require.Zero(t, f.replica.GetDroppedCount(&f.calleeID))
}

// The phone retransmits a fetch that gets no response, and any caller can cause a fetch.
func TestSilentCallerCannotDelayTheFetchOfAnAwakePhone(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	f.deliverInvite(invite)
	for range 2 * timing.AttemptRetention / time.Second {
		f.run(time.Second - commitTime)
		require.False(t, f.requestInbox(signaling.Submission{Fetches: true, Nonce: testNonce}).HasMore)
	}
	require.Equal(t, signaling.RecordMissed, f.lookupRecord(invite).State)
}

func TestSuspendingPhoneWaitsForTheRecordOfASilentCaller(t *testing.T) {
	f := newCallFixture(t)
	f.deliverInvite(f.newInvite(f.callee))
	f.run(timing.MaxFrameLifetime - 2*time.Second)
	f.suspendCallee()
	require.True(t, f.toCallee[0].HasRecords)
	f.exchange(f.callee, &signaling.Submission{Kind: signaling.KindInboxRequest, Tag: 1, Fetches: true})
	require.Empty(t, f.toCallee)
}

// A phone that sleeps keeps the record, and one that is awake erases it within minutes.
func TestReceiptOfAnEndDoesNotShowThatItsRecordExists(t *testing.T) {
	f := newCallFixture(t)
	hangup, _ := f.newFinalMessage()
	f.suspendCallee()
	f.exchange(f.caller, hangup)
	require.Len(t, f.replica.ListRecords(&f.calleeID), 1)
	f.submit(f.caller, wire.ClassInCall, hangup)
	require.Empty(t, f.openDeliveries(f.caller, f.network.TakeSent()), "the receipt precedes a commit")
	f.collect(commitTime)
	require.Equal(t, wire.ReasonForwarded, f.toCaller[0].Refusal.Reason)
}

func TestOnlyANewIncarnationFetchesNoEndRecords(t *testing.T) {
	f := newCallFixture(t)
	hangup, _ := f.newFinalMessage()
	for index := range maxFinalMessages {
		hangup.Body[1] = byte(index)
		f.exchange(f.caller, hangup)
	}
	f.register(f.callee, resumed)
	require.True(t, f.callee.reply.HasRecords)
	require.Len(t, f.replica.ListRecords(&f.calleeID), maxFinalMessages)
	f.restartCallee(testNonce)
	require.False(t, f.callee.reply.HasRecords)
	require.Empty(t, f.replica.ListRecords(&f.calleeID))
}

// A refresh has no nonce, and a phone releases a claim of its own that it gets as a report.
func TestRefreshOfABindingSendsOnlyANotice(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	f.exchange(f.caller, f.newInvite(f.callee))
	f.wakeCallee(testNonce)
	f.calls.HandleRefresh(f.now, &f.calleeID)
	f.collect(commitTime)
	require.Len(t, f.toCallee, 1)
	require.True(t, f.toCallee[0].HasMore)
	require.False(t, f.toCallee[0].HasRecord())
	require.Zero(t, f.requestInbox(signaling.Submission{Fetches: true, Nonce: testNonce}).State)
}
