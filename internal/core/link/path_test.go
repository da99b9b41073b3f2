package link

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// minimumMTUPayload is what an MTU of 1,280 bytes leaves after the IPv6 and UDP headers.
const minimumMTUPayload = 1280 - 40 - 8

func (n *testNetwork) reconnect(spine *testRouter) {
	require.True(n.t, n.relay.Connect(spine.id, &Session{}) && spine.Connect(n.relay.id, &Session{}))
	n.relay.outputs[spine.id].chunks, n.relay.inputs[spine.id].chunks = nil, nil
}

func TestEveryFrameSizeCrossesTheMinimumMTU(t *testing.T) {
	n := newTestNetwork(t, 80*time.Millisecond)
	spine := n.spines[0]
	for _, pipe := range []*testPipe{n.relay.outputs[spine.id], n.relay.inputs[spine.id]} {
		pipe.maxSize, pipe.loss, pipe.jitter = minimumMTUPayload, 0.05, 20*time.Millisecond
	}
	n.reconnect(spine)
	n.runUntil(func() bool { return n.relay.GetPeer(spine.id).Connected })
	var expected, actual []string
	for size := range node.MaxSignalingPayload + 1 {
		expected = append(expected, strings.Repeat("0123456", size)[:size])
		require.True(t, n.relay.send(spine, wire.ClassRegister, expected[size]))
		spine.send(n.relay, wire.ClassInCall, "to be acknowledged")
		n.run(time.Duration(size%8) * time.Millisecond)
	}
	expected = append(expected, strings.Repeat("control", 10_000))
	require.True(t, n.relay.send(spine, wire.ClassControl, expected[len(expected)-1]))
	n.run(timing.FrameLifetime)
	for _, frame := range spine.frames {
		actual = append(actual, string(frame.Payload))
	}
	require.ElementsMatch(t, expected, actual)
	require.False(t, n.relay.GetPeer(spine.id).IsTooNarrow)
}

func TestPhonesLongestFrameTakesOnePacket(t *testing.T) {
	n := newTestNetwork(t, 80*time.Millisecond)
	spine, pipe := n.spines[0], n.relay.outputs[1]
	frame := wire.Up{Route: make([]byte, handle.RelaySize), Payload: make([]byte, wire.MaxPayloadSize)}
	pipe.packetCount = 0
	require.True(t, n.relay.Send(spine.id, wire.ClassInvite, clock.Never, frame.Append(nil, topology.Relay)))
	n.runUntil(func() bool { return len(spine.frames) == 1 })
	require.Equal(t, 1, pipe.packetCount)
}

func TestNarrowPathIsReportedUntilItWidens(t *testing.T) {
	for name, useLink := range map[string]func(*testNetwork){
		"new link": func(n *testNetwork) { n.reconnect(n.spines[0]) },
		"link with a long frame": func(n *testNetwork) {
			n.relay.send(n.spines[0], wire.ClassInvite, strings.Repeat("x", node.MaxSignalingPayload))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 20*time.Millisecond)
			spine := n.spines[0]
			n.relay.outputs[spine.id].maxSize = 1000
			useLink(n)
			require.Less(t, n.runUntil(func() bool { return n.relay.GetPeer(spine.id).IsTooNarrow }), 2*time.Second)
			n.runEach(20*time.Second, func() { require.True(t, n.relay.GetPeer(spine.id).IsTooNarrow) })
			require.False(t, spine.GetPeer(n.relay.id).IsTooNarrow, "the other direction is wide enough")
			require.True(t, n.relay.send(spine, wire.ClassInvite, "short"))
			n.runUntil(func() bool { return len(spine.frames) == 1 })

			n.relay.outputs[spine.id].maxSize = minimumMTUPayload
			require.Less(t, n.runUntil(func() bool { return !n.relay.GetPeer(spine.id).IsTooNarrow }), timing.LinkRefreshInterval+time.Second)
		})
	}
}

func TestIdleLinkFindsThatItsPathHasBecomeNarrow(t *testing.T) {
	n := newTestNetwork(t, 20*time.Millisecond)
	spine := n.spines[0]
	n.relay.outputs[spine.id].maxSize, spine.outputs[n.relay.id].maxSize = 1000, 1000
	n.run(timing.LinkSizeProbeInterval + timing.LinkRefreshInterval)
	require.True(t, n.relay.GetPeer(spine.id).IsTooNarrow)
	require.True(t, spine.GetPeer(n.relay.id).IsTooNarrow)
}

func TestLossRateCountsOnlyLossesTowardTheNeighbor(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(upward, downward *testPipe)
		expected float64
	}{
		"loss":                 {func(upward, _ *testPipe) { upward.loss = 0.2 }, 0.2},
		"lost acknowledgments": {func(_, downward *testPipe) { downward.loss = 0.2 }, 0},
		"reordering":           {func(upward, _ *testPipe) { upward.jitter = 60 * time.Millisecond }, 0},
	} {
		for trafficName, sendTraffic := range map[string]func(*testNetwork){
			"frames": func(n *testNetwork) { n.relay.send(n.spines[0], wire.ClassInvite, "") },
			"probes": func(n *testNetwork) { n.relay.sendProbe(n.relay.peers[0]) },
		} {
			t.Run(name+" of "+trafficName, func(t *testing.T) {
				const sampleCount = 1000
				n, mean := newTestNetwork(t, 80*time.Millisecond), 0.0
				test.change(n.relay.outputs[1], n.relay.inputs[1])
				for range sampleCount {
					sendTraffic(n)
					n.run(20 * time.Millisecond)
					mean += n.relay.GetPeer(1).LossRate / sampleCount
					require.False(t, n.relay.GetPeer(1).IsTooNarrow)
				}
				require.InDelta(t, test.expected, mean, 0.015+test.expected/5)
			})
		}
	}
}

func TestPartOfAFrameIsErasedIfTheOtherPartNeverArrives(t *testing.T) {
	n := newTestNetwork(t, 0)
	spine := n.spines[0]
	n.relay.outputs[spine.id].maxSize = 1000
	n.relay.send(spine, wire.ClassInvite, strings.Repeat("x", node.MaxSignalingPayload))
	n.runUntil(func() bool { return spine.peers[0].unpaired.length == 1 })
	require.Less(t, n.runUntil(func() bool { return spine.peers[0].unpaired.length == 0 }), erasureDeadline)
	require.Empty(t, spine.frames)
}

func TestUnknownOptionalFieldIsSkipped(t *testing.T) {
	n := newTestNetwork(t, 0)
	spine := n.spines[0]
	h := header{flags: flagFrames, baseTime: uint32(spine.readClock() / 1e6)}
	invite := fragment{class: wire.ClassInvite, isFirst: true, isLast: true}
	n.relay.inject(spine, invite.append(append(h.append(nil), 0xff, 2, 0xff, 0, 0x80, 0), time.Second, []byte("hi")))
	require.Equal(t, "hi", string(spine.frames[0].Payload))
	n.relay.inject(spine, append(h.append(nil), 0x80, 3, 0))
	require.Equal(t, CauseMalformed, spine.closeCause)
}

func TestLinkWithJitterSoonConfirmsTheClockForANewLink(t *testing.T) {
	n := newTestNetwork(t, 10*time.Millisecond, 10*time.Millisecond)
	old, renewed := n.relay.peers[0], n.relay.peers[1]
	n.relay.outputs[1].jitter = 3 * clock.ConfirmationTolerance
	n.spines[1].SetStatus(node.Status{Ready: true, Leader: true}) // Frames cannot do without the link to a leader.
	for range 20 {
		n.reconnect(n.spines[1])
		require.Less(t, n.runUntil(func() bool { return renewed.isConfirmedBy(old) }), time.Second)
		n.run(time.Second)
	}
}
