package router

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// floodedListener always has a connection waiting.
type floodedListener struct{ net.Listener }

func (floodedListener) Accept() (net.Conn, error) { return new(net.TCPConn), nil }

func TestConnectionFloodIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, start := pacedListener{floodedListener{}, rate.NewLimiter(acceptsPerSecond, acceptBurstSize)}, time.Now()
		for range acceptBurstSize + 2*acceptsPerSecond {
			_, err := listener.Accept()
			require.NoError(t, err)
		}
		require.InDelta(t, 2*time.Second, time.Since(start), float64(time.Millisecond))
	})
}
