package phonenet

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/eventloop"
	"github.com/vanterra/mist/internal/router/wss"
)

// testPortal is the Loop and the Core of a WebSocket listener. It echoes packets, and runs no sweep by
// itself. The packets "attach" and "register" create an attachment.
type testPortal struct {
	*webSockets
	t       *testing.T
	address string
	// phoneSocket is that of the latest connectPhone.
	phoneSocket *net.TCPConn

	mutex       sync.Mutex
	attachments map[access.Endpoint]bool
	// discardCount counts the attachments that DiscardFrames has selected.
	discardCount int
}

func (p *testPortal) AddSource(int, eventloop.Source) error { return nil }

func (p *testPortal) Call(_ context.Context, task func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	task()
	p.FlushOutput()
	return true
}

func (*testPortal) HandleLatePacket(clock.Time, access.Endpoint, []byte, time.Duration) {}

func (p *testPortal) HandlePacket(_ clock.Time, from access.Endpoint, packet []byte) {
	if text := string(packet); text == "attach" || text == "register" {
		p.attachments[from] = text == "register"
	}
	p.SendPacket(from, packet)
}

func (p *testPortal) VisitEndpoints(yield func(*access.Endpoint, bool) bool) {
	for endpoint, isRegistered := range p.attachments {
		yield(&endpoint, isRegistered)
	}
}

func (p *testPortal) DiscardFrames(shouldDiscard func(*access.Endpoint) bool) {
	for endpoint := range p.attachments {
		if shouldDiscard(&endpoint) {
			p.discardCount++
		}
	}
}

func startPortal(t *testing.T, maxConnectionCount int) *testPortal {
	p := &testPortal{t: t, attachments: map[access.Endpoint]bool{}}
	sockets := New(p, metrics.NewSet())
	sockets.SetCore(p)
	require.NoError(t, sockets.ListenWebSocket(netip.MustParseAddrPort("127.0.0.1:0")))
	p.webSockets = sockets.webSockets
	p.SetPortalEntry(&topology.PortalEntry{WebSocketKeepsTraces: true})
	p.maxConnectionCount = maxConnectionCount
	p.address = getListenerAddress(t, p.acceptor).String()
	certificate, err := wss.NewAnonymousCertificate()
	require.NoError(t, err)
	var goroutines sync.WaitGroup
	ctx := t.Context()
	goroutines.Go(func() {
		p.acceptor.serveConnections(ctx, func(*tls.ClientHelloInfo) *tls.Certificate { return certificate }, func(socket establishedSocket) {
			p.Call(ctx, func() { p.adoptConnection(socket) })
		})
	})
	goroutines.Go(func() {
		for ctx.Err() == nil {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(p.epoll), Events: unix.POLLIN}}, 10)
			p.Call(ctx, func() { p.ReadInput() })
		}
	})
	t.Cleanup(func() { goroutines.Wait(); sockets.Close() })
	return p
}

func drawLoopbackAddress() net.IP {
	return net.IP{127, byte(32 + rand.IntN(223)), byte(rand.IntN(256)), byte(1 + rand.IntN(254))}
}

// connectPhone returns a connection on which packet has been echoed, or nil if the portal closed it.
func (p *testPortal) connectPhone(packet string) *websocket.Conn {
	// The kernel starts each new socket with the round trip that it has cached for the peer's address, which other
	// connections from a shared address would change between two renewals.
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: drawLoopbackAddress()}}
	dial := func(ctx context.Context, network, address string) (socket net.Conn, err error) {
		socket, err = dialer.DialContext(ctx, network, address)
		p.phoneSocket, _ = socket.(*net.TCPConn)
		return socket, err
	}
	client := &http.Client{Transport: &http.Transport{DialContext: dial, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	phone, _, err := websocket.Dial(p.t.Context(), "wss://"+p.address, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // Dial closes it.
	if err != nil {
		return nil
	}
	p.t.Cleanup(func() { _ = phone.CloseNow() })
	if !p.isEchoed(phone, packet) {
		return nil
	}
	return phone
}

func (p *testPortal) isEchoed(phone *websocket.Conn, packet string) bool {
	_ = phone.Write(p.t.Context(), websocket.MessageBinary, []byte(packet))
	_, reply, _ := phone.Read(p.t.Context())
	return string(reply) == packet
}

func (p *testPortal) sweepFor(duration time.Duration) (connectionCount int) {
	p.Call(p.t.Context(), p.markAttachedConnections)
	for range duration / timing.ErasureInterval {
		p.Call(p.t.Context(), func() { p.startSweep(); p.continueSweep(timing.ErasureInterval) })
	}
	p.Call(p.t.Context(), func() { connectionCount = p.connectionCount })
	return connectionCount
}

func TestUnregisteredConnectionsNeitherFillThePortalNorDisplacePhones(t *testing.T) {
	const capacity = 8
	p := startPortal(t, capacity)
	var phones []*websocket.Conn
	for attempt := 0; len(phones) < capacity; attempt++ {
		require.Less(t, attempt, 100, "only %d phones were admitted", len(phones))
		for range capacity / 2 {
			p.connectPhone("probe")
			p.connectPhone("attach")
		}
		if phone := p.connectPhone("register"); phone != nil {
			phones = append(phones, phone)
		}
	}
	require.Nil(t, p.connectPhone("probe"))
	require.Equal(t, capacity, p.sweepFor(0))
	for _, phone := range phones {
		require.True(t, p.isEchoed(phone, "keepalive"))
	}
}

func TestStalledHandshakesDoNotKeepPhonesOut(t *testing.T) {
	p := startPortal(t, 8)
	const excess = 10
	// One at a time, the dials could take so long that the first handshakes time out.
	var dials errgroup.Group
	dials.SetLimit(64)
	for index := range maxHandshakes + excess {
		dials.Go(func() error {
			socket, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 0, 1, byte(1 + index%2)}}}).Dial("tcp", p.address)
			if err == nil {
				t.Cleanup(func() { _ = socket.Close() })
				_, err = socket.Write(handshakeRecordPrefix)
			}
			return err
		})
	}
	require.NoError(t, dials.Wait())
	require.NotNil(t, p.connectPhone("register"))
	require.Greater(t, p.metrics.GetLossCount("websocket_handshake_evicted"), excess)
}

func TestHeaviestSourceLosesItsConnections(t *testing.T) {
	var members pool[*membership]
	for index := range 1010 {
		members.add(&membership{source: uint8(max(0, index-999))})
	}
	for range 500 {
		require.Zero(t, members.removeVictim().source)
	}
	require.Len(t, members.members, 510)
}

func TestSilentConnectionsTimeOut(t *testing.T) {
	p := startPortal(t, 8)
	p.connectSilentPhone("probe")
	require.Equal(t, 1, p.sweepFor(timing.UnattachedWebSocketTimeout))
	require.Zero(t, p.sweepFor(timing.ErasureInterval))

	p.connectSilentPhone("attach")
	require.Equal(t, 1, p.sweepFor(time.Hour))
	p.Call(t.Context(), func() { clear(p.attachments) })
	require.Zero(t, p.sweepFor(timing.ErasureInterval), "the connection must end with the lease of its attachment")
}

// insertPipes fills the table of p with count connections that are no sockets, and returns their descriptors in order.
func (p *testPortal) insertPipes(count int) (descriptors []int) {
	reader, writer, err := os.Pipe()
	require.NoError(p.t, err)
	defer reader.Close()
	defer writer.Close()
	for range count {
		c, err := p.insertConnection(int(reader.Fd()))
		require.NoError(p.t, err)
		descriptors = append(descriptors, c.descriptor)
	}
	return descriptors
}

func (p *testPortal) removePipes() {
	for c := range p.visitConnections {
		p.removeConnection(c)
	}
}

func TestDescriptorsShowNoOrderOfArrivals(t *testing.T) {
	const count = 200
	p := startPortal(t, count)
	p.Call(t.Context(), func() {
		defer p.removePipes()
		descriptors, risingCount, reusedCount := p.insertPipes(count), 0, 0
		for index, descriptor := range descriptors {
			if index > 0 && descriptor > descriptors[index-1] {
				risingCount++
			}
			p.removeConnection(p.getSlot(descriptor))
			if p.insertPipes(1)[0] == descriptor {
				reusedCount++
			}
		}
		require.InDelta(t, count/2, risingCount, count/4)
		require.Less(t, reusedCount, count/10)
	})
}

func TestSweepIsSpreadOverItsInterval(t *testing.T) {
	const count, batchCount = 200, int(timing.ErasureInterval / timing.SweepBatchInterval)
	p := startPortal(t, count)
	p.Call(t.Context(), func() {
		defer p.removePipes()
		p.insertPipes(count)
		p.startSweep()
		var batchSizes, renewalCounts [batchCount]int
		for _, key := range p.sweep.pending {
			batchSizes[getSweepOffset(key)/timing.SweepBatchInterval]++
			renewalCounts[uint32(key>>32)%sweepsPerRenewal]++
		}
		require.Less(t, slices.Max(batchSizes[:]), count/7)
		require.Less(t, slices.Max(renewalCounts[:]), count/2)
	})
}

func TestSecondPortalCannotShareThePort(t *testing.T) {
	p := startPortal(t, 8)
	_, err := newAcceptor(netip.MustParseAddrPort(p.address), p.canRenewSockets, metrics.NewSet())
	require.ErrorIs(t, err, unix.EADDRINUSE)
}

func TestSlowReaderLosesWholePacketsAndKeepsItsConnection(t *testing.T) {
	p := startPortal(t, 8)
	phone, sentCount := p.connectPhone("register"), -1
	p.Call(t.Context(), func() {
		for endpoint := range p.attachments {
			for ; p.metrics.GetLossCount("websocket_queue_full") == 0; sentCount++ {
				p.SendPacket(endpoint, make([]byte, access.MaxPacketSize))
			}
		}
	})
	for range sentCount {
		_, packet, err := phone.Read(t.Context())
		require.NoError(t, err)
		require.Len(t, packet, access.MaxPacketSize)
	}
	require.True(t, p.isEchoed(phone, "keepalive"))
	p.Call(t.Context(), func() {
		require.Zero(t, p.input)
		require.Zero(t, p.events)
		require.Equal(t, make([]byte, batchSize), p.batch[:batchSize])
	})
}

func TestHandshakesTakeHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, start := newCPUBudget(), time.Now()
		for range 1000 {
			require.NoError(t, budget.acquire(t.Context()))
			time.Sleep(time.Millisecond)
			budget.release()
		}
		require.InEpsilon(t, 2*time.Second, time.Since(start), 0.01)
	})
}
