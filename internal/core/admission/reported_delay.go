package admission

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// reportCount is the number of frames of which a ReportedDelay takes the median.
const reportCount = 16

// ReportedDelay is the delay that most spines report in their frames. With a mean, one slow spine would make every portal
// refuse. The zero value is ready for use.
type ReportedDelay struct {
	// reports starts with the latest.
	reports [reportCount]time.Duration
	median  time.Duration
	expiry  clock.Time
}

// Record adds the report of one frame.
func (r *ReportedDelay) Record(now clock.Time, delay time.Duration) {
	if now >= r.expiry {
		clear(r.reports[:])
	}
	copy(r.reports[1:], r.reports[:])
	r.reports[0] = delay
	sorted := r.reports
	slices.Sort(sorted[:])
	r.median, r.expiry = sorted[(reportCount-1)/2], now.Add(timing.AdmissionHold)
}

// Get returns zero if no recent frame has reported a delay.
func (r *ReportedDelay) Get(now clock.Time) time.Duration {
	if now >= r.expiry {
		return 0
	}
	return r.median
}

// Advance erases reports that are all zero, whose expiry would date the last frame. It returns when it is next due.
func (r *ReportedDelay) Advance(now clock.Time) clock.Time {
	if now >= r.expiry || r.reports == [reportCount]time.Duration{} {
		*r = ReportedDelay{}
		return clock.Never
	}
	return r.expiry
}
