// Package accessnet models the access links of many phones over one real UDP socket: a source address
// for each phone, NAT mappings, rate, loss, duplication, delay and jitter. Phones without UDP
// get real WebSocket connections instead.
package accessnet

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/sim/wheel"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/udp"
)

// endpoint is an IPv4 address and port without the pointer of a netip.Addr.
type endpoint struct {
	ip   [4]byte
	port uint16
}

func newEndpoint(address netip.AddrPort) endpoint {
	return endpoint{address.Addr().As4(), address.Port()}
}

// flow is the traffic between one of a phone's two sockets and one portal.
type flow struct {
	portal endpoint
	// isProbe selects the socket that carries probes and their replies.
	isProbe bool
}

// mapping admits the packets of one flow until it expires.
type mapping struct {
	flow   flow
	portal topology.RouterID
	expiry clock.Time
}

// link is the access link of one phone.
type link struct {
	// address is zero if the phone uses the host's address.
	address [4]byte
	// generation counts the phone's sockets.
	generation       uint32
	mappings         []mapping
	uplink, downlink bottleneck.Queue
}

// delayedPacket is a packet on an access link.
type delayedPacket struct {
	isUplink   bool
	source     [4]byte
	portal     endpoint
	phone      uint32
	generation uint32
	length     uint16
	payload    [udp.MaxPayload]byte
}

// Network carries the packets of the phones of one goroutine, which it names by dense indexes.
type Network struct {
	// PacketCount and ByteCount cover what has entered the links in either direction, with IP and UDP headers.
	PacketCount, ByteCount int64
	// IsPathCut, unless it is nil, selects the pairs of a phone and a portal between which every packet is lost.
	IsPathCut func(phone uint32, portal topology.RouterID) bool

	socket   *udp.Socket
	settings workload.Network
	random   *rand.Rand
	deliver  func(phone uint32, packet []byte)

	links []link
	// owners demultiplexes by attachment, since phones may share an address.
	owners  map[access.AttachmentID]uint32
	delayed *wheel.Wheel[delayedPacket]

	streamConfig StreamConfig
	// streams is nil unless EnableStreams was called.
	streams map[uint32]map[topology.RouterID]*stream
	// segments holds the function that passes on each delayed packet of a stream.
	segments         *wheel.Wheel[func()]
	streamGoroutines sync.WaitGroup
}

// New returns a Network on socket, which must be bound to the IPv4 wildcard address. deliver receives
// the packets that reach a phone, and may call Send.
func New(socket *udp.Socket, settings workload.Network, random *rand.Rand, deliver func(phone uint32, packet []byte)) *Network {
	return &Network{
		socket: socket, settings: settings, random: random, deliver: deliver,
		owners: make(map[access.AttachmentID]uint32), delayed: wheel.New[delayedPacket](clock.Now()), segments: wheel.New[func()](clock.Now()),
	}
}

// SetAddress gives a phone a new address, or the host's if address is zero. The old address dies at
// once, with its mappings and the packets on their way to it.
func (n *Network) SetAddress(phone uint32, address netip.Addr) {
	for int(phone) >= len(n.links) {
		n.links = append(n.links, link{})
	}
	n.CloseSockets(phone)
	n.links[phone].address = [4]byte{}
	if address.IsValid() {
		n.links[phone].address = address.As4()
	}
}

// CloseSockets discards a phone's mappings, its connections and the packets on their way to it. It keeps its address.
func (n *Network) CloseSockets(phone uint32) {
	n.closeStreams(phone)
	old := n.links[phone]
	n.links[phone] = link{address: old.address, generation: old.generation + 1, mappings: old.mappings[:0]}
}

// TrackAttachment records whether packets with id belong to phone.
func (n *Network) TrackAttachment(phone uint32, id access.AttachmentID, isOpen bool) {
	if isOpen {
		n.owners[id] = phone
	} else {
		delete(n.owners, id)
	}
}

// FindAddress returns the address by which simulated phones reach a portal, which is IPv4.
func FindAddress(portal *topology.PortalEntry) (netip.AddrPort, bool) {
	for _, address := range portal.Addresses {
		if address.Addr().Unmap().Is4() {
			return address, true
		}
	}
	return netip.AddrPort{}, false
}

// Send transmits a packet from a phone to a portal.
func (n *Network) Send(now clock.Time, phone uint32, entry *topology.PortalEntry, packet []byte) {
	if n.isPathCut(phone, entry.ID) {
		return
	}
	if n.UsesWebSocket(phone) {
		n.sendOnStream(now, phone, entry, packet)
		return
	}
	portalAddress, isReachable := FindAddress(entry)
	if !isReachable {
		return
	}
	link, portal := &n.links[phone], newEndpoint(portalAddress)
	var parsed access.Packet
	sent := flow{portal, parsed.Parse(packet) && parsed.Kind == access.PacketProbe}
	link.mappings = slices.DeleteFunc(link.mappings, func(m mapping) bool { return m.flow == sent || m.expiry <= now })
	link.mappings = append(link.mappings, mapping{sent, entry.ID, now.Add(n.settings.NATTimeout)})
	queueDelay, copyCount := n.enterLink(now, &link.uplink, packet)
	for range copyCount {
		if delayed := n.delayPacket(now, queueDelay, packet); delayed != nil {
			delayed.isUplink, delayed.source, delayed.portal = true, link.address, portal
		} else {
			n.transmit(link.address, portal, packet)
		}
	}
}

func (n *Network) isPathCut(phone uint32, portal topology.RouterID) bool {
	return n.IsPathCut != nil && n.IsPathCut(phone, portal)
}

func (n *Network) transmit(source [4]byte, portal endpoint, packet []byte) {
	datagram := udp.Datagram{Remote: netip.AddrPortFrom(netip.AddrFrom4(portal.ip), portal.port), Payload: packet}
	if source != [4]byte{} {
		datagram.Local = netip.AddrFrom4(source)
	}
	n.socket.Send(datagram)
}

// Receive passes a datagram that reached the socket at arrival through its phone's NAT and link.
func (n *Network) Receive(arrival clock.Time, datagram *udp.Datagram) {
	var packet access.Packet
	if !packet.Parse(datagram.Payload) {
		return
	}
	phone, isKnown := n.owners[packet.ID]
	if !isKnown {
		return
	}
	if admitting := n.links[phone].findMapping(arrival, datagram, packet.Kind == access.PacketProbeReply); admitting == nil || n.isPathCut(phone, admitting.portal) {
		return
	}
	queueDelay, copyCount := n.enterLink(arrival, &n.links[phone].downlink, datagram.Payload)
	for range copyCount {
		if delayed := n.delayPacket(arrival, queueDelay, datagram.Payload); delayed != nil {
			delayed.isUplink, delayed.phone, delayed.generation = false, phone, n.links[phone].generation
		} else {
			n.deliver(phone, datagram.Payload)
		}
	}
}

// findMapping returns nil if the NAT drops datagram. Inbound packets do not refresh a mapping.
func (l *link) findMapping(now clock.Time, datagram *udp.Datagram, isProbe bool) *mapping {
	if l.address != [4]byte{} && netip.AddrFrom4(l.address) != datagram.Local {
		return nil
	}
	received := flow{newEndpoint(datagram.Remote), isProbe}
	if index := slices.IndexFunc(l.mappings, func(m mapping) bool { return m.flow == received && now < m.expiry }); index >= 0 {
		return &l.mappings[index]
	}
	return nil
}

// enterLink returns how long the link's rate delays a packet, and how many copies of it arrive.
func (n *Network) enterLink(now clock.Time, queue *bottleneck.Queue, packet []byte) (delay time.Duration, copyCount int) {
	size := bottleneck.HeaderSize + len(packet)
	n.PacketCount++
	n.ByteCount += int64(size)
	delay, isQueued := queue.Enqueue(time.Duration(now), size, bottleneck.AccessBufferSize, 1000*float64(n.settings.RateKbit))
	switch {
	case !isQueued || n.random.Float64() < n.settings.Loss:
		return 0, 0
	case n.random.Float64() < n.settings.Duplicate:
		return delay, 2
	default:
		return delay, 1
	}
}

// delayPacket queues a copy of packet, or returns nil if the link has no delay.
func (n *Network) delayPacket(now clock.Time, queueDelay time.Duration, packet []byte) *delayedPacket {
	delay := queueDelay + n.settings.Delay + time.Duration(n.random.Float64()*float64(n.settings.Jitter))
	if delay == 0 {
		return nil
	}
	delayed := n.delayed.Add(now.Add(delay))
	delayed.length = uint16(copy(delayed.payload[:], packet))
	return delayed
}

// ReleasePackets passes on at most limit packets whose delay has elapsed.
func (n *Network) ReleasePackets(now clock.Time, limit int) {
	n.segments.Expire(now, limit, func(_ clock.Time, release *func()) { (*release)() })
	n.delayed.Expire(now, limit, func(_ clock.Time, delayed *delayedPacket) {
		if packet := delayed.payload[:delayed.length]; delayed.isUplink {
			n.transmit(delayed.source, delayed.portal, packet)
		} else if delayed.generation == n.links[delayed.phone].generation {
			n.deliver(delayed.phone, packet)
		}
	})
}

// GetNextRelease returns when ReleasePackets next has work, or limit if that is earlier.
func (n *Network) GetNextRelease(limit clock.Time) clock.Time {
	return n.segments.GetNextExpiry(n.delayed.GetNextExpiry(limit))
}
