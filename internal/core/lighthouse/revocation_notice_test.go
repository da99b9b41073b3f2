package lighthouse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestPeerOfARevokedMemberGetsGone(t *testing.T) {
	f := newFixture(t)
	revoked, peer := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	f.submit(revoked, node.ClassInvite, f.newInvite(peer))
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
	f.sendEnvelope(&sender, node.ClassRegister, &signaling.Envelope{Kind: signaling.EnvelopeRefresh, Resume: phone.reply.Resume}, refresh.Append(nil))
	sent := f.network.TakeSent()
	require.NotEmpty(t, sent, "the refresh has no reply")
	require.Equal(t, wire.ReasonDenied, f.openDelivery(phone, sent[0]).Refusal.Reason)
}
