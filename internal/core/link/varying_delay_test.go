package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/wire"
)

// Each neighbor pauses for 120 ms twice a second, and no packet is lost.
func TestRepeatedPausesOfANeighborCauseFewRepairs(t *testing.T) {
	t.Parallel()
	const linkCount, pauseCount, pause, period = 6, 40, 120 * time.Millisecond, 500 * time.Millisecond
	u := newTestUplink(t, linkCount, 50*megabit)
	u.updatePipes(func(pipe *testPipe) { pipe.loss = 0 })
	u.offerLoad(2*time.Second, megabit, false)
	for range pauseCount {
		for _, duration := range []time.Duration{pause, period - pause} {
			for _, spine := range u.spines {
				spine.isPaused = duration == pause
			}
			u.offerLoad(duration, megabit, false)
		}
	}
	require.Less(t, int(u.relay.metrics.GetEventCounter("link_packet_repeated").Get()), linkCount*pauseCount/4)
}

func TestTimeoutWithoutRecentLossRepeatsAPacketOnce(t *testing.T) {
	u := newTestUplink(t, 1, 50*megabit)
	u.updatePipes(func(pipe *testPipe) { pipe.loss = 0 })
	u.offerLoad(time.Second, megabit, true)
	pipe := u.relay.outputs[1]
	pipe.isCut = true
	require.True(t, u.relay.send(u.spines[0], wire.ClassInvite, string(make([]byte, 1000))))
	pipe.byteCount = 0
	u.runUntil(func() bool { return u.relay.metrics.GetEventCounter("link_packet_repeated").Get() > 0 })
	require.InDelta(t, 2200, pipe.byteCount, 200)
}

// With one flush in each timing.LinkFlushPeriod, these frames and their headers need 5% more than the capacity.
func TestNearlyFullUplinkCarriesShortFramesInFewerPackets(t *testing.T) {
	t.Parallel()
	const capacity = 4 * megabit
	for seed := range uint64(3) {
		u := newTestUplink(t, 30, capacity)
		u.random, u.frameSizes = rand.New(rand.NewPCG(seed, 0)), []int{45, 60, 90, 140, 200, 400}
		u.offerLoad(3*time.Second, capacity/2, false)
		result := u.offerLoad(8*time.Second, capacity*82/100, true)
		require.GreaterOrEqual(t, result.getDeliveredShare(), 1.0, "seed %d", seed)
		require.Less(t, result.getLatency(900), 100*time.Millisecond, "seed %d", seed)
		require.Zero(t, u.upward.dropCount, "seed %d", seed)
	}
}

// About 60 packets of a link overtake each other, so the received ones form far more than maxAckRanges ranges.
func TestHeavyReorderingOfABusyLinkIsNoLoss(t *testing.T) {
	t.Parallel()
	const load, seconds = 10 * megabit, 6
	u := newTestUplink(t, 2, 150*megabit)
	u.offerLoad(2*time.Second, load, false)
	u.updatePipes(func(pipe *testPipe) { pipe.jitter = 120 * time.Millisecond })
	result := u.offerLoad(seconds*time.Second, load, true)
	require.GreaterOrEqual(t, result.getDeliveredShare(), 1.0)
	require.Less(t, float64(result.ipBytes)/(seconds*load), 1.25)
}
