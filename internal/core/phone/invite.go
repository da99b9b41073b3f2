package phone

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxPartialInvites bounds the invites that a phone reassembles at once, in addition to Config.MaxCalls.
const maxPartialInvites = 15

// partialInvite is an invite that has not rung. The table keeps those that have several fragments or an ageQuery, or await a verdict.
type partialInvite struct {
	assembly
	id CallID
	// delivery is that of the latest fragment, without its body.
	delivery signaling.Delivery
	// opened is set once the first fragment has authenticated the caller.
	opened *openedInvite
	// isRestOpened is set once opened holds the whole description.
	isRestOpened bool
	// session is established by the first response. The caller accepts no other after an acknowledgment.
	session  session
	ageQuery ageQuery
	// staleDeadline is when the caller counts as gone if delivery is still stale. Until queryDeadline, which is zero
	// afterward, the phone asks it again at queryTimer. From then on only the caller's own retransmission can ring.
	staleDeadline, queryDeadline, queryTimer clock.Time
	// lowestAge is the least age that any fragment implies at arrivalTime. It includes stale ones, so the age rule must not use it.
	lowestAge time.Duration
	// postponementTime is zero until postponeVerdict makes the invite wait.
	postponementTime clock.Time
	// isRingDelayed is set from retainDelayedInvite until a verdict.
	isRingDelayed bool
}

// getExpiryTime returns when the caller gives up.
func (p *partialInvite) getExpiryTime() clock.Time {
	if p.opened == nil {
		return p.arrivalTime.Add(timing.CallLinger)
	}
	remaining := min(p.opened.timeout, timing.MaxAttempt) - p.lowestAge
	if remaining <= 0 || p.delivery.IsCancelled {
		return p.arrivalTime
	}
	if p.staleDeadline != 0 {
		return min(p.arrivalTime.Add(clock.Stretch(remaining)), p.staleDeadline)
	}
	return p.arrivalTime.Add(clock.Stretch(remaining))
}

// isAwaitingCaller reports whether the phone is asking the caller of a stale invite, and nothing has arrived from it since.
func (p *partialInvite) isAwaitingCaller() bool { return p.queryDeadline != 0 }

// claimQuery starts the wait for the caller of a stale invite, and reports whether the phone may still ask it.
func (p *partialInvite) claimQuery(now clock.Time, pathTimeout time.Duration) bool {
	if p.staleDeadline == 0 {
		p.staleDeadline, p.queryDeadline = now.Add(timing.SilenceTimeout), now.Add(timing.MaxRoundTrip+2*pathTimeout)
	}
	return p.isAwaitingCaller()
}

// getResponseTimer returns when respondToInvite is due without a further fragment.
func (p *partialInvite) getResponseTimer() clock.Time {
	if p.isAwaitingCaller() {
		return min(p.getAckTimer(), p.queryTimer, p.queryDeadline)
	}
	return p.getAckTimer()
}

// isNewerThanTenure is the age rule. An attempt that could have rung under an earlier tenure began at
// least timing.FrameLifetime before this tenure's first acknowledgment, because of the fence, and so
// fails it however long its invite was in flight.
func (t *callTable) isNewerThanTenure(now clock.Time, age time.Duration) bool {
	return now.Sub(t.phone.registration.tenureStart) > age
}

// mayRing reports whether the caller still waits and the invite cannot have rung anywhere, if memory does not hold its call ID.
func (t *callTable) mayRing(now clock.Time, delivery *signaling.Delivery) bool {
	return !delivery.IsStale && t.isCurrent(now, delivery) && t.isNewerThanTenure(now, delivery.Age)
}

// isCurrent is mayRing without the age rule.
func (t *callTable) isCurrent(now clock.Time, delivery *signaling.Delivery) bool {
	g := &t.phone.registration
	return g.isTenureAcknowledged && delivery.Tenure == g.tenure && g.acceptsInvites() &&
		delivery.Age <= timing.MaxAttempt && !t.memory.mayBeEvicted(now, delivery.Age)
}

func (t *callTable) handleInviteFragment(now clock.Time, via path, delivery *signaling.Delivery, b *body) {
	if c := t.findCall(invertCallID(b.id)); c != nil && c.receiveRecordByIdentity(now, via, delivery, b) {
		return
	}
	if c := t.findCall(b.id); c != nil {
		if !delivery.IsStale {
			c.handleRepeatedInvite(now, via, delivery.Age)
		} else if delivery.IsCancelled {
			t.handleBlindCancel(now, via, b.id)
		}
		return
	}
	partial := t.findPartialInvite(b)
	if partial != nil && !partial.delivery.IsStale {
		// Each fragment states an upper bound. One that is rounded up must not fail the age rule afterward.
		delivery.Age = min(delivery.Age, partial.delivery.Age+now.Sub(partial.arrivalTime))
	}
	verdict, isKnown := t.memory.findVerdict(b.id)
	switch {
	case b.fragment.index == 0 && !t.mayBeMissed(now, delivery) && !t.isInviting():
		return
	case verdict == verdictDiscarded:
		delivery.IsCancelled = true
	case isKnown && (delivery.IsStale || verdict == recordRinging || verdict == verdictSilent || verdict == verdictMissed):
		return
	}
	if partial == nil {
		partial = &partialInvite{id: b.id, lowestAge: delivery.Age}
		if b.fragment.count > 1 {
			t.insertPartialInvite(now, partial)
		}
	} else {
		partial.lowestAge = min(delivery.Age, partial.lowestAge+now.Sub(partial.arrivalTime))
	}
	partial.ageQuery.acceptReport(now, b)
	partial.add(now, via, b.fragment, b.ciphertext)
	partial.delivery = *delivery
	partial.delivery.Body = nil
	if !delivery.IsStale {
		partial.staleDeadline, partial.queryDeadline = 0, 0
	}
	if partial.opened == nil && b.fragment.index == 0 {
		p := t.phone
		if invite, ok := openInvite(b.id, b.form == formWithheldInvite, b.ciphertext, &p.config.PrivateKey, p.directory.ListMemberSigners(), p.host.config.Random); ok {
			partial.opened = &invite
		} else if invite.hasUnlistedSigner && t.mayBeMissed(now, delivery) && !t.memory.mayPrecedeTakeover(now, delivery.Age) {
			t.retainUnverifiedInvite(now, b.id, &invite, getUnverifiedReportTime(now, delivery, &invite))
		}
	}
	switch {
	case partial.opened == nil:
		partial.isAckDue = false
	case now >= partial.getExpiryTime() && (delivery.IsCancelled || delivery.IsStale):
		t.abandonInvite(now, partial)
	case now >= partial.getExpiryTime():
		partial.isAckDue = false
		t.noteUnansweredInvite(now, delivery, b.id, &partial.opened.caller)
	case !partial.isComplete():
	case partial.isRestOpened || partial.opened.openRest(partial.parts[1:]):
		partial.isRestOpened = true
		t.respondToInvite(now, partial)
	default:
		t.removeInvite(b.id)
		t.memory.remember(now, b.id, verdictSilent)
		t.dismissInvite(now, b.id)
	}
}

func (t *callTable) findPartialInvite(b *body) *partialInvite {
	for _, partial := range t.partialInvites {
		if partial.id == b.id && len(partial.parts) == int(b.fragment.count) {
			return partial
		}
	}
	return nil
}

// insertPartialInvite makes room by removing the oldest replaceable invite, or else by discarding the oldest.
func (t *callTable) insertPartialInvite(now clock.Time, partial *partialInvite) {
	if slices.Contains(t.partialInvites, partial) {
		return
	}
	if len(t.partialInvites) == maxPartialInvites+int(t.phone.config.MaxCalls) {
		if index := slices.IndexFunc(t.partialInvites, t.isReplaceable); index >= 0 {
			t.partialInvites = slices.Delete(t.partialInvites, index, index+1)
		} else {
			t.discardInvite(now, t.partialInvites[0].id)
		}
	}
	t.partialInvites = append(t.partialInvites, partial)
}

// isReplaceable reports whether no call depends on the invite's session, or on its postponed verdict.
func (t *callTable) isReplaceable(partial *partialInvite) bool {
	_, isDecided := t.memory.findVerdict(partial.id)
	awaitsVerdict := partial.isPostponed() || partial.isRingDelayed
	return isDecided || partial.ageQuery.isForMissedCall || !partial.session.isEstablished() && (!awaitsVerdict || t.phone.screenCaller(partial.opened.caller) != ScreeningRing)
}

func (t *callTable) removeInvite(id CallID) {
	t.partialInvites = slices.DeleteFunc(t.partialInvites, func(partial *partialInvite) bool { return partial.id == id })
}

// discardInvite leaves a tombstone, so that the invite never rings. It is therefore missed at once, if its caller is known.
func (t *callTable) discardInvite(now clock.Time, id CallID) {
	for _, partial := range t.partialInvites {
		if partial.id == id {
			t.noteAbandonedInvite(now, partial)
		}
	}
	t.removeInvite(id)
	t.memory.remember(now, id, verdictDiscarded)
	t.expediteMissedCall(now, id)
}

// abandonInvite is discardInvite for an invite that need not be in the table.
func (t *callTable) abandonInvite(now clock.Time, partial *partialInvite) {
	t.noteAbandonedInvite(now, partial)
	t.discardInvite(now, partial.id)
}

// respondToInvite sends the verdict, or acknowledges the fragments of an invite that would ring. It must
// be called for a complete invite that is not stale only when a fragment has just arrived, as the fence requires.
func (t *callTable) respondToInvite(now clock.Time, partial *partialInvite) {
	partial.isAckDue, partial.queryTimer = false, now.Add(t.phone.visit.estimate.getPathTimeout())
	if partial.ageQuery.isForMissedCall && partial.ageQuery.hasReport {
		t.resolveMissedCall(now, partial)
		return
	}
	verdict := recordAgeQuery
	if !t.needsAgeQuery(now, partial) {
		delivery := partial.ageQuery.applyReport(now, partial.delivery)
		if t.postponeVerdict(now, partial, delivery) {
			return
		}
		verdict = t.decideInvite(now, delivery, partial)
		if partial.ageQuery.hasReport && !t.isNewerThanTenure(now, delivery.Age) {
			t.discardInvite(now, partial.id) // It would otherwise prevent a suspension until the caller gives up.
		}
	}
	if verdict == recordAgeQuery && partial.delivery.IsStale && !partial.claimQuery(now, t.phone.visit.estimate.getPathTimeout()) {
		return
	}
	if verdict == verdictSilent || verdict != recordRinging && !t.claimRejection(now) {
		return
	}
	if g := &t.phone.registration; g.state == StateSuspending && (verdict == recordRinging || verdict == recordAgeQuery) {
		// No record exists yet, so the phone may still ring.
		if partial.delivery.IsStale {
			g.postponeSuspension(now)
		} else {
			g.abandonSuspension(now)
		}
	}
	t.sendInviteResponse(now, partial, verdict)
}

func (t *callTable) sendInviteResponse(now clock.Time, partial *partialInvite, verdict recordKind) {
	caller := partial.opened.caller
	if !partial.session.isEstablished() {
		var ok bool
		partial.session, ok = partial.opened.respond()
		if !ok {
			return
		}
	}
	c := &call{
		phone: t.phone, id: partial.id, side: SideCallee, finalKind: recordReject, session: partial.session,
		peer: caller, isWithheld: caller.Withheld, peerHandle: partial.delivery.From,
	}
	if verdict == recordAgeQuery {
		screening := t.phone.screenCaller(caller) // queryTimer repeats the screening.
		c.isSuppressed = screening.isSilent()
		if screening == ScreeningDefer && !t.memory.mayPrecedeTakeover(partial.arrivalTime, partial.delivery.Age) {
			t.noteDeferredInvite(partial)
		}
	}
	switch {
	case verdict == recordAgeQuery && partial.delivery.IsStale && !partial.isComplete():
		// The missing fragments show as well as a report that the caller waits.
		c.sendMessage(now, partial.via, record{kind: recordFragmentAck, ackedKind: kindInvite, ack: partial.takeAck(now)})
	case verdict == recordAgeQuery:
		c.sendMessage(now, partial.via, t.startAgeQuery(now, partial))
	case verdict != recordRinging:
		c.sendMessage(now, partial.via, record{kind: verdict})
	case partial.isComplete():
		t.startRinging(now, partial, c)
	default:
		c.sendMessage(now, partial.via, record{kind: recordFragmentAck, ackedKind: kindInvite, ack: partial.takeAck(now)})
	}
	partial.session = c.session // The next response must continue its counter.
}

// claimRejection records a response to an invite that does not ring, and reports whether it is to be sent.
// Under a flood these would use up the phone's quota of in-call frames, which its call needs.
func (t *callTable) claimRejection(now clock.Time) bool {
	h := t.getResponseHistory()
	drainTime := max(h.rejectionDrainTime, now).Add(timing.RejectionInterval)
	if drainTime.Sub(now) > timing.RejectionBurst {
		return false
	}
	h.rejectionDrainTime = drainTime
	return true
}

func (t *callTable) startRinging(now clock.Time, invite *partialInvite, c *call) {
	t.memory.remember(now, c.id, recordRinging)
	t.phone.emitShownCalls(now)
	t.removeInvite(c.id)
	crossed := t.findCrossedAttempt(&c.peer)
	if crossed != nil {
		crossed.yield(now)
	}
	t.insertCall(now, c)
	c.enterState(stateRinging, invite.getExpiryTime())
	c.scheduleProbe(now)
	c.isSuppressed = t.phone.host.config.DeferRinging
	c.emitEvent(Event{Kind: EventRing, Version: invite.delivery.Version, Caller: c.peer, Data: invite.opened.description, Crossed: crossed != nil})
	c.respond(now, invite.via, record{kind: recordRinging})
	c.responseTime, c.tenureCheckTime = now, now
	if c.isSuppressed {
		t.dismissInvite(now, c.id) // The call sends no verdict, so a held invite would cause a second push.
	}
	if t.phone.registration.pushState != nil && invite.delivery.Age > timing.AgeStep {
		// After a wake the caller's next transmission is seconds away. This copy takes other routers and both of its portals.
		c.sendMessage(now, path{attachmentIndex: 1 - invite.via.attachmentIndex, flags: wire.FlagRetransmission}, record{kind: recordRinging})
	}
}

func (t *callTable) advanceInvites(now clock.Time) {
	for _, partial := range slices.Clone(t.partialInvites) { // Each case may remove the invite.
		switch hasExpired := now >= partial.getExpiryTime(); {
		case hasExpired && !t.isReplaceable(partial):
			t.discardInvite(now, partial.id) // A late copy would ring with another session.
			if missed := t.findMissedCall(partial.id); missed != nil && partial.isRingDelayed {
				missed.skipsDismissal = true // The caller may have ended the attempt long ago.
			}
		case hasExpired:
			t.partialInvites = slices.DeleteFunc(t.partialInvites, func(other *partialInvite) bool { return other == partial })
		case partial.isAwaitingCaller() && now >= partial.queryDeadline:
			partial.queryDeadline = 0
		case now >= partial.getAckTimer():
			t.respondToInvite(now, partial)
		case now >= partial.getResponseTimer():
			partial.via = path{attachmentIndex: 1 - partial.via.attachmentIndex, flags: wire.FlagRetransmission}
			t.respondToInvite(now, partial)
		}
	}
}

// handleBlindCancel ends the call, or leaves a tombstone if the CANCEL has overtaken the invite.
func (t *callTable) handleBlindCancel(now clock.Time, via path, id CallID) {
	if c := t.findCall(id); c == nil {
		t.discardInvite(now, id)
	} else if c.side == SideCallee {
		c.handleRecord(now, via, &record{kind: recordCancel})
	}
}
