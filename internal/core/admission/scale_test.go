package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Each portal gets 12 calls a second before the overload.
func TestManyPortalsHoldTheDelayFromTheStartOfAnOverload(t *testing.T) {
	const portalCount, usualRate = 200, 12 * 200
	for _, load := range []struct{ callsPerSecond, capacityPerSecond float64 }{{usualRate, usualRate * 2 / 3}, {4 * usualRate, 2 * usualRate}} {
		q := newSharedQueue(portalCount, usualRate)
		q.offerCalls(20*time.Second, load.callsPerSecond, load.capacityPerSecond)
		assert.Less(t, q.maxDelay, responseTarget, "%v", load)
		q.offerCalls(20*time.Second, load.callsPerSecond, load.capacityPerSecond)
		assert.Less(t, q.maxDelay, responseTarget/4, "%v", load)
		assert.Greater(t, float64(q.admittedCount), 0.9*20*load.capacityPerSecond, "%v", load)
	}
}

func TestOneSlowSpineOfThreeRaisesNoReportedDelay(t *testing.T) {
	var reported ReportedDelay
	for index := range 3 * reportCount {
		reported.Record(clock.Time(index), [...]time.Duration{time.Second, 0, time.Millisecond}[index%3])
		require.LessOrEqual(t, reported.Get(clock.Time(index)), time.Millisecond)
	}
	for range reportCount {
		reported.Record(clock.Time(time.Second), time.Second)
	}
	require.Equal(t, time.Second, reported.Get(clock.Time(time.Second)))
}

// The callees of the calls that have caused a backlog wake while it drains.
func TestAdmittedCallsPassWhileABacklogLeavesNoRoomForNewOnes(t *testing.T) {
	s := newServer()
	s.maxSourceShare = 0.25
	admitted := listFlows(wire.PriorityAdmittedCall, 0, 8, capacity/2)
	flows := append(listFlows(wire.PriorityNewCall, 0, 8, 2*capacity), admitted...)
	s.run(5*time.Second, flows...)
	s.delay += time.Second
	s.run(3*time.Second, flows...)
	admittedCount, offeredCount := sumAdmitted(admitted)
	require.Equal(t, offeredCount, admittedCount)
	require.Less(t, s.delay, timing.AdmissionTolerance)
}

func TestStallDoesNotLowerTheFirstEstimate(t *testing.T) {
	const stall = 1500 * time.Millisecond
	s, invites := newServer(), &flow{priority: wire.PriorityNewCall, rate: capacity / 2}
	s.run(10*time.Second, invites)
	for s.now = s.now.Add(stall); !s.limiter.IsLimiting(); s.now = s.now.Add(10 * time.Millisecond) {
		s.limiter.Admit(s.now, stall, invite)
	}
	s.run(2*time.Second, invites)
	require.Greater(t, invites.getAdmittedShare(), 0.8)
}

// A host with CPU steal has such a delay at any load.
func TestNoiseBelowTheTargetDoesNotSlowARecovery(t *testing.T) {
	load, random := &steadyLoad{limiter: NewLimiter(timing.AdmissionTarget)}, rand.New(rand.NewPCG(1, 2))
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(timing.AdmissionTarget))) }
	load.countRefusals(10*time.Second, 60, drawDelay)
	require.Greater(t, load.countRefusals(20*time.Second, 60, func() time.Duration { return 150 * time.Millisecond }), 800)
	load.countRefusals(10*time.Second, 60, drawDelay)
	require.Zero(t, load.countRefusals(10*time.Second, 60, drawDelay))
}
