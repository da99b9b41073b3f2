package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestPeerOfARevokedMemberGetsGone(t *testing.T) {
	f := newFixture(t)
	revoked, peer := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	f.submit(revoked, wire.ClassInvite, f.newInvite(peer))
	invite := f.takeDelivery(peer)
	revokeMember(f, revoked)
	f.submitInCall(peer, invite.From)
	require.Equal(t, wire.ReasonGone, f.takeDelivery(peer).Refusal.Reason)
}

func TestRefreshOfARevokedMemberIsDenied(t *testing.T) {
	f := newFixture(t)
	phone := f.register(f.newPhone(1), full)
	revokeMember(f, phone)
	refresh, secret, sender := signaling.Refresh{Version: phone.reply.Version, Tenure: phone.reply.Tenure, Device: 1, Incarnation: 1, Key: phone.key}, signaling.DeriveResumeSecret(&phone.key), *phone
	sender.key = signaling.DeriveRefreshKey(&secret)
	f.sendEnvelope(&sender, wire.ClassRegister, &signaling.Envelope{Kind: signaling.EnvelopeRefresh, Resume: phone.reply.Resume}, refresh.Append(nil))
	sent := f.network.TakeSent()
	require.NotEmpty(t, sent, "the refresh has no reply")
	require.Equal(t, wire.ReasonDenied, f.openDelivery(phone, sent[0]).Refusal.Reason)
}

func TestIdlePhoneOfARevokedMemberGetsNotices(t *testing.T) {
	for name, revoke := range map[string]func(*fixture, *testPhone){
		"topology": addViewRevocation,
		"list": func(f *fixture, phone *testPhone) {
			f.SetRevocations(revocation.NewList([]revocation.Entry{revocation.NewEntry(hashMember(phone), revocation.Never)}), 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCallFixture(t)
			requireNotice := func(duration time.Duration) {
				f.collect(duration)
				require.Len(t, f.toCallee, 1)
				require.Equal(t, wire.ReasonDenied, f.toCallee[0].Refusal.Reason)
				require.Zero(t, f.toCallee[0].Refusal.RetryAfter)
				require.Empty(t, f.toCaller)
			}
			revoke(f.fixture, f.callee)
			requireNotice(time.Second)
			requireNotice(timing.DisplacementNoticeInterval)

			f.run(timing.DisplacementNoticePeriod)
			revoke(f.fixture, f.callee)
			f.collect(timing.DisplacementNoticeInterval)
			require.Empty(t, f.toCallee, "an earlier revocation has caused a notice")
		})
	}
}

func TestSuspendedPhoneOfARevokedMemberGetsNoNotice(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	addViewRevocation(f.fixture, f.callee)
	f.collect(2 * timing.DisplacementNoticeInterval)
	require.Empty(t, f.toCallee)
	require.Empty(t, f.pushTimes)
}
