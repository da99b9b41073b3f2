package link

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

const megabit = 1_000_000 / 8

// siteDelays holds the one-way delays from a region to three sites.
var siteDelays = []time.Duration{80 * time.Millisecond, 88 * time.Millisecond, 120 * time.Millisecond}

// testUplink is a region's links, which share one bottleneck in each direction.
type testUplink struct {
	*testNetwork
	upward, downward *testBottleneck
	flows            []*renoFlow
	// outage is how long every packet is lost, once in 5 s.
	outage time.Duration
	// frameSizes holds the sizes that frames have, each with the same probability.
	frameSizes []int
}

// uplinkResult describes the upward frames that were offered in one period.
type uplinkResult struct {
	// latencies is sorted, and excludes the one-way delay.
	latencies                           []time.Duration
	offeredCount, payloadBytes, ipBytes int
	// backlogTime is how long a link, on average, had frames that had waited for over 20 ms.
	backlogTime time.Duration
}

func newTestUplink(t *testing.T, linkCount, bytesPerSecond int) *testUplink {
	t.Helper()
	u := &testUplink{
		testNetwork: newTestNetwork(t, slices.Repeat(siteDelays, linkCount)[:linkCount]...),
		upward:      &testBottleneck{bytesPerSecond: bytesPerSecond, maxDelay: 200 * time.Millisecond},
		downward:    &testBottleneck{bytesPerSecond: bytesPerSecond, maxDelay: 200 * time.Millisecond},
		frameSizes:  []int{250, 250, 600, 1250},
	}
	for _, spine := range u.spines {
		u.relay.outputs[spine.id].bottleneck, u.relay.inputs[spine.id].bottleneck = u.upward, u.downward
	}
	u.updatePipes(func(pipe *testPipe) { pipe.loss = 0.003 })
	return u
}

func (u *testUplink) updatePipes(update func(*testPipe)) {
	for _, spine := range u.spines {
		update(u.relay.outputs[spine.id])
		update(u.relay.inputs[spine.id])
	}
}

// startDownloads also removes the random loss, with which Reno could not fill the bottleneck.
func (u *testUplink) startDownloads(flowCount int) {
	u.updatePipes(func(pipe *testPipe) { pipe.loss = 0 })
	for range flowCount {
		u.flows = append(u.flows, &renoFlow{bottleneck: u.upward, roundTrip: 2 * siteDelays[0], window: 10})
	}
}

// offerLoad offers bytesPerSecond of payload for duration. It then waits for the last frames if isFinal is set.
func (u *testUplink) offerLoad(duration time.Duration, bytesPerSecond int, isFinal bool) (result uplinkResult) {
	start, payload, sizeSum := u.elapsed, make([]byte, node.MaxSignalingPayload), 0
	for _, size := range u.frameSizes {
		sizeSum += size
	}
	framesPerStep := float64(bytesPerSecond*len(u.frameSizes)) / float64(sizeSum) * testResolution.Seconds()
	u.updatePipes(func(pipe *testPipe) { pipe.byteCount = 0 })
	if isFinal {
		duration += 2 * time.Second
	}
	u.runEach(duration, func() {
		if u.outage > 0 {
			u.applyOutage(u.elapsed - start)
		}
		for _, flow := range u.flows {
			flow.runStep(u.elapsed)
		}
		binary.BigEndian.PutUint64(payload, uint64(u.elapsed))
		for range int(framesPerStep + u.random.Float64()) {
			if !isFinal || u.elapsed < start+duration-2*time.Second {
				size := u.frameSizes[u.random.IntN(len(u.frameSizes))]
				u.relay.Send(u.spines[u.random.IntN(len(u.spines))].id, wire.ClassInvite, clock.Never, payload[:size])
				result.offeredCount++
			}
		}
		u.collectFrames(start, &result)
	})
	u.updatePipes(func(pipe *testPipe) { result.ipBytes += pipe.byteCount })
	slices.Sort(result.latencies)
	return result
}

func (u *testUplink) applyOutage(elapsed time.Duration) {
	switch elapsed % (5 * time.Second) {
	case 0:
		u.updatePipes(func(pipe *testPipe) { pipe.loss = 1 })
	case u.outage:
		u.updatePipes(func(pipe *testPipe) { pipe.loss = 0.003 })
	}
}

func (u *testUplink) collectFrames(start time.Duration, result *uplinkResult) {
	for _, spine := range u.spines {
		for _, frame := range spine.frames {
			result.payloadBytes += len(frame.Payload)
			if sendTime := time.Duration(binary.BigEndian.Uint64(frame.Payload)); sendTime >= start {
				result.latencies = append(result.latencies, u.elapsed-sendTime-u.relay.outputs[spine.id].delay)
			}
		}
		spine.frames = nil
		if u.relay.GetPeer(spine.id).SendDelay > 20*time.Millisecond {
			result.backlogTime += testResolution / time.Duration(len(u.spines))
		}
	}
}

func (r *uplinkResult) getLatency(perMille int) time.Duration {
	return r.latencies[(len(r.latencies)-1)*perMille/1000]
}

func (r *uplinkResult) getDeliveredShare() float64 {
	return float64(len(r.latencies)) / float64(r.offeredCount)
}

func TestSpareCapacityIsKeptOnAChangingPath(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*testUplink)
		// maxLatency bounds the 99.9th percentile beyond the one-way delay.
		maxLatency time.Duration
		// maxOverhead bounds the IP bytes of both directions per byte of payload.
		maxOverhead float64
	}{
		"steady":       {func(*testUplink) {}, 400 * time.Millisecond, 1.15},
		"longer route": {func(u *testUplink) { u.updatePipes(func(pipe *testPipe) { pipe.delay *= 2 }) }, 750 * time.Millisecond, 1.15},
		// The slow start of the downloads loses half of all packets for a second.
		"downloads": {func(u *testUplink) { u.startDownloads(4) }, 1600 * time.Millisecond, 1.25},
		"reordering": {
			func(u *testUplink) { u.updatePipes(func(pipe *testPipe) { pipe.jitter = 30 * time.Millisecond }) }, 500 * time.Millisecond, 1.2,
		},
		"5% loss":  {func(u *testUplink) { u.updatePipes(func(pipe *testPipe) { pipe.loss = 0.05 }) }, 600 * time.Millisecond, 1.3},
		"20% loss": {func(u *testUplink) { u.updatePipes(func(pipe *testPipe) { pipe.loss = 0.2 }) }, 1200 * time.Millisecond, 1.8},
		"policer":  {func(u *testUplink) { u.upward.policerBytes, u.downward.policerBytes = 16_000, 16_000 }, 400 * time.Millisecond, 1.15},
		"outages":  {func(u *testUplink) { u.outage = 300 * time.Millisecond }, 750 * time.Millisecond, 1.35},
	} {
		for loadName, load := range map[string]int{"5 Mbit/s": 5 * megabit, "15 Mbit/s": 15 * megabit} {
			t.Run(name+" at "+loadName, func(t *testing.T) {
				t.Parallel()
				u := newTestUplink(t, 6, 50*megabit)
				u.offerLoad(4*time.Second, load, false)
				test.change(u)
				result := u.offerLoad(12*time.Second, load, true)
				overhead := float64(result.ipBytes) / float64(load*12)
				t.Logf("delivered %.4f, p50 %v, p99 %v, p99.9 %v, backlog for %v, overhead %.3f", result.getDeliveredShare(),
					result.getLatency(500), result.getLatency(990), result.getLatency(999), result.backlogTime, overhead)
				require.GreaterOrEqual(t, result.getDeliveredShare(), 1.0)
				require.Less(t, result.backlogTime, 100*time.Millisecond)
				require.Less(t, result.getLatency(999), test.maxLatency)
				require.Less(t, overhead, test.maxOverhead)
			})
		}
	}
}

func TestThinUplinkStaysFullWithAShortQueue(t *testing.T) {
	for name, test := range map[string]struct {
		linkCount, capacity int
		change              func(*testUplink)
		minGoodput          float64
		// maxLatency bounds the 90th percentile beyond the one-way delay. It includes 110 ms in the link's own queue.
		maxLatency time.Duration
	}{
		"20 Mbit/s":     {18, 20 * megabit, func(*testUplink) {}, 0.85, 220 * time.Millisecond},
		"3.5 Mbit/s":    {18, 7 * megabit / 2, func(*testUplink) {}, 0.85, 220 * time.Millisecond},
		"buffer of 2 s": {6, 5 * megabit, func(u *testUplink) { u.upward.maxDelay = 2 * time.Second }, 0.85, 220 * time.Millisecond},
		"policer":       {6, 10 * megabit, func(u *testUplink) { u.upward.policerBytes = 16_000 }, 0.8, 220 * time.Millisecond},
		"5% loss": {
			6, 10 * megabit, func(u *testUplink) { u.updatePipes(func(pipe *testPipe) { pipe.loss = 0.05 }) }, 0.75, 220 * time.Millisecond,
		},
		"reordering": {
			6, 10 * megabit, func(u *testUplink) { u.updatePipes(func(pipe *testPipe) { pipe.jitter = 30 * time.Millisecond }) }, 0.8, 220 * time.Millisecond,
		},
		"longer route": {
			6, 10 * megabit, func(u *testUplink) {
				u.offerLoad(10*time.Second, 20*megabit, false)
				u.updatePipes(func(pipe *testPipe) { pipe.delay *= 2 })
			}, 0.8, 220 * time.Millisecond,
		},
		"after a download": {
			6, 10 * megabit, func(u *testUplink) {
				u.startDownloads(2)
				u.offerLoad(20*time.Second, 20*megabit, false)
				u.flows = nil
			}, 0.85, 220 * time.Millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newTestUplink(t, test.linkCount, test.capacity)
			test.change(u)
			u.offerLoad(15*time.Second, 2*test.capacity, false)
			u.upward.dropCount = 0
			result := u.offerLoad(15*time.Second, 2*test.capacity, false)
			goodput := float64(result.payloadBytes) / float64(15*test.capacity)
			t.Logf("goodput %.2f, %d drops, p50 %v, p90 %v, p99 %v", goodput, u.upward.dropCount,
				result.getLatency(500), result.getLatency(900), result.getLatency(990))
			require.Greater(t, goodput, test.minGoodput)
			require.Less(t, result.getLatency(900), test.maxLatency)
		})
	}
}

// Heavy loss must not keep ending the limit of a path that is full.
func TestFullLossyUplinkKeepsItsLimit(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	// The goodput of one seed has a standard deviation of 0.03. minGoodput bounds the mean, and no seed may be maxShortfall below it.
	const seedCount, maxShortfall = 24, 0.09
	const capacity, duration = 10 * megabit, 60 * time.Second
	for name, test := range map[string]struct {
		policerBytes     int
		loss, minGoodput float64
	}{
		"queue with 12% loss":   {0, 0.12, 0.65},
		"queue with 20% loss":   {0, 0.2, 0.5},
		"policer with 12% loss": {16_000, 0.12, 0.55},
		"policer with 20% loss": {16_000, 0.2, 0.45},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meanGoodput := 0.0
			for seed := range uint64(seedCount) {
				u := newTestUplink(t, 6, capacity)
				u.random = rand.New(rand.NewPCG(seed, 0))
				u.upward.policerBytes = test.policerBytes
				u.updatePipes(func(pipe *testPipe) { pipe.loss = test.loss })
				u.offerLoad(15*time.Second, 2*capacity, false)
				goodput := float64(u.offerLoad(duration, 2*capacity, false).payloadBytes) / capacity / duration.Seconds()
				require.Greater(t, goodput, test.minGoodput-maxShortfall, "seed %d", seed)
				meanGoodput += goodput / seedCount
			}
			t.Logf("mean goodput %.2f", meanGoodput)
			require.Greater(t, meanGoodput, test.minGoodput)
		})
	}
}

func TestSaturatedLinksAndTCPFlowsGetFairShares(t *testing.T) {
	for name, test := range map[string]struct {
		linkCount, flowCount, capacity int
		bufferDelay                    time.Duration
	}{
		"one each":               {1, 1, 5 * megabit, 200 * time.Millisecond},
		"one each, short buffer": {1, 1, 5 * megabit, 40 * time.Millisecond},
		"one link, four flows":   {1, 4, 10 * megabit, 200 * time.Millisecond},
		"six links, one flow":    {6, 1, 10 * megabit, 200 * time.Millisecond},
		"six links, four flows":  {6, 4, 20 * megabit, 200 * time.Millisecond},
		"thin uplink":            {18, 1, 7 * megabit / 2, 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const seconds = 60
			u := newTestUplink(t, test.linkCount, test.capacity)
			u.upward.maxDelay = test.bufferDelay
			u.startDownloads(test.flowCount)
			u.offerLoad(20*time.Second, test.capacity*3/2, false)
			for _, flow := range u.flows {
				flow.deliveredBytes = 0
			}
			result, flowBytes := u.offerLoad(seconds*time.Second, test.capacity*3/2, false), 0
			for _, flow := range u.flows {
				flowBytes += flow.deliveredBytes
			}
			equalShare := float64(seconds*test.capacity) / float64(test.linkCount+test.flowCount)
			linkShare, flowShare := float64(result.payloadBytes/test.linkCount)/equalShare, float64(flowBytes/test.flowCount)/equalShare
			t.Logf("of an equal share, a link gets %.2f and a TCP flow %.2f", linkShare, flowShare)
			require.Greater(t, flowShare, 0.6)
			require.Greater(t, linkShare, 0.3)
		})
	}
}
