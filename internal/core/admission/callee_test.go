package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestFloodedCalleeIsPaced(t *testing.T) {
	const hotKey, duration = 1, 30 * time.Second
	var pacer CalleePacer
	var now, admissionTime clock.Time
	admittedCount := 0
	for ; now < clock.Time(duration); now = now.Add(500 * time.Microsecond) {
		if pacer.Admit(now, hotKey, true, false) {
			admittedCount, admissionTime = admittedCount+1, now
		}
		require.LessOrEqual(t, now.Sub(admissionTime), calleeInterval)
		require.True(t, pacer.Admit(now, hotKey+uint64(1+now)*uint64(len(pacer.sets)), true, false), "another callee of the same set")
	}
	require.InDelta(t, CalleeLimit*int(1+duration/timing.QuotaWindow), admittedCount, 1)

	for range calleeReserve {
		require.True(t, pacer.Admit(now, hotKey, true, true), "a further fragment")
	}
	pacer.Admit(now, hotKey, true, true)
	require.False(t, pacer.Admit(now, hotKey, true, true))

	for next := pacer.Advance(now); next != clock.Never; next = pacer.Advance(next) {
		require.Less(t, next.Sub(now), 10*time.Second)
	}
	require.Zero(t, pacer)
}

func TestOneCallerCannotKeepACalleeUnreachable(t *testing.T) {
	var pacer CalleePacer
	for now := clock.Time(0); now < clock.Time(time.Minute); now = now.Add(timing.QuotaWindow) {
		for range topology.LighthouseGroupSize * SenderLimits[wire.ClassInvite] {
			pacer.Admit(now, 1, true, true)
		}
		require.True(t, pacer.Admit(now, 1, true, false))
	}
}

func TestFloodOfLowPriorityLeavesAReserve(t *testing.T) {
	var pacer CalleePacer
	for range 10 * CalleeLimit {
		pacer.Admit(0, 1, true, true)
	}
	for range priorityReserve - calleeReserve {
		require.True(t, pacer.Admit(0, 1, false, false))
	}
}

func TestFramesOfPriorityLeaveTheBudgetOfLowPriority(t *testing.T) {
	var pacer CalleePacer
	for range 10 * CalleeLimit {
		pacer.AdmitRepetition(0, 1)
		pacer.Admit(0, 1, false, true)
	}
	for range CalleeLimit {
		require.True(t, pacer.Admit(0, 1, true, false))
	}
}
