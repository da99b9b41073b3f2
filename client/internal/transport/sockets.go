// Package transport carries access packets between a phone and portals, over UDP or WebSocket, and
// finds the nearest region by probing.
package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/nat64"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Kind selects how packets reach a portal.
type Kind uint8

// The kinds. A UDP kind names the preferred address family; a portal without it gets the other.
const (
	UDP4 Kind = iota
	UDP6
	WebSocket
)

func (k Kind) String() string { return [...]string{"udp4", "udp6", "websocket"}[k] }

// Config connects Sockets to the operating system and to the phone. The handlers run on goroutines of
// the Sockets, and must not call Close.
type Config struct {
	// ListenPacket and DialContext may be nil, for the system's default sockets.
	ListenPacket func() (net.PacketConn, error)
	DialContext  func(ctx context.Context, network, address string) (net.Conn, error)
	// Resolver discovers the NAT64 prefix of a network without IPv4. If it is nil, none is used.
	Resolver *net.Resolver
	// HandlePacket receives every packet except the replies to the probes of a running search.
	// packet is valid only during the call. It may be nil if the Sockets only search.
	HandlePacket func(packet []byte)
	// HandleDisconnect reports that a WebSocket which had worked is closed or replaced.
	HandleDisconnect func(portal topology.RouterID)
	// HandleNetworkChange reports, at most once, that the system has a new source address for one of
	// WatchedAddresses. It applies only to the default sockets.
	WatchedAddresses    []netip.AddrPort
	HandleNetworkChange func()
}

// Sockets are the sockets of one stay on one network. Nothing carries over to the next Sockets, so
// neither a source port nor a TLS session links two addresses of a phone.
type Sockets struct {
	config Config
	// udp is nil if the system refused a UDP socket, which leaves WebSocket.
	udp      net.PacketConn
	udpError error
	// datagramCount counts the datagrams passed to Config.HandlePacket, apart from replies to probes.
	datagramCount atomic.Uint64
	// isIsolated is set if the latest search that was not cancelled has ended with ErrIsolated.
	isIsolated atomic.Bool
	// mappingSocket is nil until the first SendMappingProbe.
	mappingSocket net.PacketConn
	// checkSourceAddresses, if set, returns false once the system has a new source address.
	checkSourceAddresses func() bool
	// watchConnection, if set, adds the destination of the first TCP connection to that check.
	watchConnection func(destination netip.AddrPort)
	// hasIntermediary maps the URL of each portal that has been dialed to the result of HasIntermediary.
	hasIntermediary sync.Map
	// findProxySource, if set, returns the source address toward the proxy, or the zero value.
	findProxySource func(ctx context.Context) netip.Addr
	platformState
	maxWebSocketLifetime time.Duration

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex      sync.Mutex
	webSockets map[topology.RouterID]*webSocket
	// probes maps the ID of each outstanding probe to the function that receives its reply.
	probes map[access.AttachmentID]func(reply *access.Packet)
	nat64  nat64State
	// proxyError is set from the start of a connection through HTTPS_PROXY until one opens.
	proxyError error
	// connections holds the TCP connections that may be open.
	connections []abortableConnection
}

// Open creates the UDP socket. WebSockets open on demand.
func Open(config Config) *Sockets {
	s := &Sockets{
		config:               config,
		maxWebSocketLifetime: timing.MaxWebSocketLifetime,
		webSockets:           make(map[topology.RouterID]*webSocket),
		probes:               make(map[access.AttachmentID]func(reply *access.Packet)),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if config.ListenPacket == nil {
		s.useSystemSockets()
	}
	s.udp, s.udpError = s.listen(s.completeProbe)
	return s
}

// probeReplyHandler receives the answer to a probe, and its encoding.
type probeReplyHandler func(packet *access.Packet, data []byte)

func (s *Sockets) listen(handleProbeReply probeReplyHandler) (net.PacketConn, error) {
	socket, err := s.config.ListenPacket()
	if err != nil {
		return nil, err
	}
	s.goroutines.Go(func() { s.receiveDatagrams(socket, handleProbeReply) })
	return socket, nil
}

// Close closes every socket and waits for the handlers to return. It must not overlap Send.
func (s *Sockets) Close() {
	s.mutex.Lock() // A search may outlive the Sockets, and must start no goroutine during the wait.
	s.cancel()
	s.mutex.Unlock()
	for _, socket := range []net.PacketConn{s.udp, s.mappingSocket} {
		if socket != nil {
			_ = socket.Close()
		}
	}
	s.goroutines.Wait()
}

// Send transmits packet without blocking or retaining it. Any failure is equivalent to packet loss.
func (s *Sockets) Send(kind Kind, portal *topology.PortalEntry, packet []byte) {
	if s.hasNewSourceAddress() {
		return // The portal would see the attachment of the old address at the new one.
	}
	if address, isUDP := selectAddress(kind, portal); isUDP {
		s.sendDatagram(s.udp, address, packet)
	} else if portal.WebSocketURL != "" {
		s.sendMessage(portal, packet, false)
	}
}

// SendMappingProbe is Send from a second UDP socket. It returns false if there is none, or if portal is
// not reached by UDP.
func (s *Sockets) SendMappingProbe(kind Kind, portal *topology.PortalEntry, packet []byte) bool {
	address, isUDP := selectAddress(kind, portal)
	if isUDP && s.mappingSocket == nil {
		s.mappingSocket, _ = s.listen(func(_ *access.Packet, reply []byte) { s.config.HandlePacket(reply) })
	}
	if !isUDP || s.mappingSocket == nil {
		return false
	}
	if !s.hasNewSourceAddress() {
		s.sendDatagram(s.mappingSocket, address, packet)
	}
	return true
}

func (s *Sockets) hasNewSourceAddress() bool {
	return s.checkSourceAddresses != nil && !s.checkSourceAddresses()
}

// GetDatagramCount returns how many packets of attachments have arrived by UDP.
func (s *Sockets) GetDatagramCount() uint64 { return s.datagramCount.Load() }

func selectAddress(kind Kind, portal *topology.PortalEntry) (address netip.AddrPort, isUDP bool) {
	if len(portal.Addresses) == 0 || kind == WebSocket && portal.WebSocketURL != "" {
		return netip.AddrPort{}, false
	}
	index := slices.IndexFunc(portal.Addresses, func(address netip.AddrPort) bool { return getKind(address) == kind })
	return portal.Addresses[max(index, 0)], true
}

func getKind(address netip.AddrPort) Kind {
	if address.Addr().Unmap().Is4() {
		return UDP4
	}
	return UDP6
}

func (s *Sockets) sendDatagram(socket net.PacketConn, address netip.AddrPort, packet []byte) {
	if !hasIPSockets || socket == nil {
		return
	}
	if _, err := socket.WriteTo(packet, net.UDPAddrFromAddrPort(address)); nat64.IsNeeded(address.Addr(), err) {
		if prefix, _ := s.requestPrefix(); prefix.IsValid() {
			_, _ = socket.WriteTo(packet, net.UDPAddrFromAddrPort(nat64.EmbedAddress(prefix, address)))
		}
	}
}

func (s *Sockets) receiveDatagrams(socket net.PacketConn, handleProbeReply probeReplyHandler) {
	// The extra byte keeps a truncated oversized datagram from parsing.
	buffer := make([]byte, access.MaxPacketSize+1)
	for {
		size, _, err := socket.ReadFrom(buffer)
		if errors.Is(err, errDatagramTooLarge) { // Windows reports a truncation as an error.
			continue
		}
		if err != nil {
			// An error can concern one datagram, such as an ICMP message. The delay keeps a permanent one from using the CPU.
			select {
			case <-s.ctx.Done():
				return
			case <-time.After(timing.SocketErrorDelay):
				continue
			}
		}
		if s.dispatchPacket(buffer[:size], handleProbeReply) {
			s.datagramCount.Add(1)
		}
	}
}

// dispatchPacket reports whether data is a packet of an attachment.
func (s *Sockets) dispatchPacket(data []byte, handleProbeReply probeReplyHandler) bool {
	var packet access.Packet
	switch {
	case !packet.Parse(data):
	case packet.AnswersProbe():
		handleProbeReply(&packet, data)
	default:
		s.config.HandlePacket(data)
		return true
	}
	return false
}
