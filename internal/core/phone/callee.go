package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// ConfirmRinging tells the caller that the call rings, if HostConfig.DeferRinging has prevented that. It ends a call whose
// caller is silent, because that caller may have left.
func (p *Phone) ConfirmRinging(now clock.Time, id CallID) error {
	c, err := p.calls.findActiveCall(id)
	if err == nil && c.isRingDeferred() && c.isPeerSilent {
		c.expireRing(now)
		_, err = p.calls.findActiveCall(id)
	}
	if err == nil && c.isSuppressed {
		c.isSuppressed, c.tenureCheckTime = false, now
		c.scheduleProbe(now)
		c.sendMessage(now, c.getPreferredPath(), record{kind: recordRinging})
	}
	return err
}

func (c *call) isRingDeferred() bool { return c.state == stateRinging && c.isSuppressed }

// getDeferredRingTimer returns when the caller of a call that awaits ConfirmRinging becomes silent, and then when the call ends.
func (c *call) getDeferredRingTimer() clock.Time {
	switch lastTime := max(c.tenureCheckTime, c.receiveTime); {
	case !c.isRingDeferred():
		return clock.Never
	case c.isPeerSilent:
		return lastTime.Add(timing.DeferredCallTimeout)
	default:
		return lastTime.Add(timing.DeferredRingTimeout)
	}
}

func (c *call) checkDeferredRing(now clock.Time) {
	if now >= c.getDeferredRingTimer() && !c.isPeerSilent {
		c.isPeerSilent = true
		c.emitEvent(Event{Kind: EventPeerSilent})
	}
	if now >= c.getDeferredRingTimer() {
		c.expireRing(now)
	}
}

func (c *call) expireRing(now clock.Time) {
	c.reportEnd(now, 0, ReasonTimeout)
	c.close(now)
}

// Answer accepts a ringing call, and implies AcknowledgeCall. EventCalleeConnected or EventCallEnd follows, unless the
// caller stays silent.
func (p *Phone) Answer(now clock.Time, id CallID, description []byte) error {
	if err := checkDescription(description); err != nil {
		return err
	}
	c, err := p.calls.findActiveCall(id, stateRinging)
	if err != nil {
		return err
	}
	p.AcknowledgeCall(now, id)
	c.enterState(stateAnswered, clock.Never)
	c.finalKind, c.isSuppressed, c.outgoing = recordHangup, false, newRecordTransfer(description)
	c.transmit(now)
	return nil
}

// Reject declines a ringing call.
func (p *Phone) Reject(now clock.Time, id CallID) error {
	return p.endRingingCall(now, id, recordReject, ReasonDeclined)
}

// RejectBusy declines a ringing call so that the caller gets OutcomeBusy.
func (p *Phone) RejectBusy(now clock.Time, id CallID) error {
	return p.endRingingCall(now, id, recordRejectBusy, ReasonCalleeBusy)
}

// RejectMedia declines a ringing call because the callee cannot use the caller's description.
func (p *Phone) RejectMedia(now clock.Time, id CallID) error {
	return p.endRingingCall(now, id, recordRejectMedia, ReasonUnsupportedMedia)
}

// ReportGone ends a ringing call that nobody can answer any more, so that the caller gets ReasonGone.
func (p *Phone) ReportGone(now clock.Time, id CallID) error {
	return p.endRingingCall(now, id, recordGone, ReasonDeclined)
}

// Ignore declines a ringing call and sends nothing more for it, so that the caller times out.
func (p *Phone) Ignore(now clock.Time, id CallID) error {
	return p.endRingingCall(now, id, recordNone, ReasonDeclined)
}

func (p *Phone) endRingingCall(now clock.Time, id CallID, finalKind recordKind, reason Reason) error {
	c, err := p.calls.findActiveCall(id, stateRinging)
	if err == nil {
		c.isRejectedBeforeRing = c.isSuppressed
		c.finalKind, c.isSuppressed = finalKind, finalKind == recordNone
		c.terminate(now, reason)
	}
	return err
}

// handleRepeatedInvite repeats the callee's response, unless the caller is known to have one.
func (c *call) handleRepeatedInvite(now clock.Time, via path, delivery *signaling.Delivery, b *body) {
	if c.hasClaim() && b.fragment.count == uint8(len(c.attempt.Invite.parts)) {
		c.attempt.Invite.addFragment(now, via, delivery, b)
		if c.state == stateClaiming {
			c.deadline = c.attempt.Invite.getClaimDeadline(c.phone.visit.estimate.roundTrip)
		}
	}
	if c.isRingDeferred() {
		c.recordPeerAlive(now)
	}
	switch {
	case c.handleGrant(now, delivery):
		c.sendMessage(now, via, record{kind: recordRinging})
	case c.state == stateClaimPaused:
		c.resumeClaim(now)
	case c.session.noiseResponse == nil:
	case !c.isActive():
		c.repeatEnd(now, via)
	case !via.flags.Has(wire.FlagRetransmission) && now.Sub(c.responseTime) < timing.DuplicateWindow:
		// After a wake an invite arrives through both portals.
	case c.hasCrossedFirstRinging(now) || c.isResponseQueued(now):
	case !c.phone.visit.isUrgent(now, delivery.Age) && !c.claimResponse(now, via):
	case c.state == stateRinging:
		c.sendMessage(now, via, record{kind: recordRinging})
	default:
		c.sendRequest(now, via)
	}
}

// hasCrossedFirstRinging reports whether an invite that arrives now left the caller before sendFirstRinging's message could reach it.
// That takes a round trip between the phones, which is most of the path timeout.
func (c *call) hasCrossedFirstRinging(now clock.Time) bool {
	return c.state == stateRinging && c.tags[0] != 0 && now.Sub(c.startTime) < c.phone.visit.estimate.getPathTimeout()*3/4
}

// isResponseQueued reports whether the previous response may still be crossing a thin link. Each further claim would draw two
// grants and two invites, behind which the first grant expires.
func (c *call) isResponseQueued(now clock.Time) bool {
	v := &c.phone.visit
	return v.estimate.isMeasuredThin() && now.Sub(c.responseTime) < v.estimate.fullSizeRoundTrip &&
		(!v.attachments[0].sender.IsIdle() || !v.attachments[1].sender.IsIdle())
}

func (c *call) handleRinging(now clock.Time, via path, r *record) {
	switch r.kind {
	case recordCancel:
		c.acceptEnd(now, via, 0, ReasonCancelled)
	case recordTimeout:
		c.acceptEnd(now, via, 0, ReasonTimeout)
	case recordProbe:
		c.respond(now, via, record{kind: recordProbeAck})
	default:
	}
}

func (c *call) handleAnswered(now clock.Time, via path, r *record) {
	switch r.kind {
	case recordProbe:
		// The caller may have missed the ANSWER, or this phone the ACK.
		if c.claimResponse(now, via) {
			c.sendRequest(now, via)
		}
	case recordAck, recordHangup, recordOffer, recordOfferWithdraw:
		// Only a connected caller sends these, so the others stand in for an ACK that is lost or late.
		c.enterConnected(now, Event{Kind: EventCalleeConnected})
		c.handleConnected(now, via, r)
	default:
		c.handleRinging(now, via, r)
	}
}
