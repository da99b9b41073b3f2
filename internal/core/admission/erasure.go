package admission

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Every type here records when its last request came, and most record from where. A core calls their
// Advance methods from its own, and returns the earliest result.

// resetIfIdle sets *state to initial once timing.AdmissionMemory has passed since lastUse, which is zero
// in the initial state. It returns when to call it again.
func resetIfIdle[State any](now, lastUse clock.Time, state *State, initial func() State) clock.Time {
	if lastUse == 0 {
		return clock.Never
	}
	if expiry := lastUse.Add(timing.AdmissionMemory); now < expiry {
		return expiry
	}
	*state = initial()
	return clock.Never
}

// Advance erases an idle Limiter, and returns when to call it again. The usage of each source goes first, because only
// requests decay it, and at a portal it marks the addresses of phones.
func (l *Limiter) Advance(now clock.Time) clock.Time {
	if l.IsLimiting() {
		if expiry := l.interval.start.Add(usageMemory); now < expiry {
			return expiry
		}
		clear(l.usage.sources[:])
	}
	return resetIfIdle(now, l.interval.start, l, func() Limiter { return Limiter{settings: l.settings} })
}

// Advance erases an idle Gate, and returns when to call it again.
func (g *Gate) Advance(now clock.Time) clock.Time {
	next := g.Limiter.Advance(now)
	if next == clock.Never {
		g.leader = 0 // It dates the last request.
	}
	return next
}

// Advance erases the idle gates, and returns when to call it again.
func (g Gates) Advance(now clock.Time) clock.Time {
	next := clock.Never
	for _, gate := range g {
		next = min(next, gate.Advance(now))
	}
	return next
}

// Advance erases an idle Feedback, and returns when to call it again.
func (f *Feedback) Advance(now clock.Time) clock.Time {
	return resetIfIdle(now, f.decayTime, f, func() Feedback { return Feedback{} })
}

// Advance erases an idle Throttle, and returns when to call it again.
func (t *Throttle) Advance(now clock.Time) clock.Time {
	return resetIfIdle(now, t.intervalEnd, t, func() Throttle { return Throttle{} })
}

// Advance erases an idle RetryQueue, and returns when to call it again.
func (q *RetryQueue) Advance(now clock.Time) clock.Time {
	return resetIfIdle(now, q.endTime, q, func() RetryQueue { return RetryQueue{} })
}

// Advance erases an expired BacklogReport, and returns when to call it again.
func (r *BacklogReport) Advance(now clock.Time) clock.Time {
	if r.IsActive(now) {
		return r.expiry
	}
	*r = BacklogReport{}
	return clock.Never
}

// Advance erases an idle Yield, and returns when to call it again.
func (y *Yield) Advance(now clock.Time) clock.Time {
	return resetIfIdle(now, y.updateTime, y, func() Yield { return Yield{} })
}
