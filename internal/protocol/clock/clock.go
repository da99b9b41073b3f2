// Package clock defines the monotonic time that deadlines, leases and timers use.
//
// No protocol decision depends on a wall clock. A Time is meaningful only on the machine that read
// it; [Bounds] translates between the clocks of two machines.
package clock

import (
	"math"
	"time"
)

// Time is a reading of one machine's monotonic clock, in nanoseconds. It advances during suspend.
type Time int64

// Never is later than every reading.
const Never Time = math.MaxInt64

// MaxDriftPPM bounds the rate error of every clock, in parts per million.
const MaxDriftPPM = 500

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t - earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Stretch returns an upper bound on what any other clock measures while this one measures duration.
func Stretch(duration time.Duration) time.Duration { return duration + computeDrift(duration) }

// Shrink returns a lower bound on what any other clock measures while this one measures duration.
func Shrink(duration time.Duration) time.Duration { return duration - computeDrift(duration) }

// computeDrift bounds the disagreement of two clocks over duration. The extra part per million
// covers the second-order term of (1 + drift) / (1 - drift).
func computeDrift(duration time.Duration) time.Duration {
	return (duration.Abs()/1_000_000 + 1) * (2*MaxDriftPPM + 1)
}

// GetNextMultiple returns the first multiple of period after t. A timer at that time does not show when it was set.
func (t Time) GetNextMultiple(period time.Duration) Time { return (t - t%Time(period)).Add(period) }
