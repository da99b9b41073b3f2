package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// At the repair of a cut, the messages that have waited fill the uplink for some seconds, and no router may refuse them. The limiter has
// seen no request during the cut.
func TestUplinkAdmitsItsLoadSoonAfterTheBacklogOfACut(t *testing.T) {
	const callTime, floodDuration, jitterPeriod = time.Millisecond, 4 * time.Second, 100 * time.Millisecond
	for _, meanJitter := range []time.Duration{2 * time.Millisecond, 6 * time.Millisecond, 10 * time.Millisecond} {
		limiter, random := newUplinkLimiter(), rand.New(rand.NewPCG(1, 2))
		var backlog, jitter, lastRefusal time.Duration
		for elapsed := pathStep; elapsed < time.Minute; elapsed += pathStep {
			backlog = max(backlog-pathStep, 0)
			if elapsed < floodDuration {
				backlog = min(elapsed, 400*time.Millisecond)
			}
			if elapsed%jitterPeriod == 0 {
				jitter = time.Duration(random.ExpFloat64() * float64(meanJitter))
			}
			switch {
			case random.Float64() >= 0.8*float64(pathStep)/float64(callTime):
			case limiter.Admit(clock.Time(elapsed), backlog+jitter, Request{Priority: wire.PriorityNewCall, Cost: UplinkCostScale}):
				backlog += callTime
			default:
				lastRefusal = elapsed
			}
		}
		assert.Less(t, lastRefusal-floodDuration, 10*time.Second, "mean jitter %v", meanJitter)
	}
}
