package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// route is the keys and handles of one registration request.
type route struct {
	spineKey, lighthouseKey crypt.LayerKey
	// encapsulation conveys spineKey.
	encapsulation crypt.Encapsulation
	// uplink and sender are set once the request is committed.
	uplink handle.Uplink
	sender handle.Sender

	spineGroup, lighthouseGroup topology.GroupID
	// The key generations under which the route's handles were sealed.
	relayGeneration, spineGeneration, lighthouseGeneration uint8
	// attachments holds the open attachments that the request named, and their successors. The route's bytes pass through no
	// other, so that no portal can link them to an earlier visit. A route without any is erased.
	attachments attachmentSet
	// reserved holds the further attachments that it named, whose handshakes are in progress.
	reserved attachmentSet
	// successions is nil until the binding loses an attachment.
	successions *[2]succession
}

func (r *route) getNamed() attachmentSet { return r.attachments | r.reserved }

// removeAttachment erases a route that loses its last open attachment, or before any has opened its last reserved one.
func (r *route) removeAttachment(index int) {
	wasLastOpen := r.attachments == 1<<index
	r.attachments, r.reserved = r.attachments&^(1<<index), r.reserved&^(1<<index)
	if wasLastOpen || r.getNamed() == 0 {
		*r = route{}
	}
}

// sendSubmission wraps a call message in the phone-lighthouse and phone-spine layers of the binding.
// Its body may be in outbound[1].
func (g *registration) sendSubmission(now clock.Time, via path, submission *signaling.Submission) {
	host, buffers, class := g.phone.host, &g.phone.host.outbound, submission.Kind.GetClass()
	if class == wire.ClassInCall && host.config.AdmitCall != nil {
		host.quotaUsage.recordFrame(now)
	}
	plaintext := host.observeLayer(submission.Append(buffers[0][:0]))
	envelope := signaling.Envelope{Kind: signaling.EnvelopeCall, Sender: g.binding.sender}
	if frame := (wire.Up{Flags: via.flags, Priority: via.priority}); frame.MayOmitRoute(class) {
		envelope.Kind = signaling.EnvelopeAbbreviatedCall // Its reply already depends on the binding.
	}
	uplink := wire.SpineUplink{Payload: g.binding.lighthouseKey.Seal(envelope.Append(buffers[1][:0]), crypt.Uplink, plaintext)}
	plaintext = host.observeLayer(uplink.Append(buffers[0][:0], class))
	spineEnvelope := wire.SpineEnvelope{Uplink: g.binding.uplink}
	payload := g.binding.spineKey.Seal(spineEnvelope.Append(buffers[1][:0], class), crypt.Uplink, plaintext)
	g.phone.visit.sendFrame(now, via, &g.binding, class, host.observeLayer(payload))
}

// handleFrame removes the phone-spine layer with whichever route's key fits.
func (p *Phone) handleFrame(now clock.Time, index int, frame *access.Reply) {
	if p.visit.attachments[index].isExpired(now, frame.Deadline) {
		return
	}
	if frame.Flags.Has(wire.FlagRefusal) {
		var refusal wire.Refusal
		if refusal.Parse(frame.Payload) {
			p.handleAccessRefusal(now, index, &refusal)
		}
		return
	}
	if p.visit.attachments[index].revealsLocalStop(now, frame.Deadline) {
		p.visit.probeAttachment(now, index) // The reply ends the attachment.
		return
	}
	p.host.observeLayer(frame.Payload)
	routes := [...]*route{&p.registration.binding, nil, nil}
	if p.registration.request != nil {
		routes[1] = p.registration.request.getOtherRoute()
	}
	if p.renewal != nil {
		routes[2] = &p.renewal.route
	}
	for _, r := range routes {
		if r == nil || r.attachments == 0 {
			continue
		}
		var downlink wire.SpineDownlink
		if plaintext, ok := r.spineKey.Open(p.host.inbound[1][:0], crypt.Downlink, frame.Payload); ok && downlink.Parse(p.host.observeLayer(plaintext)) {
			p.visit.preferredIndex = uint8(index)
			p.registration.login.noSpineCount = 0
			via := path{attachmentIndex: index, flags: frame.Flags & wire.FlagRetransmission, tookBothPortals: frame.Flags&wire.SpeculativeFlags == wire.FlagBothPortals}
			p.handleDownlink(now, via, r, &downlink, frame.Deadline)
			return
		}
	}
}

// handleDownlink removes the phone-lighthouse layer, into inbound[0]. deadline is in the portal's clock.
func (p *Phone) handleDownlink(now clock.Time, via path, r *route, downlink *wire.SpineDownlink, deadline clock.Time) {
	if p.renewal != nil && r == &p.renewal.route {
		p.handleRenewalDownlink(downlink)
		return
	}
	if downlink.Kind == wire.DownlinkSpineRefusal || downlink.Kind == wire.DownlinkLighthouseRefusal {
		p.handleDownlinkRefusal(now, via, r, downlink)
		return
	}
	if p.host.config.Enrollment != nil {
		p.handleEnrollmentReply(r, downlink.Payload)
		return
	}
	isPending := p.registration.request != nil && r == &p.registration.request.route
	var delivery signaling.Delivery
	if plaintext, ok := r.lighthouseKey.Open(p.host.inbound[0][:0], crypt.Downlink, downlink.Payload); !ok || !delivery.Parse(p.host.observeLayer(plaintext)) {
		return
	}
	switch delivery.Kind {
	case signaling.KindRegistration:
		if !p.visit.restoreAbandonedRequest(now, &delivery.Reply) {
			p.registration.handleRegistrationReply(now, &delivery.Reply, downlink)
		}
	case signaling.KindRefusal:
		p.handleLighthouseRefusal(now, isPending, &delivery)
	case signaling.KindGrant:
		if c := p.calls.findIncomingCall(delivery.CallID); c != nil {
			c.handleGrant(now, &delivery)
		}
	case signaling.KindInboxResponse:
		p.calls.handleInboxResponse(now, via, &delivery)
	case signaling.KindSuspension:
		p.registration.handleSuspensionReply(now, &delivery)
	case signaling.KindInviteRefresh:
		if isPending {
			p.registration.request.recordCommitted(now)
		}
		p.calls.handleInviteRefresh(now, via, &delivery)
	case signaling.KindInvite, signaling.KindInCall:
		if isPending && delivery.Kind == signaling.KindInvite && p.registration.state != StateRegistered {
			p.registration.request.deferInvite(now, earlyInvite{delivery, via, deadline})
			return
		}
		if isPending {
			p.registration.request.recordCommitted(now)
		}
		p.calls.handleBody(now, via, &delivery)
	default:
	}
}

// handleDownlinkRefusal processes a refusal that only the phone-spine layer protects.
func (p *Phone) handleDownlinkRefusal(now clock.Time, via path, r *route, downlink *wire.SpineDownlink) {
	var refusal wire.Refusal
	switch {
	case !refusal.Parse(downlink.Payload):
	case refusal.Reason == wire.ReasonDataLoss:
		p.registration.handleDataLoss(now)
	case downlink.Kind == wire.DownlinkSpineRefusal && refusal.Reason != wire.ReasonUnavailable:
		p.handleAccessRefusal(now, via.attachmentIndex, &refusal)
	default:
		p.registration.handleUnopenedRefusal(now, r, &refusal)
	}
}
