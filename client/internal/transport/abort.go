package transport

import (
	"net"
	"slices"
	"syscall"
)

// abortableConnection is a TCP connection whose unsent bytes can be discarded, such as a [net.TCPConn].
type abortableConnection interface {
	net.Conn
	syscall.Conn
	SetLinger(seconds int) error
}

func isClosed(connection abortableConnection) bool {
	socket, err := connection.SyscallConn()
	return err != nil || socket.Control(func(uintptr) {}) != nil
}

// trackConnection keeps connection for AbortWebSockets while it is open.
func (s *Sockets) trackConnection(connection net.Conn) {
	if abortable, ok := connection.(abortableConnection); ok {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.connections = append(slices.DeleteFunc(s.connections, isClosed), abortable)
	}
}

// AbortWebSockets closes every WebSocket and discards the bytes that have not reached the network, which the system would
// otherwise deliver after an outage. The next packet opens a new one.
func (s *Sockets) AbortWebSockets() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connection := range s.connections {
		_, _ = connection.SetLinger(0), connection.Close() // They fail only for a closed connection.
	}
	for _, socket := range s.webSockets {
		socket.cancel()
	}
	s.connections = nil
	clear(s.webSockets)
}
