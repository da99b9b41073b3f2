package push

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// minWindowSize lets a burst start while no reply has shown the gateways' rate.
const minWindowSize = 128

// window compares the requests that no gateway has read with those that they read in timing.MaxPushQueueDelay. By Little's law, more
// of the former mean a longer wait than that.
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

// getReadRate returns the requests that all gateways read in a second.
func (w *window) getReadRate(now clock.Time) float64 {
	w.advance(now)
	return float64(max(w.readCount, w.previousReadCount)) / timing.MaxPushQueueDelay.Seconds()
}

// remove ends the wait of r, which may already have ended.
func (w *window) remove(r *request) {
	if r.isUnread {
		r.isUnread = false
		w.unreadCount--
	}
}

func (w *window) recordReply(now clock.Time, r *request) {
	w.advance(now)
	if r.isUnread {
		w.readCount++
	}
	w.remove(r)
}

// IsOverloaded reports whether the gateways answer, but a new push would wait for longer than timing.MaxPushQueueDelay. Requests
// that find every gateway down do not count, so an outage refuses no call to an awake phone.
func (c *Client) IsOverloaded(now clock.Time) bool {
	c.window.advance(now)
	return c.window.unreadCount > max(minWindowSize, c.window.readCount, c.window.previousReadCount)
}
