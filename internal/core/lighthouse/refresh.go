package lighthouse

import (
	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// handleRefresh restores a binding that the group has lost. An intact one costs a lookup, and brings the phone its waiting records.
func (l *Lighthouse) handleRefresh(now clock.Time, origin *requestContext, envelope *signaling.Envelope) {
	member, opened := l.openHandle(handle.KindResume, envelope.Resume[:])
	if !opened || !l.mayResume(envelope, &member) {
		l.Metrics.CountDrop("stale_refresh")
		return
	}
	var refresh signaling.Refresh
	key := signaling.DeriveRefreshKey(&member.key)
	if plaintext, ok := key.Open(l.buffers.opened[:0], crypt.Uplink, envelope.Sealed); !ok || !refresh.Parse(plaintext) {
		l.Metrics.CountDrop("invalid_lighthouse_layer")
		return
	}
	origin.route.Key = refresh.Key
	isRevoked := l.isRevoked(&member.identity)
	switch binding, _ := l.replica.Lookup(&member.identity); {
	case !isRevoked && binding.Version >= refresh.Version && binding.Incarnation == refresh.Incarnation && !l.replica.HasLostDisplacement(&member.identity, &binding):
		if l.replica.IsLeader() {
			l.calls.HandleRefresh(now, &member.identity)
		}
	case l.senderQuota.Check(now, getQuotaKey(member.identity[:]), wire.ClassRegister) != admission.Accept:
		l.Metrics.CountDrop("sender_quota")
	case isRevoked:
		l.Metrics.CountRefusal("denied")
		delivery := signaling.Delivery{Kind: signaling.KindRefusal, Refusal: wire.Refusal{Reason: wire.ReasonDenied}}
		l.downlink.SendDelivery(&origin.route, &delivery, origin.getReplyFraming(now))
	case binding.Version >= refresh.Version:
		l.sendOutranked(&origin.route, refresh.Version, downlink.NewCallFraming(now, wire.FlagRetransmission))
	case !l.replica.Submit(now, &registry.Request{
		Identity: member.identity, HeldVersion: refresh.Version, HeldTenure: refresh.Tenure, IsRefresh: true,
		Device: refresh.Device, Incarnation: refresh.Incarnation, Route: origin.route,
	}):
		l.Metrics.CountDrop("refresh_not_submitted")
	}
}

// sendOutranked ends the tenure of the phone at the end of route, which began at version or before. After
// a loss of data, the binding's own tenure may be lower than that phone's.
func (l *Lighthouse) sendOutranked(route *registry.Route, version uint64, framing downlink.Framing) {
	l.downlink.SendSuperseded(route, version, version+1, framing)
}
