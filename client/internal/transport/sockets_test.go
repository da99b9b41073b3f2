package transport

import (
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
)

// failingSocket fails each read while remainingErrorCount is positive.
type failingSocket struct {
	fakeSocket
	remainingErrorCount atomic.Int64
}

func (s *failingSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	if s.remainingErrorCount.Add(-1) >= 0 {
		return 0, nil, os.ErrDeadlineExceeded
	}
	return s.fakeSocket.ReadFrom(buffer)
}

func TestReaderSurvivesReadErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &failingSocket{fakeSocket: fakeSocket{replies: make(chan []byte, 1), closed: make(chan struct{})}}
		socket.remainingErrorCount.Store(1 << 40)
		var packetCount atomic.Int32
		sockets := Open(Config{ListenPacket: func() (net.PacketConn, error) { return socket, nil }, HandlePacket: func([]byte) { packetCount.Add(1) }})
		defer sockets.Close()
		socket.replies <- (&access.Packet{Kind: access.PacketReset, ID: 1}).Append(nil)
		time.Sleep(time.Second)
		require.Less(t, 1<<40-socket.remainingErrorCount.Swap(0), int64(100), "reads in one second")
		time.Sleep(time.Second)
		require.EqualValues(t, 1, packetCount.Load())
	})
}
