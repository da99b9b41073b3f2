package pushgateway

import (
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
	sendPush := func(responseStatus int32) (isReported bool) {
		f.now = f.now.Add(timing.PushFailureDelay * 3 / 4)
		status.Store(responseStatus)
		f.sendRequest(f.sealToken(server.URL))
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
