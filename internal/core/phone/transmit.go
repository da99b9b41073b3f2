package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// transmit sends the request of the call's state, and sets the timer for the next transmission.
// Without a binding it waits for resumeCalls.
func (c *call) transmit(now clock.Time) {
	visit, usable := &c.phone.visit, c.phone.registration.binding.attachments
	if c.mayExchangeMessages() {
		c.expectResponse(now)
	}
	if c.isHeld() && !c.phone.registration.holdsAttempts() {
		c.releaseHeldAttempt(now)
	}
	switch {
	case usable != 0 && c.state == stateClaiming:
		c.sendClaim(now, visit.startTransmission(now, &c.retransmitter, usable, timing.RoamSchedule))
	case usable == 0 || c.isHeld() || c.isSuppressed || c.state == stateInviting && c.invite.isRefused && !c.isInviteAdmitted():
		c.timer = clock.Never
	case c.state == stateInviting && !c.invite.wasSent && c.phone.calls.isClaimingFrom(c.peer.ID, c.isWithheld):
		c.timer, c.invite.receiptTime = now.Add(timing.InviteSchedule[0]), now
	case c.state == stateInviting && !c.selectTransitRoute(now):
		c.timer = now.Add(timing.InviteSchedule[0])
	case c.state == stateInviting:
		c.leavesHome = visit.isAtHome() && c.peer.Home != c.phone.GetHome()
		via := visit.startInviteTransmission(now, &c.retransmitter, usable, c.invite.startTime)
		c.sendInvite(now, via)
		if len(c.outgoing.parts) == 1 {
			visit.hedgeInvite(now, via, c.isFirstConfirmation())
		}
		// A long path crosses uplinks, where a duplicate would cost a fifth of the bytes of a call to a sleeping phone.
		if visit.isUrgent(now, now.Sub(c.invite.startTime)) && len(c.outgoing.parts) == 1 && !visit.estimate.isLongPath() && !c.leavesHome && !c.isPacedForThinLink() {
			c.sendInvite(now, visit.getDuplicatePath(via, usable))
		}
		// The leader keeps the attempt only for a few seconds after each transmission, also on the slowest link.
		switch {
		case c.session.isEstablished():
		case c.invite.isConfirming:
			c.advanceInviteTimer(now.Add(timing.MaxConfirmationInterval))
		case c.invite.hasReceipt:
			c.advanceInviteTimer(now.Add(timing.MaxRefreshInterval))
		case c.invite.isFirstRefused && c.transmissionCount == 2 && visit.estimate.isLongPath():
			// It replaces the first transmission, and so has no longer timeout.
			c.advanceInviteTimer(now.Add(visit.estimate.getPathTimeout()))
		}
	default:
		c.sendRequest(now, visit.startTransmission(now, &c.retransmitter, usable, timing.InCallSchedule))
		if visit.isPeerBeyondCut(&c.peer) && c.transmissionCount > 1 {
			visit.backOffForCut(now, &c.retransmitter)
		}
		if c.isPeerSilent {
			c.timer = max(c.timer, now.Add(min(max(timing.SilentProbeInterval, c.checkInterval), c.getProbeInterval())))
		}
	}
	if c.outgoing != nil && c.outgoing.isLong() {
		c.postponeTransmission(now.Add(timing.MinFragmentTimeout))
	}
}

// advanceInviteTimer makes the next transmission of the invite no later than latest, at an age that it can state exactly.
func (c *call) advanceInviteTimer(latest clock.Time) {
	if c.timer > latest {
		c.timer = c.invite.startTime.Add(latest.Sub(c.invite.startTime).Truncate(timing.AgeStep))
		c.scheduledTime = c.timer
	}
}

// postponeTransmission makes the next transmission no earlier than earliest. An invite that nothing has
// acknowledged stays on a schedule, so that it states its exact age.
func (c *call) postponeTransmission(earliest clock.Time) {
	if c.timer >= earliest {
		return
	}
	c.timer = earliest
	if !c.session.isEstablished() {
		c.timer = c.invite.startTime.Add(earliest.Sub(c.invite.startTime).Round(timing.AgeStep))
		c.scheduledTime = c.timer
	}
}

// restartTransmission transmits at once, and resets the backoff.
func (c *call) restartTransmission(now clock.Time) {
	c.transmissionCount = 0
	c.transmit(now)
}

// isUrgent reports whether an attempt of this age has probably lost two transmissions and can still
// ring in time. On a short path its INVITE is then sent twice, and every copy draws a response: a router learns of a
// silent failure only by losing a frame, so on a quiet network each dead link costs one.
func (v *portalConnections) isUrgent(now clock.Time, age time.Duration) bool {
	return age >= timing.UrgentAgeStart && age < timing.UrgentAgeEnd && v.getThrottle(now) == 0
}

// sendRequest sends the message to which the call awaits a response, after the INVITE.
func (c *call) sendRequest(now clock.Time, via path) {
	switch u := &c.update; {
	case c.state == stateClaiming:
		c.sendClaim(now, via)
	case c.state == stateAnswered:
		c.sendMessage(now, via, record{kind: recordAnswer, transfer: c.outgoing})
	case u.isWithdrawing:
		c.sendMessage(now, via, record{kind: recordOfferWithdraw, sequence: u.sequence})
	case u.isOfferPending:
		c.sendMessage(now, via, record{kind: recordOffer, sequence: u.sequence, peerSequence: u.response.sequence, transfer: c.outgoing})
	default:
		c.sendMessage(now, via, record{kind: recordProbe})
	}
}

// getPreferredPath returns the path of a response that the application makes.
func (c *call) getPreferredPath() path {
	return path{attachmentIndex: int(c.phone.visit.preferredIndex)}
}

// respond responds to a message by the path on which it arrived, which is known to work.
func (c *call) respond(now clock.Time, via path, response record) {
	if !via.isFromInbox && c.claimResponse(now, via) {
		c.sendMessage(now, via, response)
	}
}

// claimResponse records a response, and reports whether it is to be sent. A retransmission arrives
// through both portals, and responding to both copies would double the traffic at each exchange.
func (c *call) claimResponse(now clock.Time, via path) bool {
	if !via.flags.Has(wire.FlagRetransmission) {
		return true
	}
	if c.responseTime != 0 && now.Sub(c.responseTime) < timing.DuplicateWindow {
		return false
	}
	c.responseTime = now
	return true
}

// sendMessage sends message, or the fragments of it that are due. Without a binding it sends nothing.
func (c *call) sendMessage(now clock.Time, via path, message record) {
	if c.phone.registration.binding.attachments == 0 || c.isSuppressed {
		return
	}
	via.attachmentIndex = c.phone.visit.selectAttachment(via.attachmentIndex, c.phone.registration.binding.attachments)
	if message.transfer == nil {
		c.sendRecord(now, via, &message)
		return
	}
	for message.fragment, message.data = range message.transfer.takeFragments(true, c.phone.visit.estimate.getMaxWindow()) {
		c.sendRecord(now, message.transfer.getFragmentPath(via, message.fragment), &message)
	}
}

// getRecordFlags returns how the access links treat a record of kind that leaves by via.
func getRecordFlags(kind recordKind, via path) wire.Flags {
	switch kind {
	case recordRinging, recordBusy, recordRefuse:
		return 0
	case recordFragmentAck:
		return wire.FlagBestEffort // The next one replaces it.
	case recordAck, recordHangup, recordTimeout, recordHangupAck, recordProbe, recordProbeAck:
		return wire.Flags(0).With(wire.FlagBestEffort, !via.flags.Has(wire.FlagRetransmission))
	default:
		return wire.FlagDeferrable
	}
}

func (c *call) sendRecord(now clock.Time, via path, message *record) {
	// The peer needs no new handle just after the invite or at the end, unless the one that it has may have failed.
	isFirstAck := message.kind == recordAck && c.session.sendCounter == 0
	omitsFrom := (isFirstAck || !c.isActive()) && c.session.noiseResponse == nil && !via.flags.Has(wire.FlagRetransmission)
	// The messages up to the connection or the rejection carry the acknowledgment, so that one loss does not matter.
	mayCarry := c.attempt != nil && (c.state == stateAnswered || c.finalKind != recordHangup)
	isRequest := message.kind == recordProbe || message.kind == recordAnswer || message.kind == recordOffer || message.kind == recordOfferWithdraw
	via.flags |= getRecordFlags(message.kind, via)
	sealed := c.session.sealRecord(c.phone.host.outbound[1][:0], c.phone.host.outbound[0][:], c.id, message)
	c.phone.registration.sendSubmission(now, via, &signaling.Submission{
		Kind: signaling.KindInCall, Tag: c.lighthouseTag, HidesSender: c.isHidden(), To: c.peerHandle, OmitsFrom: omitsFrom,
		AcknowledgesRecord: mayCarry && c.attempt.CarryAcknowledgment(), RequestsRenewal: c.needsHandleRenewal() && isRequest, Body: sealed,
	})
	if c.isQueryDue(now) {
		c.sendQuery(now, via)
	}
}
