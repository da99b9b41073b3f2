package phone

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// The outbox holds the message that ends a call until the peer confirms it, or the peer's lighthouses have stored it as an end
// record. The message is sealed once, so it needs neither the call's keys nor its tenure. See journal/end-records.md.

const (
	// maxOutboxCount bounds the outbox, in addition to Config.MaxCalls.
	maxOutboxCount = 1024
	// maxShortRoundCount bounds the transmissions of each round but the first, and of each round by identity, which admission counts
	// as invites.
	maxShortRoundCount = 4
	// maxResumptionCount bounds the rounds that logins, wakes and roams start, in case no receipt can ever arrive.
	maxResumptionCount = 16
	// maxCancelAge is the age that a CANCEL states if it is older, or was restored.
	maxCancelAge = time.Hour
)

// outgoingEnd is an entry of the outbox. It is transmitted in rounds, and is dormant between them.
type outgoingEnd struct {
	retransmitter
	savedEnd
	// callID is only a prefix in a restored entry that is no CANCEL.
	callID CallID
	// kind is zero in a restored entry.
	kind recordKind
	tag  uint32
	// tenure is that of the call, or zero in a restored entry.
	tenure uint64
	// peer is zero in a restored entry.
	peer Caller
	side Side
	// attempt is set if the message can carry the acknowledgment of a ring.
	attempt *incomingAttempt
	// attemptStartTime is the origin of the age of a CANCEL by identity.
	attemptStartTime clock.Time
	// expiryTime is when the peer ends the call by itself, or clock.Never.
	expiryTime clock.Time
	// roundDeadline ends the round if no receipt arrives. It is zero in a dormant entry.
	roundDeadline clock.Time
	// saveTime is when the entry becomes part of EncodeEnds. It is clock.Never from then on.
	saveTime         clock.Time
	transmissionTime clock.Time

	hasReceipt, isFirstRound bool
	// mayBeUnstored is set once a sealed record or an indispensable CANCEL has been sent by identity, which gets a receipt also from a group that has lost the peer's binding.
	mayBeUnstored bool
	// isSpeculative is set for the CANCEL of abandonRefusedAttempt. It is not saved, and a refusal discards it.
	isSpeculative bool
	// isIndispensable is set for a CANCEL that no query can replace, so that the phone must not forget it and keep its tenure.
	isIndispensable bool
}

type outbox struct {
	entries []*outgoingEnd
}

func (e *outgoingEnd) isTransmitting() bool { return e.roundDeadline != 0 }

func (e *outgoingEnd) isShortRound() bool { return !e.isFirstRound || e.isAddressedByIdentity }

// mayBeHangup includes a restored entry that is no CANCEL, whose kind is unknown.
func (e *outgoingEnd) mayBeHangup() bool {
	return e.kind == recordHangup || e.kind == 0 && !signaling.IsCancelBody(e.body)
}

// awaitsReceipt reports whether the round in progress has yet to reach the peer's lighthouses.
func (e *outgoingEnd) awaitsReceipt() bool { return e.isTransmitting() && !e.hasReceipt }

// getDeadline returns the end of the round. A receipt limits it to timing.ClosingPeriod, because only the peer's silence then
// withholds the confirmation, and a peer must not be able to make this phone's portals see frames for minutes.
func (e *outgoingEnd) getDeadline() clock.Time {
	if e.hasReceipt {
		return min(e.roundDeadline, e.startTime.Add(timing.ClosingPeriod))
	}
	return e.roundDeadline
}

func (o *outbox) contains(condition func(*outgoingEnd) bool) bool {
	return slices.ContainsFunc(o.entries, condition)
}

// find returns the entry of the call with id, or nil.
func (o *outbox) find(id CallID) *outgoingEnd {
	if index := slices.IndexFunc(o.entries, func(e *outgoingEnd) bool { return e.callID == id }); index >= 0 {
		return o.entries[index]
	}
	return nil
}

func (o *outbox) remove(entry *outgoingEnd) {
	o.entries = slices.DeleteFunc(o.entries, func(e *outgoingEnd) bool { return e == entry })
	if len(o.entries) == 0 {
		o.entries = nil
	}
}

// insert makes room by removing the oldest speculative entry, or else the oldest whose peer cannot be connected, or else the oldest.
func (o *outbox) insert(entry *outgoingEnd, maxCount int) {
	if len(o.entries) >= maxCount {
		index := slices.IndexFunc(o.entries, func(e *outgoingEnd) bool { return e.isSpeculative })
		if index < 0 {
			index = slices.IndexFunc(o.entries, func(e *outgoingEnd) bool { return !e.mayBeHangup() })
		}
		o.remove(o.entries[max(index, 0)])
	}
	o.entries = append(o.entries, entry)
}

func (o *outbox) getNextTimer() clock.Time {
	next := clock.Never
	for _, e := range o.entries {
		next = min(next, e.saveTime, e.expiryTime)
		if e.isTransmitting() {
			next = min(next, e.timer, e.getDeadline())
		}
	}
	return next
}

func (p *Phone) advanceOutbox(now clock.Time) {
	for _, e := range slices.Clone(p.outbox.entries) {
		if now >= e.saveTime {
			p.markEndAsSaved(e)
		}
		isLastTransmission := e.isShortRound() && (e.transmissionCount >= maxShortRoundCount || e.transmissionCount > 0 && p.isEndStoppedByCut(e))
		isRoundOver := e.isTransmitting() && (now >= e.getDeadline() || now >= e.timer && (isLastTransmission || p.isEndStalled(now, e)))
		switch {
		case now >= e.expiryTime:
			p.outbox.remove(e)
		case isRoundOver && e.hasReceipt:
			p.retireEnd(now, e)
		case isRoundOver:
			e.roundDeadline, e.isFirstRound = 0, false
		case e.isTransmitting() && now >= e.timer:
			p.transmitEnd(now, e)
		}
	}
}

// retireEnd follows the receipt of e. If no lighthouse may have stored it, it stays dormant until a peer that has restored its binding can ask for it.
func (p *Phone) retireEnd(now clock.Time, e *outgoingEnd) {
	if !e.mayBeUnstored {
		p.outbox.remove(e)
		return
	}
	e.roundDeadline, e.isFirstRound, e.expiryTime = 0, false, min(e.expiryTime, now.Add(timing.BindingRecoveryTime))
}

// restart makes the entry due at now, and resets its backoff.
func (e *outgoingEnd) restart(now clock.Time) {
	e.retransmitter = retransmitter{startTime: now, timer: now}
	if !e.isTransmitting() {
		e.roundDeadline = now.Add(timing.HangupTimeout)
	}
}

// resumeEnds follows a commit after which the phone can send again.
func (p *Phone) resumeEnds(now clock.Time) {
	for _, e := range slices.Clone(p.outbox.entries) {
		if !e.isTransmitting() && (e.isSpeculative || e.hasReceipt || p.visit.isEndCutOff(e)) {
			continue
		}
		// A restored entry does not name the peer's home, so any cut may be the reason for its failure.
		if !e.isTransmitting() && p.visit.unreachableHomes == nil {
			e.resumptionCount++
		}
		if e.resumptionCount > maxResumptionCount {
			p.outbox.remove(e)
		} else {
			e.restart(now)
			p.transmitEnd(now, e)
		}
	}
}

// startPendingEnds starts the speculative and the delayed ends. It precedes the phone's departure, after which it could respond to no peer.
func (p *Phone) startPendingEnds(now clock.Time) {
	for _, e := range p.outbox.entries {
		if e.isSpeculative && e.isFirstRound && !e.isTransmitting() || e.isDelayed(now) {
			e.restart(now)
		}
	}
}

// lacksPortalResponse reports whether the latest transmission of e may not have left the phone.
func (p *Phone) lacksPortalResponse(e *outgoingEnd) bool {
	return !e.hasReceipt && (p.registration.binding.attachments == 0 || p.visit.getReceiveTime() < e.transmissionTime)
}

// expediteEnds follows an outage of the access link.
func (p *Phone) expediteEnds(now clock.Time) {
	for _, e := range p.outbox.entries {
		if e.transmissionCount > 1 && p.lacksPortalResponse(e) {
			e.restart(now)
		}
	}
}

// resumeEndForPeer follows a message that no call has opened. Its sender has missed the end of the call with prefix.
// The peer of a restored entry cannot be screened, and so gets no response.
func (p *Phone) resumeEndForPeer(now clock.Time, prefix signaling.CallPrefix, delivery *signaling.Delivery) {
	for _, e := range p.outbox.entries {
		if !e.hasDeliveredPrefix(prefix) || e.isTransmitting() && !e.isDelayed(now) || e.kind == 0 || p.isPeerIgnored(e.side, e.peer) {
			continue
		}
		if e.isSpeculative {
			e.isSpeculative, e.expiryTime = false, clock.Never
		}
		if delivery.HasFrom() && !signaling.IsCancelBody(e.body) {
			e.peerHandle, e.isAddressedByIdentity = delivery.From, false
		}
		e.hasReceipt, e.mayBeUnstored = false, false
		e.restart(now)
	}
}

// transmitEnd sends e, and sets the timer for the next transmission. Without a binding it waits for resumeEnds.
func (p *Phone) transmitEnd(now clock.Time, e *outgoingEnd) {
	usable := p.registration.binding.attachments
	if usable == 0 {
		e.timer = clock.Never
		return
	}
	e.isFirstUnacknowledged = e.isFirstRound && e.kind == recordHangup
	via := p.visit.startTransmission(now, &e.retransmitter, usable, timing.InCallSchedule)
	if p.isEndStoppedByCut(e) && !e.isShortRound() && e.transmissionCount > 1 {
		p.visit.backOffForCut(now, &e.retransmitter)
	}
	// A first transmission usually draws the peer's confirmation, which saves the commit of an end record.
	if !e.isFirstRound || p.visit.estimate.getPathTimeout() >= timing.ClosingPeriod {
		via.flags |= wire.FlagRetransmission
	}
	p.sendEnd(now, via, e)
}

// sendEnd requires a binding. A retransmission is final, and so draws a receipt.
func (p *Phone) sendEnd(now clock.Time, via path, e *outgoingEnd) {
	via.attachmentIndex, e.transmissionTime = p.visit.selectAttachment(via.attachmentIndex, p.registration.binding.attachments), now
	submission := signaling.Submission{Kind: signaling.KindInCall, Tag: e.tag, HidesSender: !e.isIdentityKnown, Body: e.body, IsFinal: via.flags.Has(wire.FlagRetransmission)}
	changesRoute := p.shouldChangeEndRoute(now, e)
	if changesRoute {
		p.changeRoute(now, &e.peerRoute, &e.peer)
	}
	if e.isAddressedByIdentity || changesRoute {
		p.sealEndBox(e)
		submission.Kind, submission.CalleeGroup, submission.Callee = signaling.KindInvite, e.groupKey.ID, e.box
		submission.IsFinal = !signaling.IsCancelBody(e.body)
		e.mayBeUnstored = e.kind != 0 && (submission.IsFinal || e.isIndispensable)
		submission.Age, via.priority = getCancelAge(now, e), wire.PriorityAdmittedCall
		if e.isSpeculative {
			via.priority = wire.PriorityNewCall
		}
	} else {
		// The peer needs a new handle only for its confirmation, if it has none or the one that it has may have failed.
		needsHandle := submission.IsFinal || bodyType(e.body[0]) == formResponse
		submission.To, submission.OmitsFrom = e.peerHandle, !needsHandle || p.calls.findCall(e.callID) == nil
		submission.AcknowledgesRecord = e.attempt != nil && e.attempt.CarryAcknowledgment()
		via.flags |= getRecordFlags(e.kind, via)
	}
	p.registration.sendSubmission(now, via, &submission)
}

func getCancelAge(now clock.Time, e *outgoingEnd) time.Duration {
	switch {
	case !signaling.IsCancelBody(e.body):
		return 0
	case e.kind == 0:
		return maxCancelAge
	default:
		return min(roundUpAge(now.Sub(e.attemptStartTime)), maxCancelAge)
	}
}

// sealEndBox addresses the peer under the current key of its group, if the phone knows the peer's identity.
func (p *Phone) sealEndBox(e *outgoingEnd) {
	if e.peer.ID != (identity.ID{}) {
		p.updateRoute(&e.peerRoute, &e.peer) // With an invalid group key in the directory, the entry keeps its previous box.
	}
}

// handleEndRefusal processes a lighthouse's reply to a transmission of e.
func (p *Phone) handleEndRefusal(now clock.Time, e *outgoingEnd, reason wire.Reason) {
	switch reason {
	case wire.ReasonForwarded:
		p.handleEndReceipt(now, e)
	case wire.ReasonUnavailable:
		e.hasReceipt = false // A lighthouse with idle links learns of their failure only by losing the copy that it confirmed.
	case wire.ReasonResend:
		p.readdressEnd(now, e)
	case wire.ReasonGone:
		p.outbox.remove(e)
	case wire.ReasonOverload:
		if e.isSpeculative && e.isIndispensable {
			e.roundDeadline, e.isFirstRound = 0, false
		} else if e.isSpeculative {
			p.outbox.remove(e)
		}
	case wire.ReasonStaleKey:
		p.visit.probeDirectory(now)
	default:
	}
}

func (p *Phone) handleEndReceipt(now clock.Time, e *outgoingEnd) {
	// On a slow path the receipt of an early transmission can follow the period. It cannot after so many transmissions.
	outageDuration := timing.ClosingPeriod
	if e.transmissionCount <= maxShortRoundCount {
		outageDuration += p.visit.estimate.getPathTimeout()
	}
	switch {
	case !e.isTransmitting() || e.kind == 0 || e.kind == recordTimeout:
		p.retireEnd(now, e) // The peer needs no further copy to pass a short outage.
	case !e.hasReceipt && now.Sub(e.startTime) >= outageDuration:
		// An outage has ended, and the links below the peer's lighthouse may recover later. The period starts again.
		e.restart(now)
	}
	e.hasReceipt = true
}

// readdressEnd follows the report that the peer's handle has expired or lost its key. An entry without the peer's identity waits
// for a message of the peer, which carries a new handle.
func (p *Phone) readdressEnd(now clock.Time, e *outgoingEnd) {
	p.sealEndBox(e)
	switch {
	case e.isAddressedByIdentity || e.hasReceipt:
	case e.groupKey == (topology.GroupKey{}):
		e.roundDeadline, e.isFirstRound = 0, false
		if e.peer.ID != (identity.ID{}) {
			p.refreshMovedBinding(now)
		}
	default:
		e.isAddressedByIdentity = true
		p.visit.probeDirectory(now) // A group drops a box for a retired key without a refusal.
		e.restart(now)
	}
}
