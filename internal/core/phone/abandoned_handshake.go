package phone

import (
	"slices"
	"time"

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

// maxAbandonCount is how often the phone sends each abandon, at intervals of timing.ProofInterval. No reply confirms it.
const maxAbandonCount = 3

// maxPacketGap is how long a full packet occupies a link of 10 kbit/s.
const maxPacketGap = 2 * timing.ThinPacketTime

// abandonedHandshake is one that a portal may have answered.
type abandonedHandshake struct {
	portal         *topology.PortalEntry
	id, idPreimage access.AttachmentID
	sendTime       clock.Time
	// isAnswered is set once its response has arrived, which was therefore late and not lost.
	isAnswered bool
	// abandonCount counts the abandons that the phone has sent, and abandonTime is that of the latest.
	abandonCount uint8
	abandonTime  clock.Time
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
	h.abandonedHandshakes = slices.DeleteFunc(h.abandonedHandshakes, func(abandoned abandonedHandshake) bool { return abandoned.hasLeaseEnded(now) })
	gap := v.getQueuedPacketGap(now, packet)
	for index := range v.attachments {
		if a := &v.attachments[index]; gap > 0 && a.initiator != nil && !a.isRefused() {
			// A later response would leave no time to prove the attachment.
			a.timer = max(a.timer, min(now.Add(gap), a.sendTime.Add(timing.InitialLeaseDuration-timing.ProofInterval)))
		}
	}
}

// recordLateResponse must precede handleLateResponse, which may resume the handshake that packet answers.
func (v *portalConnections) recordLateResponse(packet *access.Packet) {
	if abandoned := v.findAbandonedHandshake(packet.ID); abandoned != nil && packet.Kind == access.PacketResponse {
		abandoned.isAnswered, v.estimate.hasLateResponse = true, true
	}
}

func (v *portalConnections) findAbandonedHandshake(id access.AttachmentID) *abandonedHandshake {
	handshakes := v.getAbandonedHandshakes()
	if index := slices.IndexFunc(handshakes, func(abandoned abandonedHandshake) bool { return abandoned.id == id }); index >= 0 {
		return &handshakes[index]
	}
	return nil
}

// getQueuedPacketGap returns how long the packet that waits behind packet may take to arrive, or zero if nothing indicates a queue.
func (v *portalConnections) getQueuedPacketGap(now clock.Time, packet *access.Packet) time.Duration {
	if abandoned := v.findAbandonedHandshake(packet.ID); abandoned != nil && abandoned.isAnswered {
		return estimatePacketGap(now.Sub(abandoned.sendTime))
	}
	if v.estimate.isPresumedThin() && slices.ContainsFunc(v.attachments[:], func(a attachment) bool { return a.isEstablished && a.session.ID == packet.ID }) {
		return maxPacketGap
	}
	return 0
}

// estimatePacketGap returns how long the next packet may take on a link whose handshake has taken roundTrip. A reply with an invite has
// twice the size of an initiation.
func estimatePacketGap(roundTrip time.Duration) time.Duration { return min(2*roundTrip, maxPacketGap) }

func (h *abandonedHandshake) hasLeaseEnded(now clock.Time) bool {
	return now.Sub(h.sendTime) >= timing.InitialLeaseDuration+timing.MaxRoundTrip
}

// getRepetitionTime returns when the abandon is sent again.
func (h *abandonedHandshake) getRepetitionTime() clock.Time {
	if h.abandonCount == 0 || h.abandonCount >= maxAbandonCount {
		return clock.Never
	}
	return h.abandonTime.Add(timing.ProofInterval)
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
	for index := range g.pushState.abandonedHandshakes {
		if abandoned := &g.pushState.abandonedHandshakes[index]; abandoned.abandonCount == 0 {
			v.transmitAbandon(now, abandoned)
		}
	}
}

// getAbandonedHandshakes returns nil for a phone without a push token.
func (v *portalConnections) getAbandonedHandshakes() []abandonedHandshake {
	if h := v.phone.registration.pushState; h != nil {
		return h.abandonedHandshakes
	}
	return nil
}

func (v *portalConnections) getAbandonTimer() clock.Time {
	next := clock.Never
	for _, abandoned := range v.getAbandonedHandshakes() {
		next = min(next, abandoned.getRepetitionTime())
	}
	return next
}

func (v *portalConnections) repeatAbandons(now clock.Time) {
	handshakes := v.getAbandonedHandshakes()
	for index := range handshakes {
		if now >= handshakes[index].getRepetitionTime() {
			v.transmitAbandon(now, &handshakes[index])
		}
	}
}

func (v *portalConnections) transmitAbandon(now clock.Time, abandoned *abandonedHandshake) {
	abandoned.abandonCount, abandoned.abandonTime = abandoned.abandonCount+1, now
	v.sendAbandon(abandoned.portal, abandoned.idPreimage)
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
