package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

func TestEveryPolicyAvoidsADegradedPathUntilItRecovers(t *testing.T) {
	for name, degrade := range map[string]func(*testPipe){
		"loss":       func(pipe *testPipe) { pipe.loss = 0.2 },
		"long route": func(pipe *testPipe) { pipe.delay += 400 * time.Millisecond },
	} {
		for _, policy := range []node.Policy{node.SelectUniform, node.SelectNearest, node.SelectAlternate} {
			n := newTestNetwork(t, 80*time.Millisecond, 88*time.Millisecond, 120*time.Millisecond)
			pipe := n.relay.outputs[1]
			original := *pipe
			degrade(pipe)
			countSelections(n, policy)
			counts, _ := countSelections(n, policy)
			require.Less(t, counts[1], 600, "%s under policy %d", name, policy)

			pipe.loss, pipe.delay = original.loss, original.delay
			countSelections(n, policy)
			counts, _ = countSelections(n, policy)
			require.Greater(t, counts[1], 2500, "%s under policy %d, after the recovery", name, policy)
		}
	}
}

func TestNarrowPathIsAvoided(t *testing.T) {
	n := newTestNetwork(t, 0, 0)
	n.relay.outputs[1].maxSize = 1000
	n.relay.Send(1, wire.ClassInvite, clock.Never, make([]byte, node.MaxSignalingPayload))
	n.runUntil(func() bool { return n.relay.GetPeer(1).IsTooNarrow })
	counts, _ := countSelections(n, node.SelectUniform)
	require.Zero(t, counts[1])
}

func TestSiblingFramesSkipUnknownOptions(t *testing.T) {
	spine, sibling := newSpineWithSibling(t)
	relayGroup := node.NewGroupDestination(topology.Relay, testGroup)
	costs := codectest.PrependOptions(codec.Append([]byte{costTableMarker}, (&costEntry{relayGroup, time.Second, time.Second}).transcode))
	require.True(t, spine.handleSiblingFrame(sibling, &node.Frame{Class: wire.ClassControl, Payload: costs}))
	require.Zero(t, testing.AllocsPerRun(5, func() { sibling.receivedCosts.getCost(relayGroup, node.SelectNearest) }))
	require.Equal(t, time.Second, sibling.receivedCosts.getCost(relayGroup, node.SelectNearest))

	detoured := codectest.PrependOptions(codec.Append([]byte{detourMarker}, (&detour{destination: relayGroup, payload: []byte{1}}).transcode))
	require.True(t, spine.handleSiblingFrame(sibling, &node.Frame{Class: wire.ClassInvite, Deadline: clock.Never, Payload: detoured}))
	require.Equal(t, 1, spine.peers[0].outbound[wire.ClassInvite].length)
}

// newSpineWithSibling returns a mesh whose first peer is a relay.
func newSpineWithSibling(t *testing.T) (spine *Mesh, sibling *peer) {
	spine = newTestNetwork(t, 0).spines[0].Mesh
	spine.SetView(&topology.View{Self: *spine.self, Neighbors: []topology.Router{*spine.peers[0].router, {ID: 2, Level: topology.Spine, Group: testGroup}}})
	spine.peers[1].connected = true
	return spine, spine.peers[1]
}

// FuzzSiblingFrame checks that a sibling's frame of any content is forwarded at most once, and never to a sibling.
func FuzzSiblingFrame(f *testing.F) {
	f.Add([]byte{detourMarker, byte(topology.Relay), 0, 0, 0, 1, 0, 'x'}, false)
	f.Add([]byte{detourMarker, byte(topology.Spine), 0, 0, 0, 1, 0, 'x'}, false)
	f.Add([]byte{costTableMarker, byte(topology.Relay), 0, 0, 0, 1, 0, 9, 0, 9}, true)
	f.Fuzz(func(t *testing.T, payload []byte, isControl bool) {
		spine, sibling := newSpineWithSibling(t)
		frame := node.Frame{From: sibling.router, Class: wire.ClassInvite, Deadline: clock.Never, Payload: payload}
		if isControl {
			frame.Class = wire.ClassControl
		}
		spine.handleSiblingFrame(sibling, &frame)
		spine.SelectRoute(node.NewGroupDestination(topology.Relay, testGroup), node.SelectLeader)
		require.LessOrEqual(t, spine.peers[0].outbound[wire.ClassInvite].length, 1)
		require.Zero(t, spine.peers[1].outbound[wire.ClassInvite].length)
	})
}
