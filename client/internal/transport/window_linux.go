package transport

import (
	"errors"
	"math"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// setWindowOptions makes the connection advertise the largest unscaled window at all times. The clamp turns scaling
// off, but does not last: recent kernels replace it by a value that follows the buffer's overhead for the latest large segment. The buffer
// is therefore so large that only the width of the field limits the window. It also sets timing.WebSocketAckTimeout.
func setWindowOptions(descriptor uintptr) error {
	const bufferSize = 1 << 20
	return errors.Join(syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, bufferSize),
		syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_WINDOW_CLAMP, math.MaxUint16),
		syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timing.WebSocketAckTimeout.Milliseconds())))
}
