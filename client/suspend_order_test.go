package client_test

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// observedContext calls reportUse whenever its deadline is read.
type observedContext struct {
	context.Context
	reportUse func()
}

func (c observedContext) Deadline() (time.Time, bool) {
	c.reportUse()
	return c.Context.Deadline()
}

func TestLaterLoginAbandonsASuspendThatWaitsForAnEndedCall(t *testing.T) {
	t.Parallel()
	for name, logIn := range map[string]func(*client.Phone, context.Context) error{"Resume": (*client.Phone).Resume, "Login": (*client.Phone).Login} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
			subscription, _ := f.createSubscription(t)
			require.NoError(t, f.caller.Close())
			require.NoError(t, dial(t, f.callee, f.caller, client.DialOptions{}).Cancel())
			started := make(chan struct{})
			suspended := runInBackground(observedContext{ctx, sync.OnceFunc(func() { close(started) })}, func(ctx context.Context) error {
				return f.callee.Suspend(ctx, subscription)
			})
			localphonetest.Receive(t, started)
			require.NoError(t, logIn(f.callee.Phone, ctx))
			require.ErrorIs(t, localphonetest.Receive(t, suspended), client.ErrSuspendAbandoned)
			require.NoError(t, f.callee.WaitOnline(ctx))
		})
	}
}

func TestSubscriptionThatIsSetDuringASuspendGetsTheNextPush(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	previous, _ := f.createSubscription(t)
	current, messages := f.createSubscription(t)
	f.link.setFilter(func([]byte, netip.AddrPort) (time.Duration, bool) { return 200 * time.Millisecond, true })
	suspended := runInBackground(ctx, func(ctx context.Context) error { return f.callee.Suspend(ctx, previous) })
	waitForState(t, f.callee, client.StateSuspending)
	require.NoError(t, f.callee.SetPushSubscription(ctx, current))
	require.NoError(t, localphonetest.Receive(t, suspended))
	f.link.dropsIncoming.Store(true)
	f.dialCallee(t)
	localphonetest.Receive(t, messages)
}
