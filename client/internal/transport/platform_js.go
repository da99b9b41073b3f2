package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/coder/websocket"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// CanFixWindow is false, because JavaScript has no socket options.
const CanFixWindow = false

// FixWindow does nothing.
func FixWindow(string, string, syscall.RawConn) error { return nil }

// useSystemSockets leaves only WebSocket. In JavaScript, package net simulates a network inside the process.
func (s *Sockets) useSystemSockets() {
	s.config.ListenPacket = func() (net.PacketConn, error) {
		return nil, errors.New("JavaScript has no UDP, and needs portals with a certificate that it trusts")
	}
}

// The host's proxy and its errors are hidden from JavaScript.
func getProxyAllowance() time.Duration       { return 0 }
func (*Sockets) describeProxyFailure() error { return nil }

// closeWebSocket uses the only standard status that JavaScript accepts; CloseNow would leave the connection
// open. The host ends the closing handshake, and with it the goroutine.
func closeWebSocket(connection *websocket.Conn) {
	go func() { _ = connection.Close(websocket.StatusNormalClosure, "") }()
}

// dialWebSocket uses the host's WebSocket, which applies the host's proxy and verifies the certificate. A
// cancelled websocket.Dial leaves its connection open too, so an abandoned one completes and is then closed.
func (*Sockets) dialWebSocket(ctx context.Context, portal *topology.PortalEntry) (*websocket.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.WebSocketOpenTimeout)
	defer cancel()
	opened, failed := make(chan *websocket.Conn), make(chan error, 1)
	go func() {
		options := &websocket.DialOptions{Subprotocols: []string{access.WebSocketProtocol}}
		connection, _, err := websocket.Dial(context.WithoutCancel(ctx), portal.WebSocketURL, options)
		if err != nil {
			failed <- err
			return
		}
		select {
		case opened <- connection:
		case <-ctx.Done():
			closeWebSocket(connection)
		}
	}()
	select {
	case connection := <-opened:
		return connection, nil
	case err := <-failed:
		return nil, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
