package router

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/core/lighthouse"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/router/eventloop"
)

// issuerSocket carries a lighthouse's datagrams to and from the issuer. It opens with the first request.
type issuerSocket struct {
	loop *eventloop.Loop
	core *lighthouse.Lighthouse
	// source is the bundle's source_address, or invalid.
	source netip.Addr
	// connection is connected to address, or nil. The event loop owns both.
	connection *net.UDPConn
	address    netip.AddrPort
	flow       flowMonitor
	readers    sync.WaitGroup
}

func (r *Router) attachIssuerSocket(core *lighthouse.Lighthouse, source netip.Addr) {
	socket := &issuerSocket{loop: r.loop, core: core, source: source}
	core.SetIssuerSender(socket.send)
	r.closers = append(r.closers, func() {
		socket.closeConnection()
		socket.readers.Wait()
	})
}

// send implements lighthouse.IssuerSender. It writes to the descriptor, because Write would wait on a full buffer.
func (s *issuerSocket) send(issuer netip.AddrPort, datagram []byte) (isSent bool) {
	if (s.flow.recordRequest(clock.Now()) || s.connection == nil || s.address != issuer) && s.openConnection(issuer) != nil {
		return false
	}
	raw, err := s.connection.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) {
		_, err := unix.Write(int(descriptor), datagram)
		isSent = err == nil
	}) == nil && isSent
}

func (s *issuerSocket) openConnection(issuer netip.AddrPort) error {
	var source *net.UDPAddr
	if s.source.IsValid() && s.source.Unmap().Is4() == issuer.Addr().Unmap().Is4() {
		source = net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.source, 0))
	}
	connection, err := net.DialUDP("udp", source, net.UDPAddrFromAddrPort(issuer))
	if err == nil {
		s.closeConnection() // Only now, so that the new port differs.
		s.connection, s.address = connection, issuer
		s.readers.Go(func() { s.readReplies(connection) })
	}
	return err
}

// readReplies continues after the errors that report an ICMP message.
func (s *issuerSocket) readReplies(connection *net.UDPConn) {
	buffer := make([]byte, enrollment.MaxDatagramSize)
	for {
		size, err := connection.Read(buffer)
		if errors.Is(err, net.ErrClosed) || err == nil && !s.loop.Call(context.Background(), func() { s.handleReply(buffer[:size]) }) {
			return
		}
		clear(buffer)
	}
}

func (s *issuerSocket) handleReply(datagram []byte) {
	s.flow.recordReply()
	s.core.HandleIssuerDatagram(clock.Now(), datagram)
}

func (s *issuerSocket) closeConnection() {
	if s.connection != nil {
		_ = s.connection.Close()
		s.connection = nil
	}
}
