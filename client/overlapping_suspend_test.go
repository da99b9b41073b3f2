package client_test

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// waitedContext calls reportWait whenever somebody starts to wait for its end.
type waitedContext struct {
	context.Context
	reportWait func()
}

func (c waitedContext) Done() <-chan struct{} {
	c.reportWait()
	return c.Context.Done()
}

func TestPhoneSendsNothingAfterTheFirstOfTwoOverlappingSuspendsHasReturned(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	suspend := func(ctx context.Context) error { return f.callee.Suspend(ctx, subscription) }
	f.link.dropRegistrations()
	first := runInBackground(ctx, suspend)
	waitForState(t, f.callee, client.StateSuspending)
	started := make(chan struct{})
	second := runInBackground(waitedContext{ctx, sync.OnceFunc(func() { close(started) })}, suspend)
	localphonetest.Receive(t, started)

	var packetCount atomic.Int64
	f.link.setFilter(func([]byte, netip.AddrPort) (time.Duration, bool) {
		packetCount.Add(1)
		return 100 * time.Millisecond, true
	})
	require.NoError(t, localphonetest.Receive(t, first))
	packetCount.Store(0)
	require.NoError(t, localphonetest.Receive(t, second))
	require.Zero(t, packetCount.Load(), "the process may exit when any Suspend has returned nil")
}

func TestManyOverlappingSuspendsAllSucceed(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	var results []<-chan error
	for range 4 {
		results = append(results, runInBackground(ctx, func(ctx context.Context) error { return f.callee.Suspend(ctx, subscription) }))
	}
	for _, result := range results {
		require.NoError(t, localphonetest.Receive(t, result))
	}
	require.Equal(t, client.StateSuspended, getStatus(f.callee).State)
}

func TestSuspendSucceedsAfterAnOverlappingOneWakesThePhoneAndFails(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	unlisted := subscription
	unlisted.Endpoint = "https://unlisted.example/endpoint"
	f.link.dropRegistrations()
	first := runInBackground(ctx, func(ctx context.Context) error { return f.callee.Suspend(ctx, subscription) })
	waitForState(t, f.callee, client.StateSuspending)
	restoreLink := sync.OnceFunc(func() { setPacketLoss(f.link, false) })
	require.ErrorIs(t, f.callee.Suspend(waitedContext{ctx, restoreLink}, unlisted), client.ErrUnlistedPushService)
	require.NoError(t, localphonetest.Receive(t, first))
	require.Equal(t, client.StateSuspended, getStatus(f.callee).State)
}

func TestSetPushSubscriptionSucceedsAmongOverlappingSuspends(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	current, messages := f.createSubscription(t)
	suspendDuringWait := func() {
		for range 3 {
			require.NoError(t, f.callee.Suspend(ctx, current))
		}
	}
	require.NoError(t, f.callee.SetPushSubscription(waitedContext{ctx, suspendDuringWait}, current))
	require.Equal(t, client.StateSuspended, getStatus(f.callee).State)
	f.dialCallee(t)
	localphonetest.Receive(t, messages)
}
