package admission

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// reportSmoothing is the number of frames over which a ReportedDelay averages.
const reportSmoothing = 16

// ReportedDelay is the smoothed delay that the spines report in their frames. The zero value is ready for use.
type ReportedDelay struct {
	delay  time.Duration
	expiry clock.Time
}

// Record adds the report of one frame.
func (r *ReportedDelay) Record(now clock.Time, delay time.Duration) {
	previous := r.Get(now)
	r.delay, r.expiry = previous+(delay-previous)/reportSmoothing, now.Add(timing.AdmissionHold)
}

// Get returns zero if no recent frame has reported a delay.
func (r *ReportedDelay) Get(now clock.Time) time.Duration {
	if now >= r.expiry {
		return 0
	}
	return r.delay
}

// Advance erases a delay of zero, whose expiry would date the last frame. It returns when it is next due.
func (r *ReportedDelay) Advance(now clock.Time) clock.Time {
	if r.Get(now) == 0 {
		*r = ReportedDelay{}
		return clock.Never
	}
	return r.expiry
}
