package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestWokenPhoneRingsAfterADeferredVerdict(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, messages := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	var screeningCount atomic.Int32
	f.options.ScreenCall = func(client.Peer) client.Verdict {
		if screeningCount.Add(1) <= 2 {
			return client.VerdictDefer
		}
		return client.VerdictRing
	}
	f.restartCallee(t)
	f.dialCallee(t)
	localphonetest.Receive(t, messages)
	require.NoError(t, f.callee.Resume(ctx))
	localphonetest.Receive(t, f.callee.Incoming())
	require.Greater(t, screeningCount.Load(), int32(2))
}
