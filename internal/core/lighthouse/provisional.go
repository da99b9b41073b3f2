package lighthouse

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// serveWake does for a submitted registration of id what need not wait for the registry. See journal/first-packet.md.
func (l *Lighthouse) serveWake(now clock.Time, from *requestContext, id *identity.ID, registration *signaling.Registration) {
	binding, _ := l.replica.Lookup(id)
	if binding.Device != registration.Device || binding.Incarnation == 0 || !l.replica.HasLease(now) {
		return
	}
	isCurrent := binding.Version == registration.ExpectedVersion
	if invite := registration.Invite; len(invite) > 0 {
		if !isCurrent {
			// After the commit, no copy of the request may start an attempt. It still shows that the caller waits.
			invite = appendRefresh(l.buffers.plaintext[:0], invite)
		}
		source := requestContext{route: from.route, class: wire.ClassInvite, priority: wire.PriorityAdmittedCall, deadline: from.deadline}
		l.routeSubmission(now, &source, &handlePlaintext{locator: signaling.NewLocator(id), tenure: binding.Tenure}, invite)
	}
	if !isCurrent && binding.RequestID == registration.RequestID && !from.flags.Has(wire.FlagDeferrable) {
		// The phone lacks the reply, and so probably the invites that followed it.
		l.calls.RedeliverClaims(now, id, registration.ClaimNonce, nil)
	}
}

// appendRefresh appends the provisional refresh for invite, which the parser of its registration has checked.
func appendRefresh(destination, invite []byte) []byte {
	var submission signaling.Submission
	submission.Parse(invite)
	submission.Kind, submission.CallID, submission.Body = signaling.KindInviteRefresh, submission.GetCallID(), nil
	return submission.Append(destination)
}
