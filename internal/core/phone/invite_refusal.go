package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// refuseInvite decides that the attempt will not ring, and tells its caller by a record of kind.
func (t *callTable) refuseInvite(now clock.Time, attempt *incomingAttempt, kind recordKind) {
	invite := attempt.Invite
	wasSynchronized := t.incoming.IsSynchronized()
	switch {
	case kind == recordRefuse:
		t.incoming.Acknowledge(now, attempt)
	case !t.isRingingUnconfirmed():
		t.incoming.Release(now, attempt)
	case kind == recordBusy:
		return // A later delivery gets the response, once the application has decided about its calls.
	default:
		t.incoming.Release(now, attempt)
		return
	}
	attempt.Refusal, attempt.RefusalTenure = uint8(kind), invite.delivery.Tenure
	if !t.claimRejection(now) {
		return
	}
	t.sendRefusal(now, attempt, invite)
	if wasSynchronized && kind == recordBusy && invite.delivery.State <= signaling.RecordPending {
		// The rejection releases the record, which the leader then sends. A request is needed only if either is lost.
		t.nextInboxRequestTime = max(t.nextInboxRequestTime, now.Add(t.phone.visit.estimate.getPathTimeout()/2))
	}
}

// sendRefusal lets the phone's leader hold the refusal for as long as the record may be claimed. Once another process has claimed
// that, the refusal becomes recordGone: any other would pass for the response of a user whose phone has rung.
func (t *callTable) sendRefusal(now clock.Time, attempt *incomingAttempt, invite *incomingInvite) {
	// An acknowledged record has no nonce, and another process can have claimed it only in another tenure.
	mayHideClaim := invite.delivery.State == signaling.RecordAcknowledged && invite.delivery.Tenure != attempt.RefusalTenure
	if mayHideClaim || invite.delivery.State == signaling.RecordClaimed && !t.incoming.IsOwnClaim(&invite.delivery) {
		attempt.Refusal = uint8(recordGone)
	}
	p, kind := t.phone, recordKind(attempt.Refusal)
	refusal := record{kind: kind, precedesRing: kind == recordGone}
	if invite.delivery.State > signaling.RecordPending {
		t.respondToInvite(now, attempt.ID, invite, refusal)
		return
	}
	if c, usable := t.newIncomingCall(attempt.ID, invite), p.registration.binding.attachments; c != nil && usable != 0 {
		via := invite.via
		via.attachmentIndex = p.visit.selectAttachment(via.attachmentIndex, usable)
		sealed := c.session.sealRecord(p.host.outbound[1][:0], p.host.outbound[0][:], c.id, &refusal)
		p.registration.sendSubmission(now, via, &signaling.Submission{
			Kind: signaling.KindRejection, Tag: c.lighthouseTag, HidesSender: c.isHidden(), CallID: c.id, To: c.peerHandle, Body: sealed,
		})
	}
}

// repeatRefusal responds to a decided invite as before. Screening precedes every response, a repeated one too.
func (t *callTable) repeatRefusal(now clock.Time, via path, delivery *signaling.Delivery, attempt *incomingAttempt, b *body) {
	if attempt.Refusal == 0 || b.fragment.index != 0 {
		return
	}
	opened, ok := t.phone.openInvite(b.id, b.form == formWithheldInvite, b.ciphertext)
	if ok && delivery.Age < opened.timeout && !t.phone.screenCaller(opened.caller).isSilent() && t.claimRejection(now) {
		t.sendRefusal(now, attempt, &incomingInvite{assembly: assembly{via: via}, delivery: *delivery, opened: &opened})
	}
}

// claimRejection records a response to an invite that does not ring, and reports whether it is to be sent.
// Under a flood these would use up the phone's quota of in-call frames, which its call needs.
func (t *callTable) claimRejection(now clock.Time) bool {
	drainTime := max(t.rejectionDrainTime, now).Add(timing.RejectionInterval)
	if drainTime.Sub(now) > timing.RejectionBurst || t.phone.host.quotaUsage.countFrames(now) >= maxRejectionFrameCount {
		return false
	}
	t.rejectionDrainTime = drainTime
	return true
}

// isRingingUnconfirmed reports whether the phone defers ringing, and has shown no caller that it is on.
func (t *callTable) isRingingUnconfirmed() bool {
	return t.phone.host.config.DeferRinging && !slices.ContainsFunc(t.entries, func(c *call) bool { return c.isActive() && !c.isSuppressed })
}
