package lighthouse

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestRingbackAndGrantFollowTheCommit(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	claim := newClaim(invite, testNonce, f.deliverInvite(invite))
	require.Equal(t, signaling.RecordNone, f.lookupRecord(invite).State, "a second row would show the callee's round trip")
	f.submit(f.callee, wire.ClassInCall, claim)
	require.Empty(t, f.network.TakeSent())
	f.collect(commitTime)
	f.requireGrant(signaling.RecordClaimed, testNonce)
	require.Equal(t, ringingBody, f.toCaller[0].Body)

	f.exchange(f.callee, claim)
	f.requireGrant(signaling.RecordClaimed, testNonce)
	require.Len(t, f.toCaller, 1, "a repeated claim must repeat the RINGING")
	f.collect(time.Minute)
	require.Empty(t, f.toCallee)
	require.Empty(t, f.pushTimes)
}

func TestSecondNonceGetsNoRing(t *testing.T) {
	f := newCallFixture(t)
	claim := f.requireRing(f.newInvite(f.callee))
	claim.Nonce++
	f.exchange(f.callee, claim)
	f.requireGrant(signaling.RecordClaimed, testNonce)
	require.Empty(t, f.toCaller)
}

func TestClaimPassesAFollower(t *testing.T) {
	f := newCallFixture(t)
	f.selectMember(false)
	f.requireRing(f.newInvite(f.callee))
}

func TestGrantExpiresWithTheCallersLatestTransmission(t *testing.T) {
	for _, isExtended := range []bool{false, true} {
		f := newCallFixture(t)
		invite, frameLifetime := f.newInvite(f.callee), timing.FrameLifetime
		if invite.IsLifetimeExtended = isExtended; isExtended {
			frameLifetime = timing.MaxFrameLifetime
		}
		earliestSendTime := f.now.Add(timing.CoreLifetime - frameLifetime)
		claim, grantCount := f.requireRing(invite), 0
		for range 60 {
			f.exchange(f.callee, claim)
			if len(f.toCallee) > 0 {
				grantCount++
				require.LessOrEqual(t, f.output[0].Deadline.Sub(earliestSendTime), timing.MaxFrameLifetime)
			}
			require.Len(t, f.toCaller, len(f.toCallee), "the RINGING must accompany a grant")
		}
		require.Greater(t, grantCount, 8)
		require.Empty(t, f.toCallee)
	}
}

func TestStoredAttemptTakesNoNewerLink(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	claim := newClaim(invite, testNonce, f.deliverInvite(invite))
	spine := f.network.Peers[spineRouter.ID]
	spine.StartTime = f.now
	f.network.Peers[spineRouter.ID] = spine
	f.run(2 * timing.LeaseRenewalInterval)
	f.exchange(f.callee, claim)
	require.Empty(t, slices.Concat(f.toCallee, f.toCaller), "the clock may have stopped since the invite")

	f.exchange(f.caller, newInviteRefresh(invite))
	f.exchange(f.callee, claim)
	f.requireGrant(signaling.RecordClaimed, testNonce)
}

func TestCancelledAttemptIsNeverGranted(t *testing.T) {
	for name, isCancelFirst := range map[string]bool{"in order": false, "the CANCEL overtakes": true} {
		t.Run(name, func(t *testing.T) {
			f := newCallFixture(t)
			invite := f.newInvite(f.callee)
			if isCancelFirst {
				f.exchange(f.caller, newCancel(invite))
				require.Equal(t, signaling.RecordNone, f.lookupRecord(invite).State, "a CANCEL alone creates a record")
				f.exchange(f.caller, invite)
				require.Equal(t, []signaling.Kind{signaling.KindInboxResponse}, listKinds(f.toCallee))
			} else {
				f.deliverInvite(invite)
				f.exchange(f.caller, newCancel(invite))
				require.Equal(t, []signaling.Kind{signaling.KindInvite, signaling.KindInboxResponse}, listKinds(f.toCallee))
			}
			report := f.toCallee[len(f.toCallee)-1]
			require.Equal(t, signaling.RecordMissed, report.State)
			require.Equal(t, invite.Body, report.Body)
			f.exchange(f.callee, newClaim(invite, testNonce, report.From))
			f.requireGrant(signaling.RecordMissed, 0)
		})
	}
}

func TestCancelEndsTheGrantsButNotTheClaim(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	claim := f.requireRing(invite)
	f.exchange(f.caller, newCancel(invite))
	f.exchange(f.callee, claim)
	require.Empty(t, f.toCallee)
	require.Equal(t, signaling.RecordClaimed, f.lookupRecord(invite).State)
}

func TestClaimThatATakeoverPrecedesIsVoid(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	claim := newClaim(invite, testNonce, f.deliverInvite(invite))
	successor := f.newPhone(2)
	successor.registration.ExpectedVersion = f.callee.reply.Version
	f.startRegistration(successor, full)
	f.exchange(f.callee, claim)
	require.NotContains(t, listKinds(f.toCallee), signaling.KindGrant)
	require.Empty(t, f.toCaller)
	require.Equal(t, signaling.RecordNone, f.lookupRecord(invite).State)
	f.run(timing.AwakePushDelay)
	require.Equal(t, signaling.RecordPending, f.lookupRecord(invite).State, "the call would be lost")
}

func TestNewLeaderGrantsByTheCopyOfATransmission(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	claim := newClaim(invite, testNonce, f.deliverInvite(invite))
	f.changeLeader()
	f.exchange(f.callee, claim)
	f.requireGrant(signaling.RecordClaimed, testNonce)
	f.run(timing.MaxFrameLifetime - 3*time.Second)
	f.exchange(f.callee, claim)
	require.Empty(t, f.toCallee)
}

func TestInviteThatArrivesDuringAnElectionIsDeliveredByItsWinner(t *testing.T) {
	f := newCallFixture(t)
	f.replica.Drain()
	f.selectMember(false)
	for id, peer := range f.network.Peers {
		peer.Leader = false
		f.network.Peers[id] = peer
	}
	f.submit(f.caller, wire.ClassInvite, f.newInvite(f.callee))
	f.collect(time.Second)
	require.Contains(t, listKinds(f.toCallee), signaling.KindInvite)
	require.Empty(t, f.toCaller, "a member that does not lead sends a receipt")
}

func TestNewLeaderWithoutACopyGrantsOnlyAfterAnotherTransmission(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	f.dropsInviteCopies = true
	claim := f.requireRing(invite)
	f.changeLeader()
	f.exchange(f.callee, claim)
	require.Empty(t, f.toCallee)
	f.exchange(f.callee, &signaling.Submission{Kind: signaling.KindInboxRequest, Tag: 1, Nonce: testNonce, Fetches: true})
	require.Empty(t, f.toCallee, "a report would make the phone release its claim")
	f.exchange(f.caller, newInviteRefresh(invite))
	require.Equal(t, wire.ReasonResend, f.toCaller[0].Refusal.Reason)
	f.deliverInvite(invite)
	require.Equal(t, testNonce, f.toCallee[0].Nonce)
	f.exchange(f.callee, claim)
	f.requireGrant(signaling.RecordClaimed, testNonce)
}

func TestRepliesToTheCallerDoNotDependOnTheCallee(t *testing.T) {
	for name, prepare := range map[string]func(f *callFixture){
		"awake":     func(*callFixture) {},
		"suspended": (*callFixture).suspendCallee,
		"revoked":   func(f *callFixture) { revokeMember(f.fixture, f.callee) },
		"unknown":   func(f *callFixture) { f.callee = f.newPhone(9) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newCallFixture(t)
			prepare(f)
			invite := f.newInvite(f.callee)
			requireImmediateReply := func(submission *signaling.Submission, expected wire.Reason) {
				f.submit(f.caller, wire.ClassInvite, submission)
				require.Equal(t, wire.Refusal{Reason: expected, Tag: invite.Tag}, f.takeDelivery(f.caller).Refusal)
				f.collect(5 * time.Second)
				require.Empty(t, f.toCaller)
			}
			requireImmediateReply(newInviteRefresh(invite), wire.ReasonResend)
			requireImmediateReply(invite, wire.ReasonForwarded)
			requireImmediateReply(newInviteRefresh(invite), wire.ReasonForwarded)
			requireImmediateReply(newCancel(invite), wire.ReasonForwarded)
			f.run(timing.AttemptRetention)
			requireImmediateReply(newInviteRefresh(invite), wire.ReasonResend)
		})
	}
}
