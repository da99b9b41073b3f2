package lighthouse

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// serveWake does for a submitted registration of id what need not wait for the registry. See journal/first-packet.md.
func (l *Lighthouse) serveWake(now clock.Time, from *requestContext, id *identity.ID, registration *signaling.Registration) {
	switch binding, _ := l.replica.Lookup(id); {
	case binding.Device != registration.Device || binding.Incarnation == 0 || !l.replica.HasLease(now):
	case binding.Version == registration.ExpectedVersion && len(registration.Invite) > 0:
		// The commit ends this condition for every copy of the request.
		source := requestContext{route: from.route, class: wire.ClassInvite, priority: wire.PriorityAdmittedCall, deadline: from.deadline}
		l.routeSubmission(now, &source, &handlePlaintext{locator: signaling.NewLocator(id), tenure: binding.Tenure}, registration.Invite)
	case binding.RequestID == registration.RequestID && !from.flags.Has(wire.FlagDeferrable):
		// The phone lacks the reply, and so probably the invites that followed it.
		l.calls.RedeliverClaims(now, id, registration.ClaimNonce, nil)
	}
}
