package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// sendQueueSize holds several fragmented descriptions.
	sendQueueSize = 64
	// maxWebSockets bounds the connections of two attachments and of those that they replaced.
	maxWebSockets = 32
)

// webSocket is the one connection, open or opening, to a portal. Probes and attachments share it, because
// TLS handshakes are what limits a portal whose phones all return at once.
type webSocket struct {
	queue  chan []byte
	cancel context.CancelFunc
	// isProbeOnly reports that no attachment has used the connection.
	isProbeOnly bool
	// useTime is that of the latest packet to the portal, or of the end of the latest probe. probeCount counts the probes in progress.
	useTime    time.Time
	probeCount int
	// preconnection is nil unless the first connection is one.
	preconnection *preconnection
	// opened is closed when the first connection is open, which was at openTime.
	opened   chan struct{}
	openTime time.Time
}

// sendMessage queues packet for the portal's WebSocket, and opens it if necessary. The size of the
// directory bounds the connections of probes. It returns nil if it has dropped packet for lack of a WebSocket.
// A call of endProbe must follow if isProbe is set.
func (s *Sockets) sendMessage(portal *topology.PortalEntry, packet []byte, isProbe bool) *webSocket {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	socket := s.webSockets[portal.ID]
	if socket == nil {
		if s.ctx.Err() != nil || !isProbe && s.countUsedWebSockets() >= maxWebSockets {
			return nil
		}
		socket = s.openWebSocket(portal)
	}
	socket.isProbeOnly, socket.useTime = socket.isProbeOnly && isProbe, time.Now()
	if isProbe {
		socket.probeCount++
	}
	select {
	case socket.queue <- bytes.Clone(packet):
	default:
	}
	return socket
}

func (s *Sockets) endProbe(socket *webSocket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	socket.probeCount, socket.useTime = socket.probeCount-1, time.Now()
}

// CloseSpareWebSockets closes the connections to all but usedPortals that have been unused for timing.SpareWebSocketTimeout. A search
// or an abandoned handshake leaves them. No idle phone has one, so it would show its portal that a call has woken this address.
func (s *Sockets) CloseSpareWebSockets(usedPortals [2]topology.RouterID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for portal, socket := range s.webSockets {
		if !slices.Contains(usedPortals[:], portal) && socket.probeCount == 0 && time.Since(socket.useTime) >= timing.SpareWebSocketTimeout {
			socket.cancel()
			delete(s.webSockets, portal)
		}
	}
}

// HasIntermediary reports whether the latest TCP connection toward portal is known to end elsewhere, such as at a proxy.
// That socket keeps counts and times which the portal cannot erase.
func (s *Sockets) HasIntermediary(portal *topology.PortalEntry) bool {
	hasIntermediary, _ := s.hasIntermediary.Load(portal.WebSocketURL)
	return hasIntermediary == true
}

// HasUnusedWebSocket reports whether a search has left a connection to portal, open or opening, that no attachment has used.
// Using it saves a TLS handshake and three round trips.
func (s *Sockets) HasUnusedWebSocket(portal topology.RouterID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	socket := s.webSockets[portal]
	return socket != nil && socket.isProbeOnly
}

func (s *Sockets) countUsedWebSockets() (count int) {
	for _, socket := range s.webSockets {
		if !socket.isProbeOnly {
			count++
		}
	}
	return count
}

// openWebSocket requires the mutex.
func (s *Sockets) openWebSocket(portal *topology.PortalEntry) *webSocket {
	ctx, cancel := context.WithCancel(s.ctx)
	socket := &webSocket{
		queue: make(chan []byte, sendQueueSize), cancel: cancel, isProbeOnly: true,
		preconnection: takePreconnection(portal.WebSocketURL), opened: make(chan struct{}),
	}
	s.webSockets[portal.ID] = socket
	s.goroutines.Go(func() {
		defer cancel()
		hasDelivered := s.serveWebSocket(ctx, portal, socket)
		s.mutex.Lock()
		if s.webSockets[portal.ID] == socket {
			delete(s.webSockets, portal.ID)
		}
		s.mutex.Unlock()
		// The handler reconnects, which would loop on a connection that never worked.
		if hasDelivered && s.ctx.Err() == nil {
			s.config.HandleDisconnect(portal.ID)
		}
	})
	return socket
}

// closeProbeWebSockets closes the connections to region that only probes have used.
func (s *Sockets) closeProbeWebSockets(region *topology.Region) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, portal := range region.Portals {
		if socket := s.webSockets[portal.ID]; socket != nil && socket.isProbeOnly {
			socket.cancel()
			delete(s.webSockets, portal.ID)
		}
	}
}

// serveWebSocket runs successive connections until one fails or falls silent. Keepalives prevent the latter while an
// attachment uses it and the path works. It reports whether a packet other than a probe reply arrived.
func (s *Sockets) serveWebSocket(ctx context.Context, portal *topology.PortalEntry, socket *webSocket) (hasDelivered bool) {
	var connection *webSocketConnection
	var err error
	if socket.preconnection != nil {
		connection, err = socket.preconnection.waitUntilOpen(ctx)
	} else {
		connection, err = s.dialWebSocket(ctx, portal)
	}
	// An overloaded portal closes excess connections. Without the pause, each retransmission would open another.
	if isShed := errors.Is(err, io.EOF) || errors.Is(err, errConnectionReset); isShed && sleep(ctx, timing.WebSocketRedialDelay/2+rand.N(timing.WebSocketRedialDelay)) {
		connection, err = s.dialWebSocket(ctx, portal)
	}
	if err != nil {
		return false
	}
	socket.openTime = time.Now()
	close(socket.opened)
	silence := time.AfterFunc(timing.WebSocketIdleTimeout, socket.cancel)
	defer silence.Stop()
	handlePacket := func(packet []byte) {
		silence.Reset(timing.WebSocketIdleTimeout)
		hasDelivered = s.dispatchPacket(packet, s.completeProbe) || hasDelivered
	}
	for {
		connection = s.serveConnection(ctx, connection, portal, socket.queue, handlePacket)
		if connection == nil {
			return hasDelivered
		}
		s.config.HandleDisconnect(portal.ID)
	}
}

// serveConnection carries packets until connection fails or its successor, which it returns, is open.
func (s *Sockets) serveConnection(ctx context.Context, connection *webSocketConnection, portal *topology.PortalEntry, queue <-chan []byte, handlePacket func([]byte)) (successor *webSocketConnection) {
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { successor = s.dialSuccessor(ctx, portal); cancel() })
	goroutines.Go(func() {
		for ctx.Err() == nil {
			select {
			case packet := <-queue:
				connection.writePacket(ctx, packet)
			case <-ctx.Done():
			}
		}
	})
	for packet, err := connection.readPacket(ctx); err == nil; packet, err = connection.readPacket(ctx) {
		handlePacket(packet)
	}
	cancel()
	connection.close()
	goroutines.Wait()
	return successor
}

// dialSuccessor returns a new connection after a random lifetime, or nil once ctx ends. That bounds the
// traces of a call which a portal cannot erase, such as a proxy's byte counts. The lifetime must not depend
// on traffic, or the successor's age would date the call.
func (s *Sockets) dialSuccessor(ctx context.Context, portal *topology.PortalEntry) *webSocketConnection {
	half := s.maxWebSocketLifetime / 2
	for delay := half + rand.N(half); sleep(ctx, delay); delay = rand.N(half) {
		if successor, err := s.dialWebSocket(ctx, portal); err == nil {
			return successor
		}
	}
	return nil
}
