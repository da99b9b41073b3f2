package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// optionTimestamps is TCPI_OPT_TIMESTAMPS.
const optionTimestamps = 1

// hasTCPTimestamps reports whether connection is known to have negotiated the timestamps of RFC 7323.
func hasTCPTimestamps(connection net.Conn) (hasTimestamps bool) {
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if rawSocket, err := socket.SyscallConn(); err == nil {
			_ = rawSocket.Control(func(descriptor uintptr) { // It fails only for a closed connection.
				info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
				hasTimestamps = err == nil && info.Options&optionTimestamps != 0
			})
		}
	}
	return hasTimestamps
}
