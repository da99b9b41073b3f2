package phone

import (
	"bytes"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func (p *Phone) screenCaller(caller Caller) Screening {
	if screen := p.host.config.ScreenCaller; screen != nil {
		return screen(p, caller)
	}
	return ScreeningRing
}

func (s Screening) isSilent() bool { return s == ScreeningIgnore || s == ScreeningDefer }

// decideInvite returns the response to an authentic invite that has not rung, and remembers a refusal. For an
// invite that cannot be decided yet it returns verdictSilent and remembers nothing, so that the next
// retransmission is decided anew. Screening precedes every response, a repeated one too.
func (t *callTable) decideInvite(now clock.Time, delivery *signaling.Delivery, partial *partialInvite) recordKind {
	id, caller := partial.id, &partial.opened.caller
	crossed, mayRing := t.findCrossedAttempt(caller), t.mayRing(now, delivery)
	// Of two crossed attempts the one with the lower call ID has priority, which both phones compute alike.
	hasPriority := crossed == nil || bytes.Compare(id[:], crossed.id[:]) < 0
	if !mayRing && (crossed == nil || !hasPriority) {
		if crossed == nil {
			t.noteUnansweredInvite(now, delivery, id, caller)
		}
		return verdictSilent
	}
	verdict, isKnown := t.findVerdict(id)
	switch screening := t.phone.screenCaller(*caller); {
	case screening == ScreeningDefer:
		if mayRing {
			t.noteDeferredInvite(partial)
		}
		return verdictSilent
	case screening == ScreeningIgnore:
		verdict = verdictSilent
		if missed := t.findMissedCall(id); missed != nil && missed.isScreeningDeferred {
			t.dismissInvite(now, id) // Its releases may all have arrived during the deferral.
		} else {
			t.dismissIgnoredInvite(now, delivery, id)
		}
	case isKnown:
	case !mayRing:
		// The caller would defer this phone's attempt in favor of one that cannot ring.
		verdict = recordCrossed
		crossed.restartTransmission(now)
	case screening == ScreeningRefuse:
		verdict = recordRefuse
	case screening == ScreeningBusy:
		verdict = recordBusy
	case !hasPriority && crossed.claimPriority(now):
		return verdictSilent
	case crossed != nil || !t.isFull():
		verdict = recordRinging
	case t.probeCallsWith(now, caller, now.Add(-delivery.Age)):
		return verdictSilent
	default:
		verdict = recordBusy
	}
	if !isKnown && verdict == recordBusy && t.isRingingUnconfirmed() {
		return verdictSilent // A retransmission gets the verdict, once the application has decided about its calls.
	}
	if verdict == recordRinging && t.mustDelayRing(now, partial.via) {
		t.retainDelayedInvite(now, partial)
		return verdictSilent
	}
	if !isKnown && verdict != recordRinging {
		t.memory.remember(now, id, verdict)
		partial.isRingDelayed = false
	}
	return verdict
}

// isRingingUnconfirmed reports whether the phone defers ringing, and has shown no caller that it is on.
func (t *callTable) isRingingUnconfirmed() bool {
	return t.phone.host.config.DeferRinging && !slices.ContainsFunc(t.entries, func(c *call) bool { return c.isActive() && !c.isSuppressed })
}

func (t *callTable) isInviting() bool {
	return slices.ContainsFunc(t.entries, func(c *call) bool { return c.state == stateInviting })
}

// isWith reports whether both parties know that the call is between this phone and caller. Reacting to
// an invite in any other call would reveal who withheld its caller ID.
func (c *call) isWith(caller *Caller) bool {
	return !c.isWithheld && !caller.Withheld && c.peer.ID == caller.ID
}

// findCrossedAttempt returns the phone's attempt to caller that has not rung yet, or nil.
func (t *callTable) findCrossedAttempt(caller *Caller) *call {
	for _, c := range t.entries {
		if c.state < stateRingback && c.isWith(caller) {
			return c
		}
	}
	return nil
}

// claimPriority notes that the attempt has crossed one with a higher call ID, and reports whether that one
// must still wait. The priority expires, because this attempt may be lost or ignored.
func (c *call) claimPriority(now clock.Time) bool {
	if c.state == stateYielding {
		return false
	}
	if c.invite.yieldTime == clock.Never {
		c.invite.yieldTime = now.Add(timing.CrossingTimeout)
		c.restartTransmission(now)
	}
	return now < c.invite.yieldTime
}

// probeCallsWith probes the calls with caller from which nothing has arrived since its new attempt began
// at startTime, and reports whether there are any. The caller has probably left them by a restart, which
// its lighthouse then reports.
func (t *callTable) probeCallsWith(now clock.Time, caller *Caller, startTime clock.Time) (isProbing bool) {
	for _, c := range t.entries {
		if c.isActive() && !c.isSuppressed && !c.isPeerSilent && c.isWith(caller) && c.receiveTime < startTime {
			isProbing = true
			if c.transmissionCount == 0 {
				c.transmit(now)
			}
		}
	}
	return isProbing
}
