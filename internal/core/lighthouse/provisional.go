package lighthouse

import (
	"slices"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// provisionalInvite came with a registration that has just committed. The commit gives it the sender's tenure, and shows that
// it is no replay. See journal/first-packet.md.
type provisionalInvite struct {
	sender     contents
	route      registry.Route
	submission []byte
}

// queueProvisionalInvite keeps the invite of result until the replica's Advance has returned.
func (l *Lighthouse) queueProvisionalInvite(result *registry.Result) {
	if len(result.Invite) > 0 {
		sender := contents{locator: signaling.NewLocator(&result.Request.Identity), tenure: result.Binding.Tenure}
		l.provisionalInvites = append(l.provisionalInvites, provisionalInvite{sender, result.Request.Route, slices.Clone(result.Invite)})
	}
}

// routeProvisionalInvites treats each queued invite like a submission that a spine has sent now.
func (l *Lighthouse) routeProvisionalInvites(now clock.Time) {
	for index := range l.provisionalInvites {
		invite := &l.provisionalInvites[index]
		source := origin{route: invite.route, class: node.ClassInvite, priority: wire.PriorityAdmittedCall, deadline: now.Add(timing.RegionalLifetime)}
		l.routeSubmission(now, &source, &invite.sender, invite.submission)
		clear(invite.submission)
	}
	clear(l.provisionalInvites)
	l.provisionalInvites = l.provisionalInvites[:0]
}
