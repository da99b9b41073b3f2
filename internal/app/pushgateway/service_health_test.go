package pushgateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestServiceThatAcceptsNoPushIsReported(t *testing.T) {
	var status atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(int(status.Load())) }))
	t.Cleanup(server.Close)
	f := newFixture(t, server.URL)
	workingEndpoint := f.subscription.Endpoint
	sendPush := func(responseStatus int32) (isReported bool) {
		f.now = f.now.Add(timing.PushFailureDelay * 3 / 4)
		status.Store(responseStatus)
		for index := range 8 {
			f.subscription.Endpoint = fmt.Sprint(server.URL, "/", index)
			f.sendRequest(f.sealToken(server.URL))
		}
		f.subscription.Endpoint = workingEndpoint
		f.sendRequest(f.sealToken(f.service.URL)) // Another service works throughout.
		return f.HasFailingService(f.now)
	}
	for _, failure := range []int32{http.StatusBadGateway, http.StatusForbidden} {
		require.False(t, sendPush(http.StatusCreated))
		require.Equal(t, []bool{false, false, true}, []bool{sendPush(failure), sendPush(failure), sendPush(failure)})
	}
	f.now = f.now.Add(timing.PushFailureRetention)
	require.False(t, sendPush(http.StatusForbidden))
}

func TestFailuresOfOneEndpointDoNotReportItsService(t *testing.T) {
	for _, status := range []int{http.StatusForbidden, http.StatusInsufficientStorage} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) }))
		t.Cleanup(server.Close)
		f := newFixture(t, server.URL)
		for range 4 {
			f.now = f.now.Add(timing.PushFailureDelay)
			require.Empty(t, f.sendRequest(f.sealToken(server.URL)), "the push has not started")
			require.False(t, f.HasFailingService(f.now))
		}
	}
}
