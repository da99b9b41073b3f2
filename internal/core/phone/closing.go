package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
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

// reportEnd emits the last event of an active call: outcome for an attempt, none for a claim, and EventCallEnd
// otherwise. The call must leave its active state next, which makes that event unique.
func (c *call) reportEnd(now clock.Time, outcome Outcome, reason Reason) {
	switch {
	case c.state < stateClaiming:
		c.emitEvent(Event{Kind: EventOutcome, Outcome: outcome, Reason: reason})
	case c.state == stateClaiming:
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
	c.reportEnd(now, OutcomeBusy, ReasonCrossed)
	c.announceEnd(now)
}

// announceEnd tells the peer, if it may know of the call. Only HANGUP is repeated beyond the attempt's
// timeout, at which a peer that has not answered ends the call by itself.
func (c *call) announceEnd(now clock.Time) {
	switch {
	case c.isSuppressed || c.invite != nil && !c.invite.wasSent:
		c.close(now)
	case c.finalKind == recordHangup:
		c.startClosing(now, now.Add(timing.HangupTimeout))
	default:
		c.startClosing(now, c.deadline)
	}
}

// acceptEnd ends the call on the peer's initiative, and confirms that.
func (c *call) acceptEnd(now clock.Time, via path, outcome Outcome, reason Reason) {
	c.reportEnd(now, outcome, reason)
	c.close(now)
	c.respond(now, via, record{kind: recordHangupAck})
}

func (c *call) enterEndedState(now clock.Time, state callState, deadline clock.Time) {
	if c.isActive() {
		c.endTime = now
	}
	c.enterState(state, deadline)
}

func (c *call) startClosing(now, deadline clock.Time) {
	c.enterEndedState(now, stateClosing, deadline)
	c.isEndForwarded, c.closingDeadline = false, deadline
	c.transmit(now)
}

// prepareReceipt reports whether a record that leaves by via must request a receipt. If the path is too long for a
// retransmission within timing.ClosingPeriod, it gives the first transmission the redundancy of one.
func (c *call) prepareReceipt(via *path) bool {
	if c.state != stateClosing {
		return false
	}
	if c.phone.visit.estimate.getPathTimeout() >= timing.ClosingPeriod {
		via.flags |= wire.FlagRetransmission
	}
	return via.flags.Has(wire.FlagRetransmission)
}

// handleReceipt limits the repetitions to timing.ClosingPeriod. Only the peer's silence now withholds the confirmation, and
// a caller must not be able to make this phone's portals see frames for minutes. The peer asks when it returns.
func (c *call) handleReceipt(now clock.Time) {
	if c.state != stateClosing || c.isEndForwarded {
		return
	}
	if now.Sub(c.startTime) >= timing.ClosingPeriod+c.phone.visit.estimate.getPathTimeout() {
		// An outage has ended, and the links below the peer's lighthouse may recover later. The period starts again.
		c.retransmitter = retransmitter{startTime: now, timer: now}
	}
	c.isEndForwarded, c.deadline = true, min(c.deadline, c.startTime.Add(timing.ClosingPeriod))
}

// revokeReceipt undoes handleReceipt. A lighthouse with idle links learns of their failure only by losing the copy that it confirmed.
func (c *call) revokeReceipt() {
	if c.state == stateClosing && c.isEndForwarded {
		c.isEndForwarded, c.deadline = false, c.closingDeadline
	}
}

// answerLatePeer resumes the closing of an abandoned call, whose peer does not know of the end. An ignored peer learns only
// what the repetitions until timing.HangupTimeout would have told it.
func (c *call) answerLatePeer(now clock.Time) {
	if c.isEndForwarded && now.Sub(c.endTime) < timing.HangupTimeout || !c.isPeerIgnored(now) {
		c.resumeClosing(now)
	}
}

func (c *call) resumeClosing(now clock.Time) { c.startClosing(now, now.Add(timing.SilenceTimeout)) }

// abandon keeps the keys longer if the peer may be answered or connected, and so has no deadline.
func (c *call) abandon(now clock.Time) {
	linger := timing.CallLinger
	if c.side == SideCaller || c.finalKind == recordHangup {
		linger = timing.UnconfirmedHangupLinger
	} else if c.isEndForwarded {
		linger += timing.MaxAttempt // The caller's attempt continues.
	}
	c.enterEndedState(now, stateAbandoned, now.Add(linger))
}

// close never extends the linger of a closed call, so that the peer cannot keep it in the table.
func (c *call) close(now clock.Time) {
	if c.state != stateClosed {
		c.enterEndedState(now, stateClosed, now.Add(timing.CallLinger))
		c.discardInvite()
	}
}

// isPeerIgnored reports whether the peer of an ended call must get no response, which would show a
// blocked peer that the phone is on. A peer whom the user called is not screened within
// timing.CallLinger, so that a phone that ignores strangers still ends its calls to them.
func (c *call) isPeerIgnored(now clock.Time) bool {
	return (c.side == SideCallee || now.Sub(c.endTime) > timing.CallLinger) && c.phone.screenCaller(c.peer).isSilent()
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
		if !c.isPeerIgnored(now) {
			c.respond(now, via, record{kind: recordHangupAck})
		}
	default:
		// The peer does not know of the end yet.
		switch {
		case c.state == stateAbandoned:
			c.answerLatePeer(now)
		case c.state == stateClosed || c.isPeerIgnored(now):
		default:
			c.respond(now, via, record{kind: c.finalKind, precedesRing: c.isRejectedBeforeRing})
		}
	}
}
