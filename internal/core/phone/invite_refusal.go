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
	attempt.Refusal = uint8(kind)
	switch {
	case !t.claimRejection(now):
	case invite.delivery.State > signaling.RecordPending:
		t.sendRefusal(now, attempt, invite)
	case len(t.pendingRefusals) < maxPendingRefusals:
		t.pendingRefusals = append(t.pendingRefusals, pendingRefusal{attempt, invite})
	}
}

// maxPendingRefusals is the number that claimRejection admits at once. The caller of any other gets its refusal at its next transmission.
const maxPendingRefusals = int(timing.RejectionBurst / timing.RejectionInterval)

// pendingRefusal waits until the record can no longer be claimed. If the phone were killed before that, its next process
// could ring for a caller that has had the refusal, and has discarded its keys.
type pendingRefusal struct {
	attempt *incomingAttempt
	invite  *incomingInvite
}

// sendConfirmedRefusals follows each inbox response.
func (t *callTable) sendConfirmedRefusals(now clock.Time) {
	var remaining []pendingRefusal
	for _, pending := range t.pendingRefusals {
		if pending.attempt.IsAwaitingCommit() {
			remaining = append(remaining, pending)
		} else if now < pending.invite.getSilenceTime() && !t.phone.screenCaller(pending.invite.opened.caller).isSilent() {
			t.sendRefusal(now, pending.attempt, pending.invite)
		}
	}
	t.pendingRefusals = remaining
}

func (t *callTable) sendRefusal(now clock.Time, attempt *incomingAttempt, invite *incomingInvite) {
	kind := recordKind(attempt.Refusal)
	t.respondToInvite(now, attempt.ID, invite, record{kind: kind, precedesRing: kind == recordGone})
}

// repeatRefusal responds to a decided invite as before. Screening precedes every response, a repeated one too.
func (t *callTable) repeatRefusal(now clock.Time, via path, delivery *signaling.Delivery, attempt *incomingAttempt, b *body) {
	if attempt.Refusal == 0 || b.fragment.index != 0 || attempt.IsAwaitingCommit() && delivery.State <= signaling.RecordPending {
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
	if drainTime.Sub(now) > timing.RejectionBurst {
		return false
	}
	t.rejectionDrainTime = drainTime
	return true
}

// isRingingUnconfirmed reports whether the phone defers ringing, and has shown no caller that it is on.
func (t *callTable) isRingingUnconfirmed() bool {
	return t.phone.host.config.DeferRinging && !slices.ContainsFunc(t.entries, func(c *call) bool { return c.isActive() && !c.isSuppressed })
}
