package audit

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// sendQueueSize exceeds the packets of several transmissions of the largest description.
const sendQueueSize = 256

var (
	transports     = [...]access.Transport{access.TransportUDP, access.TransportWebSocket}
	transportNames = [...]string{access.TransportUDP: "UDP", access.TransportWebSocket: "WebSocket"}
)

// sockets connects one of the audit's phones to portals. Unlike the SDK's sockets, it delays packets and
// records the bytes of its TCP connections. Its methods belong to one goroutine.
type sockets struct {
	// address is the source address. If it is zero, the system chooses.
	address   netip.Addr
	transport access.Transport
	// handlePacket runs on other goroutines, and may keep its argument.
	handlePacket func([]byte)
	queues       map[topology.RouterID]chan delayedPacket

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex       sync.Mutex
	streamBytes [][]byte
	ports       []uint16
	// tcpConnections includes the closed ones.
	tcpConnections []tcpConnection
	lastError      error
}

type tcpConnection struct {
	local, peer netip.AddrPort
	socket      *net.TCPConn
}

type delayedPacket struct {
	data     []byte
	sendTime time.Time
}

func newSockets(ctx context.Context, address netip.Addr, transport access.Transport, handlePacket func([]byte)) *sockets {
	s := &sockets{address: address, transport: transport, handlePacket: handlePacket, queues: make(map[topology.RouterID]chan delayedPacket)}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

func (s *sockets) close() {
	s.cancel()
	s.goroutines.Wait()
}

// reopen closes s, and returns sockets with new ports.
func (s *sockets) reopen(ctx context.Context) *sockets {
	s.close()
	return newSockets(ctx, s.address, s.transport, s.handlePacket)
}

// sendPacket transmits a copy of packet after delay. Any failure is equivalent to packet loss.
func (s *sockets) sendPacket(portal *topology.PortalEntry, packet []byte, delay time.Duration) {
	queue := s.queues[portal.ID]
	if queue == nil {
		queue = make(chan delayedPacket, sendQueueSize)
		s.queues[portal.ID] = queue
		s.goroutines.Go(func() { s.servePortal(portal, queue) })
	}
	select {
	case queue <- delayedPacket{bytes.Clone(packet), time.Now().Add(delay)}:
	default:
	}
}

// servePortal sends the packets of queue. It connects before the first, and again after a failure.
func (s *sockets) servePortal(portal *topology.PortalEntry, queue <-chan delayedPacket) {
	var write func([]byte) error
	for {
		select {
		case <-s.ctx.Done():
			return
		case packet := <-queue:
			var err error
			if write == nil {
				write, err = s.connectPortal(portal)
			}
			time.Sleep(time.Until(packet.sendTime))
			if err == nil {
				err = write(packet.data)
			}
			if err != nil {
				write = nil
				s.recordError(err)
			}
		}
	}
}

// connectPortal returns the function that writes a packet to portal. An unlisted portal has only WebSockets.
func (s *sockets) connectPortal(portal *topology.PortalEntry) (func([]byte) error, error) {
	if s.transport == access.TransportWebSocket || portal.IsUnlisted {
		return s.connectWebSocket(portal)
	}
	return s.connectUDP(portal)
}

func (s *sockets) connectUDP(portal *topology.PortalEntry) (func([]byte) error, error) {
	if len(portal.Addresses) == 0 {
		return nil, errors.New("the portal has no UDP address")
	}
	connection, err := net.DialUDP("udp", &net.UDPAddr{IP: s.address.AsSlice()}, net.UDPAddrFromAddrPort(portal.Addresses[0]))
	if err != nil {
		return nil, err
	}
	s.recordPort(connection)
	context.AfterFunc(s.ctx, func() { _ = connection.Close() })
	s.goroutines.Go(func() {
		defer connection.Close()
		buffer := make([]byte, access.MaxPacketSize)
		for size, err := connection.Read(buffer); err == nil; size, err = connection.Read(buffer) {
			s.handlePacket(bytes.Clone(buffer[:size]))
		}
	})
	return func(packet []byte) error {
		_, err := connection.Write(packet)
		return err
	}, nil
}

func (s *sockets) connectWebSocket(portal *topology.PortalEntry) (func([]byte) error, error) {
	transport := &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: s.address.AsSlice()}, Control: client.ConfigureTCPSocket}
			connection, err := dialer.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			s.recordPort(connection)
			return recordedStream{connection, s}, nil
		},
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // The Noise handshake authenticates the portal.
	}
	defer transport.CloseIdleConnections()
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}, Subprotocols: []string{access.WebSocketProtocol}}
	connection, _, err := websocket.Dial(s.ctx, portal.WebSocketURL, options) //nolint:bodyclose // Dial closes the body.
	if err != nil {
		return nil, err
	}
	s.goroutines.Go(func() {
		defer func() { _ = connection.CloseNow() }()
		for _, packet, err := connection.Read(s.ctx); err == nil; _, packet, err = connection.Read(s.ctx) {
			s.handlePacket(packet)
		}
	})
	return func(packet []byte) error { return connection.Write(s.ctx, websocket.MessageBinary, packet) }, nil
}

func (s *sockets) recordPort(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ports = append(s.ports, netip.MustParseAddrPort(connection.LocalAddr().String()).Port())
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		local, peer := netip.MustParseAddrPort(socket.LocalAddr().String()), netip.MustParseAddrPort(socket.RemoteAddr().String())
		s.tcpConnections = append(s.tcpConnections, tcpConnection{local, peer, socket})
	}
}

func (s *sockets) listTCPConnections() []tcpConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.tcpConnections)
}

// setInputBlocked makes the kernel drop the segments of the open TCP connections without acknowledging them, or ends that.
func (s *sockets) setInputBlocked(isBlocked bool) {
	filter := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32}
	if isBlocked {
		filter.K = 0
	}
	for _, connection := range s.listTCPConnections() {
		if socket, err := connection.socket.SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) { // It fails only for a closed connection.
				if err := unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &filter}); err != nil {
					s.recordError(err)
				}
			})
		}
	}
}

func (s *sockets) recordError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastError = err
}

// getLastError returns the latest failure to connect or to write, or nil.
func (s *sockets) getLastError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastError
}

// listPorts returns the source ports of all connections so far.
func (s *sockets) listPorts() []uint16 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.ports)
}

// takeStreamBytes returns what the TCP connections have carried since the previous call.
func (s *sockets) takeStreamBytes() (pieces [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pieces, s.streamBytes = s.streamBytes, nil
	return pieces
}

// recordedStream copies both directions of a connection to sockets.streamBytes.
type recordedStream struct {
	net.Conn
	sockets *sockets
}

func (r recordedStream) recordBytes(data []byte) {
	r.sockets.mutex.Lock()
	defer r.sockets.mutex.Unlock()
	r.sockets.streamBytes = append(r.sockets.streamBytes, bytes.Clone(data))
}

func (r recordedStream) Read(buffer []byte) (int, error) {
	size, err := r.Conn.Read(buffer)
	r.recordBytes(buffer[:size])
	return size, err
}

func (r recordedStream) Write(data []byte) (int, error) {
	r.recordBytes(data)
	return r.Conn.Write(data)
}
