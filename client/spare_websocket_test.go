package client_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

type countedConnection struct {
	*net.TCPConn
	recordClose func()
}

func (c countedConnection) Close() error {
	c.recordClose()
	return c.TCPConn.Close()
}

// A connection that no attachment uses would show its portal that this address has just woken.
func TestSlowSearchLeavesNoSpareWebSocket(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, os.WriteFile(path, []byte("[generate]\nlighthouse_groups = 1\nspine_groups = 1\nspines_per_group = 2\n"+
		"regions = 1\nrelays_per_region = 2\nportals_per_region = 4\n"), 0o600))
	network := clustertest.Start(t, cluster.Options{Topology: path})
	var dialCount, openCount, closeCount atomic.Int32
	secondRoundStarted := make(chan struct{})
	alice := localphonetest.LogIn(t, network, "Alice", client.Options{}) // The bootstrap file lacks some of the portals.
	require.NoError(t, alice.Close())
	alice.Phone = localphonetest.StartPhone(t, alice.Profile, client.Options{
		ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission },
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if dialCount.Add(1) == 4 {
				close(secondRoundStarted)
			}
			select {
			case <-secondRoundStarted:
			case <-ctx.Done():
			}
			connection, err := (&net.Dialer{Control: client.ConfigureTCPSocket}).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			openCount.Add(1)
			return countedConnection{connection.(*net.TCPConn), sync.OnceFunc(func() { closeCount.Add(1) })}, nil
		},
	})
	require.NoError(t, alice.Resume(localphonetest.NewContext(t)))
	hasClosedSpares := func() bool { return closeCount.Load() >= 2 && openCount.Load()-closeCount.Load() == 2 }
	require.Eventually(t, hasClosedSpares, timing.SpareWebSocketTimeout+5*time.Second, 10*time.Millisecond)
	completeCall(t, localphonetest.LogIn(t, network, "Bob", client.Options{}), alice, 10)
}

// deafConnection receives nothing once isDeaf is set, not even the portal's close.
type deafConnection struct {
	countedConnection
	isDeaf *atomic.Bool
	closed <-chan struct{}
}

func (c deafConnection) Read(buffer []byte) (int, error) {
	count, err := c.countedConnection.Read(buffer)
	if c.isDeaf.Load() {
		<-c.closed
		return 0, net.ErrClosed
	}
	return count, err
}

func TestPhoneClosesItsWebSocketsAfterItsReturnToUDP(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	link.setFilter(dropAll)
	var openCount atomic.Int32
	var isDeaf atomic.Bool
	options := link.getOptions()
	options.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Control: client.ConfigureTCPSocket}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		openCount.Add(1)
		closed := make(chan struct{})
		recordClose := sync.OnceFunc(func() { openCount.Add(-1); close(closed) })
		return deafConnection{countedConnection{connection.(*net.TCPConn), recordClose}, &isDeaf, closed}, nil
	}
	bob := localphonetest.LogIn(t, network, "Bob", options)
	require.Positive(t, openCount.Load())
	link.filter.Store(nil)
	waitForTransport(t, bob.Phone, "udp4")
	isDeaf.Store(true)
	require.Eventually(t, bob.HasReturnedToUDP, localphonetest.Timeout, 10*time.Millisecond)
	require.Eventually(t, func() bool { return openCount.Load() == 0 }, timing.SpareWebSocketTimeout+10*time.Second, 10*time.Millisecond)
}
