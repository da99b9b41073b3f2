package link

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

const testFrameSize = 300

// runLoad offers each spine rates[class] frames per second, and returns the sorted latencies of those
// that arrive meanwhile.
func (n *testNetwork) runLoad(duration time.Duration, rates [wire.ClassCount]float64) (latencies [wire.ClassCount][]time.Duration) {
	payload := make([]byte, testFrameSize)
	n.runEach(duration, func() {
		binary.BigEndian.PutUint64(payload, uint64(n.elapsed))
		for _, spine := range n.spines {
			for class, rate := range rates {
				for range int(rate*testResolution.Seconds() + n.random.Float64()) {
					n.relay.Send(spine.id, wire.Class(class), clock.Never, payload)
				}
			}
			for _, frame := range spine.frames {
				latencies[frame.Class] = append(latencies[frame.Class], n.elapsed-time.Duration(binary.BigEndian.Uint64(frame.Payload)))
			}
			spine.frames = nil
		}
	})
	for class := range latencies {
		slices.Sort(latencies[class])
	}
	return latencies
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)-1)*percent/100]
}

func TestRandomLossNeitherSetsTheRateNorDelaysOtherFrames(t *testing.T) {
	const delay, rate = 80 * time.Millisecond, 8000 // 20 Mbit/s, where loss-based TCP carries 1.
	n := newTestNetwork(t, delay)
	n.relay.outputs[1].loss, n.relay.inputs[1].loss = 0.01, 0.01
	rates := [wire.ClassCount]float64{wire.ClassInvite: rate}
	n.runLoad(2*time.Second, rates)
	latencies := n.runLoad(8*time.Second, rates)[wire.ClassInvite]
	require.InEpsilon(t, 8*rate, len(latencies), 0.002)
	require.LessOrEqual(t, getPercentile(latencies, 98), delay+timing.LinkFlushPeriod+testResolution)
}

func TestLoneFrameIsRepairedInOneTimeout(t *testing.T) {
	const delay = 80 * time.Millisecond
	n := newTestNetwork(t, delay)
	n.relay.outputs[1].loss = 1
	n.relay.send(n.spines[0], wire.ClassInvite, "")
	n.run(2 * timing.LinkFlushPeriod)
	n.relay.outputs[1].loss = 0
	require.LessOrEqual(t, n.runUntil(func() bool { return len(n.spines[0].frames) == 1 }), 3*delay+80*time.Millisecond)
	n.run(time.Second)
	require.Zero(t, n.relay.getCount("link_suspected"))
}

func TestSharedBottleneckStaysFullOfTimelyWork(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	for name, test := range map[string]struct {
		bufferDelay, maxLatency time.Duration
		minGoodput              float64
	}{
		// Three test frames fill a packet, so 0.92 would be a bottleneck that is never idle.
		"buffer of one round trip":       {200 * time.Millisecond, 300 * time.Millisecond, 0.89},
		"buffer of a tenth of that size": {20 * time.Millisecond, 500 * time.Millisecond, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			bottleneck := &testBottleneck{bytesPerSecond: 2_500_000, maxDelay: test.bufferDelay}
			n := newTestNetwork(t, slices.Repeat([]time.Duration{80 * time.Millisecond, 88 * time.Millisecond, 120 * time.Millisecond}, 6)...)
			for _, pipe := range n.relay.outputs {
				pipe.bottleneck, pipe.loss = bottleneck, 0.003
			}
			// Each link's share is about 430 frames per second.
			const seconds = 10
			rates := [wire.ClassCount]float64{wire.ClassInCall: 150, wire.ClassRegister: 300, wire.ClassInvite: 400}
			n.runLoad(30*time.Second, rates) // Long enough for a wrong base round trip to show.
			bottleneck.dropCount = 0
			latencies := n.runLoad(seconds*time.Second, rates)
			inCall, registrations, invites := latencies[wire.ClassInCall], latencies[wire.ClassRegister], latencies[wire.ClassInvite]
			goodput := float64((len(inCall)+len(registrations)+len(invites))*testFrameSize) / float64(seconds*bottleneck.bytesPerSecond)
			// The delays follow the rate's sawtooth, so one reading shows little.
			const sampleCount = 400
			var relayView, spineView node.Peer
			var bottleneckDelay time.Duration
			for range sampleCount {
				n.runLoad(50*time.Millisecond, rates)
				sample := n.relay.GetPeer(1)
				relayView.SendDelay += sample.SendDelay / sampleCount
				relayView.PathDelay += sample.PathDelay / sampleCount
				bottleneckDelay += max(0, bottleneck.idleTime-n.elapsed) / sampleCount
				relayView.QueueDelay += sample.QueueDelay
				spineView.ReceiveDelay += n.spines[0].GetPeer(n.relay.id).ReceiveDelay / sampleCount
			}
			t.Logf("goodput %.2f, %d drops, p90 of in-call frames %v and of invites %v, path delay %v of %v",
				goodput, bottleneck.dropCount, getPercentile(inCall, 90), getPercentile(invites, 90), relayView.PathDelay, bottleneckDelay)
			require.Greater(t, goodput, test.minGoodput)
			require.InEpsilon(t, seconds*150*len(n.spines), len(inCall), 0.03)
			require.GreaterOrEqual(t, len(registrations), len(invites)*98/100)
			require.Less(t, getPercentile(inCall, 90), test.maxLatency)
			require.Less(t, getPercentile(invites, 90), test.maxLatency)
			require.Greater(t, min(relayView.SendDelay, spineView.ReceiveDelay), timing.LinkMaxInviteWait)
			require.GreaterOrEqual(t, relayView.PathDelay, bottleneckDelay)
			require.Less(t, relayView.PathDelay, bottleneckDelay+negligibleDelay)
			require.Zero(t, relayView.QueueDelay)

			n.runLoad(3*time.Second, [wire.ClassCount]float64{wire.ClassInvite: 20})
			require.Zero(t, n.relay.GetPeer(1).SendDelay+n.spines[0].GetPeer(n.relay.id).ReceiveDelay)
			require.Less(t, n.relay.GetPeer(1).PathDelay, negligibleDelay)
		})
	}
}

func TestPathDelayLastsUntilTheQueueCountsAsStanding(t *testing.T) {
	const queueDelay = 100 * time.Millisecond
	bottleneck := &testBottleneck{bytesPerSecond: 2_500_000, maxDelay: 2 * queueDelay}
	n := newTestNetwork(t, 80*time.Millisecond)
	n.relay.outputs[1].bottleneck = bottleneck
	rates := [wire.ClassCount]float64{wire.ClassInvite: 100}
	runWithQueue := func(duration time.Duration) node.Peer {
		for range duration / (10 * time.Millisecond) {
			bottleneck.idleTime = max(bottleneck.idleTime, n.elapsed+queueDelay)
			n.runLoad(10*time.Millisecond, rates)
		}
		return n.relay.GetPeer(1)
	}
	n.runLoad(5*time.Second, rates)
	peer := runWithQueue(timing.StandingQueueTime - time.Second)
	require.InEpsilon(t, queueDelay, peer.PathDelay, 0.15)
	require.False(t, peer.HasStandingQueue)
	peer = runWithQueue(timing.LinkRefreshInterval + 2*time.Second)
	require.Less(t, peer.PathDelay, timing.UplinkAdmissionTarget)
	require.True(t, peer.HasStandingQueue)
	n.runLoad(timing.StandingQueueMemory, rates)
	require.False(t, n.relay.GetPeer(1).HasStandingQueue)
}

func TestPathDelayReportsAStandingQueue(t *testing.T) {
	const queueDelay = 100 * time.Millisecond
	bottleneck := &testBottleneck{bytesPerSecond: 2_500_000, maxDelay: 2 * queueDelay}
	n := newTestNetwork(t, 80*time.Millisecond)
	n.relay.outputs[1].bottleneck = bottleneck
	rates := [wire.ClassCount]float64{wire.ClassInvite: 400}
	n.runLoad(5*time.Second, rates)
	for range 100 {
		bottleneck.idleTime = max(bottleneck.idleTime, n.elapsed+queueDelay) // Another flow keeps the queue this long.
		n.runLoad(10*time.Millisecond, rates)
	}
	require.InEpsilon(t, queueDelay, n.relay.GetPeer(1).PathDelay, 0.15)
}

func TestRateRecoversOnALongerRoute(t *testing.T) {
	n := newTestNetwork(t, 20*time.Millisecond)
	rates := [wire.ClassCount]float64{wire.ClassInvite: 1000}
	n.runLoad(2*time.Second, rates)
	n.relay.outputs[1].delay, n.relay.inputs[1].delay = 80*time.Millisecond, 80*time.Millisecond
	n.runLoad(10*time.Second, rates)
	require.InEpsilon(t, 3000, len(n.runLoad(3*time.Second, rates)[wire.ClassInvite]), 0.01)
	require.Less(t, n.relay.GetPeer(1).PathDelay, timing.LinkJitterAllowance)
}

func TestOverheadOfALongLink(t *testing.T) {
	for rate, limit := range map[float64]int{10: 130, 100: 65, 1000: 28} {
		n := newTestNetwork(t, 80*time.Millisecond)
		up, down := n.relay.outputs[1], n.relay.inputs[1]
		up.byteCount, down.byteCount = 0, 0
		n.runLoad(20*time.Second, [wire.ClassCount]float64{wire.ClassInvite: rate})
		overhead := (up.byteCount+down.byteCount)/int(n.relay.GetCounts().Sent[wire.ClassInvite]) - testFrameSize
		t.Logf("%v frames/s in one direction: %d bytes of IP, UDP, link headers and acknowledgments per frame", rate, overhead)
		require.LessOrEqual(t, overhead, limit)
	}
}

func TestBriefDelayOnAShortLinkIsNoCongestion(t *testing.T) {
	n := newTestNetwork(t, 0)
	rates := [wire.ClassCount]float64{wire.ClassInvite: 5000}
	for range 10 {
		// The sender loses its CPU between reading its clock and writing to the socket.
		n.relay.outputs[1].bottleneck = &testBottleneck{bytesPerSecond: 1e9, maxDelay: time.Second, idleTime: n.elapsed + 30*time.Millisecond}
		n.runLoad(10*time.Millisecond, rates)
		n.run(25 * time.Millisecond)
		n.runLoad(170*time.Millisecond, rates)
		require.False(t, n.relay.peers[0].congestion.isCongested())
	}
}
