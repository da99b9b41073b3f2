package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Retransmissions to a lighthouse group that is down would show a portal which phones belong to it, or have called one of its members.
// A phone waits instead for the portals' notice that some group has returned. See journal/group-outage-notice.md.

// hasGroupOutage reports whether a portal has told that some lighthouse group is down.
func (v *portalConnections) hasGroupOutage() bool {
	return v.attachments[0].groupOutage.IsActive || v.attachments[1].groupOutage.IsActive
}

// applyGroupOutage adopts that part of the portal status of a. After a return, the PROBE of each call fetches an end that the peer has stopped repeating.
func (v *portalConnections) applyGroupOutage(now clock.Time, a *attachment, outage access.GroupOutage) {
	if a.groupOutage.IsActive && outage != a.groupOutage {
		v.phone.registration.resumeRequest(now)
		v.phone.calls.expediteTransmissions(now)
	}
	a.groupOutage = outage
	// The attachment that told of the outage may have been closed since, and then tells of no return.
	if g := &v.phone.registration; g.request != nil && !g.request.isDenied && !v.hasGroupOutage() {
		g.resumeRequest(now)
	}
}

// matchesGroupCount reports whether a portal has told of an outage, and all that have agree with a spine's missingGroupCount. Otherwise
// the portal status lags or leads that spine, so it may not count the phone's group, and would not change at that group's return.
func (v *portalConnections) matchesGroupCount(missingGroupCount uint32) bool {
	for index := range v.attachments {
		if outage := v.attachments[index].groupOutage; outage.IsActive && outage.IsCountOdd != (missingGroupCount%2 == 1) {
			return false
		}
	}
	return missingGroupCount > 0 && v.hasGroupOutage()
}

// handleGroupDown processes wire.ReasonUnavailable for the request.
func (g *registration) handleGroupDown(now clock.Time, refusal *wire.Refusal) {
	if r := g.request; g.phone.visit.matchesGroupCount(refusal.GetMissingGroupCount()) {
		r.isPaused, r.timer = true, now.Add(g.phone.host.drawBetween(timing.BindingRefreshInterval*7/8, timing.BindingRefreshInterval))
	}
}

// resumeRequest retransmits a paused request at once, and resets its backoff.
func (g *registration) resumeRequest(now clock.Time) {
	if r := g.request; r != nil && r.isPaused {
		r.isPaused, r.timer, r.transmissionCount = false, now, 0
	}
}

// isEndStalled reports whether a group's outage may be why e has had no receipt within timing.ClosingPeriod.
func (p *Phone) isEndStalled(now clock.Time, e *outgoingEnd) bool {
	return p.visit.hasGroupOutage() && now.Sub(e.startTime) >= timing.ClosingPeriod && !p.lacksPortalResponse(e)
}

// handleDataLoss processes wire.ReasonDataLoss. Every phone with a push token reacts alike, whether or not its own group has lost it.
func (g *registration) handleDataLoss(now clock.Time) {
	if g.state == StateRegistered && g.request == nil && g.pushState != nil && g.pushState.tokenID != 0 && !g.scheduleTokenUpload(now) {
		g.scheduleRequest(now)
	}
}
