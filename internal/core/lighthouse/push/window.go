package push

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// minWindowSize lets a burst start while no reply has shown the gateways' rate.
const minWindowSize = 128

// window compares the requests that no gateway has read with those that they read in timing.MaxPushQueueDelay. By Little's law, more
// of the former mean a longer wait than that. A Client has one window for all gateways, and one for each.
type window struct {
	unreadCount int
	// readCount belongs to the period that ends at periodEnd, and previousReadCount to the one before.
	readCount, previousReadCount int
	periodEnd                    clock.Time
}

func (w *window) advance(now clock.Time) {
	if now < w.periodEnd {
		return
	}
	if now.Sub(w.periodEnd) >= timing.MaxPushQueueDelay {
		w.readCount = 0
	}
	period := clock.Time(timing.MaxPushQueueDelay)
	w.readCount, w.previousReadCount, w.periodEnd = 0, w.readCount, now-now%period+period
}

// getSize returns the requests that are read in timing.MaxPushQueueDelay.
func (w *window) getSize(now clock.Time) int {
	w.advance(now)
	return max(w.readCount, w.previousReadCount)
}

func (w *window) countRead(now clock.Time) {
	w.advance(now)
	w.readCount++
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
	return c.window.unreadCount > max(minWindowSize, c.window.getSize(now))
}
