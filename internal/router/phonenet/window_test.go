package phonenet

import (
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The packets of a login arrive one by one, and those of an offer together.
const loginSegmentSize, callSegmentSize = 1000, 4000

// readWindowAfterFrames returns the window that a portal's renewed socket shows after a keepalive, for a phone whose
// receive buffer has bufferSize bytes.
func readWindowAfterFrames(t *testing.T, bufferSize, callSegmentCount int) uint32 {
	_, r, address := openAcceptor(t, "127.0.0.1:0", "127.0.0.1")
	phone, h := dialAndAccept(t, &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, bufferSize/2)) // Linux doubles it.
		})
	}}, address, nil, r.acceptHandshake)
	portal, frame := int(h.socket.Fd()), make([]byte, callSegmentSize)
	for _, segmentSize := range append(slices.Repeat([]int{loginSegmentSize}, 3), slices.Repeat([]int{callSegmentSize}, callSegmentCount)...) {
		size, err := unix.Write(portal, frame[:segmentSize])
		require.NoError(t, err)
		_, err = io.ReadFull(phone, frame[:size])
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return renewSocket(portal) == nil }, time.Minute, time.Millisecond)
	_, err := phone.Write([]byte{1})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		size, _, _ := unix.Recvfrom(portal, frame, unix.MSG_DONTWAIT)
		return size == 1
	}, time.Minute, time.Millisecond)
	return getOption[unix.TCPInfo](&rawSocket{descriptor: portal}, unix.TCP_INFO).Snd_wnd
}

// A page cannot set a socket's options, so a phone in a browser has whichever buffer its system chooses.
func TestWindowThatThePhoneCannotFixDoesNotShowACall(t *testing.T) {
	skipOutsideCI(t, CheckSocketRenewal())
	knownissue.ExpectFailure(t, "the window shows the call", func(t *testing.T) {
		for _, bufferSize := range []int{128 << 10, 96 << 10, 64 << 10, 32 << 10} {
			require.Equal(t, readWindowAfterFrames(t, bufferSize, 0), readWindowAfterFrames(t, bufferSize, 4), "the window shows the call, with bufferSize %d", bufferSize)
		}
	})
}
