package phone

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone/incoming"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

var sampleCallTime = time.Unix(1_800_000_000, 0)

// newRecord returns the notice of a record of invite that is in state.
func newRecord(invite signaling.Delivery, state signaling.RecordState) signaling.Delivery {
	invite.Kind, invite.CallID, invite.State = signaling.KindInboxResponse, signaling.GetCallID(invite.Body), state
	invite.UnixMinute = uint32(sampleCallTime.Unix() / 60)
	return invite
}

// answerInboxRequest answers the phone's next inbox request with response, and returns that request.
func (f *fixture) answerInboxRequest(request *openedRequest, response signaling.Delivery) signaling.Submission {
	f.Helper()
	f.run(timing.InboxRequestInterval)
	submission := f.takeSubmission(request, signaling.KindInboxRequest)
	response.Kind, response.Version, response.Tenure, response.Tag = signaling.KindInboxResponse, 1, 1, submission.Tag
	f.deliver(request, response)
	return submission
}

func TestLoginFetchesEachRecordAndAcknowledgesOnlyWhatTheApplicationHas(t *testing.T) {
	f := newFixture(t)
	f.login()
	request := f.takeRequest()
	f.reply(request, signaling.RegistrationReply{Status: signaling.StatusAcknowledged, Version: 1, Tenure: 1, HasRecords: true})
	f.events = nil
	missed, missedID, _ := f.newUnclaimedInvite()
	claimed, claimedID, _ := f.newUnclaimedInvite()
	first := newRecord(missed, signaling.RecordMissed)
	first.HasMore, first.Cursor = true, 7
	require.True(t, f.answerInboxRequest(request, first).Fetches)
	second := f.answerInboxRequest(request, newRecord(claimed, signaling.RecordClaimed))
	require.EqualValues(t, 7, second.Cursor)
	require.Empty(t, second.Acknowledged)
	f.deliver(request, newRecord(missed, signaling.RecordMissed))

	report := Event{Phone: &f.phone, Kind: EventCallReport, Side: SideCallee, Time: sampleCallTime, Caller: Caller{ID: alice.PrivateKey.GetID(), DisplayName: "Alice"}}
	expected := []Event{report, report}
	expected[0].Call, expected[1].Call, expected[1].IsUnconfirmed = missedID, claimedID, true
	require.Equal(t, expected, f.events)

	f.phone.AcknowledgeCall(f.now, claimedID)
	require.False(t, f.phone.IsInboxSynchronized())
	require.Equal(t, []CallID{claimedID}, f.answerInboxRequest(request, signaling.Delivery{}).Acknowledged)
	require.True(t, f.phone.IsInboxSynchronized())
}

func TestOwnClaimThatHasNotRungIsReportedOnlyAfterItsRelease(t *testing.T) {
	f, request := newRegisteredFixture(t)
	invite, id, _ := f.newInvite()
	f.deliver(request, newRecord(invite, signaling.RecordClaimed))
	f.deliver(request, invite)
	require.Empty(t, f.takeEvents())
	require.Equal(t, []CallID{id}, f.answerInboxRequest(request, newRecord(invite, signaling.RecordMissed)).Released)
	require.False(t, f.events[0].IsUnconfirmed)
	require.Equal(t, []string{"call_report"}, f.takeEvents())
}

func TestRingIsAcknowledgedByTheNextMessageOrByARequest(t *testing.T) {
	f, request := newRegisteredFixture(t)
	invite, answeredID, _ := f.newInvite()
	f.deliver(request, invite)
	require.False(t, f.takeSubmission(request, signaling.KindInCall).AcknowledgesRecord, "the application has not taken the ring")
	require.NoError(t, f.phone.Answer(f.now, answeredID, nil))
	require.True(t, f.takeSubmission(request, signaling.KindInCall).AcknowledgesRecord)
	require.NoError(t, f.phone.Hangup(f.now, answeredID))
	f.run(time.Hour / 4)
	require.Empty(t, f.takeSubmissions(request, signaling.KindInboxRequest))

	// The acknowledgment was lost.
	f.events = nil
	f.deliver(request, newRecord(invite, signaling.RecordClaimed))
	require.Equal(t, []CallID{answeredID}, f.answerInboxRequest(request, signaling.Delivery{}).Acknowledged)
	require.Empty(t, f.takeEvents())

	invite, ignoredID, _ := f.newInvite()
	f.deliver(request, invite)
	f.phone.AcknowledgeCall(f.now, ignoredID)
	require.NoError(t, f.phone.Ignore(f.now, ignoredID))
	require.Equal(t, []CallID{ignoredID}, f.answerInboxRequest(request, signaling.Delivery{}).Acknowledged)
}

func TestOnlyAnAttemptThatHasYieldedToACallOfThePhoneNeedsNoReport(t *testing.T) {
	for name, test := range map[string]struct{ hasYielded, isCalling, hasRingback, isReported bool }{
		"crossed":                             {true, true, true, false},
		"crossed, and RINGING is lost":        {true, true, false, true},
		"a call back during the ringback":     {false, true, true, true},
		"the own attempt gets no response":    {false, true, false, true},
		"the caller's statement has no basis": {true, false, false, true},
	} {
		f, request := newRegisteredFixture(t)
		if test.isCalling {
			if id := f.callAlice(); test.hasRingback {
				f.deliver(request, f.newRinging(id))
			}
		}
		f.setScreening(ScreeningDefer)
		cancel := body{form: formCancel, secret: cancelSecret{1}, hasYielded: test.hasYielded}
		id := cancel.secret.deriveCallID()
		_, parts, _ := sealInvite(id, newAttempt(false), &alice, f.random)
		first := body{form: formInvite, id: id, fragment: fragment{count: 1}, ciphertext: parts[0]}
		invite := signaling.Delivery{Kind: signaling.KindInvite, Version: 1, Tenure: 1, Body: first.append(nil)}
		f.deliver(request, invite)
		f.deliver(request, signaling.Delivery{Kind: signaling.KindInvite, Version: 1, Tenure: 1, Body: signaling.PadBody(cancel.append(nil))})
		f.setScreening(ScreeningRing)
		f.deliver(request, newRecord(invite, signaling.RecordMissed))
		require.Equal(t, test.isReported, slices.Contains(f.takeEvents(), "call_report"), name)
	}
}

func TestReportIsScreened(t *testing.T) {
	for screening, isReported := range map[Screening]bool{ScreeningIgnore: false, ScreeningRefuse: false, ScreeningRing: true, ScreeningBusy: true} {
		f, request := newRegisteredFixture(t)
		f.setScreening(ScreeningDefer)
		invite, _, _ := f.newUnclaimedInvite()
		f.deliver(request, newRecord(invite, signaling.RecordMissed))
		f.run(time.Minute)
		require.Empty(t, f.takeEvents())
		require.Empty(t, f.frames)

		f.setScreening(screening)
		f.run(timing.ScreeningRetryInterval)
		require.Empty(t, f.takeEvents(), "the record may have been acknowledged during the deferral")
		var response signaling.Delivery
		if isReported {
			response = newRecord(invite, signaling.RecordMissed)
		}
		require.Equal(t, isReported, len(f.answerInboxRequest(request, response).Acknowledged) == 0, screening)
		require.Equal(t, isReported, len(f.takeEvents()) == 1, screening)
	}
}

func TestUndecryptableAttemptIsAcknowledgedSilently(t *testing.T) {
	attempt := newAttempt(false)
	attempt.Description = make([]byte, inviteCapacity)
	for _, corruptIndex := range []int{0, 1} {
		f, request := newRegisteredFixture(t)
		f.random.Fill(attempt.Description)
		fragments, id, _ := f.newFragments(&alice, attempt)
		fragments[corruptIndex].Body[inviteHeaderSize]++
		for _, fragment := range fragments {
			f.deliver(request, fragment)
		}
		require.Equal(t, []CallID{id}, f.answerInboxRequest(request, signaling.Delivery{}).Acknowledged)
		require.Empty(t, f.takeEvents())
		require.Empty(t, f.frames)
	}
}

func TestDroppedCountIsReportedUntilItsAcknowledgment(t *testing.T) {
	f, request := newRegisteredFixture(t)
	notice := signaling.Delivery{Kind: signaling.KindInboxResponse, Version: 1, Tenure: 1, DroppedCount: 3}
	f.deliver(request, notice)
	f.answerInboxRequest(request, notice)
	f.deliver(request, notice)
	require.Equal(t, []Event{{Phone: &f.phone, Kind: EventDroppedReports, Count: 3}}, f.events)
	f.phone.AcknowledgeDroppedReports(f.now, 3)
	require.EqualValues(t, 3, f.answerInboxRequest(request, signaling.Delivery{}).AcknowledgedDropCount)
	require.True(t, f.phone.IsInboxSynchronized())
}

func TestInboxRequestsStopWhileTheGroupIsDown(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.setScreening(ScreeningIgnore)
	invite, id, _ := f.newUnclaimedInvite()
	f.deliver(request, invite)
	f.run(time.Minute)
	require.Len(t, f.takeSubmissions(request, signaling.KindInboxRequest), maxInboxTransmissions)
	f.deliver(request, newRecord(invite, signaling.RecordMissed))
	require.Equal(t, []CallID{id}, f.answerInboxRequest(request, signaling.Delivery{}).Acknowledged)
}

func TestUndecidedInviteOfASilentCallerCausesNoLaterFrame(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.setScreening(ScreeningDefer)
	invite, _, _ := f.newInvite()
	f.deliver(request, invite)
	f.run(timing.MaxAttempt)
	require.Empty(t, f.frames)
	require.Empty(t, f.phone.calls.incoming.ListUndecided())
}

// newOutdatedFixture returns a phone whose directory does not list Alice's signer until updateDirectory.
func newOutdatedFixture(t *testing.T) (f *fixture, request *openedRequest, updateDirectory func()) {
	t.Helper()
	f, request = newRegisteredFixture(t)
	current := f.host.config.Directory
	outdated := *current
	otherSigner, _, err := ed25519.GenerateKey(f.random)
	require.NoError(t, err)
	outdated.Authorities = []ed25519.PublicKey{otherSigner}
	f.host.SetDirectory(&outdated)
	f.host.config.ReadWallClock = func() time.Time { return sampleCallTime.Add(time.Minute) }
	f.phone.Advance(f.now)
	return f, request, func() {
		f.host.SetDirectory(current)
		f.phone.Advance(f.now)
		f.run(0)
	}
}

func TestInviteOfANewSignerIsClaimedOnceTheDirectoryListsIt(t *testing.T) {
	f, request, updateDirectory := newOutdatedFixture(t)
	invite, id, _ := f.newUnclaimedInvite()
	f.deliver(request, invite)
	f.run(timing.MaxRefreshInterval)
	require.Empty(t, f.frames)
	updateDirectory()
	require.Equal(t, id, f.takeSubmission(request, signaling.KindClaim).CallID)
}

func TestRecordOfANewSignerStaysUntilTheDirectoryListsIt(t *testing.T) {
	f, request, updateDirectory := newOutdatedFixture(t)
	invite, _, _ := f.newUnclaimedInvite()
	f.deliver(request, newRecord(invite, signaling.RecordMissed))
	f.run(timing.MaxKeepaliveInterval)
	f.phone.EndCalls(f.now, ReasonPowerOff)
	f.run(0)
	require.Empty(t, f.takeEvents())
	require.Empty(t, f.frames, "the record was acknowledged")

	updateDirectory()
	f.answerInboxRequest(request, newRecord(invite, signaling.RecordMissed))
	require.Equal(t, "Alice", f.events[0].Caller.DisplayName)
}

func TestOldRecordOfARetiredSignerIsScreenedByItsKeyAndReportedWithoutAName(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		f, request, _ := newOutdatedFixture(t)
		f.host.config.Directory.RetiredSigners = newFixture(t).host.config.Directory.Authorities
		f.host.config.ReadWallClock = func() time.Time { return sampleCallTime.Add(6 * dayDuration) }
		f.host.config.ScreenCaller = func(_ *Phone, caller Caller) Screening {
			if caller.Withheld || isBlocked && caller.ID == alice.PrivateKey.GetID() {
				return ScreeningIgnore
			}
			return ScreeningRing
		}
		invite, id, _ := f.newUnclaimedInvite()
		f.deliver(request, newRecord(invite, signaling.RecordMissed))
		if isBlocked {
			require.Equal(t, []CallID{id}, f.answerInboxRequest(request, signaling.Delivery{}).Acknowledged)
			require.Empty(t, f.events)
		} else {
			require.Len(t, f.events, 1)
			require.Equal(t, Caller{ID: alice.PrivateKey.GetID()}, f.events[0].Caller)
		}
	}
}

func TestSuspensionConfirmsOnlyTheAcknowledgmentsThatItHasCarried(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.run(time.Minute)
	g, table := &f.phone.registration, &f.phone.calls.incoming
	g.state, g.pushState = StateSuspending, &pushState{digest: subscriptionDigest{1}, tokenID: 1, retransmitter: retransmitter{timer: f.now}}
	rung := table.FindOrInsert(f.now, CallID{1})
	rung.Advance(f.now, incoming.StateRung)
	rung.EndCall()
	require.Empty(t, f.takeSubmission(request, signaling.KindSuspension).Acknowledged)

	table.Acknowledge(f.now, rung)
	require.True(t, rung.CarryAcknowledgment()) // The message that carries it may be lost.
	f.deliver(request, signaling.Delivery{Kind: signaling.KindSuspension, Version: 1, Token: push.TokenStatus{ID: 1}})
	require.Equal(t, []string{"suspended"}, f.takeEvents())
	require.Equal(t, incoming.StateAcknowledging, rung.GetState())
}

// A deposed leader that lacks the record confirms its acknowledgment without a commit.
func TestEndRecordThatArrivesAgainIsAcknowledgedAgain(t *testing.T) {
	f, request := newRegisteredFixture(t)
	record := signaling.Delivery{
		Kind: signaling.KindInboxResponse, Version: 1, Tenure: 1, State: signaling.RecordPending, IsEndRecord: true,
		CallID: signaling.GetEndRecordID(signaling.CallPrefix{1}), Body: signaling.PadBody([]byte{byte(formRecord)}),
	}
	for range 2 {
		f.deliver(request, record)
		require.Equal(t, []CallID{record.CallID}, f.answerInboxRequest(request, signaling.Delivery{}).Acknowledged)
		f.run(time.Second)
	}
}
