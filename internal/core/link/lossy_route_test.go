package link

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The bounds are those of TestSpareCapacityIsKeptOnAChangingPath for a loss of 20% alone.
func TestSpareCapacityIsKeptOnALongerRouteWithLoss(t *testing.T) {
	const load = 5 * megabit
	for _, lossDelay := range []time.Duration{0, time.Second} {
		t.Run(fmt.Sprint("loss after ", lossDelay), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				u := newTestUplink(t, 6, 50*megabit)
				u.random = rand.New(rand.NewPCG(seed, 0))
				u.offerLoad(4*time.Second, load, false)
				u.updatePipes(func(pipe *testPipe) { pipe.delay = pipe.delay * 5 / 4 })
				u.offerLoad(lossDelay, load, false)
				u.updatePipes(func(pipe *testPipe) { pipe.loss = 0.15 })
				result := u.offerLoad(12*time.Second, load, true)
				require.Less(t, result.backlogTime, 100*time.Millisecond, "seed %d: the links have reduced their rates", seed)
				require.GreaterOrEqual(t, result.getDeliveredShare(), 1.0, "seed %d", seed)
				require.Less(t, result.getLatency(999), 1200*time.Millisecond, "seed %d", seed)
			}
		})
	}
}

// If only a loss of maxRandomLossRate limited the links, over a tenth of the frames would need a repair.
func TestQueueOfASlightOverloadIsNoLongerRoute(t *testing.T) {
	t.Parallel()
	const capacity = 5 * megabit
	for seed := range uint64(3) {
		u := newTestUplink(t, 6, capacity)
		u.random = rand.New(rand.NewPCG(seed, 0))
		u.offerLoad(4*time.Second, capacity*3/5, false)
		result := u.offerLoad(15*time.Second, capacity, true)
		require.Less(t, result.getLatency(900), 2*u.upward.maxDelay, "seed %d", seed)
	}
}

func TestSpareCapacityIsKeptOnALossyRouteWhoseDelayGrowsGradually(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the links have reduced their rates", func(t *testing.T) {
		const load = 5 * megabit
		u := newTestUplink(t, 6, 50*megabit)
		u.offerLoad(4*time.Second, load, false)
		for range 20 {
			u.updatePipes(func(pipe *testPipe) { pipe.delay, pipe.loss = pipe.delay+time.Millisecond, 0.15 })
			u.offerLoad(100*time.Millisecond, load, false)
		}
		require.Less(t, u.offerLoad(12*time.Second, load, true).backlogTime, 100*time.Millisecond, "the links have reduced their rates")
	})
}
