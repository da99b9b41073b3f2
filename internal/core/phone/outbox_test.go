package phone

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// cancelInRingback returns an attempt whose CANCEL has left once.
func cancelInRingback(t *testing.T) *admittedAttempt {
	t.Helper()
	a := startAdmittedAttempt(t)
	a.deliver(a.request, a.newRinging(a.id))
	require.NoError(t, a.phone.Cancel(a.now, a.id))
	return a
}

func (a *admittedAttempt) replyToEnd(reason wire.Reason) {
	refusal := wire.Refusal{Reason: reason, Tag: a.phone.outbox.find(a.id).tag}
	a.deliver(a.request, signaling.Delivery{Kind: signaling.KindRefusal, Refusal: refusal})
}

func TestOnlyARetransmittedEndIsFinal(t *testing.T) {
	a := cancelInRingback(t)
	a.run(time.Second)
	sent := a.takeSubmissions(a.request, signaling.KindInCall)
	require.Len(t, sent, 2)
	require.Equal(t, []bool{false, true}, []bool{sent[0].IsFinal, sent[1].IsFinal})
}

func TestEndIsSavedOnlyWhileItIsOverdue(t *testing.T) {
	a := cancelInRingback(t)
	a.run(timing.ClosingPeriod - time.Millisecond)
	require.Empty(t, a.phone.EncodeEnds())
	a.run(2 * timing.HangupTimeout)
	saved, callee := a.phone.EncodeEnds(), alice.PrivateKey.GetID()
	require.NotEmpty(t, saved)
	require.False(t, bytes.Contains(saved, callee[:8]))
	a.replyToEnd(wire.ReasonForwarded)
	require.Empty(t, a.phone.EncodeEnds())
}

func TestEndGoesByIdentityIfItsHandleDoesNotOpen(t *testing.T) {
	a := cancelInRingback(t)
	first := a.takeSubmission(a.request, signaling.KindInCall)
	a.takeFrames(wire.ClassInvite)
	a.replyToEnd(wire.ReasonResend)
	a.run(time.Minute)
	sent := a.takeSubmissions(a.request, signaling.KindInvite)
	require.Len(t, sent, maxShortRoundCount)
	require.True(t, sent[0].IsFinal)
	require.Equal(t, first.Body, sent[0].Body)
}

func TestSavedEndIsDiscardedAfterABoundedNumberOfStarts(t *testing.T) {
	a := cancelInRingback(t)
	a.phone.PowerOff()
	saved := a.phone.EncodeEnds()
	for range maxResumptionCount + 1 {
		require.NotEmpty(t, saved)
		f := newFixture(t)
		require.NoError(t, f.phone.RestoreEnds(saved))
		f.login()
		request := f.takeRequest()
		f.acknowledge(request, 1)
		f.run(time.Minute)
		saved = f.phone.EncodeEnds()
		for _, submission := range f.takeSubmissions(request, signaling.KindInCall) {
			require.True(t, submission.IsFinal && submission.OmitsFrom, "the peer gets a handle for the new tenure")
		}
	}
	require.Empty(t, saved)
}

func TestRefusedAttemptIsCancelledOnlyWhenThePhoneLeaves(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.callAlice()
	f.portalStatus = access.PortalStatus{Throttle: 1}
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0)
	f.run(time.Minute)
	require.Empty(t, f.takeFrames(wire.ClassInvite))
	require.Empty(t, f.phone.EncodeEnds())
	f.phone.EndCalls(f.now, ReasonPowerOff)
	require.True(t, signaling.IsCancelBody(f.takeSubmission(request, signaling.KindInvite).Body))
}

// A response would tell the sender when the recipient has returned.
func TestEndRecordIsAcknowledgedAndDrawsNoResponse(t *testing.T) {
	a := startAdmittedAttempt(t)
	callee := a.respondAsAlice(a.id)
	end := signaling.Delivery{
		Kind: signaling.KindInboxResponse, Tenure: 1, IsEndRecord: true, State: signaling.RecordPending, CallID: signaling.GetEndRecordID(a.id.GetPrefix()),
		Body: callee.sealRecord(nil, nil, a.id, &record{kind: recordReject}),
	}
	a.deliver(a.request, end)
	require.Equal(t, []string{"ringback", "rejected declined"}, a.takeEvents())
	require.Empty(t, a.takeSubmissions(a.request, signaling.KindInCall))
	require.Equal(t, []CallID{end.CallID}, a.takeSubmission(a.request, signaling.KindInboxRequest).Acknowledged)
}

func FuzzRestoreEnds(f *testing.F) {
	cancel := body{form: formCancel, secret: cancelSecret{1}}
	p := Phone{outbox: outbox{entries: []*outgoingEnd{{savedEnd: savedEnd{body: signaling.PadBody(cancel.append(nil))}, expiryTime: clock.Never, saveTime: clock.Never}}}}
	f.Add(bytes.Repeat(p.EncodeEnds(), 2))
	// The length of the body is 0x0909, which exceeds that of any body.
	headerSize := len(p.EncodeEnds()) - lengthSize - len(p.outbox.entries[0].body)
	f.Add(append(p.EncodeEnds()[:headerSize], bytes.Repeat([]byte{9}, lengthSize+0x0909)...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		x := newFixture(t)
		if x.phone.RestoreEnds(encoded) != nil {
			require.Empty(t, x.phone.EncodeEnds())
			return
		}
		require.True(t, bytes.Equal(encoded, x.phone.EncodeEnds()))
		x.login()
		x.acknowledge(x.takeRequest(), 1)
		x.run(time.Minute)
	})
}
