package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const pathStep = 250 * time.Microsecond

// path is a portal with a limiter and a leader behind it. Either may stall. Both delays reach the limiter late, as those of real routers do.
type path struct {
	limiter *Limiter
	random  *rand.Rand
	now     clock.Time
	// rate is the offered load, in calls per second. The leader serves capacity, and the portal four times that.
	rate                           float64
	portalStallEnd, leaderStallEnd clock.Time
	// idleDelay is a part of the delay that no load causes.
	idleDelay time.Duration

	nextArrival clock.Time
	// portalQueue and leaderQueue hold the arrival times of the waiting calls.
	portalQueue, leaderQueue   []clock.Time
	portalCredit, leaderCredit float64
	portalDelay, leaderDelay   time.Duration
	refusalCount               int
	maxWait                    time.Duration
}

// newPath returns a path that has carried utilization times its capacity for 10 s.
func newPath(utilization float64) *path {
	p := &path{limiter: NewLimiter(timing.AdmissionTarget), random: rand.New(rand.NewPCG(1, 2)), rate: utilization * capacity}
	p.run(10 * time.Second)
	p.resetCounts()
	return p
}

func (p *path) resetCounts() { p.refusalCount, p.maxWait = 0, 0 }

func (p *path) drawExponential(mean time.Duration) time.Duration {
	return time.Duration(p.random.ExpFloat64() * float64(mean))
}

func (p *path) run(duration time.Duration) {
	for end := p.now.Add(duration); p.now < end; p.now = p.now.Add(pathStep) {
		for ; p.nextArrival <= p.now; p.nextArrival = p.nextArrival.Add(p.drawExponential(time.Duration(float64(time.Second) / p.rate))) {
			p.portalQueue = append(p.portalQueue, p.nextArrival)
		}
		if p.now >= p.portalStallEnd {
			p.stepPortal()
		}
		if p.now >= p.leaderStallEnd {
			p.stepLeader()
		}
	}
}

// smoothDelay moves *delay toward the wait of the oldest call in queue, with the time constant lag.
func (p *path) smoothDelay(delay *time.Duration, queue []clock.Time, lag time.Duration) {
	var wait time.Duration
	if len(queue) > 0 {
		wait = p.now.Sub(queue[0])
	}
	*delay += (wait - *delay) / (lag / pathStep)
	p.maxWait = max(p.maxWait, wait)
}

func (p *path) stepPortal() {
	const refusalCost = 0.1
	p.smoothDelay(&p.portalDelay, p.portalQueue, timing.QueueDelayWindow)
	for p.portalCredit = min(p.portalCredit, 0) + 4*capacity*pathStep.Seconds(); p.portalCredit > 0 && len(p.portalQueue) > 0; p.portalQueue = p.portalQueue[1:] {
		if p.limiter.Admit(p.now, p.idleDelay+p.portalDelay+p.leaderDelay, invite) {
			p.portalCredit, p.leaderQueue = p.portalCredit-1, append(p.leaderQueue, p.now)
		} else {
			p.refusalCount, p.portalCredit = p.refusalCount+1, p.portalCredit-refusalCost
		}
	}
}

func (p *path) stepLeader() {
	p.smoothDelay(&p.leaderDelay, p.leaderQueue, 3*timing.QueueDelayWindow)
	for p.leaderCredit = min(p.leaderCredit, 0) + capacity*pathStep.Seconds(); p.leaderCredit > 0 && len(p.leaderQueue) > 0; p.leaderCredit-- {
		p.leaderQueue = p.leaderQueue[1:]
	}
}

// runWithSteal stalls either router for a mean of 60 ms, so that each loses about a sixth of its time.
func (p *path) runWithSteal(duration time.Duration) {
	for end := p.now.Add(duration); p.now < end; p.run(p.drawExponential(180 * time.Millisecond)) {
		stallEnd := [...]*clock.Time{&p.portalStallEnd, &p.leaderStallEnd}[p.random.IntN(2)]
		*stallEnd = max(*stallEnd, p.now.Add(p.drawExponential(60*time.Millisecond)))
	}
}

func TestStallBelowCapacityRefusesNothing(t *testing.T) {
	for _, utilization := range []float64{0.3, 0.6, 0.85} {
		for _, stall := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond} {
			for name, stalls := range map[string][2]time.Duration{"portal": {stall, 0}, "leader": {0, stall}, "both": {stall, stall}} {
				p := newPath(utilization)
				p.portalStallEnd, p.leaderStallEnd = p.now.Add(stalls[0]), p.now.Add(stalls[1])
				p.run(7 * time.Second)
				assert.Zero(t, p.refusalCount, "%s stalled for %v at utilization %v", name, stall, utilization)
			}
		}
	}
}

func TestRetransmissionsDuringAStallAreNoSurge(t *testing.T) {
	const stall = 500 * time.Millisecond
	for offset := time.Duration(0); offset < timing.AdmissionInterval; offset += 5 * time.Millisecond {
		p := newPath(0.2)
		p.run(offset)
		p.portalStallEnd = p.now.Add(stall)
		p.rate *= 2
		p.run(stall)
		p.rate /= 2
		p.run(5 * time.Second)
		assert.Zero(t, p.refusalCount, "stall at %v of an interval", offset)
	}
}

func TestFrequentStallsBelowCapacityRefuseNothing(t *testing.T) {
	for _, utilization := range []float64{0.3, 0.5, 0.7} {
		p := newPath(utilization)
		p.runWithSteal(time.Minute)
		assert.Zero(t, p.refusalCount, "utilization %v", utilization)
	}
}

func TestOverloadIsDetectedWithinTheBudgetOfARing(t *testing.T) {
	for _, utilization := range []float64{0.1, 0.85} {
		for _, load := range []float64{1.2, 2, 10} {
			p := newPath(utilization)
			p.rate = load * capacity
			p.run(10 * time.Second)
			assert.Less(t, p.maxWait, 600*time.Millisecond, "from utilization %v to %v", utilization, load)
		}
	}
}

func TestDelayThatNoLoadCausesDoesNotProlongRefusals(t *testing.T) {
	p := newPath(0.5)
	p.idleDelay = 2 * timing.AdmissionTarget
	p.run(5 * time.Second)
	p.rate = 2 * capacity
	p.run(5 * time.Second)
	require.Positive(t, p.refusalCount)
	p.rate = capacity / 2
	p.resetCounts()
	p.run(10 * time.Second)
	require.Less(t, p.refusalCount, capacity/100)
}

func TestRefusalsEndAfterAnOverloadDespiteFrequentStalls(t *testing.T) {
	for _, utilization := range []float64{0.3, 0.5} {
		p := newPath(utilization)
		p.rate = 2 * capacity
		p.runWithSteal(20 * time.Second)
		p.rate = utilization * capacity
		p.resetCounts()
		p.runWithSteal(20 * time.Second)
		assert.False(t, p.limiter.IsLimiting(), "utilization %v", utilization)
	}
}
