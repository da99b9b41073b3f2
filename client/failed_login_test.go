package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func isSettled(status client.Status) bool {
	return status.State == client.StateOnline || status.State == client.StateOffline
}

func TestFailedLoginDoesNotRetransmitItsTakeover(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	loginCtx, cancel := context.WithCancel(ctx)
	dropped := f.link.dropRegistrations()
	result := runInBackground(loginCtx, f.callee.Login)
	localphonetest.Receive(t, dropped)
	f.link.setFilter(dropAll)
	cancel()
	require.ErrorIs(t, localphonetest.Receive(t, result), context.Canceled)
	require.NoError(t, addDevice(t, f.callee).Login(ctx))
	f.link.filter.Store(nil)
	require.ErrorIs(t, waitForStatus(t, f.callee.Phone, isSettled).Err, client.ErrSuperseded)
}

func TestLoginCancelledDuringItsFenceContinues(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	tablet := addDevice(t, f.callee)
	completeCall(t, f.caller, f.callee, 10) // A recent call makes the next login wait for a fence.
	ctx, cancel := context.WithCancel(t.Context())
	result := runInBackground(ctx, tablet.Login)
	waitForStatus(t, f.callee.Phone, func(status client.Status) bool { return status.State == client.StateOffline })
	cancel()
	_ = localphonetest.Receive(t, result) // It is nil if the fence has ended first.
	require.NoError(t, tablet.WaitOnline(localphonetest.NewContext(t)))
}

func TestResumeThatJoinsADisplacedLoginSucceedsAfterTheOtherDeviceLoggedOut(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	tablet := addDevice(t, f.callee)
	require.NoError(t, tablet.Login(ctx))
	var isDropping atomic.Bool
	f.options.ListenPacket = func() (net.PacketConn, error) {
		socket, err := net.ListenUDP("udp", nil)
		return lossySocket{socket, &isDropping}, err
	}
	f.restartCallee(t)
	f.dialCallee(t) // A recent call makes the next login wait for a fence.
	localphonetest.Receive(t, tablet.Incoming())
	runInBackground(ctx, f.callee.Login)
	waitForStatus(t, tablet.Phone, func(status client.Status) bool { return status.State == client.StateOffline })
	<-time.After(200 * time.Millisecond) // The phone receives the reply that reports its commit.
	isDropping.Store(true)
	require.NoError(t, tablet.Login(ctx))
	require.NoError(t, tablet.Logout(ctx))
	result := runInBackground(ctx, f.callee.Resume)
	<-time.After(200 * time.Millisecond)
	isDropping.Store(false)
	require.NoError(t, localphonetest.Receive(t, result))
}

// lossySocket discards the frames that it receives while isDropping is set. Replies to keepalives are shorter.
type lossySocket struct {
	net.PacketConn
	isDropping *atomic.Bool
}

func (s lossySocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, source, err := s.PacketConn.ReadFrom(buffer)
		if err != nil || size < 150 || !s.isDropping.Load() {
			return size, source, err
		}
	}
}
