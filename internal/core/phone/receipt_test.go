package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// admittedAttempt is an attempt to Alice whose invite has had a receipt.
type admittedAttempt struct {
	*fixture
	request *openedRequest
	id      CallID
	tag     uint32
}

func startAdmittedAttempt(t *testing.T) *admittedAttempt {
	t.Helper()
	f, request := newRegisteredFixture(t)
	a := &admittedAttempt{f, request, f.callAlice(), f.takeSubmission(request, signaling.KindInvite).Tag}
	a.replyAsLeader(wire.ReasonForwarded)
	return a
}

func (a *admittedAttempt) replyAsLeader(reason wire.Reason) {
	a.deliver(a.request, signaling.Delivery{Kind: signaling.KindRefusal, Version: 1, Tenure: 1, Refusal: wire.Refusal{Reason: reason, Tag: a.tag}})
}

func TestWaitingCallerRefreshesUntilItsTimeout(t *testing.T) {
	a := startAdmittedAttempt(t)
	for range timing.MaxAttempt/timing.MaxRefreshInterval - 1 {
		a.run(timing.MaxRefreshInterval)
		require.Equal(t, a.id, a.takeSubmission(a.request, signaling.KindInviteRefresh).CallID)
		a.replyAsLeader(wire.ReasonForwarded)
	}
	require.Empty(t, a.takeSubmissions(a.request, signaling.KindInvite))
	a.run(timing.MaxRefreshInterval)
	require.Equal(t, []string{"timed_out timeout"}, a.takeEvents())
}

func TestResendDrawsTheWholeInviteOnce(t *testing.T) {
	a := startAdmittedAttempt(t)
	a.replyAsLeader(wire.ReasonResend)
	a.replyAsLeader(wire.ReasonResend)
	require.Len(t, a.takeSubmissions(a.request, signaling.KindInvite), 1)
}

func TestAttemptWithoutReceiptsEndsAsBusyAndIsCancelled(t *testing.T) {
	a := startAdmittedAttempt(t)
	a.run(timing.ReceiptTimeout - time.Millisecond)
	require.Empty(t, a.takeEvents())
	a.run(time.Millisecond)
	require.Equal(t, []string{"busy unavailable"}, a.takeEvents())
	require.True(t, signaling.IsCancelBody(a.takeSubmission(a.request, signaling.KindInvite).Body))
}

func TestAttemptOutlastsAnOutageOfItsAccessLink(t *testing.T) {
	a := startAdmittedAttempt(t)
	a.phone.LeaveNetwork()
	a.run(3 * timing.ReceiptTimeout)
	require.Empty(t, a.takeEvents())
}

func TestRefusedRefreshesEndTheAttemptAsBusy(t *testing.T) {
	for name, refuse := range map[string]func(*admittedAttempt){
		"portal":     func(a *admittedAttempt) { a.refuse(a.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0) },
		"lighthouse": func(a *admittedAttempt) { a.replyAsLeader(wire.ReasonOverload) },
	} {
		t.Run(name, func(t *testing.T) {
			a := startAdmittedAttempt(t)
			for range 4 {
				a.run(timing.MaxRefreshInterval)
				refuse(a)
				a.run(timing.MaxRefreshInterval)
				a.replyAsLeader(wire.ReasonForwarded)
			}
			require.Empty(t, a.takeEvents(), "a refusal between two receipts ends the attempt")
			refuse(a)
			a.run(timing.SessionRefusalGrace)
			require.Equal(t, []string{"busy overload"}, a.takeEvents())
		})
	}
}

func TestLateReceiptForTheInviteDoesNotConfirmTheEndOfTheCall(t *testing.T) {
	a := startAdmittedAttempt(t)
	a.deliver(a.request, a.newRinging(a.id))
	require.NoError(t, a.phone.Cancel(a.now, a.id))
	a.replyAsLeader(wire.ReasonForwarded)
	a.run(2 * timing.ClosingPeriod)
	require.True(t, a.phone.IsClosing(a.id))
}

func TestCallerInRingbackRefreshesOnlyOnRequest(t *testing.T) {
	a := startAdmittedAttempt(t)
	callee := a.respondAsAlice(a.id)
	for kind, refreshCount := range map[recordKind]int{recordRinging: 0, recordRingingRefresh: 1} {
		a.deliver(a.request, signaling.Delivery{Kind: signaling.KindInCall, Body: callee.sealRecord(nil, nil, a.id, &record{kind: kind})})
		a.run(timing.MaxRefreshInterval)
		require.Len(t, a.takeSubmissions(a.request, signaling.KindInviteRefresh), refreshCount)
	}
	require.Equal(t, []string{"ringback"}, a.takeEvents())
}

func TestCallerAcceptsALaterProcessOfItsCalleeOnlyUntilOneRings(t *testing.T) {
	a := startAdmittedAttempt(t)
	processes := [...]*session{a.respondAsAlice(a.id), a.respondAsAlice(a.id), a.respondAsAlice(a.id)}
	for index, kind := range []recordKind{recordFragmentAck, recordRinging, recordReject} {
		a.deliver(a.request, signaling.Delivery{Kind: signaling.KindInCall, Body: processes[index].sealRecord(nil, nil, a.id, &record{kind: kind})})
	}
	require.Equal(t, []string{"ringback"}, a.takeEvents())
}

func TestCallerTellsALaterProcessAfterAnEndThatNoClaimPrecedes(t *testing.T) {
	a := startAdmittedAttempt(t)
	first, second := a.respondAsAlice(a.id), a.respondAsAlice(a.id)
	for range 2 {
		a.deliver(a.request, signaling.Delivery{Kind: signaling.KindInCall, Body: first.sealRecord(nil, nil, a.id, &record{kind: recordGone, precedesRing: true})})
	}
	require.True(t, signaling.IsCancelBody(a.takeSubmission(a.request, signaling.KindInvite).Body))
	a.run(timing.SilenceTimeout)
	a.deliver(a.request, signaling.Delivery{Kind: signaling.KindInCall, Body: second.sealRecord(nil, nil, a.id, &record{kind: recordRinging})})
	require.Equal(t, []string{"timed_out gone"}, a.takeEvents())
	require.Equal(t, []recordKind{recordCancel}, a.takeRecordKinds(a.request, second))
}
