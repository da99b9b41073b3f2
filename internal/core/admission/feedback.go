package admission

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Feedback computes the delay that a spine reports to each region's portals, where a refusal is
// cheapest. A region is told the delay in proportion to its use of the spine, so only the heaviest
// regions reach the target and slow down, and the shares converge to max-min fairness.
type Feedback struct {
	usage     usage
	maxUsage  float32
	decayTime clock.Time
}

// Record counts an admitted request. Background work counts for its region only beyond its minimum share, so
// that a storm in one region is not limited to that region's share.
func (f *Feedback) Record(now clock.Time, request Request) {
	if now >= f.decayTime {
		factor := getDecayFactor(now.Sub(f.decayTime) + timing.AdmissionInterval)
		f.decayTime, f.maxUsage = now.Add(timing.AdmissionInterval), decayValue(f.maxUsage, factor)
		f.usage.decay(factor)
	}
	isUncounted := f.usage.isBelowMinShare(request)
	f.usage.add(request)
	if isUncounted {
		f.usage.sources[request.Source].total -= float32(request.Cost)
	}
	f.maxUsage = max(f.maxUsage, f.usage.sources[request.Source].total)
}

// GetDelay returns the part of delay that source is told.
func (f *Feedback) GetDelay(delay time.Duration, source uint8) time.Duration {
	return time.Duration(float32(delay) * f.usage.sources[source].total / max(f.maxUsage, 1))
}
