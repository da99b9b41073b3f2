package admission

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// foreignDelayTime exceeds the time for which most work of the admitted calls follows their admission.
const foreignDelayTime = 5 * time.Second

// foreignDelay finds a tolerable delay that has begun during an overload and that no load causes, such as that of another process.
// A Limiter would otherwise lower its rate for as long as that delay lasts. The zero value has found none.
type foreignDelay struct {
	delay time.Duration
	// excessTime is for how long the delay has exceeded the target without interruption. startCapacity is the estimate from before.
	excessTime    time.Duration
	startCapacity float64
}

// addInterval takes the lowest delay of an interval of a Limiter that limits, and the excess of its mean over the target. A delay
// is foreign if halving the capacity estimate has not removed it.
func (f *foreignDelay) addInterval(settings *settings, minDelay, excess, elapsed time.Duration, capacity float64) {
	f.delay = min(f.delay, minDelay)
	f.excessTime += elapsed
	switch {
	case settings.isYielding:
		*f = foreignDelay{}
	case excess <= 0 || f.startCapacity == 0:
		f.excessTime, f.startCapacity = 0, capacity
	case f.excessTime >= foreignDelayTime && capacity <= max(f.startCapacity/2, minRate) &&
		minDelay <= settings.target+timing.AdmissionTolerance:
		f.delay = minDelay
	}
}
