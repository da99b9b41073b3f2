package sim

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
)

const (
	// A refusal multiplies the rate by wakeRateDecrease, at most once in wakeRateInterval. The rate then grows by wakeRateGrowth each second.
	wakeRateDecrease = 0.7
	wakeRateInterval = time.Second
	wakeRateGrowth   = 1.03
	// minWakeRateShare of the highest rate is the lowest, so that refusals which have another cause do not stall a run.
	minWakeRateShare = 0.02
)

// wakePacer limits the rate at which a worker wakes phones. The push service's delay hides the routers' queues, so it follows
// their refusals. Rates are per second.
type wakePacer struct {
	maxRate float64
	// rate is the one that the decrease at decreaseTime has left.
	rate                   float64
	decreaseTime, nextTime clock.Time
}

func newWakePacer(now clock.Time, maxRate float64) wakePacer {
	return wakePacer{maxRate: maxRate, rate: maxRate, nextTime: now}
}

func (p *wakePacer) getRate(now clock.Time) float64 {
	return min(p.rate*math.Pow(wakeRateGrowth, now.Sub(p.decreaseTime).Seconds()), p.maxRate)
}

func (p *wakePacer) mayStart(now clock.Time) bool { return now >= p.nextTime }

// recordStart lets a worker that was idle or late catch up by a tenth of wakeRateInterval.
func (p *wakePacer) recordStart(now clock.Time) {
	p.nextTime = max(p.nextTime, now.Add(-wakeRateInterval/10)).Add(time.Duration(float64(time.Second) / p.getRate(now)))
}

func (p *wakePacer) recordRefusal(now clock.Time) {
	if now.Sub(p.decreaseTime) >= wakeRateInterval {
		p.rate, p.decreaseTime = max(wakeRateDecrease*p.getRate(now), minWakeRateShare*p.maxRate), now
	}
}
