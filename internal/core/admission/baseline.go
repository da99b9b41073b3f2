package admission

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	baselineSeconds = int(timing.CallBaselinePeriod / time.Second)
	lagSeconds      = int(timing.CallBaselineLag / time.Second)
	// A baseline exceeds the calls of its period by baselineHeadroom and baselineDeviations standard deviations, and
	// permits a burst of baselineBurst. A steady Poisson load then stays within it.
	baselineHeadroom   = 1.1
	baselineDeviations = 2
	baselineBurst      = time.Second
)

// callBaseline is the rate of new calls that an uplink has just carried. Calls within it cannot have caused a queue that has appeared
// since. The zero value has had no call.
type callBaseline struct {
	// counts holds the admitted calls of the second that starts at secondStart, and then those of the earlier seconds.
	counts      [1 + lagSeconds + baselineSeconds]int
	secondStart clock.Time
	// rate is in calls per second. It keeps its value until timing.AdmissionHold after refusalTime, because the counts
	// measure a full uplink while calls are refused.
	rate        float64
	refusalTime clock.Time
	// excess is the number of calls by which the admitted ones were ahead of rate at updateTime.
	excess     float64
	updateTime clock.Time
}

// update must precede the other methods for each request.
func (b *callBaseline) update(now clock.Time) {
	b.excess, b.updateTime = max(b.excess-b.rate*now.Sub(b.updateTime).Seconds(), 0), now
	b.rotateCounts(now)
}

// rotateCounts forgets the calls from before timing.CallBaselinePeriod, so that nothing shows them after 10 s.
func (b *callBaseline) rotateCounts(now clock.Time) {
	elapsedSeconds := int(min(now.Sub(b.secondStart)/time.Second, time.Duration(len(b.counts))))
	if elapsedSeconds == 0 {
		return
	}
	b.secondStart = now - now%clock.Time(time.Second)
	copy(b.counts[elapsedSeconds:], b.counts[:])
	clear(b.counts[:elapsedSeconds])
	if b.refusalTime != 0 && now.Sub(b.refusalTime) <= timing.AdmissionHold {
		return
	}
	callCount := 0.0
	for _, count := range b.counts[1+lagSeconds:] {
		callCount += float64(count)
	}
	b.rate, b.refusalTime = (baselineHeadroom*callCount+baselineDeviations*math.Sqrt(callCount))/float64(baselineSeconds), 0
	b.excess = min(b.excess, b.getMaxExcess())
}

func (b *callBaseline) getMaxExcess() float64 { return b.rate * baselineBurst.Seconds() }

// coversCall reports whether one more call is within the baseline.
func (b *callBaseline) coversCall() bool { return b.excess+1 <= b.getMaxExcess() }

func (b *callBaseline) recordAdmission() {
	b.counts[0]++
	b.excess = min(b.excess+1, b.getMaxExcess())
}

func (b *callBaseline) recordRefusal(now clock.Time) { b.refusalTime = now }

// advance erases the old calls, and all of an idle callBaseline, and returns when to call it again.
func (b *callBaseline) advance(now clock.Time) clock.Time {
	expiry := resetIfIdle(now, b.updateTime, b, func() callBaseline { return callBaseline{} })
	if expiry == clock.Never {
		return expiry
	}
	b.rotateCounts(now)
	return min(expiry, b.secondStart.Add(time.Second))
}
