package lighthouse

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	full    = signaling.EnvelopeFull
	resumed = signaling.EnvelopeResume
)

// revokeMember returns after the last notice to phone.
func revokeMember(f *fixture, phone *testPhone) {
	addViewRevocation(f, phone)
	f.skipNotices()
}

func (f *fixture) skipNotices() { f.run(timing.DisplacementNoticePeriod + time.Second) }

func addViewRevocation(f *fixture, phone *testPhone) {
	id := phone.privateKey.GetID()
	f.view.RevokedMembers = [][32]byte{id.Hash()}
	f.SetView(f.now, f.view)
}

func expireMembership(f *fixture, _ *testPhone) { f.wallTime = membershipEnd }

func TestRegistrationIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		kind     signaling.EnvelopeKind
		prepare  func(f *fixture, phone *testPhone)
		expected wire.Reason
	}{
		"forged certificate": {full, func(_ *fixture, phone *testPhone) { phone.registration.Certificate[50] ^= 1 }, wire.ReasonDenied},
		"stolen certificate": {full, func(_ *fixture, phone *testPhone) { phone.privateKey = identity.NewPrivateKey([32]byte{9}) }, wire.ReasonDenied},
		"wrong group": {full, func(f *fixture, _ *testPhone) {
			f.view.Slots = slices.Repeat([]topology.GroupID{2}, topology.SlotCount)
			f.SetView(f.now, f.view)
		}, wire.ReasonUnavailable},
		"expired":          {full, expireMembership, wire.ReasonDenied},
		"expired, resumed": {resumed, expireMembership, wire.ReasonStaleKey},
		"expired and revoked": {full, func(f *fixture, phone *testPhone) {
			expireMembership(f, phone)
			revokeMember(f, phone)
		}, wire.ReasonDenied},
		"revoked":              {full, revokeMember, wire.ReasonDenied},
		"revoked, resumed":     {resumed, revokeMember, wire.ReasonDenied},
		"sender handle reused": {resumed, func(_ *fixture, phone *testPhone) { copy(phone.reply.Resume[:], phone.reply.Sender[:]) }, wire.ReasonStaleKey},
		"resumed across key generations": {resumed, func(f *fixture, _ *testPhone) {
			require.NoError(f.t, f.keyring.Load([]handle.Secret{{Chain: crypt.Key{2}}, {Generation: 1}}, 1, 1))
		}, wire.ReasonStaleKey},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			phone := f.register(f.newPhone(1), full)
			f.register(phone, test.kind)
			test.prepare(f, phone)
			sent := f.sendRegistration(phone, test.kind)
			require.Len(t, sent, 1)
			delivery := f.openDelivery(phone, sent[0])
			require.Equal(t, test.expected, delivery.Refusal.Reason)
			require.Equal(t, test.expected == wire.ReasonDenied, delivery.Kind == signaling.KindRefusal, "only a denial is sealed")
			require.Equal(t, name == "expired", delivery.Refusal.RetryAfter != 0, "only a denial for expiry permits a retry")
			var down wire.Down
			require.True(t, down.Parse(sent[0].Payload, topology.Spine))
			require.EqualValues(t, wire.RegistrationReplySize, down.PaddedSize)
			isMember := test.expected != wire.ReasonDenied && name != "sender handle reused"
			require.Equal(t, isMember, down.Flags == wire.FlagRegistered)
		})
	}
}

func TestForwardToAnotherGroupNamesNeitherParty(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.register(f.newPhone(1), full), f.newPhone(2)
	invite := f.newInvite(callee)
	invite.CalleeGroup = otherLighthouse.Group
	f.submit(caller, wire.ClassInvite, invite)
	sent := f.network.TakeOne(t)
	require.Equal(t, otherLighthouse.ID, sent.To)
	for _, secret := range [][]byte{caller.privateKey[32:], callee.privateKey[32:], caller.spineHandle[:], caller.reply.Sender[:]} {
		require.NotContains(t, string(sent.Payload), string(secret[:8]))
	}
}

func TestCallsOfOneCallerShareNoHandle(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	invite := f.newInvite(callee)
	f.submit(caller, wire.ClassInvite, invite)
	first := f.takeDelivery(callee).From
	f.submit(caller, wire.ClassInvite, invite)
	require.NotEqual(t, first, f.takeDelivery(callee).From)
}

func TestCallLeavesNoCopy(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	f.submit(caller, wire.ClassInvite, f.newInvite(callee))
	peer := f.takeDelivery(callee).From
	f.network.RequireNoAllocation(t, func() { f.HandleFrame(f.now, f.lastFrame) })
	f.submitInCall(callee, peer)
	for range 8 { // The log of recent messages reuses these entries.
		f.HandleFrame(f.now, f.lastFrame)
	}
	f.run(2 * timing.RedeliveryWindow)
	f.submitInCall(callee, peer)
	f.network.RequireNoAllocation(t, func() { f.HandleFrame(f.now, f.lastFrame) })

	f.run(1)
	require.Zero(t, f.buffers)
	id := callee.privateKey.GetID()
	require.True(t, f.calls.HasAttempts(&id))
	f.run(timing.AttemptRetention)
	require.False(t, f.calls.HasAttempts(&id))
}

func TestPeerHandleFollowsARoamAndEndsWithTheTenure(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	f.submit(caller, wire.ClassInvite, f.newInvite(callee))
	invite := f.takeDelivery(callee)
	require.Equal(t, time.Second, invite.Age)

	caller.spineHandle[0] ^= 1
	f.register(caller, resumed)
	f.submitInCall(callee, invite.From)
	response := f.takeDelivery(caller)
	require.Equal(t, signaling.KindInCall, response.Kind)

	successor := f.newPhone(1)
	successor.registration.ExpectedVersion = caller.reply.Version
	require.Equal(t, wire.ReasonSuperseded, f.openDelivery(caller, f.sendRegistration(successor, full)[0]).Refusal.Reason)
	f.submitInCall(callee, invite.From)
	require.Equal(t, wire.Refusal{Reason: wire.ReasonGone, Tag: 8}, f.takeDelivery(callee).Refusal)
	f.submitInCall(caller, response.From)
	require.Equal(t, wire.ReasonSuperseded, f.takeDelivery(caller).Refusal.Reason)
}

func TestOldPeerHandleDoesNotShowThatThePhoneRestarted(t *testing.T) {
	f := newFixture(t)
	phone, peer := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	f.submit(phone, wire.ClassInvite, f.newInvite(peer))
	invite, successor := f.takeDelivery(peer), f.newPhone(1)
	successor.registration.ExpectedVersion = phone.reply.Version
	f.sendRegistration(successor, full)

	f.wallTime = f.wallTime.Add(timing.GoneNoticePeriod - time.Minute)
	f.submitInCall(peer, invite.From)
	require.Equal(t, wire.ReasonGone, f.takeDelivery(peer).Refusal.Reason)
	f.wallTime = f.wallTime.Add(time.Minute)
	f.submitInCall(peer, invite.From)
	require.Empty(t, f.network.TakeSent())
}

func TestInviteDeclaredAsInCallIsDropped(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	f.submit(caller, wire.ClassInCall, f.newInvite(callee))
	require.Empty(t, f.network.TakeSent())
}

func TestNoFrameOutlivesCoreLifetime(t *testing.T) {
	f := newFixture(t)
	start := f.now
	require.InDelta(t, timing.CoreLifetime, f.sendRegistration(f.newPhone(3), full)[0].Deadline.Sub(start), float64(timing.CommitNoticeDelay))
	caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	f.submit(caller, wire.ClassInvite, f.newInvite(callee))
	sent := f.network.TakeSent()
	require.Len(t, sent, 4, "the invite, its copies and its receipt")
	for _, frame := range sent {
		require.Equal(t, f.now.Add(timing.CoreLifetime), frame.Deadline)
	}
}

func TestInviteNeedsALease(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	f.now = f.now.Add(timing.ReadLease)
	f.submit(caller, wire.ClassInvite, f.newInvite(callee))
	require.Empty(t, f.takeSent())
	require.Equal(t, 1, f.network.GetCount(t, "no_leader"))
}

func TestFollowerPassesAnInviteToTheLeaderOnce(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	leaderID := f.view.Self.ID
	f.selectMember(false)
	f.submit(caller, wire.ClassInvite, f.newInvite(callee))
	referred := f.network.TakeOne(t)
	require.Equal(t, leaderID, referred.To)
	require.Equal(t, f.now.Add(timing.CoreLifetime), referred.Deadline)
	frame := node.Frame{From: &f.view.Self, Class: referred.Class, Deadline: referred.Deadline, Payload: referred.Payload}

	f.HandleFrame(f.now, frame)
	require.Empty(t, f.takeSent())
	require.Equal(t, 1, f.network.GetCount(t, "no_leader"))

	f.selectMember(true)
	f.HandleFrame(f.now, frame)
	require.Equal(t, signaling.KindInvite, f.takeDelivery(callee).Kind)
}

func TestFloodingCallerCannotExhaustACallee(t *testing.T) {
	f := newFixture(t)
	flooder, caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full), f.register(f.newPhone(3), full)
	invite := f.newInvite(callee)
	for range 2 * admission.CalleeLimit {
		f.submit(flooder, wire.ClassInvite, invite)
	}
	require.Len(t, f.takeSent(), 3*admission.SenderLimits[wire.ClassInvite], "as many receipts and refusals as invites, then silence")
	f.submit(caller, wire.ClassInvite, f.newInvite(callee))
	require.Equal(t, signaling.KindInvite, f.takeDelivery(callee).Kind)
}

func TestHotCalleeIsCappedWhetherOrNotItExists(t *testing.T) {
	for _, exists := range []bool{true, false} {
		f := newFixture(t)
		callee, callers := f.newPhone(0), make([]*testPhone, 8)
		if exists {
			f.register(callee, full)
		}
		for index := range callers {
			callers[index] = f.register(f.newPhone(byte(index+1)), full)
		}
		for index := range 2 * admission.CalleeLimit {
			f.submit(callers[index%len(callers)], wire.ClassInvite, f.newInvite(callee))
		}
		sent, receiptCount := f.network.TakeSent(), 0
		for _, caller := range callers {
			for _, reply := range f.openDeliveries(caller, sent) {
				if reply.Refusal.Reason == wire.ReasonForwarded {
					receiptCount++
				}
			}
		}
		expectedCount := admission.CalleeLimit + len(callers)*maxPriorityAttempts
		require.Equal(t, expectedCount, receiptCount)
		require.Equal(t, exists, len(f.openDeliveries(callee, sent)) == expectedCount)
		invite := f.newInvite(callee)
		f.submit(callers[0], wire.ClassInvite, invite)
		require.Equal(t, wire.Refusal{Reason: wire.ReasonOverload, Tag: invite.Tag}, f.takeDelivery(callers[0]).Refusal)
	}
}

// FuzzHandleFrame sends data as a frame from each level, and as the plaintext of a member's envelope.
func FuzzHandleFrame(f *testing.F) {
	f.Add((&signaling.Forward{Kind: signaling.KindInvite, Body: signaling.PadBody(nil)}).Append(nil), uint8(wire.ClassInvite))
	f.Add((&signaling.Submission{Kind: signaling.KindInCall, Body: signaling.PadBody(nil)}).Append(nil), uint8(wire.ClassInCall))
	f.Add((&signaling.Submission{Kind: signaling.KindClaim, Nonce: 1}).Append(nil), uint8(wire.ClassInCall))
	f.Add((&signaling.Submission{Kind: signaling.KindInboxRequest, Tag: 1, Fetches: true, Released: []signaling.CallID{{1}}}).Append(nil), uint8(wire.ClassInCall))
	f.Add((&signaling.Forward{Kind: signaling.KindInviteRefresh}).Append(nil), uint8(wire.ClassInvite))
	f.Add((&signaling.Forward{Kind: signaling.KindInCall, IsFinal: true, Body: signaling.PadBody(nil)}).Append(nil), uint8(wire.ClassInCall))
	f.Add((&wire.Up{Route: make([]byte, handle.SpineSize), Payload: (&signaling.Envelope{Kind: full}).Append(nil)}).Append(nil, topology.Spine), uint8(wire.ClassRegister))
	f.Fuzz(func(t *testing.T, data []byte, classByte uint8) {
		lighthouse, class := newFixture(t), wire.Class(classByte)%wire.ClassCount
		phone := lighthouse.register(lighthouse.newPhone(1), full)
		id := phone.privateKey.GetID()
		expected, _ := lighthouse.replica.Lookup(&id)
		for _, from := range []*topology.Router{&spineRouter, &otherLighthouse} {
			lighthouse.HandleFrame(lighthouse.now, node.Frame{From: from, Class: class, Payload: data})
		}
		lighthouse.sendEnvelope(phone, class, &signaling.Envelope{Kind: signaling.EnvelopeCall, Sender: phone.reply.Sender}, data)
		lighthouse.run(time.Second)
		actual, _ := lighthouse.replica.Lookup(&id)
		require.Equal(t, expected, actual)
	})
}
