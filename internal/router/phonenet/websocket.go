package phonenet

import (
	"context"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/eventloop"
	"github.com/vanterra/mist/internal/router/poll"
	"github.com/vanterra/mist/internal/router/wss"
)

const (
	// maxSlotCount applies if the descriptor limit allows it, beside reservedDescriptors. It holds 65,280 connections.
	maxSlotCount = 1<<16 + 1<<12
	// One slot in freeSlotDivisor stays free, so that few draws find one.
	freeSlotDivisor     = 16
	reservedDescriptors = maxHandshakes + 1024
	// evictionDivisor sets the share of a full table that one eviction frees, which amortizes its cost.
	evictionDivisor = 256
	// maxUnregisteredBytes bounds what the connections without a registered attachment buffer in total.
	maxUnregisteredBytes = 16 << 20

	batchSize = 16 << 10
	maxEvents = 64
)

// webSockets is a portal's WebSocket listener with its connections, which share one epoll descriptor. It
// implements eventloop.Source.
type webSockets struct {
	*Sockets
	acceptor *acceptor
	epoll    int
	connectionTable
	maxConnectionCount int
	sweep              sweepState
	// canRenewSockets reports that the process may use TCP_REPAIR and raw sockets.
	canRenewSockets bool
	// opened wakes runSweeps.
	opened chan struct{}

	// The fields below are zero between iterations.
	events  [maxEvents]unix.EpollEvent
	input   [batchSize]byte
	scratch wss.Scratch
	// batch collects consecutive records of batchConnection for one write.
	batch           []byte
	batchConnection *connection
}

// ListenWebSocket binds the WebSocket listener. It must be called before the loop runs.
func (s *Sockets) ListenWebSocket(address netip.AddrPort) (err error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	descriptorCount := int(min(limit.Cur, maxSlotCount+reservedDescriptors))
	slotCount := max(descriptorCount-reservedDescriptors, descriptorCount/4)
	w := &webSockets{
		Sockets: s, connectionTable: connectionTable{firstDescriptor: descriptorCount - slotCount, slotCount: slotCount},
		maxConnectionCount: slotCount - slotCount/freeSlotDivisor,
		opened:             make(chan struct{}, 1), batch: make([]byte, 0, batchSize), canRenewSockets: CheckSocketRenewal() == nil,
	}
	w.acceptor, err = newAcceptor(address, w.canRenewSockets, s.metrics)
	if err != nil {
		return err
	}
	w.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		w.acceptor.closeListeners()
		return err
	}
	s.webSockets = w
	s.SetPortalEntry(new(topology.PortalEntry))
	return s.loop.AddSource(w.epoll, w)
}

// ServeWebSocket accepts phones until ctx ends, if there is a listener. One binary message is one packet.
// Noise authenticates the portal, so TLS serves only to pass networks that allow nothing else.
func (s *Sockets) ServeWebSocket(ctx context.Context, selectCertificate wss.CertificateSelector) {
	w := s.webSockets
	if w == nil {
		return
	}
	var sweeper sync.WaitGroup
	defer sweeper.Wait()
	sweeper.Go(func() { w.runSweeps(ctx) })
	w.acceptor.serveConnections(ctx, selectCertificate, func(socket establishedSocket) {
		s.loop.Call(context.WithoutCancel(ctx), func() { w.adoptConnection(socket) })
	})
}

// adoptConnection copies socket into the table. The Go runtime does not poll the new descriptor.
func (w *webSockets) adoptConnection(socket establishedSocket) {
	c, err := w.insertConnection(socket.descriptor)
	if err != nil {
		w.metrics.CountDrop("websocket_accept_failed")
		return
	}
	c.owner, c.source, c.session = w, socket.source, *socket.session
	c.unattachedSilence = -timing.MaxWebSocketExtension
	c.session.Start(c, &w.scratch)
	// The session of an unlisted portal already holds the HTTP request.
	if c.watchSocket(unix.EPOLL_CTL_ADD) != nil || c.session.GetBufferedSize() > 0 && c.receiveBytes(nil) != nil {
		w.closeConnection(c)
	}
	w.FlushOutput()
	if w.connectionCount > w.maxConnectionCount {
		w.evictUnregistered()
	}
	select {
	case w.opened <- struct{}{}:
	default:
	}
}

func (w *webSockets) closeConnection(c *connection) {
	c.session.Close()
	w.FlushOutput()
	c.backlog.Erase()
	_ = c.watchSocket(unix.EPOLL_CTL_DEL)
	w.removeConnection(c)
}

// findConnection returns nil if endpoint is no open WebSocket.
func (w *webSockets) findConnection(endpoint *access.Endpoint) *connection {
	if endpoint.Transport == access.TransportWebSocket {
		if c := w.getSlot(getDescriptor(endpoint)); c.nonce == getNonce(endpoint) {
			return c
		}
	}
	return nil
}

func (w *webSockets) sendPacket(to *access.Endpoint, packet []byte) {
	switch c := w.findConnection(to); {
	case c == nil:
		w.metrics.CountDrop("websocket_closed")
	case c.backlog.Len() > 0 || c.isOutputSuspended:
		w.metrics.CountDrop("websocket_queue_full")
	case len(packet) > access.MaxPacketSize:
		w.metrics.CountDrop("websocket_oversized_packet")
	default:
		c.extendTimeout(packet)
		c.session.Send(packet)
	}
}

// ReadInput serves ready connections until timing.DeliverySlice has passed.
func (w *webSockets) ReadInput() (input eventloop.Input) {
	for sliceEnd := clock.Now().Add(timing.DeliverySlice); ; {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.epoll), uintptr(unsafe.Pointer(&w.events)), maxEvents, 0, 0, 0)
		if errno != 0 {
			return input
		}
		for _, event := range w.events[:count] {
			w.serveConnection(w.getSlot(int(event.Fd)), &input)
		}
		clear(w.events[:count])
		input.HasMore = count == maxEvents
		if !input.HasMore || clock.Now() >= sliceEnd {
			return input
		}
	}
}

// serveConnection reads once, so that no connection can hold up the others.
func (w *webSockets) serveConnection(c *connection, input *eventloop.Input) {
	if c.backlog.Len() > 0 {
		c.writeOutput(nil)
	}
	count, wait, err := poll.ReadStream(c.descriptor, w.input[:])
	if count > 0 {
		// A full read leaves more behind, and that wait is the sender's own excess.
		input.ByteCount += count
		if count < len(w.input) && c.isRegistered {
			input.Wait = max(input.Wait, wait)
		}
		err = c.receiveBytes(w.input[:count])
		clear(w.input[:count])
	}
	if err != nil || c.hasFailed {
		w.closeConnection(c)
	}
}

// FlushOutput writes and clears the batch.
func (w *webSockets) FlushOutput() {
	if w.batchConnection != nil {
		w.batchConnection.writeOutput(w.batch)
		clear(w.batch)
		w.batch, w.batchConnection = w.batch[:0], nil
	}
}

func (w *webSockets) closeAll() {
	for c := range w.visitConnections {
		w.closeConnection(c)
	}
	w.acceptor.closeListeners()
	_ = unix.Close(w.epoll)
}
