package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// No router can tell a phone that both of its portals have failed. A caller therefore watches them while its ringback can still come in time.
// After a silence it tests both, and probes other portals. If only one of those answers, it registers like a wake. See journal/lost-portals.md.

// failoverProbeCount leaves one test in 37 without a reply if 30% of the portals have failed.
const failoverProbeCount = 3

// watchesPortals is false on links for which the test would be slow or costly, and under overload, where a silent portal may still deliver.
func (c *call) watchesPortals(now clock.Time) bool {
	v := &c.phone.visit
	return c.state == stateInviting && now.Sub(c.invite.startTime) < timing.CallerWatchDuration && v.getEstablished() != 0 && v.throttle == 0 &&
		!v.estimate.isThin() && v.estimate.getRepairTimeout() <= timing.MaxUnduplicatedTimeout && !v.usesWebSocket() && v.hasSparePair()
}

// getWatchTimer returns when the caller sends a heartbeat, tests its portals or leaves them.
func (c *call) getWatchTimer() clock.Time {
	v, timer := &c.phone.visit, clock.Never
	switch receiveTime := v.getReceiveTime(); {
	case c.state != stateInviting:
	case c.invite.watchTime <= receiveTime:
		timer = receiveTime.Add(timing.PortalWatchInterval)
	case v.outage == nil:
		timer = c.invite.watchTime.Add(v.estimate.getRepairTimeout())
	case v.outage.failoverTime != 0:
		timer = v.outage.failoverTime
	}
	if timer == clock.Never || !c.watchesPortals(timer) {
		return clock.Never
	}
	return timer
}

func (c *call) advanceWatch(now clock.Time) {
	switch v := &c.phone.visit; {
	case now < c.getWatchTimer():
	case c.invite.watchTime <= v.getReceiveTime():
		c.invite.watchTime = now
		v.sendHeartbeatTo(&v.attachments[v.selectAttachment(int(v.preferredIndex), v.getEstablished())])
	case v.outage == nil:
		v.testPortals(now)
	default:
		v.failOver(now)
	}
}

// testPortals sends each portal two packets, so that random loss seldom causes a failover. Any reply from either ends the outage.
func (v *portalConnections) testPortals(now clock.Time) {
	for index := range v.attachments {
		if a := &v.attachments[index]; a.isEstablished {
			v.probeAttachment(now, index)
			v.sendHeartbeatTo(a)
		}
	}
	v.probeSparePortals(failoverProbeCount)
}

// scheduleFailover follows the reply of a spare portal, and reports whether a caller watches. The replies of the phone's own portals may
// still be on their way.
func (v *portalConnections) scheduleFailover(now clock.Time) bool {
	isWatched := slices.ContainsFunc(v.phone.calls.entries, func(c *call) bool {
		return c.watchesPortals(now) && c.invite.watchTime > v.getReceiveTime()
	})
	if isWatched && v.outage.failoverTime == 0 {
		v.outage.failoverTime = now.Add(timing.RoundTripTolerance + v.estimate.roundTrip/4)
	}
	return isWatched
}

// failOver starts a new visit in the same region.
func (v *portalConnections) failOver(now clock.Time) {
	for index := range v.attachments {
		if a := &v.attachments[index]; a.isEstablished {
			v.recordSilentPortal(a.portal.ID)
		}
	}
	v.start(now, v.region)
	v.phone.registration.login.isFailingOver, v.phone.registration.login.portalSwitchCount = true, 0
	v.advance(now)
}
