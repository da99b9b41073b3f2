package phone

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A phone that loses one portal keeps its binding, because a registration would show the lighthouses who was at that portal. The next
// attachment, its successor, takes over the delivery ID, and the phone asks the relays to redirect that ID. They keep that only in memory, so the
// other attachment must be at the portal that the binding names. If it is lost too, the phone waits for that portal's restart. See journal/redirects.md.

// maxRedirectTransmissions is the number of unanswered requests for a redirect after which the phone registers.
const maxRedirectTransmissions = 5

// maxReturnCountInDrain handshakes take at most 4 s of timing.DrainTimeout.
const maxReturnCountInDrain = 3

// succession is the state of one of a binding's two tokens since the loss of its attachment, or a late handshake.
type succession struct {
	// delivery is that of the token, or zero if the next attachment needs a registration.
	delivery uint64
	secret   access.DeliverySecret
	// returnDeadline ends the handshakes with namedPortal.
	returnDeadline clock.Time
	// timer sends the request for a redirect, while isRequesting is set.
	timer                     clock.Time
	namedPortal               topology.RouterID
	serial, transmissionCount uint8
	// isRedirected is set once a successor has been at another portal than namedPortal.
	isRedirected bool
	isRequesting bool
}

// HasTwoBoundPortals reports whether the binding leads to the phone through both attachments.
func (p *Phone) HasTwoBoundPortals() bool {
	return p.registration.binding.attachments == bothAttachments
}

// findSuccession returns nil unless the binding can continue with a successor at index.
func (v *portalConnections) findSuccession(index int) *succession {
	g := &v.phone.registration
	if g.binding.successions == nil || g.binding.successions[index].delivery == 0 {
		return nil
	}
	return &g.binding.successions[index]
}

func (v *portalConnections) isRedirected(index int) bool {
	successions := v.phone.registration.binding.successions
	return successions != nil && successions[index].isRedirected
}

// createSuccession returns the succession at index. A new one takes the token of that attachment, if the binding names it.
func (v *portalConnections) createSuccession(index int) *succession {
	binding, a := &v.phone.registration.binding, &v.attachments[index]
	if binding.successions == nil {
		binding.successions = new([2]succession)
	}
	s := &binding.successions[index]
	if binding.getNamed().contains(index) && s.namedPortal == 0 {
		s.delivery, s.secret, s.namedPortal = a.token.GetDelivery(), a.deliverySecret, a.portal.ID
	}
	return s
}

// startSuccession must precede the closing of the attachment at index.
func (v *portalConnections) startSuccession(now clock.Time, index int) {
	binding, a := &v.phone.registration.binding, &v.attachments[index]
	if !binding.attachments.contains(1 - index) {
		return
	}
	s := v.createSuccession(index)
	s.returnDeadline, s.isRequesting = 0, false
	// Calls can fill a thin link until a portal seems silent, and the relays' entry would then show the callee's portal.
	if a.isEstablished && v.estimate.isThin() && a.unansweredCount >= suspectCount && !v.reportedLost.contains(index) {
		s.delivery = 0
	}
	if v.isRedirected(1 - index) {
		if !a.isIsolated {
			s.returnDeadline = now.Add(timing.PortalReturnTimeout)
		}
		v.requestRedirect(now, 1-index) // A relay may have restarted since the last request.
	}
}

// endSuccessionsInOutage makes a phone that no portal answers register with its next attachment, even if the other portal answers first. It may
// have missed calls, or every notice of a takeover.
func (v *portalConnections) endSuccessionsInOutage() {
	for index := range v.attachments {
		if s := v.findSuccession(index); s != nil && !v.attachments[index].isEstablished && v.getAnswering() == 0 {
			s.delivery = 0
		}
	}
}

// findAwaitedPortal returns the portal that the present handshake at index must use to keep the binding, or nil.
func (v *portalConnections) findAwaitedPortal(now clock.Time, index int) *topology.PortalEntry {
	s := v.findSuccession(index)
	if s == nil || s.returnDeadline == 0 || now >= s.returnDeadline && v.attachments[index].unansweredCount > 1 || !v.isDelivering(1-index) {
		return nil
	}
	// In a rolling restart, the other portal drains after this one has returned. Otherwise the phone must leave before that drain ends.
	if v.attachments[1-index].retireTimer != clock.Never && v.attachments[index].unansweredCount > maxReturnCountInDrain {
		return nil
	}
	portals := getPortals(v.phone.directory, v.region)
	for portalIndex := range portals {
		if portals[portalIndex].ID == s.namedPortal {
			return &portals[portalIndex]
		}
	}
	return nil
}

// adoptSuccessor requests a redirect to the new attachment at index. It reports false if the phone must register instead.
func (v *portalConnections) adoptSuccessor(now clock.Time, index int) bool {
	g, a, s := &v.phone.registration, &v.attachments[index], v.findSuccession(index)
	if s == nil {
		return false
	}
	isAway := a.portal.ID != s.namedPortal
	// A phone that may be missing calls registers, because the leader then delivers them again.
	mayMissCalls := !g.binding.attachments.contains(1-index) || v.attachments[1-index].unansweredCount >= suspectCount
	if a.token.GetDelivery() != s.delivery || isAway && v.isRedirected(1-index) || mayMissCalls || g.request != nil && !g.request.isCommitted {
		s.delivery = 0
		return false
	}
	g.successorCount = max(g.successorCount+1, wire.NoRedirectSerial+1)
	s.serial, s.isRedirected = g.successorCount, s.isRedirected || isAway
	v.requestRedirect(now, index)
	return true
}

// requestRedirect does nothing unless the attachment at index is a successor without a request in progress.
func (v *portalConnections) requestRedirect(now clock.Time, index int) {
	if s := v.findSuccession(index); s != nil && !s.isRequesting && v.attachments[index].isEstablished {
		s.timer, s.isRequesting, s.transmissionCount = now, true, 0
	}
}

// refreshRedirects must run more often than once in timing.RedirectLifetime.
func (v *portalConnections) refreshRedirects(now clock.Time) {
	for index := range v.attachments {
		if v.isRedirected(index) {
			v.requestRedirect(now, index)
		}
	}
}

// deriveRedirectTag returns the same tag under every binding that names the delivery ID of s.
func (v *portalConnections) deriveRedirectTag(s *succession) uint32 {
	derived := (*crypt.Key)(v.phone.config.PrivateKey[:]).Derive("redirect tag", binary.BigEndian.AppendUint64(nil, s.delivery))
	return binary.BigEndian.Uint32(derived[:])
}

func (v *portalConnections) getRedirectTimer(index int) clock.Time {
	if s := v.findSuccession(index); s != nil && s.isRequesting {
		return s.timer
	}
	return clock.Never
}

func (v *portalConnections) advanceRedirect(now clock.Time, index int) {
	if now < v.getRedirectTimer(index) {
		return
	}
	g, s, buffers := &v.phone.registration, v.findSuccession(index), &v.phone.host.outbound
	if s.transmissionCount >= maxRedirectTransmissions {
		s.delivery = 0
		g.scheduleRequest(now)
		return
	}
	// With this priority the frame keeps its route, which the spine needs for the reply.
	via := path{attachmentIndex: index, tag: v.deriveRedirectTag(s), priority: wire.PriorityAdmittedCall}
	via.flags = wire.FlagBestEffort.With(wire.FlagRetransmission, s.transmissionCount > 0)
	s.transmissionCount++
	s.timer = now.Add(max(v.phone.host.drawInterval(timing.InCallSchedule, s.transmissionCount), v.estimate.getPathTimeout()))
	// The frame names no other token, so only this attachment gets the reply.
	envelope, uplink := wire.SpineEnvelope{Uplink: g.binding.uplink}, wire.NewRedirectRequest(s.serial)
	payload := g.binding.spineKey.Seal(envelope.Append(buffers[1][:0], wire.ClassInCall), crypt.Uplink, uplink.Append(buffers[0][:0], wire.ClassInCall))
	v.sendFrame(now, via, &route{spineGroup: g.binding.spineGroup}, wire.ClassInCall, payload)
}

// handleRedirectReply adds the successor at index to the binding.
func (v *portalConnections) handleRedirectReply(now clock.Time, index int, grant *wire.Refusal) {
	s := v.findSuccession(index)
	if s == nil || !s.isRequesting || *grant != wire.NewRedirectGrant(v.deriveRedirectTag(s), s.serial) {
		return
	}
	wasReachable := v.isReachable()
	s.isRequesting = false
	v.phone.registration.binding.attachments |= 1 << index
	if !wasReachable {
		v.phone.calls.resumeCalls(now)
	}
}
