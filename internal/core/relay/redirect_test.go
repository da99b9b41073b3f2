package relay

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

var (
	thirdPortal   = topology.Router{ID: 5, Level: topology.Portal, Group: 1}
	relayRouters  = [...]topology.Router{{ID: 6, Level: topology.Relay, Group: 1}, {ID: 7, Level: topology.Relay, Group: 1}}
	movedToken    = wire.NewToken(thirdPortal.ID, boot, firstToken.GetDelivery())
	redirectReply = new(wire.NewRedirectGrant(0, 1)).Append(nil)
)

// newSibling returns the relay at index of relayRouters.
func newSibling(t *testing.T, index int) (*Relay, *nodetest.Network) {
	network := nodetest.NewNetwork(relayRouters[index], firstPortal, secondPortal, thirdPortal, spineRouter, relayRouters[1-index])
	for _, id := range []topology.RouterID{firstPortal.ID, secondPortal.ID, thirdPortal.ID, relayRouters[1-index].ID} {
		network.Peers[id] = healthy
	}
	keyring, _ := nodetest.NewKeyring(t)
	return New(network.NewEnvironment(), network.View, keyring), network
}

// sendDown returns the portals to which relay passes a frame for the handle of two tokens.
func sendDown(relay *Relay, network *nodetest.Network, down wire.Down, first, second wire.Token) (portals []topology.RouterID) {
	network.TakeSent()
	down.Route = make([]byte, handle.RelaySize)
	relay.keyring.SealForGeneration(0, down.Route, handle.KindRelay, append(first[:], second[:]...))
	relay.HandleFrame(0, node.Frame{From: &spineRouter, Class: wire.ClassInCall, Payload: down.Append(nil, topology.Relay)})
	for _, frame := range network.TakeSent() {
		if frame.Class != wire.ClassControl {
			portals = append(portals, frame.To)
		}
	}
	return portals
}

func TestRedirectPrecedesTheNamedPortalUntilItExpires(t *testing.T) {
	relay, network := newSibling(t, 0)
	listPortals := func(flags wire.Flags) []topology.RouterID {
		return sendDown(relay, network, wire.Down{Flags: flags}, firstToken, secondToken)
	}
	relay.redirects.advance(0)
	sendDown(relay, network, wire.Down{Payload: redirectReply}, movedToken, wire.Token{})
	require.Equal(t, []topology.RouterID{firstPortal.ID}, listPortals(0), "a phone's or a lighthouse's payload has added a redirect")

	confirmed := sendDown(relay, network, wire.Down{Flags: wire.FlagRefusal | wire.FlagRegistered, Payload: redirectReply}, movedToken, wire.Token{})
	require.Equal(t, []topology.RouterID{thirdPortal.ID}, confirmed)
	relay.redirects.advance(clock.Time(timing.RedirectLifetime))
	require.Equal(t, []topology.RouterID{thirdPortal.ID}, listPortals(0))
	require.Equal(t, []topology.RouterID{thirdPortal.ID, secondPortal.ID, firstPortal.ID}, listPortals(wire.FlagRetransmission))
	network.Peers[thirdPortal.ID] = node.Peer{}
	require.Equal(t, []topology.RouterID{secondPortal.ID}, listPortals(0))

	relay.redirects.advance(clock.Time(2 * timing.RedirectLifetime))
	require.Equal(t, []topology.RouterID{firstPortal.ID}, listPortals(0))
}

func TestRestartedPortalsGetAFrameIfNoOtherIsDependable(t *testing.T) {
	relay, network := newSibling(t, 0)
	restarted := healthy
	restarted.Boot++
	network.Peers[firstPortal.ID], network.Peers[secondPortal.ID] = restarted, restarted
	require.Equal(t, []topology.RouterID{firstPortal.ID, secondPortal.ID}, sendDown(relay, network, wire.Down{}, firstToken, secondToken))
}

func TestStartingRelayCopiesAllRedirectsOfItsSibling(t *testing.T) {
	const redirectCount = 5 * copyBatchCount
	source, sourceNetwork := newSibling(t, 0)
	random := rand.New(rand.NewPCG(1, 2))
	for range redirectCount {
		source.redirects.addRedirect(wire.NewRedirect(wire.NewToken(secondPortal.ID, boot, random.Uint64()), &wire.Refusal{}))
	}
	source.redirects.addRedirect(wire.NewRedirect(firstToken, &wire.Refusal{}))
	target, targetNetwork := newSibling(t, 1)
	target.redirects.addRedirect(wire.NewRedirect(movedToken, new(wire.NewRedirectGrant(0, 1))))
	for requestCount := 0; target.redirectCopies[0].nextBucket < bucketCount; requestCount++ {
		require.Less(t, requestCount, 10)
		target.requestRedirects(0)
		source.HandleFrame(0, node.Frame{From: &relayRouters[1], Class: wire.ClassControl, Payload: targetNetwork.TakeOne(t).Payload})
		reply := node.Frame{From: &relayRouters[0], Class: wire.ClassControl, Payload: sourceNetwork.TakeOne(t).Payload}
		require.LessOrEqual(t, len(reply.Payload), node.MaxPayload)
		target.HandleFrame(0, reply)
		target.HandleFrame(0, reply)
	}
	require.Equal(t, redirectCount+1, target.redirects.countRedirects())
	redirect, _ := target.redirects.findRedirect(firstToken.GetDelivery())
	require.Equal(t, movedToken, *redirect.GetSuccessor())
}

func TestFullTableGrantsNoNewRedirect(t *testing.T) {
	relay, network := newSibling(t, 0)
	for delivery := range uint64(maxRedirectCount) {
		relay.redirects.addRedirect(wire.NewRedirect(wire.NewToken(thirdPortal.ID, boot, delivery+1), &wire.Refusal{}))
	}
	reply := wire.Down{Flags: wire.FlagRefusal, Payload: redirectReply}
	require.Empty(t, sendDown(relay, network, reply, movedToken, wire.Token{}))
	require.NotEmpty(t, sendDown(relay, network, reply, wire.NewToken(thirdPortal.ID, boot, 1), wire.Token{}))
}

// The phone's other portal knows the delivery ID.
func TestRedirectIsReplacedOnlyWithItsTagAndNoEarlierSerialNumber(t *testing.T) {
	relay, network := newSibling(t, 0)
	request := func(portal topology.RouterID, tag uint32, serial uint8) (isGranted bool) {
		reply := wire.Down{Flags: wire.FlagRefusal, Payload: new(wire.NewRedirectGrant(tag, serial)).Append(nil)}
		return len(sendDown(relay, network, reply, wire.NewToken(portal, boot, firstToken.GetDelivery()), wire.Token{})) > 0
	}
	require.True(t, request(thirdPortal.ID, 1, 255))
	require.False(t, request(secondPortal.ID, 2, 0))
	require.False(t, request(secondPortal.ID, 1, 254))
	require.Equal(t, []topology.RouterID{thirdPortal.ID}, sendDown(relay, network, wire.Down{}, firstToken, secondToken))
	require.True(t, request(secondPortal.ID, 1, 0))
	require.Equal(t, []topology.RouterID{secondPortal.ID}, sendDown(relay, network, wire.Down{}, firstToken, wire.Token{}))
}
