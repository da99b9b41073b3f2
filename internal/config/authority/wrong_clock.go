package authority

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxServiceChanges bounds clockHistory.ServiceChanges.
const maxServiceChanges = 64

// clockHistory lets a publication repeat the output of earlier ones that routers have refused for a wrong clock.
type clockHistory struct {
	// PublishTime and CertificateExpiry are those of the last publication.
	PublishTime       time.Time `json:",omitzero"`
	CertificateExpiry time.Time `json:",omitzero"`
	// BackwardStepTime is the time of the last publication whose clock was behind that of its predecessor.
	BackwardStepTime time.Time `json:",omitzero"`
	// ServiceChanges holds the latest results of listServiceChanges, oldest first.
	ServiceChanges []serviceChange `json:",omitempty"`
}

type serviceChange struct {
	Description string
	PublishTime time.Time
}

// hadWrongClock reports whether the publication at publishTime is not valid yet at now, or has expired together with all later ones.
func (h *clockHistory) hadWrongClock(publishTime, now time.Time) bool {
	hasExpired := !h.CertificateExpiry.IsZero() && now.After(h.CertificateExpiry)
	return publishTime.Sub(now) > timing.CertificateBackdating ||
		hasExpired && !publishTime.IsZero() && !publishTime.Before(h.BackwardStepTime) && !publishTime.After(h.PublishTime)
}

// listServiceChanges describes the changes to TURN servers, push gateways and the issuer, with those of publications that had a wrong clock.
func (a *Authority) listServiceChanges(next *topologyfile.Network, publication Publication) (repeated []string) {
	previous := a.getPublishedNetwork()
	changes := slices.Concat(listTURNChanges(previous, next), listPushChanges(previous, next), a.listIssuerChanges(next, publication.Spec.Issuer))
	for _, change := range a.state.ClockHistory.ServiceChanges {
		if a.state.ClockHistory.hadWrongClock(change.PublishTime, publication.Now) && !slices.Contains(changes, change.Description) {
			repeated = append(repeated, change.Description)
		}
	}
	return append(repeated, changes...)
}

// updateClockHistory must run before next replaces the published network.
func (a *Authority) updateClockHistory(next *topologyfile.Network, publication Publication) {
	history, descriptions := &a.state.ClockHistory, a.listServiceChanges(next, publication)
	changes := slices.DeleteFunc(history.ServiceChanges, func(change serviceChange) bool { return slices.Contains(descriptions, change.Description) })
	for _, description := range descriptions {
		changes = append(changes, serviceChange{description, publication.Now})
	}
	history.ServiceChanges = changes[max(len(changes)-maxServiceChanges, 0):]
	history.PublishTime, history.CertificateExpiry = publication.Now, publication.Now.Add(publication.CertificateLifetime)
	if a.state.PublishTime.Sub(publication.Now) > timing.CertificateBackdating {
		history.BackwardStepTime = publication.Now
	}
}
