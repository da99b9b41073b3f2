package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestInviteRingsOnlyUnderEveryCondition(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*signaling.Delivery)
		expected []string
	}{
		"own claim":           {func(*signaling.Delivery) {}, []string{"ring"}},
		"no record":           {func(d *signaling.Delivery) { d.State = signaling.RecordNone }, nil},
		"pending":             {func(d *signaling.Delivery) { d.State = signaling.RecordPending }, nil},
		"missed":              {func(d *signaling.Delivery) { d.State = signaling.RecordMissed }, nil},
		"acknowledged":        {func(d *signaling.Delivery) { d.State = signaling.RecordAcknowledged }, nil},
		"another nonce":       {func(d *signaling.Delivery) { d.Nonce++ }, nil},
		"after the timeout":   {func(d *signaling.Delivery) { d.Age = newAttempt(false).Timeout }, nil},
		"another tenure":      {func(d *signaling.Delivery) { d.Tenure = 2 }, nil},
		"addressed by handle": {func(d *signaling.Delivery) { d.Kind = signaling.KindInCall }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f, request := newRegisteredFixture(t)
			invite, _, _ := f.newInvite()
			test.modify(&invite)
			f.deliver(request, invite)
			require.Equal(t, test.expected, f.takeEvents())
		})
	}
}

func TestUnacknowledgedTenureDoesNotRing(t *testing.T) {
	f := newFixture(t)
	f.login()
	request := f.takeRequest()
	f.reply(request, signaling.RegistrationReply{Status: signaling.StatusCommitted, Version: 1, Tenure: 1, Incarnation: request.Incarnation})
	f.run(time.Second)
	invite, _, _ := f.newInvite()
	f.deliver(request, invite)
	require.Empty(t, f.takeEvents())
}

func TestCallIDOutlivesTheCallTable(t *testing.T) {
	f, request := newRegisteredFixture(t)
	invite, _, _ := f.newInvite()
	f.deliver(request, invite)
	f.run(10 * timing.MaxAttempt)
	require.Nil(t, f.phone.calls.entries)
	f.deliver(request, invite)
	require.Equal(t, []string{"ring", "call_end timeout"}, f.takeEvents())
}

func TestCancelNeedsTheSecret(t *testing.T) {
	f, request := newRegisteredFixture(t)
	invite, _, _ := f.newInvite()
	cancel := invite
	cancel.Body = signaling.PadBody((&body{form: formCancel, secret: sampleSecret}).append(nil))
	for _, delivery := range []signaling.Delivery{cancel, invite, cancel} {
		f.deliver(request, delivery)
	}
	require.Equal(t, []string{"ring"}, f.takeEvents())
}

func TestTablesStayBoundedUnderAFlood(t *testing.T) {
	f, request := newRegisteredFixture(t)
	for number := range 2 * maxEndedCalls {
		invite, id, _ := f.newInvite()
		f.deliver(request, invite)
		require.NoError(t, f.phone.Reject(f.now, id))
		partial := body{form: formInvite, id: CallID{byte(number), 15: 1}, fragment: fragment{index: 1, count: 2}}
		invite.Body = signaling.PadBody(partial.append(nil))
		f.deliver(request, invite)
	}
	require.Len(t, f.phone.calls.entries, 1+maxEndedCalls)
	require.Len(t, f.phone.calls.incoming.ListUndecided(), 1+maxUndecidedInvites)
	f.run(2 * timing.MaxAttempt)
	require.Empty(t, f.phone.calls.entries)
	require.Empty(t, f.phone.calls.incoming.ListUndecided())
}

func TestInviteRetransmissionsAlternateAndBackOff(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.callAlice()
	f.run(2 * time.Second)
	early := f.takeFrames(wire.ClassInvite)
	require.Len(t, early, 10)
	require.NotSame(t, early[0].session, early[1].session)
	for index, frame := range early {
		require.Equal(t, index > 0, frame.Flags.Has(wire.FlagRetransmission))
		require.InDelta(t, timing.FrameLifetime, frame.Deadline.Sub(frame.time), float64(10*time.Millisecond))
		require.LessOrEqual(t, frame.Deadline.Sub(frame.time), timing.FrameLifetime)
	}
	f.run(timing.ReceiptTimeout - 2*time.Second)
	require.LessOrEqual(t, len(f.takeFrames(wire.ClassInvite)), 5)
}

func TestRefusedInviteIsRepeatedOnce(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.callAlice()
	first := f.takeFrame(wire.ClassInvite)
	f.refuse(first, wire.ReasonOverload, 0)
	f.run(timing.RefusalRetryDelay)
	require.Empty(t, f.takeEvents())
	second := f.takeFrame(wire.ClassInvite)
	require.NotSame(t, first.session, second.session)
	f.refuse(second, wire.ReasonOverload, 0)
	require.Equal(t, []string{"busy overload"}, f.takeEvents())
}

func TestRefusalWithThrottlingIsBusyAtOnce(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.callAlice()
	f.portalStatus = access.PortalStatus{Throttle: 1}
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0)
	require.Equal(t, []string{"busy overload"}, f.takeEvents())
	f.run(time.Minute)
	require.Empty(t, f.frames)
}

func TestStallingPortalIsBypassed(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.phone.config.MaxCalls = 2
	f.callAlice()
	refused := f.takeFrame(wire.ClassInvite)
	f.portalStatus = access.PortalStatus{Stalling: true, Throttle: 255}
	refusal := wire.Refusal{Reason: wire.ReasonOverload, Tag: refused.Tag}
	f.sendReply(refused.session, access.Reply{Kind: access.MessageFrame, Flags: wire.FlagRefusal, Deadline: f.now.Add(time.Second), Payload: refusal.Append(nil)})
	f.portalStatus = access.PortalStatus{}
	f.callAlice()
	f.run(0)
	require.Empty(t, f.takeEvents(), "neither the refusal nor the throttle applies")
	invites := f.takeFrames(wire.ClassInvite)
	require.Len(t, invites, 2)
	for _, invite := range invites {
		require.NotSame(t, refused.session, invite.session)
	}
}

func TestRefusalCountsIfBothPortalsStall(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.portalStatus = access.PortalStatus{Stalling: true}
	f.run(5 * time.Minute)
	f.callAlice()
	f.portalStatus.Throttle = 1
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0)
	require.Equal(t, []string{"busy overload"}, f.takeEvents())
}

func TestRefusedRetransmissionWaitsForTheFirst(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.callAlice()
	f.run(timing.InviteSchedule[0])
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0)
	require.Empty(t, f.takeEvents())
	f.run(timing.RefusalGrace)
	require.Equal(t, []string{"busy overload"}, f.takeEvents())
	require.Empty(t, f.frames)
}

// respondAsAlice returns Alice's session for the phone's attempt.
func (f *fixture) respondAsAlice(id CallID) *session {
	invite, ok := openInvite(id, false, f.phone.calls.findCall(id).outgoing.parts[0], &alice.PrivateKey, authorities, f.random)
	require.True(f, ok)
	callee, ok := invite.respond()
	require.True(f, ok)
	return &callee
}

func (f *fixture) newRinging(id CallID) signaling.Delivery {
	ringing := record{kind: recordRinging, fragment: fragment{count: 1}}
	return signaling.Delivery{Kind: signaling.KindInCall, Body: f.respondAsAlice(id).sealRecord(nil, nil, id, &ringing)}
}

func TestRefusalAfterRingingIsIgnored(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.deliver(request, f.newRinging(f.callAlice()))
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0)
	f.refuseEnvelope(request, wire.Refusal{Reason: wire.ReasonOverload})
	f.run(time.Second)
	require.Equal(t, []string{"ringback"}, f.takeEvents())
}

func TestRingingAfterARefusalIsCancelled(t *testing.T) {
	f, request := newRegisteredFixture(t)
	id := f.callAlice()
	ringing := f.newRinging(id)
	f.portalStatus = access.PortalStatus{Throttle: 1}
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0)
	f.deliver(request, ringing)
	require.Equal(t, []string{"busy overload"}, f.takeEvents())
	require.True(t, f.phone.IsClosing(id))
	require.Len(t, f.takeFrames(wire.ClassInCall), 1)
}

func TestAttemptRefusedAfterARoamIsCancelledAtALateResponse(t *testing.T) {
	f, request := newRegisteredFixture(t)
	id := f.callAlice()
	ringing := f.newRinging(id)
	f.takeFrame(wire.ClassInvite) // This transmission is admitted.
	f.phone.calls.resumeCalls(f.now)
	f.portalStatus = access.PortalStatus{Throttle: 1}
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0)
	f.run(2 * timing.CallLinger)
	require.Equal(t, []string{"busy overload"}, f.takeEvents())
	f.deliver(request, ringing)
	require.True(t, f.phone.IsClosing(id), "the callee gets no response")
}

func TestThrottleRefusesItsShareWithoutSending(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.portalStatus = access.PortalStatus{Throttle: 230}
	f.sendReply(request.session, access.Reply{Kind: access.MessageKeepalive})
	const attemptCount = 500
	f.phone.config.MaxCalls = attemptCount
	for range attemptCount {
		f.callAlice()
	}
	busyCount := len(f.takeEvents())
	require.InDelta(t, attemptCount*230/255, busyCount, 25)
	require.Len(t, f.takeFrames(wire.ClassInvite), attemptCount-busyCount)

	f.portalStatus = access.PortalStatus{}
	f.run(time.Second)
	for range 20 {
		f.callAlice()
	}
	require.Empty(t, f.takeEvents())
}

func TestMethodsRefuseTheWrongState(t *testing.T) {
	offline := newFixture(t)
	_, err := offline.phone.Call(offline.now, Attempt{})
	require.ErrorIs(t, err, ErrNotRegistered)
	require.ErrorIs(t, offline.phone.Logout(offline.now), ErrNotRegistered)
	require.ErrorIs(t, offline.phone.ChangeNetwork(offline.now, 1), ErrNotRegistered)
	require.ErrorIs(t, offline.phone.Login(offline.now, 2, false), ErrUnknownRegion)

	f, request := newRegisteredFixture(t)
	_, err = f.phone.Call(f.now, Attempt{})
	require.ErrorIs(t, err, ErrInvalidCallee)
	invite, id, _ := f.newInvite()
	f.deliver(request, invite)
	_, err = f.phone.Call(f.now, Attempt{Callee: alice.PrivateKey.GetID()})
	require.ErrorIs(t, err, ErrTooManyCalls)
	require.ErrorIs(t, f.phone.Cancel(f.now, id), ErrCallState)
	require.ErrorIs(t, f.phone.OfferUpdate(f.now, id, nil), ErrCallState)
	require.ErrorIs(t, f.phone.AnswerUpdate(f.now, id, nil), ErrCallState)
	require.ErrorIs(t, f.phone.Answer(f.now, id, make([]byte, MaxDescriptionSize+1)), ErrDescriptionTooLarge)
	require.NoError(t, f.phone.Answer(f.now, id, nil))
	require.ErrorIs(t, f.phone.Reject(f.now, id), ErrCallState)
	require.NoError(t, f.phone.Hangup(f.now, id))
	require.ErrorIs(t, f.phone.Hangup(f.now, id), ErrUnknownCall)
}

func TestSilentCallsAreBounded(t *testing.T) {
	f, request := newRegisteredFixture(t)
	for range maxSilentCalls + 2 {
		invite, id, _ := f.newInvite()
		f.deliver(request, invite)
		_ = f.phone.Answer(f.now, id, nil) // The last invite finds the phone busy.
		f.run(timing.SilenceTimeout)
	}
	require.Equal(t, maxSilentCalls+1, f.phone.GetCallCount())
}

func TestDenialEndsAnAttempt(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.callAlice()
	f.deliver(request, signaling.Delivery{Kind: signaling.KindRefusal, Refusal: wire.Refusal{Reason: wire.ReasonDenied}})
	require.Contains(t, f.takeEvents(), "timed_out denied")
}
