package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// sharedCPU carries the calls of sleeping phones that several portals admit. Most of a call's work comes seconds after its admission.
type sharedCPU struct {
	limiters [6]*Limiter
	random   *rand.Rand
	now      clock.Time
	// backlog is the work that waits, and delay what the portals are told of it.
	backlog, delay time.Duration
	// laterWork holds the work that arrives in each millisecond, and calleeWakes the admitted requests.
	laterWork   map[clock.Time]time.Duration
	calleeWakes map[clock.Time]int

	admittedCount int
	// congestedTime is for how long backlog has exceeded 150 ms.
	congestedTime time.Duration
}

const sharedCallTime = 3300 * time.Microsecond // 300 calls a second fill the CPU.

func newSharedCPU() *sharedCPU {
	c := &sharedCPU{random: rand.New(rand.NewPCG(1, 2)), laterWork: map[clock.Time]time.Duration{}, calleeWakes: map[clock.Time]int{}}
	for index := range c.limiters {
		c.limiters[index] = NewLimiter(timing.AdmissionTarget)
	}
	return c
}

func (c *sharedCPU) drawTime(minDelay, maxDelay time.Duration) clock.Time {
	return c.now.Add((minDelay + time.Duration(c.random.Int64N(int64(maxDelay-minDelay)))).Truncate(time.Millisecond))
}

func (c *sharedCPU) admit(request Request) bool {
	limiter := c.limiters[c.random.IntN(len(c.limiters))]
	limiter.SetCPUsFull(c.backlog > 0)
	request.Source = uint8(c.random.Uint32())
	return limiter.Admit(c.now, 4*time.Millisecond+c.delay, request)
}

func (c *sharedCPU) run(duration time.Duration, callsPerSecond float64) {
	c.admittedCount, c.congestedTime = 0, 0
	for end := c.now.Add(duration); c.now < end; c.now = c.now.Add(time.Millisecond) {
		// Retransmissions add up to half to the work.
		amplification := 1 + min(max(c.backlog.Seconds()-0.1, 0), 0.5)
		work := c.laterWork[c.now]
		for range c.calleeWakes[c.now] {
			c.admit(Request{Priority: wire.PriorityAdmittedCall, Cost: 1})
		}
		delete(c.laterWork, c.now)
		delete(c.calleeWakes, c.now)
		for arrival := c.random.ExpFloat64(); arrival < callsPerSecond/1000; arrival += c.random.ExpFloat64() {
			if !c.admit(Request{Priority: wire.PriorityNewCall, Cost: 6}) {
				work += sharedCallTime / 60
				continue
			}
			c.admittedCount++
			work += sharedCallTime / 10
			wakeTime := c.drawTime(500*time.Millisecond, 2*time.Second)
			c.calleeWakes[wakeTime]++
			c.laterWork[c.drawTime(100*time.Millisecond, 500*time.Millisecond)] += sharedCallTime * 25 / 100
			c.laterWork[wakeTime] += sharedCallTime * 35 / 100
			c.laterWork[c.drawTime(2*time.Second, 9*time.Second)] += sharedCallTime * 30 / 100
		}
		c.backlog = max(c.backlog+time.Duration(amplification*float64(work))-time.Millisecond, 0)
		c.delay += (c.backlog - c.delay) / 80
		if c.backlog > 150*time.Millisecond {
			c.congestedTime += time.Millisecond
		}
	}
}

func TestRateOfSleepingCallersDoesNotOscillate(t *testing.T) {
	const phaseSeconds = 25
	c := newSharedCPU()
	c.run(20*time.Second, 260)
	for _, callsPerSecond := range []float64{600, 1500, 3000} {
		c.run(phaseSeconds*time.Second, callsPerSecond)
		// Each refusal takes a sixtieth of a call.
		maxRate := (float64(time.Second/sharedCallTime) - callsPerSecond/60) * 60 / 59
		assert.Greater(t, float64(c.admittedCount)/phaseSeconds, max(0.9*maxRate, 0.8/sharedCallTime.Seconds()), "%v calls/s", callsPerSecond)
		assert.Less(t, c.congestedTime, 2*time.Second, "%v calls/s", callsPerSecond)
	}
}
