package client

import (
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/hotline"
)

func newPeer(caller phone.Caller) Peer {
	peer := Peer{Address: Address{caller.GetAddress()}, DisplayName: caller.DisplayName, IsWithheld: caller.Withheld}
	if caller.Referral != nil {
		peer.Hotline = Address{caller.Referral.Referrer}
	}
	return peer
}

func (p *Phone) screenCaller(_ *phone.Phone, caller phone.Caller) phone.Screening {
	verdict := VerdictRing
	if p.options.ScreenCall != nil {
		verdict = p.options.ScreenCall(newPeer(caller))
	}
	screening := verdict.getScreening()
	if verdict == VerdictRing && len(p.incoming.channel) == cap(p.incoming.channel) {
		screening = phone.ScreeningBusy
	}
	if caller.Referral != nil {
		return p.screenReferral(&caller, screening)
	}
	if o := &p.hotline.operator; screening == phone.ScreeningRing && o.isLoggingOut && o.isReporting {
		return phone.ScreeningDefer // The core does not know of the logout until the report has ended.
	}
	return screening
}

func (v Verdict) getScreening() phone.Screening {
	switch v {
	case VerdictRing:
		return phone.ScreeningRing
	case VerdictReject:
		return phone.ScreeningRefuse
	case VerdictIgnore:
		return phone.ScreeningIgnore
	default: // An unknown verdict neither reveals the phone nor erases the call's record.
		return phone.ScreeningDefer
	}
}

func (p *Phone) adaptPreview(previewCall func(caller Peer) Verdict) func(phone.CallID, phone.Caller) phone.Screening {
	if previewCall == nil {
		return nil
	}
	return func(id phone.CallID, caller phone.Caller) phone.Screening {
		if caller.Referral != nil {
			p.hotline.operator.previewedSerial = hotline.ParseNote(caller.Referral.Note).Serial
		}
		peer := newPeer(caller)
		peer.PreviewedCallID = CallID(id)
		return previewCall(peer).getScreening()
	}
}

func (p *Phone) handleRing(now clock.Time, event *phone.Event) {
	isAdmitted, isCallback := p.admitHotlineRing(now, event)
	if !isAdmitted {
		return
	}
	call := p.addCall(event.Call, newPeer(event.Caller))
	call.description, call.isUnanswered, call.isCallback, call.ringTime = event.Data, true, isCallback, now
	if referral := event.Caller.Referral; referral != nil {
		call.recordReferredRing(hotline.ParseNote(referral.Note))
	}
	close(call.ringing)
	if !p.incoming.trySend(call.GetID(), call) { // Several calls rang in one step, after screenCaller saw room for one.
		_ = p.core.RejectBusy(now, event.Call) // It fails only for a call that has ended.
	}
}

func (c *Call) handleEvent(event *phone.Event) {
	reason := Reason(event.Reason.String())
	unfiltered := event.Data
	event.Data = c.filterIncoming(unfiltered)
	switch event.Kind {
	case phone.EventRingback:
		close(c.ringing)
	case phone.EventOutcome:
		c.description = unfiltered
		c.isCutOff = reason == ReasonUnavailable && c.phone.core.IsCutOffFrom(c.peer.Address.value.Home)
		c.setResult(Result{Outcome(event.Outcome.String()), reason})
		if event.Outcome != phone.OutcomeConnected {
			c.setEndReason(reason)
		}
	case phone.EventCalleeConnected:
		c.setResult(Result{Outcome: OutcomeConnected})
	case phone.EventCallEnd:
		if reason == ReasonTimeout {
			c.setResult(Result{OutcomeTimedOut, reason})
		} else {
			c.setResult(Result{OutcomeRejected, reason})
		}
		c.finishUpdate(*event)
		c.setEndReason(reason)
	case phone.EventPeerSilent, phone.EventPeerResponsive:
		close(c.silenceChanged)
		c.isPeerSilent, c.silenceChanged = event.Kind == phone.EventPeerSilent, make(chan struct{})
	case phone.EventMessage:
		c.signalMessage()
	case phone.EventUpdateOffered:
		c.queueOffer(event.Data)
	case phone.EventUpdateWithdrawn:
		c.hasWithdrawnOffer = !c.discardUnreadOffer() || c.hasWithdrawnOffer
	case phone.EventUpdateReverted:
		if c.updateResult == nil { // A pending offer is later than the reverted answer, and sets the ICE generation.
			c.filter.RecordFailedUpdate()
		}
		c.revertUpdate()
	case phone.EventUpdateAnswered:
		c.description = unfiltered
		c.finishUpdate(*event)
	case phone.EventUpdateFailed:
		c.filter.RecordFailedUpdate()
		c.finishUpdate(*event)
	default:
	}
}

func (c *Call) signalMessage() {
	close(c.messageArrived)
	c.messageArrived = make(chan struct{})
}

// setResult keeps the first result.
func (c *Call) setResult(result Result) {
	if c.result.Outcome != "" {
		return
	}
	if c.result, c.invitation = result, nil; !c.peer.Hotline.IsZero() {
		c.recordReferredResult()
	}
	if c.isCallback && result.Reason == ReasonDeclined && !c.keepsCallbackRequest {
		c.phone.endCallbackRequests(c.peer.Address, c.ringTime)
	}
	close(c.decided)
}

func (c *Call) setEndReason(reason Reason) {
	c.endReason = reason
	close(c.done)
}

// advanceCalls sends held messages, and forgets the calls that have ended once the core has stopped telling
// their peers.
func (p *Phone) advanceCalls(now clock.Time) {
	p.advanceDirectoryCheck(now)
	for id, call := range p.calls {
		call.handleQueuedEvents(now, false)
		call.sendHeldMessages(now)
		if call.endReason != "" && !p.core.IsClosing(id) {
			delete(p.calls, id)
			close(call.released)
		}
	}
}
