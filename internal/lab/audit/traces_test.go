package audit

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestRoundTripIsFoundDespiteQueueing(t *testing.T) {
	const shortfall = 15 * time.Millisecond
	window := callWindow{start: clock.Time(time.Hour), wallTime: time.Unix(1_800_000_000, 0), duration: 5 * time.Second}
	caller := &testPhone{role: roleCaller, delay: minDelay, callTime: window.start.Add(10 * time.Millisecond)}
	// The arguments count from caller.callTime.
	isFound := func(arrival, deadline time.Duration) bool {
		found := &stateCopy{stateOwner: stateOwner{phone: caller}, context: new(stateContext)}
		binary.LittleEndian.PutUint64(found.context[:], uint64(caller.callTime.Add(deadline)))
		binary.LittleEndian.PutUint64(found.context[8:], uint64(caller.callTime.Add(arrival)))
		_, isFound := found.readRoundTrip(window)
		return isFound
	}
	for _, queueing := range []time.Duration{0, 100 * time.Millisecond, 800 * time.Millisecond} {
		require.True(t, isFound(minDelay+queueing, timing.FrameLifetime-shortfall), "queueing of %v", queueing)
	}
	require.False(t, isFound(minDelay+time.Second/2, timing.FrameLifetime+time.Second/4), "a later deadline with queueing")
	require.False(t, isFound(minDelay+time.Second/2, timing.FrameLifetime-time.Second/4), "an earlier deadline with queueing")
	for arrival := time.Duration(0); arrival < window.duration; arrival += 10 * time.Millisecond {
		require.False(t, isFound(arrival, arrival+timing.CoreLifetime), "a spine's deadline for the arrival at %v", arrival)
	}
}
