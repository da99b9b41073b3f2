package authority

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxServiceChanges bounds clockHistory.ServiceChanges.
const maxServiceChanges = 64

// publicationPeriod describes the publications since the last backward step of the clock.
type publicationPeriod struct {
	// PublishTime and CertificateExpiry are those of the last publication.
	PublishTime       time.Time `json:",omitzero"`
	CertificateExpiry time.Time `json:",omitzero"`
	// BackwardStepTime is the time of the last publication whose clock was behind that of its predecessor.
	BackwardStepTime time.Time `json:",omitzero"`
}

// clockHistory lets a publication repeat the output of earlier ones that routers have refused for a wrong clock.
type clockHistory struct {
	publicationPeriod
	// ExpiredPeriod is the period whose output the publication at RepetitionTime has repeated.
	ExpiredPeriod  publicationPeriod `json:",omitzero"`
	RepetitionTime time.Time         `json:",omitzero"`
	// RepeatedBundles names the routers that have a bundle in the output directory only because of that repetition.
	RepeatedBundles []string `json:",omitempty"`
	// ReplacedBundleTimes holds the entries of state.FirstBundleTimes that a publication with an earlier clock has replaced.
	ReplacedBundleTimes map[string]time.Time `json:",omitempty"`
	// ServiceChanges holds the latest results of listServiceChanges, oldest first.
	ServiceChanges []serviceChange `json:",omitempty"`
}

type serviceChange struct {
	Description string
	PublishTime time.Time
	// ReplacedTime is the PublishTime that a publication with an earlier clock has replaced.
	ReplacedTime time.Time `json:",omitzero"`
}

func isNotValidYet(publishTime, now time.Time) bool {
	return publishTime.Sub(now) > timing.CertificateBackdating
}

func (p *publicationPeriod) hasExpired(now time.Time) bool {
	return !p.CertificateExpiry.IsZero() && now.After(p.CertificateExpiry)
}

// getPeriod ignores a repetition whose clock was ahead of now, because the expiry that it saw may be false.
func (h *clockHistory) getPeriod(now time.Time) publicationPeriod {
	if isNotValidYet(h.RepetitionTime, now) {
		return h.ExpiredPeriod
	}
	return h.publicationPeriod
}

// hasSpuriousBundle reports whether the bundle of node was written only because a clock ahead of now saw an expiry.
func (h *clockHistory) hasSpuriousBundle(node *topologyfile.Node, now time.Time) bool {
	return isNotValidYet(h.RepetitionTime, now) && slices.Contains(h.RepeatedBundles, node.Name)
}

// hadWrongClock reports whether the publication at publishTime is not valid yet at now, or has expired together with all later ones.
// An expired repetition does not count if its original, at replacedTime, was not ahead of now.
func (h *clockHistory) hadWrongClock(publishTime, replacedTime, now time.Time) bool {
	period := h.getPeriod(now)
	hasValidOriginal := !replacedTime.IsZero() && !isNotValidYet(replacedTime, now)
	return isNotValidYet(publishTime, now) || !hasValidOriginal &&
		period.hasExpired(now) && !publishTime.IsZero() && !publishTime.Before(period.BackwardStepTime) && !publishTime.After(period.PublishTime)
}

func (a *Authority) listNewServiceChanges(next *topologyfile.Network, publication Publication) []string {
	previous := a.getPublishedNetwork()
	return slices.Concat(listHomeServiceChanges(previous, next), a.listIssuerChanges(next, publication.Spec.Issuer))
}

// listServiceChanges describes the changes to TURN servers, push gateways and the issuer, with those of publications that had a wrong clock.
func (a *Authority) listServiceChanges(next *topologyfile.Network, publication Publication) (repeated []string) {
	changes := a.listNewServiceChanges(next, publication)
	for _, change := range a.state.ClockHistory.ServiceChanges {
		if a.state.ClockHistory.hadWrongClock(change.PublishTime, change.ReplacedTime, publication.Now) && !slices.Contains(changes, change.Description) {
			repeated = append(repeated, change.Description)
		}
	}
	return append(repeated, changes...)
}

// updateClockHistory must run before next replaces the published network.
func (a *Authority) updateClockHistory(next *topologyfile.Network, publication Publication) {
	history, descriptions := &a.state.ClockHistory, a.listNewServiceChanges(next, publication)
	changes := slices.DeleteFunc(history.ServiceChanges, func(change serviceChange) bool { return slices.Contains(descriptions, change.Description) })
	for index := range changes {
		if isNotValidYet(changes[index].PublishTime, publication.Now) {
			changes[index].ReplacedTime, changes[index].PublishTime = changes[index].PublishTime, publication.Now
		}
	}
	for _, description := range descriptions {
		changes = append(changes, serviceChange{Description: description, PublishTime: publication.Now})
	}
	history.ServiceChanges = changes[max(len(changes)-maxServiceChanges, 0):]
	if period := history.getPeriod(publication.Now); period.hasExpired(publication.Now) {
		history.ExpiredPeriod, history.RepetitionTime, history.RepeatedBundles = period, publication.Now, nil
	} else if isNotValidYet(history.RepetitionTime, publication.Now) {
		history.ExpiredPeriod, history.RepetitionTime, history.RepeatedBundles = publicationPeriod{}, time.Time{}, nil
	}
	history.PublishTime, history.CertificateExpiry = publication.Now, publication.Now.Add(publication.CertificateLifetime)
	if isNotValidYet(a.state.PublishTime, publication.Now) {
		history.BackwardStepTime = publication.Now
	}
}
