package router

import (
	"net"
	"syscall"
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

// failingListener returns each of results in turn. A nil one stands for a connection.
type failingListener struct {
	net.Listener
	results []error
}

func (l *failingListener) Accept() (net.Conn, error) {
	err := l.results[0]
	l.results = l.results[1:]
	if err != nil {
		return nil, &net.OpError{Op: "accept", Err: err}
	}
	return new(net.TCPConn), nil
}

func TestAcceptFailsOnlyAfterClose(t *testing.T) {
	failing := &failingListener{results: []error{syscall.ENOBUFS, syscall.ENOMEM, syscall.EPROTO, syscall.EMFILE, nil, net.ErrClosed}}
	listener := pacedListener{failing, rate.NewLimiter(acceptsPerSecond, acceptBurstSize)}
	_, err := listener.Accept()
	require.NoError(t, err)
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}
