package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestSuspendAcceptsAnEndpointThatWorksAgainAfterOneRefusal(t *testing.T) {
	t.Parallel()
	statusCodes, acceptedPushes := make(chan int, 1), make(chan struct{}, 16)
	statusCodes <- http.StatusGone
	service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		select {
		case code := <-statusCodes:
			writer.WriteHeader(code)
		default:
			writer.WriteHeader(http.StatusCreated)
			acceptedPushes <- struct{}{}
		}
	}))
	t.Cleanup(service.Close)
	f, ctx := startWakeFixture(t, service.URL), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	subscription.Endpoint = service.URL
	f.options.ScreenCall = func(client.Peer) client.Verdict { return client.VerdictIgnore } // A ring would fail Suspend.
	f.restartCallee(t)
	require.NoError(t, f.callee.Resume(ctx))
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	call := f.dialCallee(t)
	require.Eventually(t, func() bool { return len(statusCodes) == 0 }, localphonetest.Timeout, time.Millisecond)
	require.NoError(t, call.Cancel())
	isRefused := func() bool { return errors.Is(f.callee.Suspend(ctx, subscription), client.ErrSubscriptionGone) }
	require.Eventually(t, isRefused, localphonetest.Timeout, 100*time.Millisecond)

	f.restartCallee(t)
	require.NoError(t, f.callee.Resume(ctx))
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	require.Empty(t, acceptedPushes)
	f.dialCallee(t)
	localphonetest.Receive(t, acceptedPushes)
}
