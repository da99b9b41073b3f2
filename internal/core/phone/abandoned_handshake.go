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
	portal         *topology.PortalEntry
	id, idPreimage access.AttachmentID
	sendTime       clock.Time
	// isAnswered is set once its response has arrived, which was therefore late and not lost.
	isAnswered bool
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
	h.abandonedHandshakes = append(h.abandonedHandshakes, abandonedHandshake{portal: a.portal, id: a.initiator.Packet.ID, idPreimage: a.initiator.IDPreimage, sendTime: a.sendTime})
}

// postponeHandshakeTimeouts follows each packet. A late response to an abandoned handshake shows that the link works and is slow. The
// responses to the present handshakes may wait behind the frames that follow it, and further handshakes would lengthen that queue.
func (v *portalConnections) postponeHandshakeTimeouts(now clock.Time, packet *access.Packet) {
	h := v.phone.registration.pushState
	if h == nil {
		return
	}
	position := slices.IndexFunc(h.abandonedHandshakes, func(abandoned abandonedHandshake) bool { return abandoned.id == packet.ID })
	if position < 0 {
		return
	}
	abandoned := &h.abandonedHandshakes[position]
	abandoned.isAnswered = abandoned.isAnswered || packet.Kind == access.PacketResponse
	if !abandoned.isAnswered {
		return
	}
	nextPacketTime := now.Add(min(now.Sub(abandoned.sendTime), 2*timing.ThinPacketTime))
	for index := range v.attachments {
		if a := &v.attachments[index]; a.initiator != nil && !a.isRefused() {
			a.timer = max(a.timer, min(nextPacketTime, a.sendTime.Add(timing.MaxRoundTrip)))
		}
	}
}

// endAbandonedHandshakes waits for the commit, or for a confirmed proof, because nothing commits during a cut. Either shows that the link
// works, and that no abandoned request will be restored.
func (v *portalConnections) endAbandonedHandshakes(now clock.Time) {
	g := &v.phone.registration
	if g.pushState == nil || len(g.pushState.abandonedHandshakes) == 0 {
		return
	}
	isCommitted := g.binding.attachments != 0 && (g.request == nil || g.request.isCommitted)
	if !isCommitted && !slices.ContainsFunc(v.attachments[:], func(a attachment) bool { return a.isEstablished && a.proofState == proofConfirmed }) {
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
