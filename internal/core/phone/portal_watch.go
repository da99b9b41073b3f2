package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// While a phone delays the replacement of a lost portal, it watches the other one with heartbeats, because it would miss calls
// from that portal's failure until its next keepalive. Only a lost heartbeat and a lost keepalive in a row end the delay, so
// random loss seldom shortens it.

// findWatchedAttachment returns the attachment on which the phone depends alone by its own choice. An overloaded portal is spared.
func (v *portalConnections) findWatchedAttachment() (index int, isFound bool) {
	for index := range v.attachments {
		if v.attachments[1-index].isDelayed() && v.isDependable(index) && v.attachments[index].unansweredCount == 0 && v.throttle == 0 {
			return index, true
		}
	}
	return 0, false
}

func (v *portalConnections) getWatchTimer() clock.Time {
	index, isWatching := v.findWatchedAttachment()
	switch receiveTime, heartbeatTime := v.attachments[index].receiveTime, v.attachments[1-index].sendTime; {
	case !isWatching:
		return clock.Never
	case heartbeatTime > receiveTime:
		return heartbeatTime.Add(v.estimate.getRepairTimeout())
	default:
		return receiveTime.Add(timing.PortalWatchInterval)
	}
}

func (v *portalConnections) advanceWatch(now clock.Time) {
	if now < v.getWatchTimer() {
		return
	}
	index, _ := v.findWatchedAttachment()
	if a, delayed := &v.attachments[index], &v.attachments[1-index]; delayed.sendTime > a.receiveTime {
		v.startExchange(now, index)
	} else {
		delayed.sendTime = now
		v.sendHeartbeatTo(a)
	}
}

// probeLostPortal tests the attachment at index if the other portal reports it in lostPortals. A false report costs one keepalive.
func (v *portalConnections) probeLostPortal(now clock.Time, index int, lostPortals *wire.PortalSet) {
	if a := &v.attachments[index]; a.isEstablished && a.unansweredCount == 0 && lostPortals.Contains(a.portal.ID) {
		v.reportedLost |= 1 << index
		v.startExchange(now, index)
	}
}
