package router

import (
	"net/netip"

	"github.com/vanterra/mist/internal/core/lighthouse"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/router/eventloop"
	"github.com/vanterra/mist/internal/router/udp"
)

// pushSockets carries a lighthouse's datagrams to and from the push gateways. A net.UDPConn would block the event
// loop on a full buffer, and its system calls would wake the runtime's monitor thread.
type pushSockets struct {
	loop *eventloop.Loop
	core *lighthouse.Lighthouse
	// source is the bundle's source_address, or invalid.
	source netip.Addr
	// sources holds one socket for each local address that has been used.
	sources map[netip.Addr]*pushReplySource
}

func (r *Router) attachPushSockets(core *lighthouse.Lighthouse, source netip.Addr) {
	sockets := &pushSockets{loop: r.loop, core: core, source: source, sources: map[netip.Addr]*pushReplySource{}}
	core.SetPushSender(sockets.sendRequest)
	r.closers = append(r.closers, sockets.closeSockets)
}

func (s *pushSockets) closeSockets() {
	for _, source := range s.sources {
		source.Close()
	}
}

// sendRequest implements lighthouse.PushSender.
func (s *pushSockets) sendRequest(gateway netip.AddrPort, datagram []byte) bool {
	local := s.selectLocalAddress(gateway.Addr())
	if source := s.sources[local]; (source == nil || source.flow.recordRequest(clock.Now())) && s.openSocket(local) != nil {
		return false
	}
	socket := s.sources[local]
	failureCount := socket.SendFailures
	socket.Send(udp.Datagram{Remote: gateway, Payload: datagram})
	socket.Flush()
	return socket.SendFailures == failureCount
}

// selectLocalAddress returns source if it has the IP version of gateway, and otherwise that version's wildcard.
func (s *pushSockets) selectLocalAddress(gateway netip.Addr) netip.Addr {
	switch isIPv4 := gateway.Unmap().Is4(); {
	case s.source.IsValid() && s.source.Unmap().Is4() == isIPv4:
		return s.source
	case isIPv4:
		return netip.IPv4Unspecified()
	default:
		return netip.IPv6Unspecified()
	}
}

// openSocket replaces any earlier socket of local.
func (s *pushSockets) openSocket(local netip.Addr) error {
	socket, err := udp.Listen(netip.AddrPortFrom(local, 0))
	if err != nil {
		return err
	}
	opened := &pushReplySource{Socket: socket, core: s.core}
	if err := s.loop.AddSource(socket.Descriptor, opened); err != nil {
		socket.Close()
		return err
	}
	if previous := s.sources[local]; previous != nil {
		s.loop.RemoveSource(previous.Descriptor)
		previous.Close()
	}
	s.sources[local] = opened
	return nil
}

// pushReplySource implements eventloop.Source for one socket.
type pushReplySource struct {
	*udp.Socket
	core *lighthouse.Lighthouse
	flow flowMonitor
}

func (s *pushReplySource) ReadInput() eventloop.Input {
	replies, _ := s.Receive()
	defer s.EraseInput()
	now := clock.Now()
	for index := range replies {
		s.flow.recordReply()
		s.core.HandlePushReply(now, replies[index].Payload)
	}
	return eventloop.Input{HasMore: len(replies) == udp.BatchSize}
}

func (s *pushReplySource) FlushOutput() {}
