package eventloop

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/linksetup"
	"github.com/vanterra/mist/internal/router/poll"
	"github.com/vanterra/mist/internal/router/udp"
)

// maxLinkReads bounds the batches that one iteration reads from a link socket.
const maxLinkReads = 64

// links connects a link.Mesh to sockets. It implements link.Transport.
type links struct {
	mesh        *link.Mesh
	poller      *poll.Poller
	logger      *slog.Logger
	metrics     *metrics.Set
	credentials *pki.Credentials

	// dialSocket serves the next link that this router dials. listenSocket serves the accepted links, if any.
	dialSocket, listenSocket *linkSocket
	// retiredSockets holds the earlier dial sockets, until no link uses them.
	retiredSockets []*linkSocket
	loop           *Loop

	byID         map[topology.RouterID]*connection
	byDescriptor map[int]*connection
	byIndex      map[uint16]*connection

	// batchTime is nonzero while the mesh handles a batch of datagrams. It was read after they all were.
	batchTime clock.Time
}

type connection struct {
	*linksetup.Link
	peer   *topology.Router
	socket *linkSocket
	// localAddress is the one to which a dialer sends its datagrams.
	localAddress netip.Addr
}

// linkSocket is a UDP socket that any number of links share. It implements Source.
type linkSocket struct {
	*udp.Socket
	links *links
	// hasFailed reports that a link on the socket has carried no datagram. A NAT or firewall may keep a broken entry
	// for its port, and every redial would refresh that entry.
	hasFailed bool
}

func (l *links) initialize(config Config, loop *Loop) (err error) {
	l.mesh, l.poller, l.logger, l.metrics, l.credentials = loop.Mesh, loop.poller, config.Logger, config.Metrics, config.Credentials
	l.loop = loop
	l.byID, l.byDescriptor, l.byIndex = make(map[topology.RouterID]*connection), make(map[int]*connection), make(map[uint16]*connection)
	if config.ListenAddress.IsValid() {
		l.listenSocket, err = l.openSocket(config.ListenAddress)
		if err != nil {
			return fmt.Errorf("listen.link: %w", err)
		}
	}
	l.dialSocket, err = l.openDialSocket()
	if err != nil {
		return fmt.Errorf("source_address: %w", err)
	}
	return nil
}

func (l *links) openDialSocket() (*linkSocket, error) {
	return l.openSocket(netip.AddrPortFrom(cmp.Or(l.loop.config.SourceAddress, netip.IPv4Unspecified()), 0))
}

// renewDialSocket gives later links another source port if the current one has failed. Working links keep theirs.
func (l *links) renewDialSocket() {
	if l.dialSocket.hasFailed {
		if socket, err := l.openDialSocket(); err == nil {
			l.dialSocket, l.retiredSockets = socket, append(l.retiredSockets, l.dialSocket)
		}
	}
	l.retiredSockets = slices.DeleteFunc(l.retiredSockets, func(socket *linkSocket) bool {
		for _, c := range l.byID {
			if c.socket == socket {
				return false
			}
		}
		l.loop.RemoveSource(socket.Descriptor)
		socket.Close()
		return true
	})
}

// openSocket binds a wildcard address for both IP versions, as net.Listen does, unless the host lacks IPv6.
func (l *links) openSocket(address netip.AddrPort) (_ *linkSocket, err error) {
	var opened *udp.Socket
	if address.Addr().IsUnspecified() {
		opened, err = udp.ListenSegmented(netip.AddrPortFrom(netip.IPv6Unspecified(), address.Port()))
	}
	if opened == nil {
		opened, err = udp.ListenSegmented(address)
	}
	if err != nil {
		return nil, err
	}
	socket := &linkSocket{Socket: opened, links: l}
	if err := l.loop.AddSource(socket.Descriptor, socket); err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}

func (l *links) closeSockets() {
	for _, socket := range append(l.retiredSockets, l.dialSocket, l.listenSocket) {
		if socket != nil {
			socket.Close()
		}
	}
}

func (l *links) adopt(established *linksetup.Link) {
	peer, err := l.credentials.FindPeer(established.Certificate) // A reload may have overtaken the handshake.
	if err != nil || l.poller.Add(established.Descriptor) != nil {
		established.Close()
		return
	}
	if previous := l.byID[peer.ID]; previous != nil {
		l.closeConnection(previous, "replaced")
	}
	c := &connection{Link: established, peer: peer, socket: l.listenSocket}
	if c.Address.IsValid() {
		l.renewDialSocket()
		c.socket = l.dialSocket
	}
	l.byID[peer.ID], l.byDescriptor[c.Descriptor], l.byIndex[c.LocalIndex] = c, c, c
	l.mesh.Connect(peer.ID, &c.Session)
	c.Session = link.Session{}
	l.logger.Debug("link established", logging.KeyNeighbor, peer.Name)
}

// readClock saves a system call for each datagram after the first of a batch.
func (l *links) readClock() clock.Time {
	if l.batchTime != 0 {
		return l.batchTime
	}
	return clock.Now()
}

// ReadInput implements Source. The wait that it reports is the mean over the bytes.
func (s *linkSocket) ReadInput() Input {
	input, weightedWait := Input{HasMore: true}, 0.0
	for count := 0; count < maxLinkReads && input.HasMore; count++ {
		received, _ := s.Receive()
		s.links.batchTime = clock.Now()
		for index := range received {
			s.handleDatagram(&received[index])
			input.ByteCount += len(received[index].Payload)
			weightedWait += float64(len(received[index].Payload)) * float64(received[index].Wait)
		}
		input.HasMore = len(received) == udp.SegmentedBatchSize
	}
	s.EraseInput()
	s.links.batchTime = 0
	input.Wait = time.Duration(weightedWait / float64(max(input.ByteCount, 1)))
	return input
}

func (s *linkSocket) handleDatagram(received *udp.Datagram) {
	for packet := range slices.Chunk(received.Payload, received.SegmentSize) {
		index, isPacket := link.GetIndex(packet)
		if c := s.links.byIndex[index]; !isPacket || c == nil || c.socket != s {
			s.links.metrics.CountDrop("link_unknown")
		} else if s.links.mesh.Receive(c.peer.ID, packet, received.Wait) && s == s.links.listenSocket {
			c.Address, c.localAddress = received.Remote, received.Local
		}
	}
}

// FlushOutput implements Source.
func (s *linkSocket) FlushOutput() { s.Flush() }

// Write implements link.Transport.
func (l *links) Write(to topology.RouterID, datagram []byte) {
	c := l.byID[to]
	c.socket.Send(udp.Datagram{Remote: c.Address, Local: c.localAddress, Payload: datagram})
}

// Close implements link.Transport.
func (l *links) Close(id topology.RouterID, cause link.CloseCause) {
	level := slog.LevelWarn
	if cause == link.CauseTimeout || cause == link.CauseRemoved || cause == link.CauseIsolationEnded {
		level = slog.LevelInfo
	}
	if cause == link.CauseNoDatagrams {
		l.byID[id].socket.hasFailed = true
	}
	l.release(l.byID[id], level, string(cause))
}

func (l *links) closeConnection(c *connection, cause string) {
	l.mesh.Disconnect(c.peer.ID)
	l.release(c, slog.LevelInfo, cause)
}

func (l *links) release(c *connection, level slog.Level, cause string) {
	delete(l.byID, c.peer.ID)
	delete(l.byDescriptor, c.Descriptor)
	delete(l.byIndex, c.LocalIndex)
	_ = l.poller.Remove(c.Descriptor) // Fails only for a descriptor that was not added.
	c.Close()
	l.logger.Log(context.Background(), level, "link closed", logging.KeyNeighbor, c.peer.Name, logging.KeyCause, cause)
}

func (l *links) closeAll() {
	for _, c := range l.byID {
		l.closeConnection(c, "shutdown")
	}
}

func (l *links) setCredentials(credentials *pki.Credentials) {
	l.credentials = credentials
	for _, c := range l.byID {
		if peer, err := credentials.FindPeer(c.Certificate); err != nil || peer.ID != c.peer.ID {
			l.logger.Warn("neighbor is no longer trusted", logging.KeyNeighbor, c.peer.Name)
			l.closeConnection(c, "not trusted")
		}
	}
}
