package link

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// erasureDeadline is the time after which nothing may show that a frame has passed.
const erasureDeadline = 10 * time.Second

// getState returns everything that r holds, except its totals over all links.
func (r *testRouter) getState() Mesh {
	state := *r.Mesh
	state.config, state.counts, state.read, state.pool.metrics = Config{}, Counts{}, nil, nil
	state.output = transmitter{packet: state.output.packet}
	state.active, state.pool.slabs = state.active[:cap(state.active)], state.pool.slabs[:cap(state.pool.slabs)]
	return state
}

func TestStateDoesNotDependOnPastFrames(t *testing.T) {
	for start := time.Duration(0); start < timing.LinkRefreshInterval; start += 190 * time.Millisecond {
		var networks [2]*testNetwork
		for index, frameCount := range []int{0, 100} {
			n := newTestNetwork(t, 80*time.Millisecond, 80*time.Millisecond)
			n.run(timing.LinkRefreshInterval + start)
			n.relay.outputs[1].loss = 0.001 * float64(frameCount)
			for range frameCount {
				n.relay.Select(topology.Spine, testGroup, node.SelectAlternate)
				n.relay.send(n.spines[0], wire.ClassInvite, strings.Repeat("x", node.MaxSignalingPayload))
				n.spines[0].send(n.relay, wire.ClassInCall, "ringing")
			}
			n.run(testResolution)
			n.relay.outputs[1].loss = 0
			n.run(erasureDeadline)
			require.Len(t, n.relay.frames, frameCount)
			networks[index] = n
		}
		require.Equal(t, networks[0].relay.getState(), networks[1].relay.getState(), "start %v", start)
		require.Equal(t, networks[0].spines[0].getState(), networks[1].spines[0].getState(), "start %v", start)
	}
}

func TestNoHeldKeyOpensAnOldPacket(t *testing.T) {
	for name, getPaused := range map[string]func(*testNetwork) *testRouter{
		"working link":    func(*testNetwork) *testRouter { return &testRouter{} },
		"paused dialer":   func(n *testNetwork) *testRouter { return n.relay },
		"paused listener": func(n *testNetwork) *testRouter { return n.spines[0] },
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 10*time.Millisecond)
			relay, spine := n.relay, n.spines[0]
			require.True(t, relay.send(spine, wire.ClassInvite, "up") && spine.send(relay, wire.ClassInvite, "down"))
			n.run(testResolution)
			recorded := [][]byte{bytes.Clone(spine.inputs[relay.id].chunks[0].data), bytes.Clone(relay.inputs[spine.id].chunks[0].data)}
			countOpenings := func() (count int) {
				for _, r := range []*testRouter{relay, spine} {
					if r.isPaused || reflect.ValueOf(r.peers[0].session).IsZero() {
						continue
					}
					for _, packet := range recorded {
						for _, key := range []ratchet{r.peers[0].sendKey, r.peers[0].receiveKey} {
							key.epoch = packet[2]
							if _, _, isOpened := key.open(bytes.Clone(packet)); isOpened {
								count++
							}
						}
					}
				}
				return count
			}
			require.Equal(t, 4, countOpenings())
			n.run(100 * time.Millisecond)
			getPaused(n).isPaused = true
			n.run(erasureDeadline - 100*time.Millisecond)
			require.Zero(t, countOpenings())
		})
	}
}

func TestLinkOutlivesTheWrapOfItsEpoch(t *testing.T) {
	n := newTestNetwork(t, 0)
	for range 300 {
		n.relay.send(n.spines[0], wire.ClassInvite, "")
		n.run(timing.LinkRefreshInterval)
	}
	n.spines[0].send(n.relay, wire.ClassInCall, "")
	n.run(time.Second)
	require.Len(t, n.spines[0].frames, 300)
	require.Len(t, n.relay.frames, 1)
	require.Zero(t, n.spines[0].output.repairCounter.Get())
	require.Zero(t, n.relay.output.repairCounter.Get())
}

func TestOldPacketNeedsBothTheKeyAndTheNonceOfItsEpoch(t *testing.T) {
	var sender ratchet
	sender.initialize(&crypt.Key{}, "test")
	old, packet := sender, sender.seal(make([]byte, 100), 0, 0)
	sender.advanceTo(1)
	withOldKey, withOldNonce := old, old
	withOldKey.noncePrefix, withOldNonce.cipher = sender.noncePrefix, sender.cipher
	for receiver, expected := range map[*ratchet]bool{&old: true, &withOldKey: false, &withOldNonce: false} {
		_, _, isAuthentic := receiver.open(bytes.Clone(packet))
		require.Equal(t, expected, isAuthentic)
	}
}

func TestPacketsLeaveNoKeyOnTheHeap(t *testing.T) {
	var sender, receiver ratchet
	sender.initialize(&crypt.Key{}, "test")
	receiver.initialize(&crypt.Key{}, "test")
	packet := make([]byte, MaxPacketSize)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		if _, _, isAuthentic := receiver.open(sender.seal(packet[:100], 0, 1)); !isAuthentic {
			t.Fail()
		}
	}))
}

// A receiver forgets packet numbers after two epochs, or after maxReceivedRanges gaps.
func TestControlFramesArriveOnceAfterTheirPacketNumbersAreForgotten(t *testing.T) {
	n := newTestNetwork(t, 0)
	spine := n.spines[0]
	spine.outputs[n.relay.id].loss = 1
	for index, payload := range []string{"delivered", "lost", "early"} {
		n.relay.outputs[spine.id].loss = float64(index % 2)
		n.relay.send(spine, wire.ClassControl, payload)
		n.relay.send(spine, wire.ClassInvite, payload)
		n.run(2 * testResolution)
	}
	spine.peersByID[n.relay.id].received.forgetBefore(n.relay.peersByID[spine.id].nextNumber)
	spine.outputs[n.relay.id].loss = 0
	n.relay.send(spine, wire.ClassControl, "next")
	n.run(time.Second)

	var payloads [wire.ClassCount][]string
	for _, frame := range spine.frames {
		payloads[frame.Class] = append(payloads[frame.Class], string(frame.Payload))
	}
	require.Equal(t, []string{"delivered", "lost", "early", "next"}, payloads[wire.ClassControl])
	require.Equal(t, []string{"delivered", "early"}, payloads[wire.ClassInvite])
	require.Zero(t, spine.peersByID[n.relay.id].early.length)
}
