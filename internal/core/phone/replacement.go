package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A phone replaces one lost portal slowly, because all phones of that portal do so, and their requests cross the
// uplink. It replaces two at once, because it is missing calls (journal/portal-loss.md).

// suspectCount is the attachment.unansweredCount from which a portal has let a keepalive time out.
const suspectCount = 2

// unreportedLossDelay is the time from a portal's last packet until an idle phone gives it up by its own keepalives: two
// rounds, of which the portal answers one, and an exchange.
const unreportedLossDelay = 2*timing.KeepaliveInterval + 7*time.Second

// replaceAttachment closes an attachment and schedules a handshake with another portal.
func (v *portalConnections) replaceAttachment(now clock.Time, index int) {
	hadRequest, receiveTime := v.phone.registration.request != nil, v.attachments[index].receiveTime
	delayStartTime := now
	if v.reportedLost.contains(index) { // All phones get the report together, so it must not advance their requests.
		delayStartTime = max(now, receiveTime.Add(unreportedLossDelay))
	}
	v.rerouteFrames(now, index)
	v.startSuccession(now, index)
	v.closeAttachment(index)
	if hadRequest && v.phone.registration.request == nil {
		v.phone.registration.scheduleRequest(now)
	}
	v.attachments[index].timer = now
	switch {
	case v.isDependable(1 - index):
		sparePortalCount := len(getPortals(v.phone.directory, v.region)) - len(v.attachments)
		window := min(time.Duration(sparePortalCount)*timing.ReplacementDelayPerPortal, receiveTime.Add(timing.MaxReplacementDelay).Sub(delayStartTime))
		v.attachments[index].timer = delayStartTime.Add(v.phone.host.drawBetween(0, max(window, timing.ReplacementJitter)))
	case v.isReachable() && v.attachments[1-index].unansweredCount < suspectCount:
		v.attachments[index].timer = now.Add(v.phone.host.drawBetween(0, timing.ReplacementJitter))
	default:
		v.expediteReplacement(now, 1-index)
	}
}

// isDependable reports whether the binding leads to the attachment at index, and its portal shows no sign of trouble.
func (v *portalConnections) isDependable(index int) bool {
	return v.isDelivering(index) && v.attachments[index].retireTimer == clock.Never
}

// isDelivering is isDependable, but also true during a drain.
func (v *portalConnections) isDelivering(index int) bool {
	a := &v.attachments[index]
	return v.phone.registration.binding.attachments.contains(index) && a.unansweredCount < suspectCount && !a.isIsolated && !a.isPortalStalling
}

// isDelayed reports whether the attachment waits for its first handshake.
func (a *attachment) isDelayed() bool {
	return !a.isEstablished && a.unansweredCount == 0 && a.timer != clock.Never
}

// isRefused reports whether a portal has answered the attachment's handshake with a cookie.
func (a *attachment) isRefused() bool {
	return a.initiator != nil && a.initiator.Packet.Cookie != access.Cookie{}
}

// expediteReplacement ends the delay that replaceAttachment has given the attachment at index, unless the other is dependable.
func (v *portalConnections) expediteReplacement(now clock.Time, index int) {
	if a := &v.attachments[index]; a.isDelayed() && !v.isDependable(1-index) {
		a.timer = min(a.timer, now)
	}
}

// recordKeepalive must be called after each keepalive to the portal at index. If neither portal answers, it probes a
// third: a reply shows that the portals have failed, and not the access link.
func (v *portalConnections) recordKeepalive(now clock.Time, index int) {
	v.expediteReplacement(now, 1-index)
	if g := &v.phone.registration; g.request != nil && g.expectsCalls() && !g.request.isRefused && v.shouldLeavePortal(g.request.route.attachments, true) {
		g.request.timer = now
	}
	own, other := &v.attachments[index], &v.attachments[1-index]
	if int(own.unansweredCount) == len(timing.KeepaliveSchedule)+1 && other.isRefused() {
		other.timer = min(other.timer, now) // drawHandshakeDelay has assumed that the portal at index answers.
	}
	// Of the two keepalives of a round, the later one causes the probe.
	isRoundComplete := own.unansweredCount >= suspectCount && other.unansweredCount >= own.unansweredCount
	if !isRoundComplete || v.getAnswering() != bothAttachments {
		return
	}
	v.probeSparePortals(1)
}

// abandonSilentPortals ends both keepalive exchanges early. Replies that are already on their way may still arrive.
func (v *portalConnections) abandonSilentPortals(now clock.Time) {
	for index := range v.attachments {
		if a := &v.attachments[index]; a.isEstablished && a.unansweredCount >= suspectCount {
			a.unansweredCount = max(a.unansweredCount, uint8(len(timing.KeepaliveSchedule)))
			a.timer = min(a.timer, now.Add(timing.RoundTripTolerance))
		}
	}
}
