package link

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/propertytest"
)

func TestPacketVector(t *testing.T) {
	expected := header{
		flags: ^flagLeader, original: 0x01000002, time: 0x0102030405060708, echo: 0x1112131415161718, echoHold: 1000, boot: 0xb007, keys: handle.Generations{Oldest: 1, Active: 2, Newest: 9}, isReceiverBehind: true,
		delays:   delays{3 * time.Millisecond, 0, 100 * time.Millisecond},
		ack:      acknowledgment{time.Millisecond, [maxAckRanges]packetRange{{0x01000005, 0x01000007}, {0x01000000, 0x01000003}}, 2},
		baseTime: 0x21222324,
	}
	invite := fragment{class: wire.ClassInvite, isFirst: true, isLast: true}
	encoded := invite.append(expected.append(nil), 4500*time.Millisecond, []byte("hi"))
	require.Equal(t, "fd"+"01000002"+"0102030405060708"+"1112131415161718"+"000003e8"+"0000b007"+"01020901"+"001e000003e8"+
		"400a"+"010000070002"+"010000030003"+"21222324"+"7c009194"+"6869", hex.EncodeToString(encoded))
	var actual header
	_, isValid := actual.parse(encoded)
	require.True(t, isValid)
	require.Equal(t, expected, actual)
}

func TestFramesArriveOnceDespiteLossDuplicationAndReordering(t *testing.T) {
	propertytest.Check(t, func(property *rapid.T) {
		n := newTestNetwork(t, time.Duration(rapid.IntRange(0, 60).Draw(property, "delay"))*time.Millisecond)
		n.random = rand.New(rand.NewPCG(rapid.Uint64().Draw(property, "seed"), 0))
		spine := n.spines[0]
		for _, pipe := range []*testPipe{spine.inputs[n.relay.id], spine.outputs[n.relay.id]} {
			pipe.loss, pipe.duplication = 0.1, 0.1
			pipe.jitter = time.Duration(rapid.IntRange(0, 50).Draw(property, "jitter")) * time.Millisecond
		}
		var expected, actual [wire.ClassCount][]string
		for index, size := range rapid.SliceOfN(rapid.IntRange(0, 20_000), 1, 40).Draw(property, "sizes") {
			class := wire.Class(rapid.IntRange(0, 3).Draw(property, "class"))
			if class != wire.ClassControl {
				size = min(size, node.MaxSignalingPayload)
			}
			payload := strings.Repeat(string(rune('A'+index)), size)
			require.True(property, n.relay.send(spine, class, payload))
			expected[class] = append(expected[class], payload)
			n.run(time.Duration(rapid.IntRange(0, 300).Draw(property, "pause")) * time.Millisecond)
			n.runUntil(func() bool { return n.relay.GetPeer(spine.id).SendDelay == 0 }) // A saturated link drops frames.
		}
		n.run(timing.FrameLifetime)
		for _, frame := range spine.frames {
			actual[frame.Class] = append(actual[frame.Class], string(frame.Payload))
		}
		for class := wire.ClassControl + 1; class < wire.ClassCount; class++ {
			slices.Sort(expected[class])
			slices.Sort(actual[class])
		}
		require.Equal(property, expected, actual)
	})
}

func TestDeadlineIsEarlyByLittleMoreThanTheOneWayDelay(t *testing.T) {
	const delay = 40 * time.Millisecond
	n := newTestNetwork(t, delay)
	spine := n.spines[0]
	// A sample that is delayed by two seconds must not displace the better one.
	spine.outputs[n.relay.id].delay = 2 * time.Second
	spine.SetStatus(node.Status{})
	n.run(2100 * time.Millisecond)

	trueDeadline := spine.readClock().Add(time.Second)
	require.True(t, n.relay.Send(spine.id, wire.ClassInvite, n.relay.readClock().Add(time.Second), nil))
	n.runUntil(func() bool { return len(spine.frames) == 1 })
	earliness := trueDeadline.Sub(spine.frames[0].Deadline)
	require.GreaterOrEqual(t, earliness, delay)
	require.Less(t, earliness, delay+10*time.Millisecond)
}

func TestFrameExpiresInAPausedReceiversSocket(t *testing.T) {
	n := newTestNetwork(t, 0)
	spine := n.spines[0]
	spine.isPaused = true
	n.relay.send(spine, wire.ClassInvite, "stale")
	n.run(timing.FrameLifetime)
	spine.isPaused = false
	n.run(time.Second)
	require.Empty(t, spine.frames)
	require.Equal(t, 1, spine.getCount("link_expired"))
}

func TestReceiverClampsADeadline(t *testing.T) {
	n := newTestNetwork(t, 0)
	spine := n.spines[0]
	future := header{flags: flagFrames, baseTime: uint32(spine.readClock().Add(time.Hour) / 1e6)}
	n.relay.inject(spine, (&fragment{class: wire.ClassInvite, isFirst: true, isLast: true}).append(future.append(nil), 16*time.Second, nil))
	require.Equal(t, spine.readClock().Add(timing.MaxFrameLifetime), spine.frames[0].Deadline)
}

func TestBacklogIsBoundedPrioritizedAndMeasured(t *testing.T) {
	n := newTestNetwork(t, 0)
	spine, payload := n.spines[0], strings.Repeat("x", quotaBytes-frameHeaderSize)
	pipe := n.relay.outputs[spine.id]
	pipe.isCut = true
	n.relay.send(spine, wire.ClassControl, strings.Repeat("x", initialWindow))
	n.run(10 * time.Millisecond)

	for _, class := range []wire.Class{wire.ClassInvite, wire.ClassRegister, wire.ClassInCall} {
		for n.relay.send(spine, class, payload) {
		}
		require.Equal(t, 1, n.relay.getCount(classLimits[class].fullReason))
	}
	require.True(t, n.relay.send(spine, wire.ClassControl, payload))
	n.run(300 * time.Millisecond)
	require.Greater(t, n.relay.GetPeer(spine.id).SendDelay, 200*time.Millisecond)

	pipe.isCut = false
	n.run(10 * time.Millisecond)
	require.Equal(t, wire.ClassControl, spine.frames[1].Class)
	var counts [wire.ClassCount]int
	for _, frame := range spine.frames[2:642] {
		counts[frame.Class]++
	}
	require.InDeltaSlice(t, []int{0, 480, 80, 80}, counts[:], 4, "the receiver reorders within a round")
}

func TestAdmittedInviteOvertakesTheBacklogOfNewOnes(t *testing.T) {
	n := newTestNetwork(t, 0)
	spine := n.spines[0]
	pipe := n.relay.outputs[spine.id]
	pipe.isCut = true
	n.relay.send(spine, wire.ClassControl, strings.Repeat("x", initialWindow))
	n.run(10 * time.Millisecond)
	for n.relay.send(spine, wire.ClassInvite, "new") {
	}
	route := node.Route{Neighbor: spine.id, IsAdmitted: true}
	require.True(t, n.relay.Forward(route, wire.ClassInvite, n.relay.readClock().Add(timing.FrameLifetime), []byte("admitted")))
	n.run(300 * time.Millisecond)
	pipe.isCut = false
	n.run(10 * time.Millisecond)
	require.Equal(t, wire.ClassInvite, spine.frames[1].Class)
	require.Equal(t, "admitted", string(spine.frames[1].Payload))
}

func TestControlFramesContinueAfterOneExpiresHalfSent(t *testing.T) {
	n := newTestNetwork(t, 40*time.Millisecond)
	spine := n.spines[0]
	require.True(t, n.relay.Send(spine.id, wire.ClassControl, n.relay.readClock().Add(100*time.Millisecond), make([]byte, node.MaxPayload)))
	n.relay.send(spine, wire.ClassControl, "next")
	n.runUntil(func() bool { return len(spine.frames) > 0 })
	require.Equal(t, "next", string(spine.frames[0].Payload))
	require.Equal(t, 1, n.relay.getCount("link_expired"))
}

func TestSendRefusesWhatCannotBeDelivered(t *testing.T) {
	n := newTestNetwork(t, 0)
	spine := n.spines[0]
	require.False(t, n.relay.Send(spine.id, wire.ClassInvite, n.relay.now, nil))
	require.False(t, n.relay.Send(spine.id, wire.ClassControl, clock.Never, make([]byte, node.MaxPayload+1)))
	require.False(t, n.relay.Send(spine.id, wire.ClassInvite, clock.Never, make([]byte, node.MaxSignalingPayload+1)))
	require.False(t, n.relay.Send(99, wire.ClassInvite, clock.Never, nil))
	require.True(t, n.relay.Send(spine.id, wire.ClassControl, clock.Never, make([]byte, node.MaxPayload)))
	n.relay.Disconnect(spine.id)
	require.False(t, n.relay.send(spine, wire.ClassInvite, ""))
	require.Equal(t, 3, n.relay.getCount("link_disconnected"))
	require.Equal(t, node.Peer{}, n.relay.GetPeer(spine.id))
}

func TestSetViewClosesOnlyRemovedAndRegroupedNeighbors(t *testing.T) {
	n := newTestNetwork(t, 0, 0, 0)
	n.relay.Mesh.SetView(&topology.View{Neighbors: []topology.Router{
		{ID: 1, Level: topology.Spine, Group: testGroup, Address: "moved"}, {ID: 2, Level: topology.Spine, Group: testGroup + 1},
	}})
	require.Equal(t, []topology.RouterID{2, 3}, n.relay.closed)
	require.True(t, n.relay.GetPeer(1).Healthy)
	require.False(t, n.relay.Connect(3, &Session{}))
}

func FuzzReceive(f *testing.F) {
	valid := (&header{flags: flagAck | flagDelays | flagFrames, ack: acknowledgment{rangeCount: 2}, baseTime: 3_601_000}).append(nil)
	f.Add((&fragment{class: wire.ClassInCall, isFirst: true, isLast: true}).append(slices.Clip(valid), time.Second, []byte("hi")), valid)
	f.Add((&fragment{isLast: true, sequence: 1}).append(slices.Clip(valid), time.Second, valid), (&fragment{isFirst: true}).append(slices.Clip(valid), time.Second, valid))
	f.Add((&header{flags: flagClock | flagRepair | flagProbe, echo: 1}).append(nil), []byte{0xff})
	f.Fuzz(func(t *testing.T, data, moreData []byte) {
		n := newTestNetwork(t, 0)
		spine, relayID := n.spines[0], n.relay.id
		require.False(t, spine.Receive(relayID, slices.Clone(data), 0))
		require.Empty(t, spine.closed, "a forged datagram must not close the link")
		n.relay.inject(spine, data)
		n.relay.inject(spine, moreData)
		require.Equal(t, spine.GetPeer(relayID).Connected, len(spine.closed) == 0)
		spine.Send(relayID, wire.ClassInCall, clock.Never, data)
		_, _ = spine.Step(spine)
		for _, frame := range spine.frames {
			require.Less(t, frame.Class, wire.ClassCount)
			require.Greater(t, frame.Deadline, spine.readClock())
			require.LessOrEqual(t, frame.Deadline, spine.readClock().Add(timing.MaxFrameLifetime))
		}
	})
}
