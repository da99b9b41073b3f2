//go:build !js

package transport

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/portallink"
)

func TestInterceptorDoesNotGetTheSecretPath(t *testing.T) {
	interceptor := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		t.Error("the phone has requested", request.URL)
	}))
	interceptor.Config.ErrorLog = log.New(io.Discard, "", 0)
	interceptor.StartTLS()
	defer interceptor.Close()
	t.Setenv("NO_PROXY", "*")
	sockets := Open(Config{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		if address != "192.0.2.1:443" {
			t.Error("the phone has not dialed the link's IP address, but", address)
		}
		return net.Dial(network, interceptor.Listener.Addr().String())
	}})
	defer sockets.Close()
	_, err := sockets.dialWebSocket(t.Context(), new((&portallink.Portal{ID: 1, Host: "example.com", IP: netip.MustParseAddr("192.0.2.1")}).GetEntry()))
	require.ErrorAs(t, err, new(*tls.CertificateVerificationError))
}
