package router

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/core/lighthouse"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/router/eventloop"
)

// maxPushRepliesPerRead bounds one iteration's work for a socket.
const maxPushRepliesPerRead = 64

// pushSockets carries a lighthouse's datagrams to and from the push gateways. It uses raw sockets, because a
// net.UDPConn would block the event loop on a full buffer.
type pushSockets struct {
	loop *eventloop.Loop
	core *lighthouse.Lighthouse
	// source is the bundle's source_address, or invalid.
	source netip.Addr
	// sources holds one socket for each address family that has been used.
	sources map[int]*pushReplySource
}

func (r *Router) attachPushSockets(core *lighthouse.Lighthouse, source netip.Addr) {
	sockets := &pushSockets{loop: r.loop, core: core, source: source, sources: map[int]*pushReplySource{}}
	core.SetPushSender(sockets.sendRequest)
	r.closers = append(r.closers, sockets.closeSockets)
}

func (s *pushSockets) closeSockets() {
	for _, source := range s.sources {
		_ = unix.Close(source.descriptor)
	}
}

// sendRequest implements lighthouse.PushSender.
func (s *pushSockets) sendRequest(gateway netip.AddrPort, datagram []byte) bool {
	family, destination := convertAddress(gateway)
	if source := s.sources[family]; (source == nil || source.flow.recordRequest(clock.Now())) && s.openSocket(family) != nil {
		return false
	}
	return unix.Sendto(s.sources[family].descriptor, datagram, 0, destination) == nil
}

// openSocket replaces any earlier socket of family.
func (s *pushSockets) openSocket(family int) error {
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if sourceFamily, source := convertAddress(netip.AddrPortFrom(s.source, 0)); s.source.IsValid() && sourceFamily == family {
		err = unix.Bind(descriptor, source)
	}
	opened := &pushReplySource{core: s.core, descriptor: descriptor}
	if err == nil {
		err = s.loop.AddSource(descriptor, opened)
	}
	if err != nil {
		_ = unix.Close(descriptor)
		return err
	}
	if previous := s.sources[family]; previous != nil {
		s.loop.RemoveSource(previous.descriptor)
		_ = unix.Close(previous.descriptor)
	}
	s.sources[family] = opened
	return nil
}

// pushReplySource implements eventloop.Source for one socket.
type pushReplySource struct {
	core       *lighthouse.Lighthouse
	descriptor int
	flow       flowMonitor
	// buffer has room for the optional fields of later versions.
	buffer [8 * push.ReplySize]byte
}

func (s *pushReplySource) ReadInput() eventloop.Input {
	for range maxPushRepliesPerRead {
		size, err := unix.Read(s.descriptor, s.buffer[:])
		if err != nil {
			return eventloop.Input{}
		}
		s.flow.recordReply()
		s.core.HandlePushReply(clock.Now(), s.buffer[:size])
	}
	return eventloop.Input{HasMore: true}
}

func (s *pushReplySource) FlushOutput() {}

func convertAddress(address netip.AddrPort) (family int, converted unix.Sockaddr) {
	if ip := address.Addr().Unmap(); ip.Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: ip.As4(), Port: int(address.Port())}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}
