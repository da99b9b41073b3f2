package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// forwardSupersededVerdict tells the holder of binding if submission, from an earlier tenure, is a verdict. The holder may
// have received the same invite, and would show it as missed.
func (l *Lighthouse) forwardSupersededVerdict(now clock.Time, binding *registry.Binding, submission *signaling.Submission) {
	if submission.Kind == signaling.KindInCall && submission.IsVerdict && binding.Route.SpineGroup != 0 && binding.Presence != registry.PresenceSuspended {
		delivery := signaling.Delivery{Kind: signaling.KindDismissal, Call: signaling.GetCallPrefix(submission.Body)}
		l.sendDelivery(&binding.Route, &delivery, newCallFraming(now, 0))
	}
}
