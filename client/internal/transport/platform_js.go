package transport

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// CanFixWindow is false, because JavaScript has no socket options.
const CanFixWindow = false

// hasIPSockets is false, because package net only simulates a network inside the process. The constant keeps that out of the module.
const hasIPSockets = false

type platformState struct{}

// FixWindow does nothing.
func FixWindow(string, string, syscall.RawConn) error { return nil }

// useSystemSockets leaves only WebSocket.
func (s *Sockets) useSystemSockets() {
	s.config.ListenPacket = func() (net.PacketConn, error) {
		return nil, errors.New("JavaScript has no UDP, and needs portals with a certificate that it trusts")
	}
}

// The host's proxy and its errors are hidden from JavaScript.
func getProxyAllowance() time.Duration       { return 0 }
func (*Sockets) describeProxyFailure() error { return nil }
