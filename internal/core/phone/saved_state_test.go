package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const testSuspendTime = clock.Time(time.Hour)

func newSavedState(now clock.Time) savedState {
	return savedState{
		format: savedStateFormat, device: 1, version: 3, tenure: 2, tenureStart: now.Add(-time.Minute),
		memory:     callMemory{[]rememberedCall{{id: CallID{4}, arrivalTime: now.Add(-time.Second), verdict: recordRinging}}, now.Add(time.Second), now.Add(-2 * time.Second)},
		resumption: resumption{group: 5, generation: 6}, digest: subscriptionDigest{7}, tokenID: 9,
	}
}

func TestSavedStateMovesToAnotherClock(t *testing.T) {
	saved, parsed := newSavedState(testSuspendTime), savedState{}
	require.True(t, parsed.parse(saved.encode(testSuspendTime), -testSuspendTime))
	require.Equal(t, newSavedState(-testSuspendTime), parsed)
}

func FuzzSavedState(f *testing.F) {
	saved := newSavedState(testSuspendTime)
	f.Add(saved.encode(testSuspendTime))
	f.Fuzz(func(t *testing.T, record []byte) {
		if parsed := new(savedState); parsed.parse(record, testSuspendTime) {
			require.Equal(t, record, parsed.encode(testSuspendTime))
		}
	})
}

func TestSavedCallTimesAreRoundedUpOnce(t *testing.T) {
	stepStart := clock.Time(0).Add(30 * timing.SavedCallTimeStep)
	stepEnd := stepStart.Add(timing.SavedCallTimeStep)
	memory := callMemory{entries: []rememberedCall{
		{arrivalTime: stepStart.Add(time.Second)},
		{arrivalTime: stepStart.Add(time.Minute)},
		{arrivalTime: stepStart.Add(time.Minute), savedTime: stepStart.Add(time.Minute)},
	}}
	rounded := memory.roundTimes(stepStart.Add(time.Minute)).entries
	require.Equal(t, []clock.Time{stepEnd, stepEnd, stepStart.Add(time.Minute)},
		[]clock.Time{rounded[0].arrivalTime, rounded[1].arrivalTime, rounded[2].arrivalTime})
}
