package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestErasedRecordDoesNotShowWhetherItHadCalls(t *testing.T) {
	withCall, withoutCall := newSavedState(testSuspendTime), newSavedState(testSuspendTime)
	withCall.memory.takeoverHorizon, withoutCall.memory = 0, callMemory{}
	erased := EraseSavedCalls(withCall.encode(testSuspendTime))
	require.Equal(t, EraseSavedCalls(withoutCall.encode(testSuspendTime)), erased)
	require.Equal(t, erased, EraseSavedCalls(erased))

	var parsed savedState
	require.True(t, parsed.parse(erased, testSuspendTime))
	require.Nil(t, newSuspensionMemory(testSuspendTime, testSuspendTime, &parsed))
	require.False(t, parsed.memory.mayBeEvicted(testSuspendTime.Add(timing.CallMemoryRetention), timing.MaxAttempt+timing.DeferredHoldTime))
	parsed.memory = callMemory{}
	require.Equal(t, withoutCall, parsed)
}
