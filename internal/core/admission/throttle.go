package admission

import (
	"math"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// toleratedRefusalShare of invites are refused without a throttle. The surplus keeps the limiter
	// supplied while a throttle takes effect and expires.
	toleratedRefusalShare = 0.1
	// Fewer than minRefusalCount refusals per interval cost nothing, while a throttle outlasts their cause.
	minRefusalCount  = 10
	throttleGain     = 5
	throttleInterval = 4 * timing.AdmissionInterval
)

// Throttle derives the share of calls that phones should refuse themselves from the share that a
// portal has to refuse.
type Throttle struct {
	intervalEnd                clock.Time
	requestCount, refusalCount int
	share                      uint8
}

// Record counts one admission decision.
func (t *Throttle) Record(now clock.Time, admitted bool) {
	t.GetShare(now)
	t.requestCount++
	if !admitted {
		t.refusalCount++
	}
}

// GetShare returns the portal status, in 255ths.
func (t *Throttle) GetShare(now clock.Time) uint8 {
	if now >= t.intervalEnd {
		share := 0.0
		if t.refusalCount >= minRefusalCount && now < t.intervalEnd.Add(throttleInterval) {
			share = throttleGain * (float64(t.refusalCount)/float64(t.requestCount) - toleratedRefusalShare)
		}
		*t = Throttle{intervalEnd: now.Add(throttleInterval), share: uint8(math.MaxUint8 * min(max(share, 0), 1))}
	}
	return t.share
}
