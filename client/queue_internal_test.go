package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// listRejoinTimes returns when the caller at position dials a hotline that has restarted at time zero, if each attempt fails at once.
func listRejoinTimes(position int, endTime time.Duration) (times []time.Duration) {
	call := &Call{queue: &queue{position: position, isConnected: true}}
	for now := clock.Time(0); now.Sub(0) < endTime; {
		call.handleHotlineLoss(now, ReasonGone)
		now = call.queue.rejoinTime
		times = append(times, now.Sub(0))
	}
	return times
}

func TestFailedReturnToAQueueIsRepeatedSoonAndThenLessOften(t *testing.T) {
	for _, position := range []int{1, 100, timing.MaxQueueLength} {
		times := listRejoinTimes(position, timing.MaxHotlineWait)
		require.Equal(t, timing.GetQueueRejoinDelay(position), times[0])
		require.LessOrEqual(t, times[1]-times[0], 3*timing.QueueRetryInterval, "position %d", position)
		require.Equal(t, timing.QueueRetryInterval+times[0], times[len(times)-1]-times[len(times)-2], "position %d", position)
	}
}
