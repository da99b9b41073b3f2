package lighthouse

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// clockContinuity is the latest period in which links have shown that the local clock has not stood still. It outlasts each
// of those links. A neighbor on the same host may stop with this router, so it needs a majority of the neighbors.
type clockContinuity struct {
	start, end clock.Time
	updateTime clock.Time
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
	c.updateTime, c.confirmationTimes = now, c.confirmationTimes[:0]
	for index := range l.view.Neighbors {
		if peer := l.Network.GetPeer(l.view.Neighbors[index].ID); peer.Connected && peer.StartTime <= c.end {
			c.confirmationTimes = append(c.confirmationTimes, peer.ConfirmationTime)
		}
	}
	slices.Sort(c.confirmationTimes)
	if index := len(c.confirmationTimes) - (len(l.view.Neighbors)/2 + 1); index >= 0 {
		c.end = max(c.end, c.confirmationTimes[index])
	} else {
		c.start, c.end = now, now
	}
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
	}
	return *confirmed
}

// isAgeConfirmable reports whether later round trips can advance the invite's confirmationTime.
func (l *Lighthouse) isAgeConfirmable(now clock.Time, invite *heldInvite) bool {
	confirmationTime := l.confirmAge(now, invite)
	return l.heldInvites.continuity.start < confirmationTime
}
