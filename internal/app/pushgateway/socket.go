package pushgateway

import (
	"errors"
	"net"
	"time"

	"github.com/vanterra/mist/internal/router/poll"
)

// readBufferSize holds the requests of timing.PushFailoverTimeout at the design load.
const readBufferSize = 8 << 20

// timedSocket is a UDP socket whose ReadFrom returns a timedAddress.
type timedSocket struct{ *net.UDPConn }

// timedAddress is the source of one datagram, with the time that this has spent in the kernel's buffer.
type timedAddress struct {
	*net.UDPAddr
	wait time.Duration
}

// NewSocket prepares socket for Gateway.Serve. It closes socket on an error.
func NewSocket(socket *net.UDPConn) (net.PacketConn, error) {
	_ = socket.SetReadBuffer(readBufferSize) // A lighthouse repeats a request that a smaller one loses.
	var optionErr error
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { optionErr = poll.EnableTimestamps(int(descriptor)) })
	}
	if err := errors.Join(err, optionErr); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return timedSocket{socket}, nil
}

func (s timedSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	control := make([]byte, poll.TimestampSpace)
	size, controlSize, _, source, err := s.ReadMsgUDP(buffer, control)
	if err != nil {
		return 0, nil, err
	}
	return size, timedAddress{source, poll.GetSocketWait(control[:controlSize])}, nil
}

func (s timedSocket) WriteTo(datagram []byte, destination net.Addr) (int, error) {
	if timed, isTimed := destination.(timedAddress); isTimed {
		destination = timed.UDPAddr
	}
	return s.UDPConn.WriteTo(datagram, destination)
}
