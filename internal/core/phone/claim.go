package phone

import (
	"time"

	"github.com/vanterra/mist/internal/core/phone/incoming"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A phone rings only at the arrival of a delivery that shows a committed claim with its own nonce: a grant, or an invite that
// its wake has claimed. The fence covers that delivery, and the record admits no second nonce.

// startClaim reserves a call for a complete and screened invite. It rings at once if isGranted is set.
func (t *callTable) startClaim(now clock.Time, attempt *incomingAttempt, isGranted bool) {
	invite := attempt.Invite
	c := t.newIncomingCall(attempt.ID, invite)
	if c == nil {
		t.incoming.Acknowledge(now, attempt)
		return
	}
	attempt.Advance(now, incoming.StateClaiming)
	c.id = t.selectLocalID(attempt.ID)
	attempt.LocalID = c.id
	c.attempt, c.finalKind, c.isRejectedBeforeRing, c.isSuppressed = attempt, recordGone, true, t.phone.host.config.DeferRinging
	t.insertCall(now, c)
	c.enterState(stateClaiming, invite.getClaimDeadline(t.phone.visit.estimate.roundTrip))
	if !isGranted {
		c.responseTime = now // The other portal may deliver the invite too.
		c.transmit(now)
		return
	}
	c.startRinging(now, invite.delivery.Version)
	c.sendFirstRinging(now, invite.via)
}

// sendFirstRinging sends the RINGING of an attempt that a wake has claimed. The caller's next transmission may be seconds away, so
// the phone itself repeats it by rerouteRinging if the portal does not acknowledge it at once. The links above repair their own losses.
func (c *call) sendFirstRinging(now clock.Time, via path) {
	v := &c.phone.visit
	via.attachmentIndex, via.tag = v.selectAttachment(via.attachmentIndex, c.phone.registration.binding.attachments), drawNonzero[uint32](c.phone.host.config.Random)
	c.startTime, c.tags[0] = now, via.tag
	via.flags = via.flags.With(wire.FlagBothPortals, !via.flags.Has(wire.FlagRetransmission))
	c.sendMessage(now, via, record{kind: recordRinging})
	v.hedgeTransmission(via)
}

// rerouteRinging sends that RINGING again, through the other portal than the one at index.
func (c *call) rerouteRinging(now clock.Time, index int) {
	c.tags = [2]uint32{}
	c.sendMessage(now, path{attachmentIndex: 1 - index, flags: wire.FlagRetransmission}, record{kind: recordRinging})
}

// getClaimDeadline returns when no grant can follow the latest delivery any more, on an access link with roundTrip.
func (i *incomingInvite) getClaimDeadline(roundTrip time.Duration) clock.Time {
	return min(i.getExpiryTime(), i.arrivalTime.Add(min(timing.MaxGrantDelay+roundTrip, timing.ClaimTimeout)))
}

// sendClaim sends the claim with RINGING, which the leader forwards after the commit.
func (c *call) sendClaim(now clock.Time, via path) {
	p := c.phone
	usable := p.registration.binding.attachments
	if usable == 0 {
		return
	}
	if (c.hasCallerRingback() || c.isAskingCaller) && !c.mustRefuseClaim {
		// The claim is committed, and the leader would drop its body, because the attempt is no longer live.
		c.sendMessage(now, via, record{kind: recordRingingRefresh})
		return
	}
	claim := signaling.Submission{
		Kind: signaling.KindClaim, Tag: c.lighthouseTag, HidesSender: c.isHidden(), CallID: c.attempt.ID, Nonce: p.calls.incoming.GetNonce(), To: c.peerHandle,
	}
	if !c.isSuppressed && !c.mustRefuseClaim {
		// RINGING ends the caller's transmissions, and a grant expires at most 9.5 s after the last of them.
		// Fragments that queue on this phone's link use up much of that time.
		ringing, hasQueued := record{kind: recordRinging}, len(c.attempt.Invite.parts) > 1 && p.visit.estimate.isThin()
		if hasQueued || now.Sub(c.startTime) >= timing.SlowRoundTrip || p.visit.estimate.roundTrip > timing.SlowRoundTrip {
			ringing.kind = recordRingingRefresh
		}
		claim.Body = c.session.sealRecord(p.host.outbound[1][:0], p.host.outbound[0][:], c.id, &ringing)
	}
	via.attachmentIndex = p.visit.selectAttachment(via.attachmentIndex, usable)
	via.isCritical = c.transmissionCount == 1 && c.attempt.Invite.via.tookBothPortals
	p.registration.sendSubmission(now, via, &claim)
}

// handleGrant processes a delivery with the committed state of the call's record, and reports whether that has caused the ring.
func (c *call) handleGrant(now clock.Time, delivery *signaling.Delivery) (hasRung bool) {
	c.checkDeadline(now) // The driver may not have run the timer yet.
	if !c.hasClaim() || delivery.State <= signaling.RecordPending || !c.phone.registration.mayRing(delivery.Tenure) {
		return false
	}
	isOwnClaim := c.phone.calls.incoming.IsOwnClaim(delivery)
	if isOwnClaim && !c.resumeClaim(now) || c.refuseClaim(now, isOwnClaim) {
		return false
	}
	c.startRinging(now, delivery.Version)
	return true
}

// refuseClaim abandons a claim whose record is decided, or pauses it if its screening is deferred. It returns false if the call may ring.
func (c *call) refuseClaim(now clock.Time, isOwnClaim bool) (isRefused bool) {
	switch screening := c.phone.screenCaller(c.peer); {
	case screening == ScreeningIgnore:
		c.finalKind, c.isSuppressed = recordReject, true
	case screening == ScreeningRefuse:
		c.isSuppressed = false
		if isOwnClaim { // Otherwise another process may have rung, and the caller gets recordGone.
			c.finalKind = recordReject
		}
	case !isOwnClaim:
	case screening == ScreeningDefer:
		c.pauseClaim(now)
		return true
	case screening == ScreeningBusy || c.mustRefuseClaim || c.phone.calls.isReplacedByCallWithPeer(c):
		c.finalKind = recordRejectBusy
	default:
		return false
	}
	c.abandonClaim(now)
	return true
}

// isReplacedByCallWithPeer reports whether another call with the same peer, such as a crossed attempt that has rung, has taken
// the room that claiming reserved. A silent call with anyone else that resumes takes none: it could as well resume after the ring.
func (t *callTable) isReplacedByCallWithPeer(claiming *call) bool {
	hasOtherCall := t.countCalls(func(c *call) bool { return c != claiming && c.isActive() && c.isWith(&claiming.peer) }) > 0
	return hasOtherCall && t.countOccupyingCalls() > int(t.phone.config.MaxCalls) && t.findCrossedAttempt(&claiming.peer) == nil
}

// abandonClaim releases the record, and ends the attempt for the caller, which may have RINGING.
func (c *call) abandonClaim(now clock.Time) {
	c.enterState(stateClaiming, c.attempt.Invite.getExpiryTime())
	c.reportEnd(now, 0, ReasonNone)
	switch {
	case now >= c.deadline:
		c.close(now)
	case c.phone.registration.state == StateSuspending:
		// The lighthouses may already treat the phone as suspended, and would then deliver no receipt.
		c.sendMessage(now, c.getPreferredPath(), record{kind: c.finalKind, precedesRing: true})
		c.close(now)
	default:
		c.announceEnd(now)
	}
}

// startRinging emits EventRing for a call whose claim was delivered by the binding with version.
func (c *call) startRinging(now clock.Time, version uint64) {
	invite := c.attempt.Invite
	c.attempt.Advance(now, incoming.StateRung)
	crossed := c.phone.calls.findCrossedAttempt(&c.peer)
	if crossed != nil {
		crossed.yield(now)
	}
	c.enterState(stateRinging, invite.getExpiryTime())
	c.finalKind, c.isRejectedBeforeRing = recordReject, false
	c.scheduleProbe(now)
	c.responseTime, c.tenureCheckTime = now, now
	c.emitEvent(Event{Kind: EventRing, Version: version, Caller: c.peer, Data: invite.opened.description, Crossed: crossed != nil})
}

// isClaimingFrom reports whether an attempt to callee crosses a call that is about to ring. The attempt then sends nothing
// until that claim has failed, because the peer already has RINGING or soon will.
func (t *callTable) isClaimingFrom(callee identity.ID, isWithheld bool) bool {
	return t.findCallWith(&Caller{ID: callee, Withheld: isWithheld}, stateClaiming) != nil
}

// refreshForGrant answers recordRingingRefresh. The leader delivers the invite with the committed claim, which replaces the grant.
func (c *call) refreshForGrant(now clock.Time, via path) {
	usable := c.phone.registration.binding.attachments
	if usable == 0 || !c.claimResponse(now, via) {
		return
	}
	via.attachmentIndex, via.isLongLived = c.phone.visit.selectAttachment(via.attachmentIndex, usable), c.claimedInvite.isLongLived
	c.phone.updateRoute(&c.claimedInvite.peerRoute, &c.peer) // With an invalid group key in the directory, the invite keeps its box.
	c.phone.registration.sendSubmission(now, via, c.claimedInvite.newRefresh(now, via))
}

// resendForGrant follows the refresh of refreshForGrant, if the callee's leader no longer has the attempt.
func (c *call) resendForGrant(now clock.Time) {
	usable, via := c.phone.registration.binding.attachments, c.getPreferredPath()
	if usable == 0 {
		return
	}
	via.attachmentIndex = c.phone.visit.selectAttachment(via.attachmentIndex, usable)
	via.isLongLived, via.priority = c.claimedInvite.isLongLived, wire.PriorityAdmittedCall
	invite := c.claimedInvite.newRefresh(now, via)
	invite.Kind, invite.Body = signaling.KindInvite, c.claimedInvite.firstFragment
	c.phone.registration.sendSubmission(now, via, invite)
}
