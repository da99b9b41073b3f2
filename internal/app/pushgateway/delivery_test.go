package pushgateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestRequestsDuringABackoffAreNotCharged(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			writer.Header().Set("Retry-After", "3600")
			writer.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	defer server.Close()
	f := newFixture(t, server.URL)
	token := f.sealToken(server.URL)
	for range 2 * burstSize {
		f.sendRequest(token)
		require.Equal(t, push.StatusFailed, f.reply.Status)
	}
	clear(f.serviceSenders[0].backoffEnds)
	require.Empty(t, f.sendRequest(token))
	require.EqualValues(t, 2, requestCount.Load())
}

func TestServiceMayStoreAPushForADisconnectedHandset(t *testing.T) {
	knownissue.ExpectFailure(t, "the service stored no message", func(t *testing.T) {
		var isStored atomic.Bool
		// Like ntfy, the server ignores TTL, and stores every message that does not forbid it.
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			isStored.Store(request.Header.Get("Cache") != "no")
		}))
		defer server.Close()
		f := newFixture(t, server.URL)
		require.Empty(t, f.sendRequest(f.sealToken(server.URL)))
		require.Equal(t, push.StatusAccepted, f.reply.Status)
		require.True(t, isStored.Load(), "the service stored no message")
	})
}

func TestFailoverAfterALostReplyCausesOnePush(t *testing.T) {
	knownissue.ExpectFailure(t, `should have 1 item\(s\), but has 2`, func(t *testing.T) {
		f := newFixture(t)
		token := f.sealToken(f.service.URL)
		require.Empty(t, f.sendRequest(token))
		f.Gateway = New(&servicefile.PushGateway{Seed: make([]byte, crypt.KeySize), Services: f.services, Contact: "mailto:operator@example.org"}, io.Discard)
		f.repeatRequest(token)
		require.Len(t, f.subscription.Messages, 1)
	})
}

func TestFailedPushesAreNotCharged(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= 2*burstSize {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	f := newFixture(t, server.URL)
	token := f.sealToken(server.URL)
	for range 3 * burstSize {
		require.Empty(t, f.sendRequest(token))
	}
	require.Equal(t, resultRateLimited, f.sendRequest(token))
}

// A 429 may apply to this gateway's host only, so the reply must be the one that selects the next gateway.
func TestThrottledGatewayReportsAnUnqualifiedFailure(t *testing.T) {
	origin, _ := startServer(t, http.StatusTooManyRequests, "")
	f := newFixture(t, origin)
	require.Empty(t, f.sendRequest(f.sealToken(origin)))
	require.Equal(t, push.Reply{Status: push.StatusFailed, Attempt: f.attempt}, f.reply)
}

func TestThrottledEndpointGetsNoRequestThroughAnotherGateway(t *testing.T) {
	knownissue.ExpectFailure(t, "the endpoint got a request before Retry-After", func(t *testing.T) {
		var requestCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("Retry-After", "3600")
			writer.WriteHeader(http.StatusTooManyRequests)
		}))
		defer server.Close()
		first, second := newFixture(t, server.URL), newFixture(t, server.URL)
		token := first.sealToken(server.URL)
		require.Empty(t, first.sendRequest(token))
		require.Equal(t, push.StatusFailed, first.reply.Status)
		second.sendRequest(token) // A lighthouse does this after push.StatusFailed.
		require.EqualValues(t, 1, requestCount.Load(), "the endpoint got a request before Retry-After")
	})
}
