package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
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
