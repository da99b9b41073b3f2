package client_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// stalledUplink fails at the first registration, which alone has that size, and keeps the later writes as the kernel would.
type stalledUplink struct {
	mutex                 sync.Mutex
	isStalled, isRestored bool
	pendingWrites         []func()
	stalled               chan struct{}
}

type stalledConnection struct {
	*net.TCPConn
	uplink *stalledUplink
}

func (c stalledConnection) Write(data []byte) (int, error) {
	u := c.uplink
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.isStalled && !u.isRestored && len(data) > 450 && len(data) < 700 {
		u.isStalled = true
		close(u.stalled)
	}
	if !u.isStalled {
		return c.TCPConn.Write(data)
	}
	data = bytes.Clone(data)
	u.pendingWrites = append(u.pendingWrites, func() { _, _ = c.TCPConn.Write(data) })
	return len(data), nil
}

func (u *stalledUplink) restore() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isStalled, u.isRestored = false, true
	for _, write := range u.pendingWrites {
		write()
	}
}

func TestTCPDoesNotDeliverTheTakeoverOfAFailedLogin(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{})
	tablet := addDevice(t, bob)
	require.NoError(t, tablet.Login(ctx))
	require.NoError(t, tablet.Close())
	uplink := &stalledUplink{stalled: make(chan struct{}), isRestored: true}
	tablet.Phone = localphonetest.StartPhone(t, tablet.Profile, client.Options{
		ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission },
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := (&net.Dialer{Control: client.ConfigureTCPSocket}).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return stalledConnection{connection.(*net.TCPConn), uplink}, nil
		},
	})
	require.NoError(t, bob.Login(ctx))
	require.ErrorIs(t, tablet.Resume(ctx), client.ErrSuperseded) // It learns the version, so that its next request can commit.
	uplink.mutex.Lock()
	uplink.isRestored = false
	uplink.mutex.Unlock()

	loginCtx, cancel := context.WithCancel(ctx)
	result := runInBackground(loginCtx, tablet.Login)
	localphonetest.Receive(t, uplink.stalled)
	cancel()
	require.ErrorIs(t, localphonetest.Receive(t, result), context.Canceled)
	uplink.restore()
	require.ErrorIs(t, waitForStatus(t, tablet.Phone, isSettled).Err, client.ErrSuperseded)
	require.NoError(t, bob.Resume(ctx))
}
