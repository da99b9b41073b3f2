package poll

import (
	"io"
	"iter"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// TimestampSpace is the control buffer space that a kernel receive timestamp needs.
const TimestampSpace = unix.SizeofCmsghdr + int(unsafe.Sizeof(unix.Timespec{}))

// EnableTimestamps makes the kernel report when a socket's input arrived.
func EnableTimestamps(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// ParseControl iterates over the control messages that the kernel wrote to an aligned buffer. Unlike
// unix.ParseSocketControlMessage it does not allocate.
func ParseControl(control []byte) iter.Seq2[*unix.Cmsghdr, []byte] {
	return func(yield func(*unix.Cmsghdr, []byte) bool) {
		for len(control) >= unix.SizeofCmsghdr {
			header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
			if length := int(header.Len); length < unix.SizeofCmsghdr || length > len(control) {
				return
			}
			data := control[unix.SizeofCmsghdr:header.Len]
			if !yield(header, data) {
				return
			}
			control = control[min(unix.CmsgSpace(len(data)), len(control)):]
		}
	}
}

// GetSocketWait returns how long ago the input described by control arrived, or zero if it has no
// timestamp. The kernel stamps with the wall clock, so a step of that clock falsifies one result.
func GetSocketWait(control []byte) time.Duration {
	for header, data := range ParseControl(control) {
		if header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS && len(data) == TimestampSpace-unix.SizeofCmsghdr {
			arrival := (*unix.Timespec)(unsafe.Pointer(&data[0]))
			return max(0, time.Duration(time.Now().UnixNano()-arrival.Nano()))
		}
	}
	return 0
}

// ReadStream reads from a stream socket without blocking. It returns zero bytes if there are none,
// and io.EOF at the end of the stream. wait is the time that the last byte spent in the socket.
func ReadStream(descriptor int, buffer []byte) (count int, wait time.Duration, err error) {
	var control struct {
		_     [0]uint64
		bytes [TimestampSpace]byte
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: &control.bytes[0]}
	message.SetControllen(TimestampSpace)
	result, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT)
	switch {
	case errno == unix.EAGAIN:
		return 0, 0, nil
	case errno != 0:
		return 0, 0, errno
	case result == 0:
		return 0, 0, io.EOF
	}
	return int(result), GetSocketWait(control.bytes[:message.Controllen]), nil
}

// WriteStream writes as much of data, which must not be empty, as a stream socket takes without
// blocking.
func WriteStream(descriptor int, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])),
		uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(count), nil
	case unix.EAGAIN:
		return 0, nil
	}
	return 0, errno
}
