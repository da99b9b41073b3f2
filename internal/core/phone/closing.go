package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Hangup ends a call in any state: it cancels an attempt and rejects a ringing call.
func (p *Phone) Hangup(now clock.Time, id CallID) error {
	c, err := p.calls.findActiveCall(id)
	switch {
	case err != nil:
	case c.state < stateClaiming:
		c.terminate(now, ReasonCancelled)
	case c.state == stateRinging:
		c.terminate(now, ReasonDeclined)
	default:
		c.terminate(now, ReasonHangup)
	}
	return err
}

// HangupWithoutAck is Hangup for a call whose peer ends it by a timeout anyway. In a connected call it sends one HANGUP that draws no
// HANGUP_ACK, which saves a frame of that peer's quota. A later message of the peer shows a loss, and starts an ordinary end.
func (p *Phone) HangupWithoutAck(now clock.Time, id CallID) error {
	c, err := p.calls.findActiveCall(id, stateConnected)
	if err != nil {
		return p.Hangup(now, id)
	}
	c.reportEnd(now, 0, ReasonHangup)
	c.enterEndedState(now, stateEnded)
	c.sendMessage(now, c.getPreferredPath(), record{kind: recordHangup, needsNoAck: true})
	return nil
}

// reportEnd emits the last event of an active call: outcome for an attempt, and EventCallEnd otherwise. For a claim, also
// a paused one, it releases the record instead. The call must leave its state next, which makes that event unique.
func (c *call) reportEnd(now clock.Time, outcome Outcome, reason Reason) {
	switch {
	case c.state < stateClaiming:
		c.emitEvent(Event{Kind: EventOutcome, Outcome: outcome, Reason: reason})
	case c.hasClaim():
		c.phone.calls.incoming.Release(now, c.attempt)
	case c.isActive():
		c.emitEvent(Event{Kind: EventCallEnd, Reason: reason, IsUpdateUnconfirmed: c.update.isUnconfirmed()})
	}
	if c.attempt != nil {
		c.attempt.EndCall()
	}
}

// terminate ends an active call on this phone's initiative.
func (c *call) terminate(now clock.Time, reason Reason) {
	c.reportEnd(now, OutcomeRejected, reason)
	c.announceEnd(now)
}

// yield ends an attempt because the phone rings for the callee's own.
func (c *call) yield(now clock.Time) {
	c.invite.hasYielded = true
	c.reportEnd(now, OutcomeBusy, ReasonCrossed)
	c.announceEnd(now)
}

// announceEnd ends the call, and puts its finalKind into the outbox if the peer may know of the call.
func (c *call) announceEnd(now clock.Time) {
	if c.isSuppressed || c.invite != nil && !c.invite.wasSent {
		c.close(now)
		return
	}
	end := c.enqueueEnd(now)
	end.restart(now)
	c.phone.transmitEnd(now, end)
}

// abandonRefusedAttempt ends an attempt that routers have refused, and that none is known to have admitted. A CANCEL would add to the
// overload, so it waits for a response to a copy that a router has redirected, or until the phone leaves.
func (c *call) abandonRefusedAttempt(now clock.Time) {
	end := c.enqueueEnd(now)
	end.isSpeculative, end.expiryTime = true, now.Add(timing.GoneNoticePeriod)
}

// enqueueEnd ends the call, and returns its new dormant entry of the outbox.
func (c *call) enqueueEnd(now clock.Time) *outgoingEnd {
	c.enterEndedState(now, stateEnded)
	p := c.phone
	end := &outgoingEnd{
		callID: c.id, kind: c.finalKind, tag: c.lighthouseTag, peer: c.peer, side: c.side,
		expiryTime: c.peerExpiryTime, saveTime: now.Add(timing.ClosingPeriod), isFirstRound: true, tenure: p.registration.tenure,
	}
	end.isIdentityKnown = !c.isHidden()
	if invite := c.invite; invite != nil {
		// Without a handle for the callee, CANCEL takes the route of the invite.
		cancel := body{form: formCancel, secret: invite.secret, isTimeout: c.finalKind == recordTimeout, hasYielded: invite.hasYielded}
		end.body, end.peerRoute = signaling.PadBody(cancel.append(nil)), invite.peerRoute
		end.isAddressedByIdentity, end.attemptStartTime, end.isIndispensable = true, invite.startTime, !c.answersQueries()
		end.tag = c.drawNextTag(2) // A late receipt for the invite must not count for it.
	} else {
		end.body = c.session.sealRecord(nil, p.host.outbound[0][:], c.id, &record{kind: c.finalKind, precedesRing: c.isRejectedBeforeRing})
		end.peerHandle = c.peerHandle
	}
	if c.finalKind != recordHangup {
		end.attempt = c.attempt
	}
	p.outbox.remove(p.outbox.find(c.id))
	p.outbox.insert(end, p.getMaxOutboxCount())
	return end
}

// repeatEnd responds to a message of a peer that does not know of the end.
func (c *call) repeatEnd(now clock.Time, via path) {
	if c.state != stateEnded || c.phone.isPeerIgnored(c.side, c.peer) || !c.claimResponse(now, via) {
		return
	}
	p := c.phone
	switch end := p.outbox.find(c.id); {
	case end == nil || !end.isTransmitting() || end.isAddressedByIdentity:
		c.announceEnd(now)
	case p.registration.binding.attachments != 0:
		end.peerHandle = c.peerHandle
		p.sendEnd(now, via, end)
	}
}

// acceptEnd ends the call on the peer's initiative, and confirms that.
func (c *call) acceptEnd(now clock.Time, via path, outcome Outcome, reason Reason) {
	c.reportEnd(now, outcome, reason)
	c.close(now)
	c.respond(now, via, record{kind: recordHangupAck})
}

// enterEndedState never extends the linger of an ended call, so that the peer cannot keep it in the table.
func (c *call) enterEndedState(now clock.Time, state callState) {
	if c.state >= stateEnded {
		c.state = max(c.state, state)
		return
	}
	// A callee that has answered has no deadline, and a caller cannot know whether it has.
	c.peerExpiryTime = clock.Never
	if c.side == SideCallee && c.finalKind != recordHangup {
		c.peerExpiryTime = c.deadline
	}
	c.enterState(state, now.Add(timing.CallLinger))
}

// close follows the evidence that the peer needs no message.
func (c *call) close(now clock.Time) {
	c.enterEndedState(now, stateClosed)
	c.discardInvite()
	c.phone.outbox.remove(c.phone.outbox.find(c.id))
}

// isPeerIgnored reports whether the peer of an ended call must get no response, which would show a blocked peer that the phone is on.
// A peer whom the user called is not screened, so that a phone that ignores strangers still ends its calls to them. Neither is a referred
// peer: an operator ignores only new attempts with an old referral, and that peer has no query by which to learn of the end otherwise.
func (p *Phone) isPeerIgnored(side Side, peer Caller) bool {
	return side == SideCallee && peer.Referral == nil && p.screenCaller(peer).isSilent()
}

func (c *call) handleEnded(now clock.Time, via path, r *record) {
	if c.isUncommittedEnd(r) {
		c.respond(now, via, record{kind: recordHangupAck})
		return
	}
	c.discardInvite()
	switch r.kind {
	case recordHangupAck, recordBusy, recordRefuse:
		c.close(now)
	case recordReject, recordRejectBusy, recordRejectMedia, recordGone, recordCancel, recordTimeout, recordHangup:
		c.close(now)
		if !c.phone.isPeerIgnored(c.side, c.peer) {
			c.respond(now, via, record{kind: recordHangupAck})
		}
	default:
		c.repeatEnd(now, via)
	}
}
