package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A callee cannot tell a caller that has left from an outage of its own link or of its lighthouses. A claim without a grant therefore
// only pauses: the phone frees its room and sends nothing, but keeps the record and the keys, which a caller with RINGING needs.
// Any message of the caller resumes it. See journal/phone-claims.md.

// hasClaim reports whether the call may still ring.
func (c *call) hasClaim() bool { return c.state == stateClaiming || c.state == stateClaimPaused }

// hasCallerRingback reports whether the caller of a claim has sent a record, and so no longer transmits its invite.
func (c *call) hasCallerRingback() bool { return c.session.noiseResponse == nil }

// expireClaim follows the deadline of stateClaiming.
func (c *call) expireClaim(now clock.Time) {
	if now < c.attempt.Invite.getExpiryTime() && !c.isAskingCaller {
		c.pauseClaim(now)
	} else {
		c.abandonClaim(now)
	}
}

func (c *call) pauseClaim(now clock.Time) {
	c.enterState(stateClaimPaused, c.attempt.Invite.getExpiryTime())
	if c.isAskingCaller {
		c.timer = now.Add(timing.ScreeningRetryInterval)
	}
}

// isClaimDeferred reports whether a fetch has returned the record of a paused claim that cannot resume yet. Its caller may send
// nothing more, so c.timer repeats askCaller.
func (c *call) isClaimDeferred() bool { return c.state == stateClaimPaused && c.isAskingCaller }

// resumeClaim follows a message that shows that the caller waits. It decides on a paused claim as decideInvite does, and reports whether
// the call is in stateClaiming. A refusal must follow the commit of the claim, so the phone then claims without RINGING.
func (c *call) resumeClaim(now clock.Time) (isClaiming bool) {
	if c.state != stateClaimPaused {
		return c.state == stateClaiming
	}
	p := c.phone
	screening, crossed := p.screenCaller(c.peer), p.calls.findCrossedAttempt(&c.peer)
	if screening == ScreeningDefer || crossed != nil && crossed.claimPriorityOver(now, c.attempt.ID) {
		return false
	}
	c.mustRefuseClaim = screening != ScreeningRing || crossed == nil && p.calls.isFull()
	if p.registration.state == StateSuspending && !c.mustRefuseClaim {
		p.registration.abandonSuspension(now)
	}
	c.enterState(stateClaiming, min(c.deadline, now.Add(timing.ClaimTimeout)))
	c.transmit(now)
	return true
}

func (c *call) handleClaiming(now clock.Time, via path, r *record) {
	switch {
	case r.kind == recordCancel || r.kind == recordTimeout:
		c.handleRinging(now, via, r)
	case !c.resumeClaim(now):
	case c.mustRefuseClaim:
		c.refuseClaim(now, true) // Only a committed claim has given the caller RINGING.
	default:
		c.isAskingCaller = false
		c.deadline = min(c.attempt.Invite.getExpiryTime(), now.Add(timing.ClaimTimeout))
	}
}

// handleClaimRecord processes the call's record in an inbox response. The leader sends a phone its own claim if the caller is silent, as one
// with RINGING is. The phone therefore asks that caller for a transmission, and releases the record if it gets no response.
func (c *call) handleClaimRecord(now clock.Time, isOwnClaim bool) {
	c.checkDeadline(now)
	switch {
	case !c.hasClaim() || isOwnClaim && c.state == stateClaiming:
	case !isOwnClaim || c.isSuppressed:
		c.abandonClaim(now)
	case c.phone.registration.state == StateSuspending && !c.isAskingCaller && c.phone.screenCaller(c.peer) != ScreeningDefer:
		// The caller has been silent for timing.MaxGrantDelay. Asking it now would mark the phone at its portal for twice as long.
		c.abandonClaim(now)
	default:
		c.askCaller(now)
	}
}

// askCaller resumes a paused claim that is committed, or schedules the next try.
func (c *call) askCaller(now clock.Time) {
	c.isAskingCaller = true
	switch {
	case now >= c.deadline:
		c.abandonClaim(now)
	case !c.resumeClaim(now):
		c.pauseClaim(now)
	case c.mustRefuseClaim:
		c.refuseClaim(now, true)
	}
}

// discardPausedClaim forgets the attempt of a call in stateClaimPaused, and has no effect on any other. A release would be a frame at a
// time that the caller has chosen, so the next fetch reports the record.
func (c *call) discardPausedClaim() {
	if c.state == stateClaimPaused {
		c.phone.calls.incoming.RemoveClaim(c.attempt)
		c.state, c.attempt, c.timer = stateClosed, nil, clock.Never
	}
}
