package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestRecentCallersDoNotDateTheirFirstCall(t *testing.T) {
	windowStart := clock.Time(30 * timing.CallerWindow)
	for _, offset := range []time.Duration{0, time.Second, timing.CallerWindow - 1} {
		var callers recentCallers
		now := windowStart.Add(offset)
		callers.recordFrame(now, priorityAttempt{callerKey: 1}, 0)
		require.Equal(t, windowStart.Add(timing.CallerWindow), callers.erasureTime, "offset %v", offset)
		callers.erase(callers.erase(now))
		callers.erase(now.Add(2 * timing.PriorityAge))
		require.Zero(t, callers.current.Len()+callers.previous.Len(), "a call ID is kept")
	}
}
