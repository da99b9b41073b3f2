package phonenet

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/router/poll"
)

// sendBufferSize holds several descriptions of the largest size, and bounds the kernel memory of a
// peer that does not read.
const sendBufferSize = 64 << 10

// dropAllInput makes a listener only hold its port. Without a listener, the kernel would answer with a reset to a SYN,
// and to a segment that arrives between the two sockets of a renewal.
func dropAllInput(descriptor int) error {
	return attachFilter(descriptor, []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K, K: 0}})
}

// listenTCP returns a listener, to which it has applied prepare before binding it, and its address in each family.
func listenTCP(address netip.AddrPort, prepare func(descriptor int) error) (file *os.File, boundAddresses []netip.AddrPort, err error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) {
			err = prepare(int(descriptor))
		})
		return errors.Join(controlErr, err)
	}}
	config.SetMultipathTCP(false) // Its subflows would link the addresses of a phone.
	listener, err := config.Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	bound := listener.Addr().(*net.TCPAddr).AddrPort()
	boundAddresses = append(boundAddresses, netip.AddrPortFrom(bound.Addr().Unmap(), bound.Port()))
	if bound.Addr() == netip.IPv6Unspecified() {
		boundAddresses = append(boundAddresses, netip.AddrPortFrom(netip.IPv4Unspecified(), bound.Port()))
	}
	file, err = listener.(*net.TCPListener).File()
	return file, boundAddresses, err
}

// configureSocket sets the options of a connection, which an accepted one inherits from the listener.
//
// A linger time of zero makes every close a reset. After an orderly close the kernel would keep the phone's address for
// minutes, with the unacknowledged bytes and a timer that dates the close.
func configureSocket(descriptor int) error {
	return errors.Join(poll.EnableTimestamps(descriptor), unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferSize),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, receiveWindowSize))
}
