package phonenet

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestSocketOfAProxyDoesNotShowACall(t *testing.T) {
	knownissue.ExpectFailure(t, "the proxy's socket shows the call", func(t *testing.T) {
		p := startPortal(t, 8)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		upstream, err := net.Dial("tcp", p.address)
		require.NoError(t, err)
		defer upstream.Close()
		accepted := make(chan net.Conn, 1)
		go func() {
			if downstream, err := listener.Accept(); err == nil {
				accepted <- downstream
				go func() { _, _ = io.Copy(upstream, downstream) }()
				_, _ = io.Copy(downstream, upstream)
			}
		}()
		p.address = listener.Addr().String()
		phone := p.connectPhone("register")
		socket, err := (<-accepted).(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		getReceivedSize := func() (size uint64) {
			require.NoError(t, socket.Control(func(descriptor uintptr) {
				size = getOption[unix.TCPInfo](&rawSocket{descriptor: int(descriptor)}, unix.TCP_INFO).Bytes_received
			}))
			return size
		}
		const frameSize = 1000
		idleSize := getReceivedSize()
		require.True(t, p.isEchoed(phone, strings.Repeat("x", frameSize)))
		p.sweepFor(timing.CollectionInterval)
		require.Less(t, getReceivedSize(), idleSize+frameSize, "the proxy's socket shows the call")
	})
}

// A proxy without TCP_NODELAY acknowledges the request for a key update at once, but forwards it only when the phone has
// acknowledged the preceding packet. The response therefore takes up to two round trips.
func TestConnectionSurvivesAKeyUpdateThatAProxyDelaysByARoundTrip(t *testing.T) {
	skipOutsideCI(t, CheckSocketRenewal())
	const responseDelay = 2 * timing.MaxRoundTrip
	for renewalOffset := range sweepsPerRenewal {
		p := startPortal(t, 8)
		phone := p.connectPhone("register") // Until its next Read, its socket buffers the request as the proxy would.
		p.setRenewalOffset(renewalOffset)
		p.sweepWithAcknowledgments(responseDelay)
		require.Zero(t, p.metrics.GetLossCount("websocket_timed_out"),
			"the portal invalidated the connection before the response was due: responseDelay=%s, renewalOffset=%d", responseDelay, renewalOffset)
		echoes := make(chan error, 1)
		go func() { _, _, err := phone.Read(t.Context()); echoes <- err }()
		require.Eventually(t, func() bool { return !p.isAwaitingKeyUpdate() }, time.Minute, time.Millisecond)
		p.sendKeepalive(phone)
		require.NoError(t, <-echoes)
	}
}

func (p *testPortal) isAwaitingKeyUpdate() (isAwaiting bool) {
	p.Call(p.t.Context(), func() {
		for c := range p.visitConnections {
			isAwaiting = c.session.IsAwaitingKeyUpdate()
		}
	})
	return isAwaiting
}

// The phone's kernel acknowledges every byte, and its process never responds.
func TestFrozenPhoneLooksIdleAfterTheKeyUpdateTimeout(t *testing.T) {
	skipOutsideCI(t, CheckSocketRenewal())
	for renewalOffset := range sweepsPerRenewal {
		p := startPortal(t, 8)
		p.connectPhone("register")
		p.setRenewalOffset(renewalOffset)
		for range timing.KeyUpdateTimeout / timing.ErasureInterval {
			p.sweepWithAcknowledgments(timing.ErasureInterval)
			p.sendInvite()
		}
		p.sweepFor(timing.ErasureInterval)
		record, unacknowledgedSize := p.readSocket()
		require.Zero(t, record.Bytes_sent+uint64(unacknowledgedSize), "renewalOffset=%d", renewalOffset)
		p.Call(t.Context(), func() {
			for c := range p.visitConnections {
				require.True(t, c.session.EraseHistory())
				require.False(t, c.isOutputSuspended)
			}
		})
	}
}
