package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
)

func TestRecentCallersDoNotDateTheirFirstCall(t *testing.T) {
	windowStart := clock.Time(30 * callerWindow)
	for _, offset := range []time.Duration{0, time.Second, callerWindow - 1} {
		var callers recentCallers
		now := windowStart.Add(offset)
		callers.recordAttempt(now, 1, 1)
		require.Equal(t, windowStart.Add(callerWindow), callers.erase(now), "offset %v", offset)
	}
}
