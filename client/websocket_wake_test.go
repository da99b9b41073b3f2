package client_test

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestRepeatedPushKeepsTheWebSocketsOfAWake(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	f.options = client.Options{ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission }}
	f.restartCallee(t)
	require.NoError(t, f.callee.Resume(ctx))
	subscription, _ := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(ctx, subscription))

	var dialCount atomic.Int32
	dialStarted, released := make(chan struct{}, 64), make(chan struct{})
	f.options.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		dialStarted <- struct{}{}
		<-released
		return (&net.Dialer{Control: client.ConfigureTCPSocket}).DialContext(ctx, network, address)
	}
	f.restartCallee(t)
	result := runInBackground(ctx, f.callee.Resume)
	for range 2 {
		localphonetest.Receive(t, dialStarted)
	}
	repeatCtx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	err := f.callee.Resume(repeatCtx)
	blockedDialCount := dialCount.Load()
	close(released)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.EqualValues(t, 2, blockedDialCount)
	require.NoError(t, localphonetest.Receive(t, result))
	completeCall(t, f.caller, f.callee, 10)
}
