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

// isBlocked reports whether the caller's attempts are neither rung nor reported.
func (s Screening) isBlocked() bool { return s == ScreeningIgnore || s == ScreeningRefuse }

// decideInvite responds to an invite whose caller is authenticated. An invite that it leaves undecided is screened anew at its
// next delivery. isGranted is as for processInvite.
func (t *callTable) decideInvite(now clock.Time, attempt *incomingAttempt, isGranted bool) {
	p, invite := t.phone, attempt.Invite
	invite.isAckDue = false
	if !p.registration.mayRing(invite.delivery.Tenure) {
		return
	}
	caller := &invite.opened.caller
	crossed := t.findCrossedAttempt(caller)
	switch screening := p.screenCaller(*caller); {
	case screening == ScreeningDefer:
	case screening == ScreeningIgnore:
		t.incoming.Acknowledge(now, attempt)
	case screening == ScreeningRefuse:
		t.refuseInvite(now, attempt, recordRefuse)
	case invite.delivery.State > signaling.RecordPending && !t.incoming.IsOwnClaim(&invite.delivery):
		// The process that has claimed or released the record has lost its tenure, so nothing else tells the caller.
		t.refuseInvite(now, attempt, recordGone)
	case screening == ScreeningBusy || !p.host.admitCall(now, invite):
		t.refuseInvite(now, attempt, recordBusy)
	case crossed != nil && crossed.claimPriorityOver(now, attempt.ID):
	case crossed == nil && t.isFull():
		if !t.probeCallsWith(now, caller, now.Add(-invite.getAge(now))) {
			t.refuseInvite(now, attempt, recordBusy)
		}
	case p.host.config.PreviewCall != nil:
		if p.host.config.PreviewCall(attempt.ID, *caller) == ScreeningRefuse {
			t.refuseInvite(now, attempt, recordRefuse)
		}
	default:
		t.acceptInvite(now, attempt, isGranted)
	}
}

// acceptInvite asks for the missing fragments of an invite that would ring, or claims it.
func (t *callTable) acceptInvite(now clock.Time, attempt *incomingAttempt, isGranted bool) {
	p, invite := t.phone, attempt.Invite
	invite.isAccepted = true
	if p.registration.state == StateSuspending {
		p.registration.abandonSuspension(now)
	}
	switch needsDirectory := p.host.config.NeedsDirectory; {
	case !invite.isComplete():
		t.respondToInvite(now, attempt.ID, invite, record{kind: recordFragmentAck, ackedKind: kindInvite, ack: invite.takeAck(now)})
	case needsDirectory == nil || !needsDirectory(now, invite.completionTime, invite.opened.description):
		t.startClaim(now, attempt, isGranted)
	}
}

// newIncomingCall returns the callee's side of the call of invite, or nil if its handshake fails.
func (t *callTable) newIncomingCall(id CallID, invite *incomingInvite) *call {
	if !invite.session.isEstablished() {
		var ok bool
		if invite.session, ok = invite.opened.respond(); !ok {
			return nil
		}
	}
	caller := invite.opened.caller
	c := &call{phone: t.phone, id: id, side: SideCallee, session: invite.session, peer: caller, isWithheld: caller.Withheld, peerHandle: invite.delivery.From}
	if c.isHidden() {
		c.lighthouseTag = drawNonzero[uint32](t.phone.host.config.Random) // A response that keeps no call needs a secret mask too.
	}
	return c
}

// respondToInvite sends response once, and keeps no call.
func (t *callTable) respondToInvite(now clock.Time, id CallID, invite *incomingInvite, response record) {
	if c := t.newIncomingCall(id, invite); c != nil {
		c.sendMessage(now, invite.via, response)
		invite.session = c.session // The next response must continue its counter.
	}
}

// isWith reports whether both parties know that the call is between this phone and caller. Reacting to
// an invite in any other call would reveal who withheld its caller ID, or to whom a referral leads. An auxiliary call is with nobody.
func (c *call) isWith(caller *Caller) bool {
	return c.peer.ID == caller.ID && !c.isWithheld && !caller.Withheld && c.peer.Referral == nil && caller.Referral == nil && !c.isAuxiliary
}

// findCallWith returns a call with peer that is in state, or nil.
func (t *callTable) findCallWith(peer *Caller, state callState) *call {
	for _, c := range t.entries {
		if c.state == state && c.isWith(peer) {
			return c
		}
	}
	return nil
}

// findCrossedAttempt returns the phone's attempt to caller that has not rung yet, or nil. Of several, it returns the one with the lowest
// call ID, for which the peer would yield.
func (t *callTable) findCrossedAttempt(caller *Caller) (crossed *call) {
	for _, c := range t.entries {
		if c.state == stateInviting && c.isWith(caller) && (crossed == nil || bytes.Compare(c.id[:], crossed.id[:]) < 0) {
			crossed = c
		}
	}
	return crossed
}

// hasReachedPeer reports whether the phone has an outgoing call to peer that has had its ringback, and has not ended.
func (t *callTable) hasReachedPeer(peer *Caller) bool {
	return slices.ContainsFunc(t.entries, func(c *call) bool {
		return c.side == SideCaller && c.state >= stateRingback && c.isActive() && c.isWith(peer)
	})
}

// claimPriorityOver reports whether the crossed attempt with id must wait. The lower call ID has priority, which both phones compute alike.
func (c *call) claimPriorityOver(now clock.Time, id CallID) bool {
	return bytes.Compare(c.id[:], id[:]) < 0 && c.claimPriority(now)
}

// claimPriority notes that the attempt has crossed one with a higher call ID, and reports whether that one
// must still wait. The priority expires, because this attempt may be lost or ignored.
func (c *call) claimPriority(now clock.Time) bool {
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
