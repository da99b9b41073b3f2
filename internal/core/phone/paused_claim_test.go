package phone

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func startPausedClaim(t *testing.T) *claimedAttempt {
	t.Helper()
	a := startClaim(t)
	a.run(timing.ClaimTimeout)
	a.takeSubmissions(a.request, signaling.KindClaim)
	require.Empty(t, a.frames, "the phone has released the record, or sent GONE")
	require.Zero(t, a.phone.GetCallCount())
	return a
}

func TestPausedClaimSendsNothingAndDoesNotRingAfterItsTimeout(t *testing.T) {
	a := startPausedClaim(t)
	a.run(timing.MaxAttempt)
	a.deliver(a.request, a.newGrant())
	require.Empty(t, a.frames)
	require.Empty(t, a.takeEvents())
	require.Empty(t, a.phone.calls.entries)

	a.deliver(a.request, a.newOwnRecord())
	require.Equal(t, []CallID{a.claim.CallID}, a.answerInboxRequest(a.request, newRecord(a.invite, signaling.RecordMissed)).Released)
	require.Equal(t, []string{"call_report"}, a.takeEvents())
}

func (a *claimedAttempt) newOwnRecord() signaling.Delivery {
	record := newRecord(a.invite, signaling.RecordClaimed)
	record.Nonce = a.claim.Nonce
	return record
}

func TestPausedClaimRingsOnceForALateGrant(t *testing.T) {
	a := startPausedClaim(t)
	a.deliver(a.request, a.newOwnRecord()) // A caller with RINGING is silent to the leader.
	a.deliver(a.request, a.newGrant())
	a.deliver(a.request, a.newGrant())
	require.Equal(t, []string{"ring"}, a.takeEvents())
}

func TestFetchedClaimIsReleasedIfItsCallerDoesNotRespond(t *testing.T) {
	a := startPausedClaim(t)
	a.deliver(a.request, a.newOwnRecord())
	require.Equal(t, []recordKind{recordRingingRefresh}, a.takeRecordKinds(a.request, a.caller))
	a.run(timing.ClaimTimeout)
	a.requireReleased(recordGone)
}

func TestPausedClaimEndsIfItCannotRing(t *testing.T) {
	for name, act := range map[string]func(*claimedAttempt){
		"close": func(a *claimedAttempt) { a.phone.EndCalls(a.now, ReasonPowerOff) },
		"another nonce": func(a *claimedAttempt) {
			grant := a.newGrant()
			grant.Nonce++
			a.deliver(a.request, grant)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := startPausedClaim(t)
			act(a)
			a.requireReleased(recordGone)
		})
	}
}

func TestResumedClaimWithoutRoomIsRefusedOnlyAfterItsCommit(t *testing.T) {
	a := startPausedClaim(t)
	a.phone.SetReservedCallCount(1)
	a.deliver(a.request, a.invite)
	require.Empty(t, a.takeSubmission(a.request, signaling.KindClaim).Body)
	require.Empty(t, a.frames)
	a.deliver(a.request, a.newGrant())
	a.phone.SetReservedCallCount(0)
	a.requireReleased(recordRejectBusy)
}

func TestResumedClaimSendsABlockedCallerNothing(t *testing.T) {
	a := startPausedClaim(t)
	a.setScreening(ScreeningIgnore)
	a.deliver(a.request, a.invite)
	require.Empty(t, a.takeSubmission(a.request, signaling.KindClaim).Body)
	a.deliver(a.request, a.newGrant())
	require.Empty(t, a.takeEvents())
	require.Empty(t, a.takeSubmissions(a.request, signaling.KindInCall))
}

func TestResumedClaimWaitsForACrossedAttemptWithPriority(t *testing.T) {
	for _, firstByte := range []byte{0, 0xff} {
		a := startPausedClaim(t)
		own := a.phone.calls.findCall(a.callAlice())
		own.id = CallID(slices.Repeat([]byte{firstByte}, len(own.id)))
		require.NotEmpty(t, a.takeSubmissions(a.request, signaling.KindInvite), "the attempt waits for a paused claim")
		a.run(time.Second)
		a.deliver(a.request, a.newGrant())
		require.Equal(t, firstByte != 0, slices.Contains(a.takeEvents(), "ring"))
	}
}
