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

// countCalleePackets returns the number of packets that cross the callee's link from now on.
func (f *wakeFixture) countCalleePackets() *atomic.Int64 {
	var packetCount atomic.Int64
	f.link.setFilter(func([]byte, netip.AddrPort) (time.Duration, bool) {
		packetCount.Add(1)
		return 0, true
	})
	return &packetCount
}

// startSuspendDuringSave starts a Suspend with first, and one with second while the phone waits for the write of that suspension.
// It returns their results, and the number of packets since that write.
func startSuspendDuringSave(t *testing.T, f *wakeFixture, first, second client.PushSubscription) (results [2]<-chan error, packetCount *atomic.Int64) {
	t.Helper()
	ctx := localphonetest.NewContext(t)
	directory := localphonetest.NewProfile(t, f.network, "Carol").GetDirectory()
	storage := &stallingStorage{Storage: client.NewDirectoryStorage(directory), stalled: make(chan struct{}), released: make(chan struct{})}
	defer close(storage.released)
	f.logInCalleeWith(t, storage)
	require.NoError(t, f.callee.SetPushSubscription(ctx, first))
	storage.isArmed.Store(true)
	results[0] = runInBackground(ctx, func(ctx context.Context) error { return f.callee.Suspend(ctx, first) })
	require.Eventually(t, f.callee.IsSavingSuspension, localphonetest.Timeout, time.Millisecond)
	packetCount, started := f.countCalleePackets(), make(chan struct{})
	secondContext := waitedContext{ctx, sync.OnceFunc(func() { close(started) })}
	results[1] = runInBackground(secondContext, func(ctx context.Context) error { return f.callee.Suspend(ctx, second) })
	localphonetest.Receive(t, started)
	return results, packetCount
}

func TestSuspendSharesASuspensionThatIsBeingSaved(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	subscription, messages := f.createSubscription(t)
	results, packetCount := startSuspendDuringSave(t, f, subscription, subscription)
	for _, result := range results {
		require.NoError(t, localphonetest.Receive(t, result))
	}
	require.Zero(t, packetCount.Load(), "the second Suspend has woken the phone")
	f.dialCallee(t)
	localphonetest.Receive(t, messages)
}

func TestSuspendReplacesTheSubscriptionOfASuspensionThatIsBeingSaved(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	previous, _ := f.createSubscription(t)
	current, messages := f.createSubscription(t)
	results, _ := startSuspendDuringSave(t, f, previous, current)
	for _, result := range results {
		require.NoError(t, localphonetest.Receive(t, result))
	}
	f.dialCallee(t)
	localphonetest.Receive(t, messages)
}

func TestSuspendSharesTheSuspensionOfACallThatHasYetToReturn(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	var packetCount *atomic.Int64
	suspendAgain := func() { // The first call waits for its context once more after it has its result.
		if packetCount == nil && getStatus(f.callee).State == client.StateSuspended {
			packetCount = f.countCalleePackets()
			require.NoError(t, f.callee.Suspend(ctx, subscription))
		}
	}
	require.NoError(t, f.callee.Suspend(waitedContext{ctx, suspendAgain}, subscription))
	require.NotNil(t, packetCount, "no second Suspend has overlapped the first")
	require.Zero(t, packetCount.Load(), "the second Suspend has woken the phone")

	require.NoError(t, f.callee.Suspend(ctx, subscription))
	require.NotZero(t, packetCount.Load(), "a Suspend that overlaps none must wake the phone")
}
