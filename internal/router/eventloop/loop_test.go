package eventloop

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/router/walltime"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// testRouter is a running Loop whose core passes frames to a channel.
type testRouter struct {
	*Loop
	self     topology.Router
	key      ed25519.PrivateKey
	listener net.Listener
	metrics  *metrics.Set
	payloads chan []byte
}

func (r *testRouter) HandleFrame(_ clock.Time, frame node.Frame) {
	r.payloads <- bytes.Clone(frame.Payload)
}
func (r *testRouter) Advance(clock.Time) (clock.Time, error) { return clock.Never, nil }
func (r *testRouter) SetView(clock.Time, *topology.View)     {}

// listenOnLinkPort returns a TCP listener whose port is also free for UDP.
// The port is below the ephemeral range, so that the kernel gives it to no other UDP socket before the router binds it.
func listenOnLinkPort(t *testing.T) (listener net.Listener) {
	t.Helper()
	waitUntil(t, func() bool {
		address := fmt.Sprint("127.0.0.1:", 10000+rand.IntN(10000))
		socket, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", address)
		if err == nil {
			defer socket.Close()
			listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", address)
		}
		return err == nil
	})
	return listener
}

func newTestRouter(t *testing.T, id topology.RouterID, level topology.Level) *testRouter {
	t.Helper()
	listener := listenOnLinkPort(t)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	r := &testRouter{key: pki.GenerateKey(), listener: listener, metrics: metrics.NewSet(), payloads: make(chan []byte, 100)}
	r.self = topology.Router{
		ID: id, Name: fmt.Sprint("router-", id), Level: level, Group: 1, Address: "localhost:" + port, PublicKey: [32]byte(r.key[ed25519.SeedSize:]),
	}
	return r
}

func (r *testRouter) start(t *testing.T, authority ed25519.PrivateKey, neighbors ...topology.Router) {
	t.Helper()
	view := &topology.View{Self: r.self, Neighbors: neighbors, Authorities: []ed25519.PublicKey{ed25519.PublicKey(authority[ed25519.SeedSize:])}}
	certificate, err := pki.IssueCertificate(authority, &r.self, time.Now().Add(-time.Hour), time.Now().Add(time.Hour))
	require.NoError(t, err)
	credentials, err := pki.NewCredentials(r.key, certificate, view)
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	r.Loop, err = New(Config{View: view, Credentials: credentials, ListenAddress: netip.MustParseAddrPort(r.listener.Addr().String()), Random: crypt.NewRandom(), Metrics: r.metrics, Logger: logger})
	require.NoError(t, err)
	connector := r.NewConnector(r.listener, new(walltime.NeighborClocks))
	go func() { assert.NoError(t, r.Run(t.Context(), r)) }()
	t.Cleanup(func() { <-r.stopped; connector.Close(); r.Close() })
}

func (r *testRouter) getPeer(other *testRouter) (peer node.Peer) {
	r.Call(context.Background(), func() { peer = r.Mesh.GetPeer(other.self.ID) })
	return peer
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

func startPair(t *testing.T) (relay, spine *testRouter) {
	t.Helper()
	authority := pki.GenerateKey()
	relay, spine = newTestRouter(t, 1, topology.Relay), newTestRouter(t, 2, topology.Spine)
	spine.start(t, authority, relay.self)
	relay.start(t, authority, spine.self)
	waitUntil(t, func() bool { return relay.getPeer(spine).Healthy && spine.getPeer(relay).Healthy })
	return relay, spine
}

func TestFramesSurviveAFullWindow(t *testing.T) {
	relay, spine := startPair(t)
	var expected [][]byte
	for _, size := range []int{0, node.MaxPayload, 1, node.MaxPayload, 16 << 10, node.MaxPayload, node.MaxPayload, node.MaxPayload, 300} {
		expected = append(expected, make([]byte, size))
		crypt.NewRandom().Fill(expected[len(expected)-1])
	}
	// The spine reads nothing until the relay has written as much as its window allows.
	isBlocked := false
	spine.Call(t.Context(), func() {
		relay.Call(t.Context(), func() {
			for _, payload := range expected {
				assert.True(t, relay.Mesh.Send(spine.self.ID, wire.ClassControl, clock.Never, payload))
			}
		})
		relay.Call(t.Context(), func() { isBlocked = relay.Mesh.GetCounts().Sent[wire.ClassControl] == 1 })
	})
	require.True(t, isBlocked)
	for index, payload := range expected {
		require.True(t, bytes.Equal(payload, <-spine.payloads), "payload %d differs", index)
	}
}

func TestClosedLinkIsDialedAgain(t *testing.T) {
	relay, spine := startPair(t)
	spine.Call(t.Context(), func() { spine.links.closeAll() })
	waitUntil(t, func() bool { return spine.getPeer(relay).Healthy })
}

func TestTimeInTheSocketCountsAsQueueDelay(t *testing.T) {
	relay, spine := startPair(t)
	const stall = 30 * time.Millisecond
	waitUntil(t, func() bool {
		var delay time.Duration
		spine.Call(t.Context(), func() {
			delay = spine.Mesh.GetQueueDelay()
			relay.Call(t.Context(), func() { relay.Mesh.Send(spine.self.ID, wire.ClassInvite, clock.Never, make([]byte, 1000)) })
			<-time.After(2 * stall) // The load on the spine.
		})
		<-spine.payloads
		return delay >= stall
	})
}

func TestOnlyTheListedKeyIsAccepted(t *testing.T) {
	authority := pki.GenerateKey()
	relay, revoked, spine := newTestRouter(t, 1, topology.Relay), newTestRouter(t, 1, topology.Relay), newTestRouter(t, 2, topology.Spine)
	require.NoError(t, relay.listener.Close())
	spine.start(t, authority, relay.self)
	revoked.start(t, authority, spine.self)
	waitUntil(t, func() bool { return spine.metrics.GetEventCounter("link_peer_rejected").Get() >= 2 })
	require.False(t, spine.getPeer(relay).Connected)
	require.False(t, revoked.getPeer(spine).Connected)
}

// portFilter is the source of a link socket behind a NAT that has a broken entry for the remote port brokenPort.
type portFilter struct {
	*linkSocket
	brokenPort uint16
}

func (f portFilter) ReadInput() Input {
	received, _ := f.Receive()
	for index := range received {
		if received[index].Remote.Port() != f.brokenPort {
			f.handleDatagram(&received[index])
		}
	}
	return Input{}
}

func TestRedialLeavesASourcePortThatCarriesNoDatagrams(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	t.Parallel()
	authority := pki.GenerateKey()
	relay, spine, otherSpine := newTestRouter(t, 1, topology.Relay), newTestRouter(t, 2, topology.Spine), newTestRouter(t, 3, topology.Spine)
	spine.start(t, authority, relay.self)
	otherSpine.start(t, authority, relay.self)
	relay.start(t, authority, spine.self, otherSpine.self)
	waitUntil(t, func() bool { return spine.getPeer(relay).Healthy && otherSpine.getPeer(relay).Healthy })
	var brokenPort uint16
	relay.Call(t.Context(), func() { brokenPort = relay.links.dialSocket.Address.Port() })
	spine.Call(t.Context(), func() {
		spine.sources[spine.links.listenSocket.Descriptor] = portFilter{spine.links.listenSocket, brokenPort}
		spine.links.closeAll()
	})

	waitUntil(t, func() bool { return spine.getPeer(relay).Healthy && relay.getPeer(spine).Healthy })
	waitUntil(t, func() (isSent bool) {
		relay.Call(t.Context(), func() { isSent = relay.Mesh.Send(otherSpine.self.ID, wire.ClassControl, clock.Never, []byte("frame")) })
		return isSent
	})
	require.Equal(t, "frame", string(<-otherSpine.payloads))

	// The redial of the old socket's last link closes that socket.
	otherSpine.Call(t.Context(), func() { otherSpine.links.closeAll() })
	waitUntil(t, func() (isClosed bool) {
		relay.Call(t.Context(), func() { isClosed = len(relay.links.retiredSockets) == 0 && len(relay.sources) == 2 })
		return isClosed
	})
}
