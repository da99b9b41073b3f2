package lighthouse

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// clockContinuity is the latest period in which links have shown that the local clock has not stood still. It outlasts each
// of those links. A neighbor on the same host may stop with this router, so it needs a majority of the neighbors.
type clockContinuity struct {
	start, end clock.Time
	updateTime clock.Time
	// stopDetectionTime is that of the latest node.ClockStop that the ages of the held invites include.
	stopDetectionTime clock.Time
	// latestStop merges the neighbors' reports of that stop. It has the first DetectionTime and the highest MaxDuration.
	latestStop node.ClockStop
	// frameSender is the neighbor whose frame the lighthouse is handling, or zero.
	frameSender topology.RouterID
	// confirmationTimes is a buffer.
	confirmationTimes []clock.Time
}

// advanceClockContinuity needs no timer: a link that starts or ends causes an Advance. An empty period is updated at every Advance,
// so that it starts before the copies that the new links carry.
func (l *Lighthouse) advanceClockContinuity(now clock.Time) {
	if c := &l.heldInvites.continuity; c.start == c.end || now.Sub(c.updateTime) >= timing.LinkRedialInterval {
		l.updateClockContinuity(now)
	}
}

func (l *Lighthouse) updateClockContinuity(now clock.Time) {
	c := &l.heldInvites.continuity
	l.addStopsToAges()
	c.updateTime = now
	if end, isConfirmed := l.findConfirmationTime(c.end); isConfirmed {
		c.end = max(c.end, end)
	} else {
		c.start, c.end = now, now
	}
}

// findConfirmationTime returns until when a majority of the neighbors show that the clock has not stopped since startTime.
func (l *Lighthouse) findConfirmationTime(startTime clock.Time) (endTime clock.Time, isConfirmed bool) {
	c := &l.heldInvites.continuity
	c.confirmationTimes = c.confirmationTimes[:0]
	for index := range l.view.Neighbors {
		if peer := l.Network.GetPeer(l.view.Neighbors[index].ID); peer.Connected && cmp.Or(peer.ContinuityStartTime, peer.StartTime) <= startTime {
			c.confirmationTimes = append(c.confirmationTimes, peer.ConfirmationTime)
		}
	}
	slices.Sort(c.confirmationTimes)
	if index := len(c.confirmationTimes) - (len(l.view.Neighbors)/2 + 1); index >= 0 {
		return c.confirmationTimes[index], true
	}
	return 0, false
}

// addStopsToAges adds each new stop that any neighbor has shown to the ages of the invites that were held by then. The
// majority may have stopped too, and an age that is too high is safe.
func (l *Lighthouse) addStopsToAges() {
	h := l.heldInvites
	previousTime := h.continuity.stopDetectionTime
	for index := range l.view.Neighbors {
		stop := l.Network.GetPeer(l.view.Neighbors[index].ID).LocalStop
		if stop.DetectionTime <= previousTime {
			continue
		}
		h.continuity.stopDetectionTime = max(h.continuity.stopDetectionTime, stop.DetectionTime)
		duration := h.continuity.mergeStop(stop)
		for invite := range h.iterateInvites() {
			if header := &invite.header; header.sendTime <= stop.DetectionTime && header.delivery.Age <= invite.maxAge {
				header.delivery.Age += clock.Stretch(min(duration, timing.InviteHoldTime))
			}
		}
	}
}

// getInputLinkStartTime returns the node.Peer.StartTime of the link that has delivered the current frame.
func (l *Lighthouse) getInputLinkStartTime() clock.Time {
	return l.Network.GetPeer(l.heldInvites.continuity.frameSender).StartTime
}

// addRecentStopToAge must precede heldInvites.addFragment. A link that has outlasted the latest stop may still deliver frames
// from before it, which addStopsToAges has missed.
func (l *Lighthouse) addRecentStopToAge(now clock.Time, header *recentDelivery) {
	l.addStopsToAges()
	c := &l.heldInvites.continuity
	if header.linkStartTime < c.latestStop.DetectionTime && now.Sub(c.stopDetectionTime) < timing.LinkQuarantineTime {
		header.delivery.Age += clock.Stretch(min(c.latestStop.MaxDuration, timing.InviteHoldTime))
		header.linkStartTime = clock.Never
	}
}

// mergeStop returns the part of the duration of stop that no other neighbor has shown.
func (c *clockContinuity) mergeStop(stop node.ClockStop) time.Duration {
	if stop.EarliestTime >= c.latestStop.DetectionTime {
		c.latestStop = stop
		return stop.MaxDuration
	}
	excess := max(stop.MaxDuration-c.latestStop.MaxDuration, 0)
	c.latestStop.MaxDuration += excess
	return excess
}

// confirmAge advances and returns the invite's confirmationTime, until which the clock has not stood still since its
// arrival. A stop would make its age too low, so only a link that started by then may carry it.
func (l *Lighthouse) confirmAge(now clock.Time, invite *heldInvite) clock.Time {
	c, confirmed := &l.heldInvites.continuity, &invite.header.confirmationTime
	if c.updateTime != now {
		l.updateClockContinuity(now)
	}
	if c.start < *confirmed {
		*confirmed = max(*confirmed, c.end)
	} else if end, isConfirmed := l.findConfirmationTime(*confirmed); isConfirmed {
		*confirmed = max(*confirmed, end) // New links have bridged an outage of the majority.
	}
	return *confirmed
}

// isAgeConfirmable reports whether later round trips can advance the invite's confirmationTime.
func (l *Lighthouse) isAgeConfirmable(now clock.Time, invite *heldInvite) bool {
	confirmationTime := l.confirmAge(now, invite)
	return l.heldInvites.continuity.start < confirmationTime
}
