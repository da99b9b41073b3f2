package client_test

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

type observedPacketConn struct {
	net.PacketConn
	observeWrite func()
}

func (c observedPacketConn) WriteTo(packet []byte, address net.Addr) (int, error) {
	c.observeWrite()
	return c.PacketConn.WriteTo(packet, address)
}

func TestCallIsQueuedBeforeItsRingbackIsSent(t *testing.T) {
	t.Parallel()
	requireRingBeforeRingback(t, nil)
}

// The core checks an invite's deadline only in the step that sends the ringback, so a later ring could follow the fence.
func TestUnlistedRelayDoesNotDelayTheRing(t *testing.T) {
	t.Parallel()
	requireRingBeforeRingback(t, formatRelayCandidate("192.0.2.1"))
}

func requireRingBeforeRingback(t *testing.T, offer []byte) {
	t.Helper()
	network := clustertest.Start(t, cluster.Options{})
	var callee atomic.Pointer[client.Phone]
	var isScreened, isSentEarly atomic.Bool
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{
		ScreenCall: func(client.Peer) client.Verdict { isScreened.Store(true); return client.VerdictRing },
		ListenPacket: func() (net.PacketConn, error) {
			socket, err := net.ListenPacket("udp", "127.0.0.1:0")
			return observedPacketConn{socket, func() {
				if isScreened.Load() && len(callee.Load().Incoming()) == 0 {
					isSentEarly.Store(true)
				}
			}}, err
		},
	})
	callee.Store(bob.Phone)
	alice := localphonetest.LogIn(t, network, "Alice", client.Options{DirectMedia: offer != nil})
	call, err := alice.Dial(t.Context(), bob.GetAddress(), offer, client.DialOptions{})
	require.NoError(t, err)
	localphonetest.Receive(t, call.Ringing())
	require.True(t, isScreened.Load())
	require.False(t, isSentEarly.Load(), "the callee responded before its application had the call")
}
