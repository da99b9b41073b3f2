package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// handleInviteRefresh processes the delivery that replaces a copy of an unanswered invite. If the phone holds that invite, the effect is
// that of the copy. Otherwise it requests the invite once, and the caller's next refresh repairs a loss.
func (t *callTable) handleInviteRefresh(now clock.Time, via path, refresh *signaling.Delivery) {
	g := &t.phone.registration
	if !g.acceptsInvites(refresh.Tenure) || g.binding.attachments == 0 {
		return
	}
	attempt := t.incoming.Find(refresh.CallID)
	if attempt == nil || attempt.Invite == nil || len(attempt.Invite.parts) != 1 || !attempt.Invite.isComplete() {
		via.attachmentIndex = t.phone.visit.selectAttachment(via.attachmentIndex, g.binding.attachments)
		g.sendSubmission(now, via, &signaling.Submission{Kind: signaling.KindInviteRequest, CallID: refresh.CallID})
		return
	}
	invite := attempt.Invite
	// The state is that of the refresh, because a stored claim must never permit a ring.
	delivery := signaling.Delivery{
		Kind: signaling.KindInvite, Version: refresh.Version, Tenure: refresh.Tenure, Age: refresh.Age, State: signaling.RecordPending, From: invite.delivery.From,
	}
	first := body{form: formInvite, id: refresh.CallID, fragment: fragment{count: 1}, ciphertext: invite.parts[0]}
	if invite.isWithheld {
		first.form = formWithheldInvite
	}
	t.handleInviteFragment(now, via, &delivery, &first)
}
