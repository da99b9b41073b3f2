package accessnet

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	streamQueueSize = 64
	// handshakeRoundTrips are those of TCP, TLS 1.3 and the HTTP upgrade.
	handshakeRoundTrips = 3
	// minRetransmissionTimeout is that of Linux's TCP.
	minRetransmissionTimeout = 200 * time.Millisecond
)

// StreamConfig makes some phones reach their portals by WebSocket.
type StreamConfig struct {
	UsesWebSocket func(phone uint32) bool
	// RunTask may be called by any goroutine. It runs task on the Network's.
	RunTask func(task func())
	// HandleDisconnect reports the end of a connection that has delivered a packet.
	HandleDisconnect func(phone uint32, portal topology.RouterID)
}

// stream is one real WebSocket connection. The link's delay applies before and after it.
type stream struct {
	phone  uint32
	portal topology.RouterID
	queue  chan []byte
	cancel context.CancelFunc
	// The release times keep each direction in order.
	uplinkReleaseTime, downlinkReleaseTime clock.Time
}

// EnableStreams must precede the first Send.
func (n *Network) EnableStreams(config StreamConfig) {
	n.streamConfig, n.streams = config, make(map[uint32]map[topology.RouterID]*stream)
}

// UsesWebSocket reports whether a phone has no UDP.
func (n *Network) UsesWebSocket(phone uint32) bool {
	return n.streams != nil && n.streamConfig.UsesWebSocket(phone)
}

// Close ends all WebSocket connections, and waits for their goroutines.
func (n *Network) Close() {
	for phone := range n.streams {
		n.closeStreams(phone)
	}
	n.streamGoroutines.Wait()
}

func (n *Network) closeStreams(phone uint32) {
	for _, s := range n.streams[phone] {
		s.cancel()
	}
	delete(n.streams, phone)
}

func (n *Network) isOpen(s *stream) bool { return n.streams[s.phone][s.portal] == s }

func (n *Network) sendOnStream(now clock.Time, phone uint32, portal *topology.PortalEntry, packet []byte) {
	s := n.streams[phone][portal.ID]
	if s == nil {
		s = n.openStream(phone, portal)
	}
	packet = bytes.Clone(packet)
	n.delaySegment(now, &s.uplinkReleaseTime, len(packet), func() {
		select {
		case s.queue <- packet:
		default:
		}
	})
}

// delaySegment runs release after the link's delay. A lost segment arrives after a retransmission, and
// delays those behind it.
func (n *Network) delaySegment(now clock.Time, releaseTime *clock.Time, size int, release func()) {
	n.PacketCount++
	n.ByteCount += int64(bottleneck.HeaderSize + size)
	delay := n.settings.Delay + time.Duration(n.random.Float64()*float64(n.settings.Jitter))
	for n.random.Float64() < n.settings.Loss {
		delay += minRetransmissionTimeout + 2*n.settings.Delay
	}
	*releaseTime = max(*releaseTime, now.Add(delay))
	*n.segments.Add(*releaseTime) = release
}

func (n *Network) openStream(phone uint32, portal *topology.PortalEntry) *stream {
	ctx, cancel := context.WithCancel(context.Background())
	s := &stream{phone: phone, portal: portal.ID, queue: make(chan []byte, streamQueueSize), cancel: cancel}
	if n.streams[phone] == nil {
		n.streams[phone] = make(map[topology.RouterID]*stream)
	}
	n.streams[phone][portal.ID] = s
	source := n.links[phone].address
	n.streamGoroutines.Go(func() {
		defer cancel()
		hasDelivered := n.serveStream(ctx, s, source[:], portal.WebSocketURL)
		n.streamConfig.RunTask(func() {
			if !n.isOpen(s) {
				return
			}
			delete(n.streams[phone], s.portal)
			if hasDelivered {
				n.streamConfig.HandleDisconnect(phone, s.portal)
			}
		})
	})
	return s
}

// serveStream runs on its own goroutine until the connection fails or falls silent.
func (n *Network) serveStream(ctx context.Context, s *stream, source net.IP, portalURL string) (hasDelivered bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(2 * handshakeRoundTrips * n.settings.Delay):
	}
	silence := time.AfterFunc(timing.WebSocketDialTimeout, s.cancel)
	defer silence.Stop()
	transport := &http.Transport{
		DialContext:     (&net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}).DialContext,
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // The Noise handshake authenticates the portal.
	}
	defer transport.CloseIdleConnections()
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}, Subprotocols: []string{access.WebSocketProtocol}}
	connection, _, err := websocket.Dial(ctx, portalURL, options) //nolint:bodyclose // Dial closes the body.
	if err != nil {
		return false
	}
	defer func() { _ = connection.CloseNow() }()
	n.streamGoroutines.Go(func() {
		for ctx.Err() == nil {
			select {
			case packet := <-s.queue:
				_ = connection.Write(ctx, websocket.MessageBinary, packet) // A failure also ends Read.
			case <-ctx.Done():
			}
		}
	})
	for {
		silence.Reset(timing.WebSocketIdleTimeout)
		_, packet, err := connection.Read(ctx)
		if err != nil {
			return hasDelivered
		}
		hasDelivered = true
		arrivalTime := clock.Now()
		n.streamConfig.RunTask(func() { n.receiveOnStream(arrivalTime, s, packet) })
	}
}

func (n *Network) receiveOnStream(arrivalTime clock.Time, s *stream, packet []byte) {
	if !n.isOpen(s) || n.isPathCut(s.phone, s.portal) {
		return
	}
	generation := n.links[s.phone].generation
	n.delaySegment(arrivalTime, &s.downlinkReleaseTime, len(packet), func() {
		if generation == n.links[s.phone].generation {
			n.deliver(s.phone, packet)
		}
	})
}
