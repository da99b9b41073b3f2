// Package phonenet connects a portal core to phones, over UDP and over WebSocket with TLS.
package phonenet

import (
	"context"
	"math"
	"net/netip"
	"time"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/eventloop"
	"github.com/vanterra/mist/internal/router/udp"
)

// Loop is the part of an eventloop.Loop that Sockets use.
type Loop interface {
	AddSource(descriptor int, source eventloop.Source) error
	Call(ctx context.Context, task func()) bool
}

// Core is the part of a portal that its sockets call, on the event loop.
type Core interface {
	// HandlePacket processes one packet, which is valid until it returns.
	HandlePacket(now clock.Time, from access.Endpoint, packet []byte)
	// HandleLatePacket replaces it for a datagram that has spent wait in the socket of a portal that cannot keep up.
	HandleLatePacket(now clock.Time, from access.Endpoint, packet []byte, wait time.Duration)
	// VisitEndpoints yields the endpoint of each attachment.
	VisitEndpoints(yield func(endpoint *access.Endpoint, isRegistered bool) bool)
	// DiscardFrames stops repeating the frames of the attachments for whose endpoints shouldDiscard returns true.
	DiscardFrames(shouldDiscard func(endpoint *access.Endpoint) bool)
}

// Sockets implements portal.Socket. Its state belongs to the event loop's goroutine.
type Sockets struct {
	loop    Loop
	metrics *metrics.Set
	core    Core

	udpSockets []*udpSocket
	// locals is indexed by access.Endpoint.Local.
	locals []local
	// webSockets is nil without a listener.
	webSockets *webSockets
}

// local is a socket and the address on it from which replies leave.
type local struct {
	socket  *udp.Socket
	address netip.Addr
}

// New returns Sockets that do not listen yet.
func New(loop Loop, metricSet *metrics.Set) *Sockets {
	return &Sockets{loop: loop, metrics: metricSet}
}

// SetCore must be called before the loop runs.
func (s *Sockets) SetCore(core Core) { s.core = core }

// ListenUDP adds a UDP socket. It must be called before the loop runs.
func (s *Sockets) ListenUDP(address netip.AddrPort) error {
	socket, err := udp.Listen(address)
	if err != nil {
		return err
	}
	source := &udpSocket{Socket: socket, owner: s, defaultIndex: uint8(len(s.locals)), localIndexes: map[netip.Addr]uint8{}}
	s.udpSockets, s.locals = append(s.udpSockets, source), append(s.locals, local{socket: socket})
	return s.loop.AddSource(socket.Descriptor, source)
}

// SendPacket implements portal.Socket.
func (s *Sockets) SendPacket(to access.Endpoint, packet []byte) {
	if to.Transport == access.TransportWebSocket {
		s.webSockets.sendPacket(&to, packet)
		return
	}
	from := s.locals[to.Local]
	from.socket.Send(udp.Datagram{Remote: to.GetAddress(), Local: from.address, Payload: packet})
}

// Close closes every socket. The loop must have stopped.
func (s *Sockets) Close() {
	for _, socket := range s.udpSockets {
		socket.Close()
	}
	if s.webSockets != nil {
		s.webSockets.closeAll()
	}
}

// udpSocket implements eventloop.Source.
type udpSocket struct {
	*udp.Socket
	owner *Sockets
	// defaultIndex is the local whose source address the kernel selects.
	defaultIndex uint8
	localIndexes map[netip.Addr]uint8
	// countedDrops is the part of the kernel's drop count that the metrics include.
	countedDrops uint32
	backlog      backlog
}

// ReadInput handles datagrams until the socket is empty or timing.DeliverySlice has passed.
func (u *udpSocket) ReadInput() (input eventloop.Input) {
	defer u.EraseInput()
	for sliceEnd := clock.Never; ; {
		datagrams, wait := u.Receive()
		now := clock.Now() // After the read, so that the core sees how old each packet may be.
		sliceEnd, input.Wait = min(sliceEnd, now.Add(timing.DeliverySlice)), max(input.Wait, wait)
		isLast := len(datagrams) < udp.BatchSize
		u.backlog.recordRead(now, isLast)
		isStale := u.backlog.isStale(now, wait)
		for index := range datagrams {
			datagram := &datagrams[index]
			from := access.NewEndpoint(datagram.Remote, access.TransportUDP)
			from.Local = u.getLocalIndex(datagram.Local)
			input.ByteCount += len(datagram.Payload)
			if isStale {
				u.owner.core.HandleLatePacket(now, from, datagram.Payload, wait)
			} else {
				u.owner.core.HandlePacket(now, from, datagram.Payload)
			}
		}
		if isLast {
			return input
		}
		drops := u.GetReceiveDrops()
		u.owner.metrics.CountDrops("udp_receive_buffer_full", uint64(drops-u.countedDrops))
		u.countedDrops = drops
		if clock.Now() >= sliceEnd {
			input.HasMore = true
			return input
		}
	}
}

// getLocalIndex numbers the addresses at which a wildcard socket is reached. Once the numbers have
// run out, the kernel selects the source of replies to further addresses.
func (u *udpSocket) getLocalIndex(address netip.Addr) uint8 {
	if !address.IsValid() {
		return u.defaultIndex
	}
	index, isKnown := u.localIndexes[address]
	switch {
	case isKnown:
	case len(u.owner.locals) > math.MaxUint8:
		index = u.defaultIndex
	default:
		index = uint8(len(u.owner.locals))
		u.localIndexes[address], u.owner.locals = index, append(u.owner.locals, local{u.Socket, address})
	}
	return index
}

// FlushOutput sends the batch of replies.
func (u *udpSocket) FlushOutput() {
	u.Flush()
	u.owner.metrics.CountDrops("udp_send_failed", u.SendFailures)
	u.SendFailures = 0
}
