package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

const boot = 50

var (
	firstPortal  = topology.Router{ID: 1, Level: topology.Portal, Group: 1}
	secondPortal = topology.Router{ID: 2, Level: topology.Portal, Group: 1}
	spineRouter  = topology.Router{ID: 3, Level: topology.Spine, Group: 1}
	healthy      = node.Peer{Status: node.Status{Ready: true, Boot: boot}, Connected: true, Healthy: true}
	firstToken   = wire.NewToken(firstPortal.ID, boot, 0x1111111111111111)
	secondToken  = wire.NewToken(secondPortal.ID, boot, 0x2222222222222222)
)

func newRelay(t testing.TB) (*Relay, *nodetest.Network) {
	network := nodetest.NewNetwork(topology.Router{ID: 4, Level: topology.Relay, Group: 1}, firstPortal, secondPortal, spineRouter)
	network.Peers[firstPortal.ID], network.Peers[secondPortal.ID] = healthy, healthy
	keyring, _ := nodetest.NewKeyring(t)
	return New(network.NewEnvironment(), network.View, keyring), network
}

func sendUp(relay *Relay, spineGroup topology.GroupID, otherToken wire.Token) {
	up := wire.Up{SpineGroup: spineGroup, Tag: 7, Route: append(firstToken[:], otherToken[:]...)}
	relay.HandleFrame(0, node.Frame{From: &firstPortal, Class: wire.ClassRegister, Payload: up.Append(nil, topology.Portal)})
}

func TestDeliveryChoosesPortals(t *testing.T) {
	suspected, restarted := healthy, healthy
	suspected.Healthy, restarted.Boot = false, boot+1
	for name, test := range map[string]struct {
		first      node.Peer
		otherToken wire.Token
		flags      wire.Flags
		expected   []topology.RouterID
	}{
		"first only":          {healthy, secondToken, 0, []topology.RouterID{1}},
		"retransmission":      {healthy, secondToken, wire.FlagRetransmission, []topology.RouterID{1, 2}},
		"registration":        {healthy, secondToken, wire.FlagRegistered, []topology.RouterID{1, 2}},
		"first suspected":     {suspected, secondToken, 0, []topology.RouterID{1, 2}},
		"first restarted":     {restarted, secondToken, 0, []topology.RouterID{2}},
		"first disconnected":  {node.Peer{}, secondToken, 0, []topology.RouterID{2}},
		"token names a spine": {node.Peer{}, wire.NewToken(spineRouter.ID, 0, 1), 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			sealer, network := newRelay(t)
			sendUp(sealer, 1, test.otherToken)
			sent := network.TakeOne(t).Payload
			require.NotContains(t, string(sent), string(firstToken[8:]))
			var up wire.Up
			require.True(t, up.Parse(sent, topology.Relay))

			// Any member of the group opens the handle.
			opener, network := newRelay(t)
			network.Peers[firstPortal.ID] = test.first
			down := wire.Down{Flags: test.flags, Route: up.Route}
			opener.HandleFrame(0, node.Frame{From: &spineRouter, Class: wire.ClassInvite, Payload: down.Append(nil, topology.Relay)})
			var portals []topology.RouterID
			for _, frame := range network.TakeSent() {
				portals = append(portals, frame.To)
			}
			require.Equal(t, test.expected, portals)
		})
	}
}

func TestCallLeavesNoCopy(t *testing.T) {
	relay, network := newRelay(t)
	up := wire.Up{SpineGroup: 1, Route: append(firstToken[:], secondToken[:]...), Payload: make([]byte, wire.MaxPayloadSize)}
	upFrame := node.Frame{From: &firstPortal, Class: wire.ClassInvite, Payload: up.Append(nil, topology.Portal)}
	relay.HandleFrame(0, upFrame)
	require.True(t, up.Parse(network.TakeOne(t).Payload, topology.Relay))
	down := wire.Down{Route: up.Route, Payload: up.Payload}
	downFrame := node.Frame{From: &spineRouter, Class: wire.ClassInvite, Payload: down.Append(nil, topology.Relay)}
	for _, frame := range []node.Frame{upFrame, downFrame} {
		network.RequireNoAllocation(t, func() { relay.HandleFrame(0, frame) })
	}
	_, err := relay.Advance(0)
	require.NoError(t, err)
	require.Zero(t, relay.buffers)
}

func TestUnreachableSpineGroupIsRefused(t *testing.T) {
	relay, network := newRelay(t)
	sendUp(relay, 9, secondToken)
	expected := wire.Down{Flags: wire.FlagRefusal, Route: firstToken[:], Payload: (&wire.Refusal{Reason: wire.ReasonNoSpine, Tag: 7}).Append(nil)}
	require.Equal(t, expected.Append(nil, topology.Portal), network.TakeOne(t).Payload)
}

// The phone would not register again when the key that sealed its handle is retired.
func TestRegistrationForAMissingKeyIsRefused(t *testing.T) {
	relay, network := newRelay(t)
	newest := relay.keyring.GetGenerations().Newest
	for generation, expected := range map[uint8]topology.RouterID{newest - 1: spineRouter.ID, newest: spineRouter.ID, newest + 1: firstPortal.ID} {
		up := wire.Up{SpineGroup: 1, RelayGeneration: generation, Route: append(firstToken[:], secondToken[:]...)}
		relay.HandleFrame(0, node.Frame{From: &firstPortal, Class: wire.ClassRegister, Payload: up.Append(nil, topology.Portal)})
		require.Equal(t, expected, network.TakeOne(t).To, "generation %d", generation)
	}
}

func FuzzHandleFrame(f *testing.F) {
	f.Add(make([]byte, 200))
	f.Fuzz(func(t *testing.T, data []byte) {
		relay, network := newRelay(t)
		relay.HandleFrame(0, node.Frame{From: &spineRouter, Class: wire.ClassInvite, Payload: data})
		relay.HandleFrame(0, node.Frame{From: &spineRouter, Class: wire.ClassControl, Payload: data})
		require.Empty(t, network.TakeSent(), "a forged handle reached a portal")
		relay.HandleFrame(0, node.Frame{From: &firstPortal, Class: wire.ClassInvite, Payload: data})
		relay.HandleFrame(0, node.Frame{From: &firstPortal, Class: wire.ClassControl, Payload: data})
		require.LessOrEqual(t, len(network.TakeSent()), 1)
	})
}

func TestLoginBacklogMarksTheFramesOfEveryPortalUntilItExpires(t *testing.T) {
	relay, network := newRelay(t)
	forward := func(now clock.Time, from *topology.Router, flags wire.Flags) wire.Flags {
		up := wire.Up{Flags: flags, SpineGroup: spineRouter.Group, Route: make([]byte, 2*wire.TokenSize)}
		relay.HandleFrame(now, node.Frame{From: from, Class: wire.ClassInCall, Payload: up.Append(nil, topology.Portal)})
		require.True(t, up.Parse(network.TakeOne(t).Payload, topology.Relay))
		return up.Flags
	}
	require.Equal(t, wire.FlagLoginBacklog, forward(1, &firstPortal, wire.FlagLoginBacklog))
	require.Equal(t, wire.FlagLoginBacklog, forward(2, &secondPortal, 0))
	require.Zero(t, forward(clock.Time(time.Second), &secondPortal, 0))
}

func TestLoginBacklogFromASpineIsNotPassedUpAgain(t *testing.T) {
	relay, network := newRelay(t)
	down := wire.Down{Flags: wire.FlagLoginBacklog, Route: make([]byte, handle.RelaySize)}
	relay.HandleFrame(1, node.Frame{From: &spineRouter, Class: wire.ClassInCall, Payload: down.Append(nil, topology.Relay)})
	require.True(t, relay.HasLoginBacklog(2))

	up := wire.Up{SpineGroup: spineRouter.Group, Route: make([]byte, 2*wire.TokenSize)}
	relay.HandleFrame(2, node.Frame{From: &firstPortal, Class: wire.ClassInCall, Payload: up.Append(nil, topology.Portal)})
	require.True(t, up.Parse(network.TakeOne(t).Payload, topology.Relay))
	require.Zero(t, up.Flags)
}
