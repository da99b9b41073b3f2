package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A wake that gets no handshake response switches both portals. If its first request has committed and only a response was lost, the other portal
// has probably failed, and a second registration would show the lighthouses who is in that portal's region. The phone then returns to the first request.

// abandonedRequest is the first request of a wake, and the handshakes that it names.
type abandonedRequest struct {
	request     request
	attachments [2]attachment
	// successorID is the ID of the request that has replaced it.
	successorID uint64
	// isAmbiguous is set from the second switch of portals on, after which a conflict does not show which request has committed.
	isAmbiguous bool
}

// copyAbandonedRequest must precede the closing of both handshakes. After the first switch of portals it returns the same request again,
// whose responses are the first to cross a slow link.
func (v *portalConnections) copyAbandonedRequest() *abandonedRequest {
	g := &v.phone.registration
	if kept := v.findAbandonedRequest(); kept != nil && g.request != nil && g.request.id == kept.successorID {
		return &abandonedRequest{request: kept.request, attachments: kept.attachments, isAmbiguous: true}
	}
	if g.pushState == nil || g.request == nil || g.request.route.reserved != bothAttachments || g.login.portalSwitchCount > 0 {
		return nil
	}
	return &abandonedRequest{request: *g.request, attachments: v.attachments}
}

func (r *abandonedRequest) getIDs() []access.AttachmentID {
	return []access.AttachmentID{r.attachments[0].initiator.Packet.ID, r.attachments[1].initiator.Packet.ID}
}

// keepAbandonedRequest replaces the kept request with abandoned, which may be nil. It must follow the start of the next request.
func (v *portalConnections) keepAbandonedRequest(abandoned *abandonedRequest) {
	v.discardAbandonedRequest()
	if next := v.phone.registration.request; abandoned != nil && next != nil {
		v.phone.registration.pushState.abandonedRequest, abandoned.successorID = abandoned, next.id
		for _, id := range abandoned.getIDs() {
			v.trackAttachment(id, true)
		}
	}
}

func (v *portalConnections) findAbandonedRequest() *abandonedRequest {
	if h := v.phone.registration.pushState; h != nil {
		return h.abandonedRequest
	}
	return nil
}

func (v *portalConnections) discardFallbackPortals() {
	if h := v.phone.registration.pushState; h != nil {
		clear(h.fallbackPortals[:])
	}
}

func (v *portalConnections) discardAbandonedRequest() {
	v.discardFallbackPortals()
	if abandoned := v.findAbandonedRequest(); abandoned != nil {
		for _, id := range abandoned.getIDs() {
			v.trackAttachment(id, false)
		}
		*abandoned, v.phone.registration.pushState.abandonedRequest = abandonedRequest{}, nil
	}
}

// handleLateResponse discards the abandoned request if packet answers one of its handshakes. A slow link or an overloaded portal has then
// caused the switch, and two further handshakes would cost more than a registration. If packet is from the portal that has forwarded the request,
// and is the first response, the phone resumes the abandoned handshakes. Their frames would otherwise fill a thin link for nothing.
func (v *portalConnections) handleLateResponse(now clock.Time, packet *access.Packet) {
	g, kept := &v.phone.registration, v.findAbandonedRequest()
	if kept == nil || packet.Kind != access.PacketResponse || !slices.Contains(kept.getIDs(), packet.ID) {
		return
	}
	abandoned := *kept
	v.discardAbandonedRequest()
	ids := abandoned.getIDs()
	if packet.ID != ids[0] || !g.needsFirstPacket() || v.getReserved() != bothAttachments || g.request == nil || g.request.id != abandoned.successorID {
		return
	}
	g.pushState.abandonedHandshakes = slices.DeleteFunc(g.pushState.abandonedHandshakes, func(h abandonedHandshake) bool { return slices.Contains(ids, h.id) })
	for index := range v.attachments {
		v.closeAttachment(index)
		a := &v.attachments[index]
		*a = abandoned.attachments[index]
		a.timer = now.Add(estimatePacketGap(now.Sub(a.sendTime)))
		v.trackAttachment(ids[index], true)
	}
	g.request, g.requestTimer = &abandoned.request, clock.Never
}

// restoreAbandonedRequest repeats the abandoned handshakes if reply shows that their request has committed, and reports whether it did.
func (v *portalConnections) restoreAbandonedRequest(now clock.Time, reply *signaling.RegistrationReply) bool {
	g, kept := &v.phone.registration, v.findAbandonedRequest()
	if kept == nil || g.request == nil || reply.RequestID != g.request.id {
		return false
	}
	abandoned := *kept
	v.discardAbandonedRequest()
	// An attachment with a lease would outlast a lost detach.
	hasLease := slices.ContainsFunc(v.attachments[:], func(a attachment) bool { return a.isEstablished && a.proofState != proofUnsent })
	isCommitted := reply.RequestID == abandoned.successorID && reply.Status == signaling.StatusConflict && reply.Incarnation == g.incarnation
	if !isCommitted || abandoned.isAmbiguous || !g.needsFirstPacket() || hasLease {
		return false
	}
	// If the abandoned portals stay silent, the next request must meet no conflict, and go to portals that answer.
	g.version, g.login.isSpineGroupCommitted = reply.Version, true
	for index := range v.attachments {
		if v.attachments[index].isEstablished {
			g.pushState.fallbackPortals[index] = v.attachments[index].portal.ID
		}
		v.sendDetach(index)
		v.closeAttachment(index)
		a, hello := &v.attachments[index], access.Hello{Seed: abandoned.attachments[index].initiator.Hello.Seed, IsRetry: true}
		a.portal, a.timer, a.unansweredCount = abandoned.attachments[index].portal, now, 2
		if v.createInitiator(now, a, hello) {
			a.reserveToken(a.initiator.Hello.DeriveStatedSecret())
		}
	}
	g.request, g.requestTimer = &abandoned.request, clock.Never
	for index := range v.attachments {
		if v.attachments[index].initiator != nil {
			v.sendInitiation(now, index)
		}
	}
	// The replaced handshakes have just measured the round trip, so the timeout needs no backoff.
	first := &v.attachments[0]
	first.timer = min(first.timer, now.Add(max(timing.WakeHandshakeTimeout, v.estimate.roundTrip*3/2)))
	return true
}

func (v *portalConnections) isFallbackPortal(id topology.RouterID) bool {
	h := v.phone.registration.pushState
	return h != nil && slices.Contains(h.fallbackPortals[:], id)
}
