package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxNoSpineCount is the number of consecutive wire.ReasonNoSpine refusals after which the phone
// changes its spine group. The retransmissions in between have tried the other portal and relays.
const maxNoSpineCount = 3

// handleAccessRefusal processes a refusal by the portal, relay or spine. These know the phone's
// location but must not end its registration, so only reasons that cause a retry are accepted.
func (p *Phone) handleAccessRefusal(now clock.Time, index int, refusal *wire.Refusal) {
	if p.renewal != nil && p.renewal.hasTag(refusal.Tag) {
		return // Its route is not that of the binding.
	}
	var refused *retransmitter
	var refusedCall *call
	if p.registration.request != nil && p.registration.request.hasTag(refusal.Tag) {
		refused = &p.registration.request.retransmitter
	}
	for _, c := range p.calls.entries {
		if c.hasTag(refusal.Tag) {
			refused, refusedCall = &c.retransmitter, c
		}
	}
	var refusedEnd *outgoingEnd
	for _, e := range p.outbox.entries {
		if e.hasTag(refusal.Tag) {
			refused, refusedEnd = &e.retransmitter, e
		}
	}
	isRequest := refused != nil && refusedCall == nil && refusedEnd == nil
	if refused != nil {
		refused.isLossKnown = true
	}
	reason := refusal.Reason
	if reason == wire.ReasonOverload && p.visit.shouldBypassPortal(index) {
		reason = wire.ReasonNoRelay
	}
	switch reason {
	case wire.ReasonOverload:
		switch {
		case isRequest:
			p.registration.handleRequestRefusal(now, refusal)
		case refusedCall != nil:
			refusedCall.handleRefusedMessage(now)
		case refusedEnd != nil:
			p.handleEndRefusal(now, refusedEnd, reason)
		}
	case wire.ReasonNoRelay:
		switch other := &p.visit.attachments[1-index]; {
		case refused == nil || !other.isEstablished || other.isIsolated:
		case refusedCall != nil && refusedCall.state == stateRinging && refused.transmissionCount == 0:
			refusedCall.rerouteRinging(now, index)
		case refused.timer != clock.Never && refused.transmissionCount == 1:
			refused.timer = now
		}
	case wire.ReasonNoSpine:
		if p.visit.attachments[index].isIsolated {
			return // No other group is better, and the binding works again at the repair.
		}
		p.registration.login.noSpineCount++
		if p.registration.login.noSpineCount >= maxNoSpineCount {
			p.registration.changeSpineGroup(now)
		}
	case wire.ReasonRedirected:
		p.visit.handleRedirectReply(now, index, refusal)
	case wire.ReasonStaleKey:
		if isRequest {
			p.visit.probeDirectory(now)
		} else {
			p.registration.refreshBinding(now)
		}
	default:
	}
}

// handleUnopenedRefusal processes a lighthouse's refusal of a whole envelope that was sent by r. A spine
// can forge one, so it never ends the registration. Only a stale key can concern a call.
func (g *registration) handleUnopenedRefusal(now clock.Time, r *route, refusal *wire.Refusal) {
	switch {
	case g.request != nil && r == &g.request.route:
		g.handleRequestRefusal(now, refusal)
	case r != &g.binding:
	case refusal.Reason == wire.ReasonStaleKey:
		g.resumption = resumption{}
		g.refreshBinding(now)
	case g.request != nil && g.request.isCommitted:
		g.handleRequestRefusal(now, refusal)
	}
}

// handleLighthouseRefusal processes an authentic refusal. isPending is set if it arrived by the route
// of a request that the phone does not know to be committed.
func (p *Phone) handleLighthouseRefusal(now clock.Time, isPending bool, delivery *signaling.Delivery) {
	switch refusal := &delivery.Refusal; refusal.Reason {
	case wire.ReasonSuperseded:
		p.registration.handleSupersededNotice(isPending, delivery)
	case wire.ReasonDenied:
		p.registration.handleDenial(now, refusal)
	default:
		if index := slices.IndexFunc(p.outbox.entries, func(e *outgoingEnd) bool { return e.tag == refusal.Tag }); index >= 0 {
			p.handleEndRefusal(now, p.outbox.entries[index], refusal.Reason)
		}
		for _, c := range p.calls.entries {
			switch {
			case c.claimedInvite != nil && c.claimedInvite.tag == refusal.Tag && refusal.Reason == wire.ReasonResend:
				c.resendForGrant(now)
			case c.lighthouseTag != refusal.Tag:
			case !delivery.HasFrom():
				if c.invite != nil && delivery.Attempt != (handle.Attempt{}) {
					c.invite.attempt = delivery.Attempt
				}
				p.handleCallRefusal(now, c, refusal.Reason)
			case c.needsHandleRenewal():
				c.peerHandle = delivery.From
			}
		}
	}
}

func (p *Phone) handleCallRefusal(now clock.Time, c *call, reason wire.Reason) {
	switch reason {
	case wire.ReasonOverload:
		c.handleRefusedMessage(now)
	case wire.ReasonForwarded, wire.ReasonResend:
		c.handleInviteReceipt(now, reason == wire.ReasonForwarded)
		if c.query != nil && reason == wire.ReasonForwarded {
			c.query.handleReceipt()
		}
	case wire.ReasonGone:
		c.reportEnd(now, OutcomeTimedOut, ReasonGone)
		c.close(now)
	case wire.ReasonStaleKey:
		p.visit.probeDirectory(now)
	default:
	}
}

// handleRefusedMessage processes wire.ReasonOverload. A caller whose invite has been admitted keeps transmitting, and the
// attempt ends with OutcomeBusy once the receipts and responses stop.
func (c *call) handleRefusedMessage(now clock.Time) {
	if c.state == stateInviting && c.isInviteAdmitted() {
		c.invite.isRefused, c.deadline = true, min(c.deadline, now.Add(timing.SessionRefusalGrace))
		return
	}
	c.handleOverload(now)
}

// isInviteAdmitted reports whether a transmission of the invite is known to have reached the callee's leader.
func (c *call) isInviteAdmitted() bool { return c.invite.hasReceipt || c.session.isEstablished() }
