package phonenet

import (
	"errors"
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel keeps byte counts, packet times and estimates beside the address of each TCP socket, and
// no call resets them all. A portal therefore moves every connection to a new socket with TCP_REPAIR,
// which sends no packet. See journal/socket-renewal.md.
const (
	// receiveWindowSize is constant, because a window that has grown shows past traffic.
	receiveWindowSize = 1<<16 - 1
	// maxRestoredSendWindow hides the growth of the phone's window until its next segment. It holds the
	// largest description.
	maxRestoredSendWindow = 24 << 10

	// optionSACK is a bit of tcp_info.tcpi_options.
	optionSACK = 2
	// The values of TCP_REPAIR_QUEUE.
	receiveQueue, sendQueue = 1, 2
)

var errSocketBusy = errors.New("socket has unread or unacknowledged bytes, or is closing")

// CheckSocketRenewal returns an error if this process cannot keep times and counts out of the kernel's state of WebSockets.
func CheckSocketRenewal() error {
	socket := newRepairSocket(unix.AF_INET)
	defer unix.Close(socket.descriptor)
	segments, err := openSegmentSocket(netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	if err == nil {
		_ = segments.Close()
	}
	if socket.err != nil {
		err = fmt.Errorf("TCP_REPAIR: %w", socket.err)
	}
	if err != nil {
		return fmt.Errorf("%w, so the kernel would show for minutes which WebSocket carried a call; grant CAP_NET_ADMIN and CAP_NET_RAW "+
			"with deploy/websocket-portal.conf, or the portal refuses WebSockets unless the topology sets websocket_keeps_traces", err)
	}
	return nil
}

// rawSocket makes system calls whose arguments stay on the stack, which the event loop clears. After its
// first error, only setInputBlocked has an effect.
type rawSocket struct {
	descriptor int
	err        error
}

func newRepairSocket(family int) (socket rawSocket) {
	socket.descriptor, socket.err = unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	setOption(&socket, unix.TCP_REPAIR, int32(unix.TCP_REPAIR_ON))
	if socket.err == nil {
		socket.err = configureSocket(socket.descriptor)
	}
	return socket
}

func (s *rawSocket) recordResult(_, _ uintptr, errno unix.Errno) {
	if errno != 0 && s.err == nil {
		s.err = errno
	}
}

func setOption[T any](s *rawSocket, option uintptr, value T) {
	if s.err == nil {
		s.recordResult(unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(s.descriptor), unix.IPPROTO_TCP, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0))
	}
}

func getOption[T any](s *rawSocket, option uintptr) (value T) {
	if size := uint32(unsafe.Sizeof(value)); s.err == nil {
		s.recordResult(unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.IPPROTO_TCP, option, uintptr(unsafe.Pointer(&value)), uintptr(unsafe.Pointer(&size)), 0))
	}
	return value
}

// readAddress calls getsockname or getpeername.
func (s *rawSocket) readAddress(call uintptr, name *unix.RawSockaddrInet6) {
	if size := uint32(unix.SizeofSockaddrInet6); s.err == nil {
		s.recordResult(unix.RawSyscall(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(name)), uintptr(unsafe.Pointer(&size))))
	}
}

// setAddress calls bind or connect.
func (s *rawSocket) setAddress(call uintptr, name *unix.RawSockaddrInet6) {
	if s.err == nil {
		s.recordResult(unix.RawSyscall(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(name)), unix.SizeofSockaddrInet6))
	}
}

// setInputBlocked makes the kernel drop segments without a reply, by requiring a TTL that no routed packet has.
func (s *rawSocket) setInputBlocked(isIPv4, isBlocked bool) {
	level, option, minTTL := uintptr(unix.IPPROTO_IPV6), uintptr(unix.IPV6_MINHOPCOUNT), int32(0)
	if isIPv4 {
		level, option = unix.IPPROTO_IP, unix.IP_MINTTL
	}
	if isBlocked {
		minTTL = 255
	}
	s.recordResult(unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(s.descriptor), level, option, uintptr(unsafe.Pointer(&minTTL)), unsafe.Sizeof(minTTL), 0))
}

// getQueueSize calls the ioctl unix.SIOCOUTQ or unix.SIOCINQ.
func (s *rawSocket) getQueueSize(request uintptr) (size uint32) {
	s.recordResult(unix.RawSyscall(unix.SYS_IOCTL, uintptr(s.descriptor), request, uintptr(unsafe.Pointer(&size))))
	return size
}

// queuePolicy says what replaceSocket does with unread and unacknowledged bytes.
type queuePolicy bool

const (
	requireEmptyQueues queuePolicy = false
	discardQueues      queuePolicy = true
)

func (s *rawSocket) checkQueues(policy queuePolicy) {
	if policy == requireEmptyQueues && s.getQueueSize(unix.SIOCOUTQ)+s.getQueueSize(unix.SIOCINQ) > 0 && s.err == nil {
		s.err = errSocketBusy
	}
}

// getAcknowledgedByteCount returns zero after an error.
func getAcknowledgedByteCount(descriptor int) uint64 {
	return getOption[unix.TCPInfo](&rawSocket{descriptor: descriptor}, unix.TCP_INFO).Bytes_acked
}

// socketState is all that a new socket takes from its predecessor, or from the TCP handshake.
type socketState struct {
	local, peer unix.RawSockaddrInet6
	// sequences is indexed by queue.
	sequences                  [sendQueue + 1]uint32
	maxSegmentSize, sendWindow uint32
	permitsSACK                bool
}

// socketInfo is the start of struct tcp_info.
type socketInfo struct {
	state   uint8
	_       [4]uint8
	options uint8
}

// repairWindow is struct tcp_repair_window.
type repairWindow struct{ sendUpdateSequence, sendWindow, maxSendWindow, receiveWindow, receiveUpdateSequence uint32 }

func (state *socketState) readFrom(socket *rawSocket) {
	info := getOption[socketInfo](socket, unix.TCP_INFO)
	if socket.err == nil && info.state != unix.BPF_TCP_ESTABLISHED {
		socket.err = errSocketBusy
	}
	state.permitsSACK = info.options&optionSACK != 0
	for queue := int32(receiveQueue); queue <= sendQueue; queue++ {
		setOption(socket, unix.TCP_REPAIR_QUEUE, queue)
		state.sequences[queue] = getOption[uint32](socket, unix.TCP_QUEUE_SEQ)
	}
	state.maxSegmentSize = getOption[uint32](socket, unix.TCP_MAXSEG)
	state.sendWindow = getOption[repairWindow](socket, unix.TCP_REPAIR_WINDOW).sendWindow
}

// prepareSocket returns a bound socket in repair mode, whose input is blocked.
func (state *socketState) prepareSocket() rawSocket {
	socket := newRepairSocket(int(state.local.Family))
	socket.setInputBlocked(isIPv4Address(&state.peer), true)
	for queue := int32(receiveQueue); queue <= sendQueue; queue++ {
		setOption(&socket, unix.TCP_REPAIR_QUEUE, queue)
		setOption(&socket, unix.TCP_QUEUE_SEQ, state.sequences[queue])
	}
	setOption(&socket, unix.TCP_MAXSEG, state.maxSegmentSize)
	socket.setAddress(unix.SYS_BIND, &state.local)
	return socket
}

// connectSocket makes the result of prepareSocket an ordinary established socket, which has received input.
func (state *socketState) connectSocket(socket *rawSocket, input []byte) {
	socket.setAddress(unix.SYS_CONNECT, &state.peer)
	if len(input) > 0 {
		setOption(socket, unix.TCP_REPAIR_QUEUE, int32(receiveQueue))
		if socket.err == nil {
			socket.recordResult(unix.RawSyscall(unix.SYS_WRITE, uintptr(socket.descriptor), uintptr(unsafe.Pointer(&input[0])), uintptr(len(input))))
		}
	}
	if state.permitsSACK {
		setOption(socket, unix.TCP_REPAIR_OPTIONS, unix.TCPRepairOpt{Code: unix.TCPOPT_SACK_PERMITTED})
	}
	// This replaces the window scale that connect has chosen with zero.
	setOption(socket, unix.TCP_REPAIR_OPTIONS, unix.TCPRepairOpt{Code: unix.TCPOPT_WINDOW})
	next, sendWindow := state.sequences[receiveQueue], min(state.sendWindow, maxRestoredSendWindow)
	setOption(socket, unix.TCP_REPAIR_WINDOW, repairWindow{next - 1, sendWindow, sendWindow, receiveWindowSize, next})
	socket.resumeConnection(isIPv4Address(&state.peer))
}

// renewSocket moves the connection of descriptor, which a responder has opened, to a new socket with the same descriptor.
// That removes it from any epoll set. After an error the old socket stays: it is intact, or else its next read fails.
func renewSocket(descriptor int) error { return replaceSocket(descriptor, requireEmptyQueues) }

// replaceSocket is renewSocket with a choice of policy. With discardQueues the new socket continues at the first
// unacknowledged byte, which is the next that a phone without coverage expects.
func replaceSocket(descriptor int, policy queuePolicy) error {
	var state socketState
	old := rawSocket{descriptor: descriptor}
	old.checkQueues(policy)
	old.readAddress(unix.SYS_GETSOCKNAME, &state.local)
	old.readAddress(unix.SYS_GETPEERNAME, &state.peer)
	if old.err != nil {
		return old.err
	}
	isIPv4 := isIPv4Address(&state.peer)
	old.setInputBlocked(isIPv4, true)
	setOption(&old, unix.TCP_QUICKACK, int32(1)) // This sends a delayed acknowledgment, which the successor would not.
	setOption(&old, unix.TCP_REPAIR, int32(unix.TCP_REPAIR_ON))
	state.readFrom(&old)
	unacknowledgedSize := uint32(0)
	if policy == discardQueues {
		unacknowledgedSize = old.getQueueSize(unix.SIOCOUTQ)
		state.sequences[sendQueue], state.sendWindow = state.sequences[sendQueue]-unacknowledgedSize, maxRestoredSendWindow
	}
	successor := state.prepareSocket()
	defer unix.Close(successor.descriptor)
	// Another CPU may have been delivering a segment when the input was blocked.
	old.checkQueues(policy)
	if old.err != nil || successor.err != nil {
		resumed := rawSocket{descriptor: descriptor}
		resumed.resumeConnection(isIPv4)
		return errors.Join(old.err, successor.err)
	}

	if unacknowledgedSize > 0 {
		// Outside repair mode, the disconnection sends a reset. Only a phone that has received all bytes accepts
		// it (RFC 5961, 3.2), and the new socket would ignore the segments of such a phone.
		setOption(&old, unix.TCP_REPAIR, int32(unix.TCP_REPAIR_OFF_NO_WP))
	}
	// While neither socket is connected, the listener drops the phone's segments.
	old.setAddress(unix.SYS_CONNECT, &unix.RawSockaddrInet6{Family: unix.AF_UNSPEC})
	state.connectSocket(&successor, nil)
	if err := errors.Join(old.err, successor.err); err != nil {
		_ = unix.Shutdown(descriptor, unix.SHUT_RDWR)
		return err
	}
	return unix.Dup3(successor.descriptor, descriptor, unix.O_CLOEXEC)
}

// resumeConnection leaves repair mode without a window probe, which would wake the phone's radio.
func (s *rawSocket) resumeConnection(isIPv4 bool) {
	setOption(s, unix.TCP_REPAIR, int32(unix.TCP_REPAIR_OFF_NO_WP))
	if s.err == nil {
		// Leaving repair mode clears the option, without which a restarted portal could not bind its port.
		s.err = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	}
	s.setInputBlocked(isIPv4, false)
}
