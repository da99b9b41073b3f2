package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The bounds are those of TestSpareCapacityIsKeptOnAChangingPath for a loss of 20% alone.
func TestSpareCapacityIsKeptOnALongerRouteWithLoss(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the links have reduced their rates", func(t *testing.T) {
		const load = 5 * megabit
		u := newTestUplink(t, 6, 50*megabit)
		u.offerLoad(4*time.Second, load, false)
		u.updatePipes(func(pipe *testPipe) { pipe.delay, pipe.loss = pipe.delay*5/4, 0.15 })
		result := u.offerLoad(12*time.Second, load, true)
		require.Less(t, result.backlogTime, 100*time.Millisecond, "the links have reduced their rates")
		require.GreaterOrEqual(t, result.getDeliveredShare(), 1.0)
		require.Less(t, result.getLatency(999), 1200*time.Millisecond)
	})
}
