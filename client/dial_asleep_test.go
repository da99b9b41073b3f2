package client_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestDialWakesASuspendedPhone(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	completeCall(t, f.callee, f.caller, 10)

	require.NoError(t, f.callee.Suspend(ctx, subscription))
	f.restartCallee(t)
	completeCall(t, f.callee, f.caller, 10)
	f.killCallee(t)
	completeCall(t, f.callee, f.caller, 10)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	f.callee.ReportNetworkChange()
	completeCall(t, f.callee, f.caller, client.MaxDescriptionSize)

	require.NoError(t, f.callee.Suspend(ctx, subscription))
	servers, err := f.callee.GetICEServers(ctx)
	require.NoError(t, err)
	require.NotEmpty(t, servers)

	f.link.setFilter(func([]byte, netip.AddrPort) (time.Duration, bool) { return 200 * time.Millisecond, true })
	suspended := runInBackground(ctx, func(ctx context.Context) error { return f.callee.Suspend(ctx, subscription) })
	waitForState(t, f.callee, client.StateSuspending)
	completeCall(t, f.callee, f.caller, 10)
	require.ErrorIs(t, localphonetest.Receive(t, suspended), client.ErrSuspendAbandoned)
}

func TestDialOfASuspendedPhoneEndsWithTheCauseOfAFailedWake(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	shortTimeout := client.DialOptions{Timeout: 100 * time.Millisecond}
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	f.link.setFilter(dropAll)
	requireResult(t, dial(t, f.callee, f.caller, shortTimeout), client.OutcomeTimedOut, client.ReasonTimeout)
	f.link.filter.Store(nil)
	require.NoError(t, f.callee.Suspend(ctx, subscription))

	f.callee.ReportNetworkChange()
	f.link.setFilter(dropAll)
	requireResult(t, dial(t, f.callee, f.caller, shortTimeout), client.OutcomeTimedOut, client.ReasonTimeout)
	f.link.filter.Store(nil)
	require.NoError(t, f.callee.Suspend(ctx, subscription))

	require.NoError(t, addDevice(t, f.callee).Login(ctx))
	requireResult(t, dial(t, f.callee, f.caller, client.DialOptions{}), client.OutcomeTimedOut, client.ReasonSuperseded)
	_, err := f.callee.Dial(ctx, f.caller.GetAddress(), nil, client.DialOptions{})
	require.ErrorIs(t, err, client.ErrNotOnline)
	require.Empty(t, f.caller.Incoming())
}
