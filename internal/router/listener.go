package router

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"
)

// A link handshake takes about 0.5 ms on the thread that also forwards frames. The rate keeps a flood of
// connections to a small share of it, and the burst admits all neighbors of a restarted router at once.
const (
	acceptsPerSecond = 300
	acceptBurstSize  = 300
)

// pacedListener leaves excess connections in the kernel's listen queue.
type pacedListener struct {
	net.Listener
	limiter *rate.Limiter
}

// Accept fails only once the listener is closed. An http.Server would end at ENOBUFS, ENOMEM or a connection's network error.
func (l pacedListener) Accept() (net.Conn, error) {
	for {
		time.Sleep(l.limiter.Reserve().Delay())
		if connection, err := l.Listener.Accept(); err == nil || errors.Is(err, net.ErrClosed) {
			return connection, err
		}
	}
}

// listen binds *listener if address is valid. key names the address in the configuration.
func (r *Router) listen(listener *net.Listener, key string, address netip.AddrPort) error {
	if !address.IsValid() {
		return nil
	}
	// Every protocol here has its own timeouts, so TCP keepalives would only add wake-ups.
	bound, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	*listener = pacedListener{bound, rate.NewLimiter(acceptsPerSecond, acceptBurstSize)}
	r.closers = append(r.closers, func() { _ = bound.Close() })
	return nil
}
