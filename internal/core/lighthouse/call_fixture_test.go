package lighthouse

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	testNonce signaling.ClaimNonce = 7
	// commitTime is enough for a change to be committed and answered.
	commitTime = 2 * timing.MaxProposalDelay
)

var ringingBody = signaling.PadBody([]byte("ringing"))

// callFixture has a caller, a callee with a push token, and a gateway that accepts each push.
type callFixture struct {
	*fixture
	caller, callee *testPhone
	calleeID       identity.ID
	pushTimes      []clock.Time
	// toCaller and toCallee are the deliveries of the latest exchange.
	toCaller, toCallee []signaling.Delivery
}

func newCallFixture(t testing.TB) *callFixture {
	f := &callFixture{fixture: newFixture(t)}
	for _, member := range f.members {
		view := member.network.View
		view.Push = &topology.PushView{Gateways: make([]netip.AddrPort, 1)}
		member.core.SetView(f.now, view)
		member.core.SetPushSender(func(_ netip.AddrPort, datagram []byte) bool {
			var request push.Request
			require.True(t, request.Open(datagram, view.Push.RequestKey))
			f.pushTimes = append(f.pushTimes, f.now)
			reply := push.Reply{Status: push.StatusAccepted, Attempt: request.Attempt}
			f.events = append(f.events, func() { member.core.HandlePushReply(f.now, reply.Seal(nil, view.Push.RequestKey)) })
			return true
		})
	}
	f.caller, f.callee = f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	f.calleeID = f.callee.privateKey.GetID()
	f.uploadToken(f.callee)
	return f
}

func (f *callFixture) uploadToken(phone *testPhone) {
	token := push.SealedToken{60: 1}
	phone.registration.Takeover, phone.registration.TokenPart = false, token.GetPart(0)
	f.startRegistration(phone, full)
	phone.registration.RequestID--
	phone.registration.TokenPartIndex, phone.registration.TokenPart = 1, token.GetPart(1)
	f.register(phone, full)
	phone.registration.TokenPartIndex, phone.registration.TokenPart = 0, nil
	require.NotZero(f.t, phone.reply.Token.ID)
}

// collect runs the group for duration, and sets toCaller and toCallee.
func (f *callFixture) collect(duration time.Duration) {
	f.output = nil
	f.run(duration)
	f.toCaller, f.toCallee = f.openDeliveries(f.caller, f.output), f.openDeliveries(f.callee, f.output)
}

func (f *callFixture) exchange(sender *testPhone, submission *signaling.Submission) {
	f.submit(sender, submission.Kind.GetClass(), submission)
	f.collect(commitTime)
}

// keepCalling refreshes invite once a second for duration.
func (f *callFixture) keepCalling(invite *signaling.Submission, duration time.Duration) {
	for range duration / time.Second {
		invite.Age += time.Second
		f.exchange(f.caller, newInviteRefresh(invite))
		f.run(time.Second - commitTime)
	}
}

func (f *callFixture) lookupRecord(invite *signaling.Submission) inbox.Record {
	record, _ := f.replica.LookupRecord(&f.calleeID, invite.GetCallID())
	return record
}

func newClaim(invite *signaling.Submission, nonce signaling.ClaimNonce, to handle.Peer) *signaling.Submission {
	return &signaling.Submission{Kind: signaling.KindClaim, Tag: 9, CallID: invite.GetCallID(), Nonce: nonce, To: to, Body: ringingBody}
}

// deliverInvite returns the callee's handle for the caller.
func (f *callFixture) deliverInvite(invite *signaling.Submission) handle.Peer {
	f.t.Helper()
	f.exchange(f.caller, invite)
	require.Len(f.t, f.toCallee, 1, "deliveries of the invite")
	require.Equal(f.t, invite.Body, f.toCallee[0].Body)
	return f.toCallee[0].From
}

// requireRing requires that invite reaches the awake callee, whose claim is granted and reaches the caller. It returns the claim.
func (f *callFixture) requireRing(invite *signaling.Submission) *signaling.Submission {
	f.t.Helper()
	claim := newClaim(invite, testNonce, f.deliverInvite(invite))
	f.exchange(f.callee, claim)
	f.requireGrant(signaling.RecordClaimed, testNonce)
	require.Len(f.t, f.toCaller, 1)
	require.Equal(f.t, ringingBody, f.toCaller[0].Body)
	return claim
}

func (f *callFixture) requireGrant(state signaling.RecordState, nonce signaling.ClaimNonce) {
	f.t.Helper()
	require.Equal(f.t, []signaling.Kind{signaling.KindGrant}, listKinds(f.toCallee))
	require.Equal(f.t, state, f.toCallee[0].State)
	require.Equal(f.t, nonce, f.toCallee[0].Nonce)
}

func (f *callFixture) newSuspension(acknowledged ...signaling.CallID) *signaling.Submission {
	return &signaling.Submission{Kind: signaling.KindSuspension, Tag: 10, Version: f.callee.reply.Version, Nonce: testNonce, Acknowledged: acknowledged}
}

func (f *callFixture) suspendCallee() {
	f.t.Helper()
	f.exchange(f.callee, f.newSuspension())
	require.Equal(f.t, []signaling.Kind{signaling.KindSuspension}, listKinds(f.toCallee))
}

// wakeCallee registers the callee's next incarnation from its suspension, and returns the deliveries that follow the reply.
func (f *callFixture) wakeCallee(nonce signaling.ClaimNonce) []signaling.Delivery {
	f.callee.registration.HeldVersion, f.callee.registration.HeldTenure = f.callee.reply.Version, f.callee.reply.Tenure
	return f.restartCallee(nonce)
}

func (f *callFixture) restartCallee(nonce signaling.ClaimNonce) []signaling.Delivery {
	f.t.Helper()
	f.callee.registration.Incarnation++
	f.callee.registration.ClaimNonce = nonce
	f.callee.spineHandle[0]++
	f.startRegistration(f.callee, resumed)
	f.collect(commitTime + timing.CommitNoticeDelay)
	index := slices.IndexFunc(f.toCallee, func(delivery signaling.Delivery) bool { return delivery.Kind == signaling.KindRegistration })
	require.GreaterOrEqual(f.t, index, 0, "the registration has no reply")
	f.callee.reply, f.callee.registration.ExpectedVersion = f.toCallee[index].Reply, f.toCallee[index].Reply.Version
	return slices.DeleteFunc(f.toCallee, func(delivery signaling.Delivery) bool { return delivery.Kind == signaling.KindRegistration })
}

// requestInbox returns the response to request.
func (f *callFixture) requestInbox(request signaling.Submission) signaling.Delivery {
	f.t.Helper()
	request.Kind, request.Tag = signaling.KindInboxRequest, 11
	f.exchange(f.callee, &request)
	index := slices.IndexFunc(f.toCallee, func(delivery signaling.Delivery) bool { return delivery.Tag == request.Tag })
	require.GreaterOrEqual(f.t, index, 0, "the request has no response")
	return f.toCallee[index]
}

// changeLeader makes the leader hand over to another member, for which the fixture then stands.
func (f *callFixture) changeLeader() {
	previous := f.Lighthouse
	f.replica.Drain()
	f.run(500 * time.Millisecond)
	f.selectMember(true)
	require.NotSame(f.t, previous, f.Lighthouse)
}

func listKinds(deliveries []signaling.Delivery) (kinds []signaling.Kind) {
	for _, delivery := range deliveries {
		kinds = append(kinds, delivery.Kind)
	}
	return kinds
}
