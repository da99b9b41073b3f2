package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// The initial lease of an abandoned handshake starts at its arrival, which a slow radio or a retry delays by seconds. It would then outlast the time
// for which a portal may show the call that caused the wake, so the phone ends it. See journal/attachment-proofs.md.

// maxAbandonedHandshakeCount covers two switches of both portals, and a retry of each attachment.
const maxAbandonedHandshakeCount = 8

// abandonedHandshake is one that a portal may have answered.
type abandonedHandshake struct {
	portal     *topology.PortalEntry
	idPreimage access.AttachmentID
	sendTime   clock.Time
}

// recordAbandonedHandshake must precede the replacement of the initiator of a. No call wakes a phone without a push token.
func (v *portalConnections) recordAbandonedHandshake(a *attachment) {
	h := v.phone.registration.pushState
	if h == nil || a.initiator == nil || a.isCookiePending || v.usesWebSocket() {
		return
	}
	if len(h.abandonedHandshakes) == maxAbandonedHandshakeCount {
		h.abandonedHandshakes = slices.Delete(h.abandonedHandshakes, 0, 1)
	}
	h.abandonedHandshakes = append(h.abandonedHandshakes, abandonedHandshake{a.portal, a.initiator.IDPreimage, a.sendTime})
}

// endAbandonedHandshakes waits for the commit, which shows that the link works, and that no abandoned request will be restored.
func (v *portalConnections) endAbandonedHandshakes(now clock.Time) {
	g := &v.phone.registration
	if g.pushState == nil || g.binding.attachments == 0 || g.request != nil && !g.request.isCommitted {
		return
	}
	for _, abandoned := range g.pushState.abandonedHandshakes {
		if now.Sub(abandoned.sendTime) < timing.InitialLeaseDuration+timing.MaxRoundTrip {
			v.sendAbandon(abandoned.portal, abandoned.idPreimage)
		}
	}
	v.discardAbandonedHandshakes()
}

func (v *portalConnections) sendAbandon(portal *topology.PortalEntry, idPreimage access.AttachmentID) {
	if !v.usesWebSocket() { // The packet would open a connection.
		packet := access.Packet{Kind: access.PacketAbandon, ID: idPreimage}
		v.phone.host.config.SendPacket(v.phone, portal, wire.ClassControl, packet.Append(v.phone.host.outbound[0][:0]))
	}
}

// discardAbandonedHandshakes must accompany the end of a visit, because a packet from the next address would link the two.
func (v *portalConnections) discardAbandonedHandshakes() {
	if h := v.phone.registration.pushState; h != nil {
		clear(h.abandonedHandshakes)
		h.abandonedHandshakes = nil
	}
}
