package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// claimedAttempt is an attempt from Alice for which the phone has sent claim.
type claimedAttempt struct {
	*fixture
	request *openedRequest
	invite  signaling.Delivery
	claim   signaling.Submission
	caller  *session
}

func startClaim(t *testing.T) *claimedAttempt {
	t.Helper()
	f, request := newRegisteredFixture(t)
	return f.startClaim(request)
}

func (f *fixture) startClaim(request *openedRequest) *claimedAttempt {
	f.Helper()
	invite, id, caller := f.newUnclaimedInvite()
	f.deliver(request, invite)
	claim := f.takeSubmission(request, signaling.KindClaim)
	require.Equal(f, id, claim.CallID)
	require.Empty(f, f.takeEvents(), "the phone rings before its grant")
	return &claimedAttempt{f, request, invite, claim, caller}
}

func (a *claimedAttempt) newGrant() signaling.Delivery {
	return signaling.Delivery{Kind: signaling.KindGrant, Version: 1, Tenure: 1, CallID: a.claim.CallID, State: signaling.RecordClaimed, Nonce: a.claim.Nonce}
}

// requireReleased checks that the phone has ended the attempt by a record of kind, and can no longer ring for it.
func (a *claimedAttempt) requireReleased(kind recordKind) {
	a.Helper()
	require.Contains(a, a.takeRecordKinds(a.request, a.caller), kind)
	require.Equal(a, []CallID{a.claim.CallID}, a.takeSubmission(a.request, signaling.KindInboxRequest).Released)
	a.deliver(a.request, a.newGrant())
	require.Empty(a, a.takeEvents())
	require.Zero(a, a.phone.GetCallCount())
}

func TestClaimCarriesRingingAndItsGrantRingsOnce(t *testing.T) {
	a := startClaim(t)
	ringing, _, ok := openBody(a.caller, a.claim.Body)
	require.True(t, ok)
	require.Equal(t, recordRinging, ringing.kind)
	require.ErrorIs(t, a.phone.Answer(a.now, a.claim.CallID, nil), ErrUnknownCall)

	a.run(time.Second)
	require.NotEmpty(t, a.takeSubmissions(a.request, signaling.KindClaim), "the claim was not retransmitted")
	a.deliver(a.request, a.newGrant())
	a.deliver(a.request, a.newGrant())
	require.Equal(t, []string{"ring"}, a.takeEvents())
	a.run(timing.ClaimTimeout)
	require.Empty(t, a.frames)
}

func TestInviteWithTheOwnClaimReplacesALostGrant(t *testing.T) {
	a := startClaim(t)
	a.invite.State, a.invite.Nonce = signaling.RecordClaimed, a.claim.Nonce
	a.deliver(a.request, a.invite)
	require.Equal(t, []string{"ring"}, a.takeEvents())
	require.Equal(t, []recordKind{recordRinging}, a.takeRecordKinds(a.request, a.caller))
}

func TestGrantOfAnotherTenureIsIgnored(t *testing.T) {
	a := startClaim(t)
	grant := a.newGrant()
	grant.Tenure++
	a.deliver(a.request, grant)
	require.Empty(t, a.takeEvents())
}

func TestClaimThatCannotRingIsReleasedAndEndedForItsCaller(t *testing.T) {
	for name, test := range map[string]struct {
		act      func(*claimedAttempt)
		expected recordKind
	}{
		"close": {func(a *claimedAttempt) { a.phone.EndCalls(a.now, ReasonPowerOff) }, recordGone},
		"another nonce": {func(a *claimedAttempt) {
			grant := a.newGrant()
			grant.Nonce++
			a.deliver(a.request, grant)
		}, recordGone},
		"busy application": {func(a *claimedAttempt) {
			a.setScreening(ScreeningBusy)
			a.deliver(a.request, a.newGrant())
		}, recordRejectBusy},
		"cancel": {func(a *claimedAttempt) {
			openBody(a.caller, a.claim.Body)
			cancel := a.caller.sealRecord(nil, nil, a.claim.CallID, &record{kind: recordCancel})
			a.deliver(a.request, signaling.Delivery{Kind: signaling.KindInCall, Body: cancel})
		}, recordHangupAck},
	} {
		t.Run(name, func(t *testing.T) {
			a := startClaim(t)
			test.act(a)
			a.requireReleased(test.expected)
		})
	}
}

func TestClaimLastsWhileItsCallerTransmits(t *testing.T) {
	a := startClaim(t)
	for range 6 {
		a.run(timing.MaxRefreshInterval)
		a.invite.Age += timing.MaxRefreshInterval
		a.deliver(a.request, a.invite)
	}
	a.deliver(a.request, a.newGrant())
	require.Equal(t, []string{"ring"}, a.takeEvents())
}

func TestCallerThatIsBlockedDuringTheClaimDoesNotRing(t *testing.T) {
	a := startClaim(t)
	a.setScreening(ScreeningIgnore)
	a.deliver(a.request, a.newGrant())
	require.Empty(t, a.takeEvents())
	require.Empty(t, a.takeSubmissions(a.request, signaling.KindInCall))
}

// takeRejection returns the kind of the record in the next signaling.KindRejection.
func (f *fixture) takeRejection(request *openedRequest, caller *session) recordKind {
	f.Helper()
	opened, _, ok := openBody(caller, f.takeSubmission(request, signaling.KindRejection).Body)
	require.True(f, ok)
	return opened.kind
}

func TestClaimReservesTheCall(t *testing.T) {
	a := startClaim(t)
	carol := newMember(3, "Carol")
	_, err := a.phone.Call(a.now, Attempt{Callee: carol.PrivateKey.GetID()})
	require.ErrorIs(t, err, ErrTooManyCalls)

	second, _, caller := a.newFragments(&carol, newAttempt(false))
	a.deliver(a.request, second[0])
	require.Empty(t, a.takeRecordKinds(a.request, caller), "BUSY precedes the commit of the release")
	require.Equal(t, recordBusy, a.takeRejection(a.request, caller))

	a.callAlice()
	a.run(time.Second)
	require.Empty(t, a.takeSubmissions(a.request, signaling.KindInvite))
	a.deliver(a.request, a.newGrant())
	require.True(t, a.events[1].Crossed)
	require.Equal(t, []string{"busy crossed", "ring"}, a.takeEvents())
}

func TestAttemptThatHasCrossedAFailedClaimStarts(t *testing.T) {
	a := startClaim(t)
	a.callAlice()
	a.run(timing.ClaimTimeout + time.Second)
	require.NotEmpty(t, a.takeSubmissions(a.request, signaling.KindInvite))
	require.Empty(t, a.takeEvents())
}

func TestRefusedInviteGetsTheSameResponseOnceThePhoneIsFree(t *testing.T) {
	f, request := newRegisteredFixture(t)
	first, firstID, _ := f.newInvite()
	refused, _, caller := f.newInvite()
	f.deliver(request, first)
	f.deliver(request, refused)
	require.NoError(t, f.phone.Ignore(f.now, firstID))
	f.deliver(request, refused)
	require.Equal(t, []string{"ring", "call_end declined"}, f.takeEvents())
	require.Equal(t, []recordKind{recordBusy, recordBusy}, f.takeRecordKinds(request, caller))
}

func TestInviteThatAnotherProcessHasClaimedIsEndedForItsCaller(t *testing.T) {
	f, request := newRegisteredFixture(t)
	invite, _, caller := f.newInvite()
	invite.Nonce++
	f.deliver(request, invite)
	require.Equal(t, []recordKind{recordGone}, f.takeRecordKinds(request, caller))
	require.True(t, f.takeSubmission(request, signaling.KindInboxRequest).Fetches)
}

func TestDeferredInviteNeedsANewDeliveryToRing(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.setScreening(ScreeningDefer)
	invite, _, _ := f.newInvite()
	f.deliver(request, invite)
	require.Empty(t, f.frames)
	f.setScreening(ScreeningRing)
	f.phone.ResumePostponedInvites(f.now)
	require.Len(t, f.takeSubmissions(request, signaling.KindClaim), 1)
	require.Empty(t, f.takeEvents())
}

func TestUnconfirmedCallSendsItsCallerNothingAndCausesNoBusy(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.host.config.DeferRinging = true
	a := f.startClaim(request)
	require.Empty(t, a.claim.Body)
	f.deliver(request, a.newGrant())
	second, _, caller := f.newUnclaimedInvite()
	f.deliver(request, second)
	require.Empty(t, f.frames)

	require.NoError(t, f.phone.ConfirmRinging(f.now, a.claim.CallID))
	f.deliver(request, second)
	require.Equal(t, recordBusy, f.takeRejection(request, caller))
}

func TestPreviewNeverClaims(t *testing.T) {
	f, request := newRegisteredFixture(t)
	var previewed []string
	result := ScreeningDefer
	f.host.config.PreviewCall = func(_ CallID, caller Caller) Screening {
		previewed = append(previewed, caller.DisplayName)
		return result
	}
	invite, _, caller := f.newUnclaimedInvite()
	f.deliver(request, invite)
	f.phone.EndCalls(f.now, ReasonPowerOff)
	f.run(0)
	require.Empty(t, f.frames, "the attempt did not stay pending")

	result = ScreeningRefuse
	f.deliver(request, invite)
	require.Equal(t, []string{"Alice", "Alice"}, previewed)
	require.Equal(t, recordRefuse, f.takeRejection(request, caller))
	require.NoError(t, f.phone.Login(f.now, 1, false))
	require.Zero(t, f.takeRequest().ClaimNonce)
}

func TestKilledPhoneRingsAtTheCommitUnlessATakeoverFollowsItsLastAcknowledgment(t *testing.T) {
	for name, test := range map[string]struct {
		acknowledgedVersion, savedVersion, currentVersion uint64
		ringsAtCommit                                     bool
	}{
		"acknowledged":                  {5, 5, 5, true},
		"later processes of the device": {5, 900, 3000, true},
		"never acknowledged":            {0, 5, 5, false},
		"saved takeover":                {5, 5 + signaling.TakeoverVersionGap, 5 + signaling.TakeoverVersionGap, false},
		"unsaved takeover":              {5, 5, 5 + signaling.TakeoverVersionGap, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			saved := savedState{format: savedStateFormat, device: bob.Device, version: test.savedVersion, acknowledgedVersion: test.acknowledgedVersion}
			require.NoError(t, f.phone.Wake(f.now, 1, codec.Append(nil, saved.transcode), 0))
			request := f.takeRequest()
			if request.ExpectedVersion != test.currentVersion {
				f.reply(request, signaling.RegistrationReply{Status: signaling.StatusConflict, Version: test.currentVersion, Incarnation: 1})
				request = f.takeRequest()
			}
			require.Equal(t, test.ringsAtCommit, request.ClaimNonce != 0)

			version := test.currentVersion + 1
			reply := signaling.RegistrationReply{Status: signaling.StatusCommitted, Version: version, Tenure: version, Incarnation: request.Incarnation}
			invite, _, _ := f.newInvite()
			invite.Version, invite.Tenure = version, version
			f.deliver(request, invite) // It overtakes the reply.
			f.reply(request, reply)
			require.Equal(t, test.ringsAtCommit, f.phone.GetCallCount() == 1)

			reply.Status = signaling.StatusAcknowledged
			f.reply(request, reply)
			require.Equal(t, test.ringsAtCommit, len(f.takeSubmissions(request, signaling.KindClaim)) == 0, "the claim must follow the acknowledgment at once")
			record := f.events[len(f.events)-1]
			if !test.ringsAtCommit {
				require.True(t, record.Kind == EventRecord && saved.parse(record.Data))
				require.Equal(t, version, saved.acknowledgedVersion)
			}
		})
	}
}

func TestLoginWithARestoredVersionRingsAtTheCommitUnlessATakeoverFollowsIt(t *testing.T) {
	for currentVersion, ringsAtCommit := range map[uint64]bool{5: true, 5 + signaling.TakeoverVersionGap: false} {
		f := newFixture(t)
		f.phone.RestoreAcknowledgedVersion(5)
		require.NoError(t, f.phone.Login(f.now, 1, false))
		f.reply(f.takeRequest(), signaling.RegistrationReply{Status: signaling.StatusConflict, Version: currentVersion, Incarnation: 1})
		request, version := f.takeRequest(), currentVersion+1
		f.reply(request, signaling.RegistrationReply{Status: signaling.StatusCommitted, Version: version, Tenure: version, Incarnation: request.Incarnation})
		invite, _, _ := f.newInvite()
		invite.Version, invite.Tenure = version, version
		f.deliver(request, invite)
		require.Equal(t, ringsAtCommit, f.phone.GetCallCount() == 1, "the current version is %d", currentVersion)
	}
}
