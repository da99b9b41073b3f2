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

// steadyLoad offers calls at even intervals to a limiter whose CPUs are full.
type steadyLoad struct {
	limiter *Limiter
	now     clock.Time
}

func newSteadyLoad() *steadyLoad {
	load := &steadyLoad{limiter: NewLimiter(timing.AdmissionTarget)}
	load.limiter.SetCPUsFull(true)
	return load
}

func (l *steadyLoad) countRefusals(duration time.Duration, callsPerSecond int, getDelay func() time.Duration) (refusalCount int) {
	for end := l.now.Add(duration); l.now < end; l.now = l.now.Add(time.Second / time.Duration(callsPerSecond)) {
		if !l.limiter.Admit(l.now, getDelay(), invite) {
			refusalCount++
		}
	}
	return refusalCount
}

// Most work of a sleeping phone's call follows its admission, so the delay is still below the target a second into the surge.
func TestFullCPUsRefuseASurgeBeforeItsDelayShows(t *testing.T) {
	load, random := newSteadyLoad(), rand.New(rand.NewPCG(1, 2))
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(timing.AdmissionTarget))) }
	require.Zero(t, load.countRefusals(20*time.Second, 150, drawDelay))
	require.Greater(t, load.countRefusals(time.Second, 600, drawDelay), 200)
}

// Another process may fill the CPUs, and cause a constant delay.
func TestSurgeOnCPUsThatAnotherProcessFillsIsAdmitted(t *testing.T) {
	for _, delay := range []time.Duration{0, 3 * time.Millisecond, 12 * time.Millisecond} {
		load, getDelay := newSteadyLoad(), func() time.Duration { return delay }
		assert.Zero(t, load.countRefusals(20*time.Second, 150, getDelay), "delay %v", delay)
		assert.Zero(t, load.countRefusals(20*time.Second, 600, getDelay), "delay %v", delay)
	}
}

func TestLowLoadPassesATolerableDelayOnFullCPUs(t *testing.T) {
	load := newSteadyLoad()
	require.Zero(t, load.countRefusals(time.Minute, 12, func() time.Duration { return timing.AdmissionTolerance }))
}
