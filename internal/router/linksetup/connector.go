package linksetup

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/walltime"
)

// maxPendingHandshakes bounds the accepted connections that are not yet authenticated.
const maxPendingHandshakes = 512

// Config configures a Connector.
type Config struct {
	// Clocks records the time that each neighbor states in a handshake.
	Clocks *walltime.NeighborClocks
	// Listener accepts the neighbors that dial this router. It is nil for a portal.
	Listener net.Listener
	// SourceAddress is the local address of dialed connections. If it is zero, the kernel selects one.
	SourceAddress netip.Addr
	// Resolver looks up the host names of neighbors. It defaults to the system's.
	Resolver *net.Resolver
	// RunOnLoop runs task on the event loop, which erases its stack, and waits for it. It does nothing if
	// the loop has stopped.
	RunOnLoop func(task func())
	// AdoptLink takes over an established Link, on the event loop.
	AdoptLink func(*Link)
	Metrics   *metrics.Set
	Logger    *slog.Logger
}

// Connector keeps one connection to each neighbor that this router dials, and accepts the others.
type Connector struct {
	config             Config
	currentCredentials atomic.Pointer[pki.Credentials]
	ctx                context.Context //nolint:containedctx // It ends the goroutines at Close.
	cancel             context.CancelFunc
	goroutines         sync.WaitGroup
	// dialers holds the function that stops each neighbor's dialer.
	dialers map[topology.Router]context.CancelFunc

	indexMutex   sync.Mutex
	localIndexes map[topology.RouterID]uint16
}

// NewConnector starts accepting and dialing. It takes over config.Listener.
func NewConnector(config Config, view *topology.View, credentials *pki.Credentials) *Connector {
	c := &Connector{config: config, localIndexes: make(map[topology.RouterID]uint16)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.SetCredentials(view, credentials)
	if config.Listener != nil {
		c.goroutines.Go(c.acceptConnections)
	}
	return c
}

// SetCredentials applies to later handshakes, and dials the neighbors that are new or have moved. It
// must not be called concurrently with itself or Close.
func (c *Connector) SetCredentials(view *topology.View, credentials *pki.Credentials) {
	c.currentCredentials.Store(credentials)
	obsolete := c.dialers
	c.dialers = make(map[topology.Router]context.CancelFunc)
	for _, neighbor := range view.Neighbors {
		if cancel := obsolete[neighbor]; cancel != nil {
			c.dialers[neighbor] = cancel
			delete(obsolete, neighbor)
		} else if link.IsDialer(&view.Self, &neighbor) {
			ctx, cancel := context.WithCancel(c.ctx)
			c.dialers[neighbor] = cancel
			c.goroutines.Go(func() { c.maintainConnection(ctx, neighbor) })
		}
	}
	for _, cancel := range obsolete {
		cancel()
	}
}

// Close stops every goroutine. It does not close the links that were handed over.
func (c *Connector) Close() {
	c.cancel()
	if c.config.Listener != nil {
		_ = c.config.Listener.Close()
	}
	c.goroutines.Wait()
}

// maintainConnection dials whenever there is no connection, but spaces the attempts.
func (c *Connector) maintainConnection(ctx context.Context, neighbor topology.Router) {
	for ctx.Err() == nil {
		nextAttempt := time.Now().Add(timing.LinkRedialInterval/2 + rand.N(timing.LinkRedialInterval/2))
		if established, err := c.dial(ctx, &neighbor); err == nil {
			select {
			case <-established.closed:
			case <-ctx.Done():
			}
		} else if ctx.Err() == nil {
			c.reportFailure("link dial failed", err, slog.String(logging.KeyNeighbor, neighbor.Name))
		}
		sleep(ctx, time.Until(nextAttempt))
	}
}

// dial tries each address of the neighbor. The lookup has its own timeout, because a resolver takes
// seconds to pass over a dead name server.
func (c *Connector) dial(ctx context.Context, neighbor *topology.Router) (*Link, error) {
	host, port, err := net.SplitHostPort(neighbor.Address)
	if err != nil {
		return nil, err
	}
	lookupContext, cancel := context.WithTimeout(ctx, timing.LinkLookupTimeout)
	defer cancel()
	addresses, err := c.config.Resolver.LookupHost(lookupContext, host)
	dialer := net.Dialer{Timeout: timing.LinkConnectTimeout, KeepAlive: timing.LinkKeepaliveInterval}
	if c.config.SourceAddress.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.config.SourceAddress, 0))
	}
	for _, address := range addresses {
		var connection net.Conn
		connection, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(address, port))
		if err == nil {
			return c.runHandshake(ctx, connection.(*net.TCPConn), neighbor) //nolint:forcetypeassert // The network is TCP.
		}
	}
	return nil, err
}

// getLocalIndex numbers the neighbors. A router ID would tell an observer of datagrams the router's level.
func (c *Connector) getLocalIndex(id topology.RouterID) uint16 {
	c.indexMutex.Lock()
	defer c.indexMutex.Unlock()
	if _, found := c.localIndexes[id]; !found {
		c.localIndexes[id] = uint16(len(c.localIndexes))
	}
	return c.localIndexes[id]
}

// acceptConnections cancels the oldest handshake to admit a new one. Refusing the new one would let a
// few hundred idle connections lock every neighbor out.
func (c *Connector) acceptConnections() {
	var pending [maxPendingHandshakes]context.CancelFunc
	for index := 0; c.ctx.Err() == nil; index = (index + 1) % len(pending) {
		connection, err := c.config.Listener.Accept()
		if err != nil {
			sleep(c.ctx, timing.LinkRedialInterval) // The listener is closed, or descriptors ran out.
			continue
		}
		if pending[index] != nil {
			pending[index]()
		}
		ctx, cancel := context.WithCancel(c.ctx)
		pending[index] = cancel
		c.goroutines.Go(func() {
			defer cancel()
			if _, err := c.runHandshake(ctx, connection.(*net.TCPConn), nil); err != nil && c.ctx.Err() == nil { //nolint:forcetypeassert // The listener is TCP.
				c.reportFailure("inbound link handshake failed", err)
			}
		})
	}
}

// reportFailure logs no network error's text: anyone, a phone included, may connect to the listener.
func (c *Connector) reportFailure(message string, err error, attributes ...any) {
	cause := logging.GetErrorCode(err)
	if rejection, ok := errors.AsType[rejectionError](err); ok {
		cause = rejection.Error()
		c.config.Metrics.GetEventCounter("link_peer_rejected").Inc()
		message += ": peer rejected"
	} else if !errors.Is(err, unix.ECONNREFUSED) {
		c.config.Metrics.GetEventCounter("link_handshake_failed").Inc()
	}
	c.config.Logger.Warn(message, append(attributes, slog.String(logging.KeyCause, cause))...)
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
