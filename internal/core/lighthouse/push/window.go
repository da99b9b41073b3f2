package push

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// minWindowSize lets a burst start while no reply has shown the gateways' rate.
	minWindowSize = 128
	// windowPeriodCount includes a period without a stall, or one in which the gateways have caught up with a stall.
	windowPeriodCount = 5
)

// window compares the requests that no gateway has read with those that they read in timing.MaxPushQueueDelay. By Little's law, more
// of the former mean a longer wait than that. A Client has one window for all gateways, and one for each.
type window struct {
	unreadCount int
	// readCounts starts with the period that ends at periodEnd, and continues with the earlier ones.
	readCounts [windowPeriodCount]int
	periodEnd  clock.Time
}

func (w *window) advance(now clock.Time) {
	if now < w.periodEnd {
		return
	}
	period := clock.Time(timing.MaxPushQueueDelay)
	endedCount := min((now-w.periodEnd)/period+1, windowPeriodCount)
	copy(w.readCounts[endedCount:], w.readCounts[:])
	clear(w.readCounts[:endedCount])
	w.periodEnd = now - now%period + period
}

// getSize returns the requests that are read in timing.MaxPushQueueDelay.
func (w *window) getSize(now clock.Time) int {
	w.advance(now)
	return max(w.readCounts[0], w.readCounts[1])
}

// getPeakSize is the recent maximum of getSize. A stall of the leader or of a gateway lowers getSize just when it causes a burst.
func (w *window) getPeakSize(now clock.Time) int {
	w.advance(now)
	return slices.Max(w.readCounts[:])
}

func (w *window) countRead(now clock.Time) {
	w.advance(now)
	w.readCounts[0]++
}

// remove ends the wait of r, which may already have ended.
func (w *window) remove(r *request) {
	if r.isUnread {
		r.isUnread = false
		w.unreadCount--
	}
}

func (w *window) recordReply(now clock.Time, r *request) {
	if r.isUnread {
		w.countRead(now)
	}
	w.remove(r)
}

// IsOverloaded reports whether the gateways answer, but a new push would wait for longer than timing.MaxPushQueueDelay. Requests
// that find every gateway down do not count, so an outage refuses no call to an awake phone.
func (c *Client) IsOverloaded(now clock.Time) bool {
	return c.window.unreadCount > max(minWindowSize, c.window.getPeakSize(now))
}
