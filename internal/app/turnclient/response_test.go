package turnclient

import (
	"crypto/tls"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstBytesOfATLSHandshakeCountAsAResponse(t *testing.T) {
	server := httptest.NewServer(nil) // It responds to the ClientHello with an HTTP error.
	defer server.Close()
	var hasResponse atomic.Bool
	dialer := Dialer{OnResponse: func() { hasResponse.Store(true) }}
	_, err := dialer.dialServer(t.Context(), "turns:"+server.Listener.Addr().String()+"?transport=tcp")
	require.ErrorAs(t, err, new(tls.RecordHeaderError))
	require.True(t, hasResponse.Load())
}
