package reachability

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// newWebSocketServer returns an unstarted server, and the entry of a portal with a public address, which is never dialed.
func newWebSocketServer(t *testing.T) (*httptest.Server, *topology.PortalEntry) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connection, err := websocket.Accept(writer, request, nil); err == nil {
			_ = connection.CloseNow()
		}
	}))
	t.Cleanup(server.Close)
	return server, &topology.PortalEntry{
		Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7400")}, WebSocketURL: "wss://" + server.Listener.Addr().String(),
	}
}

func getWebSocketCause(ctx context.Context, portal *topology.PortalEntry) string {
	cause, _ := checkWebSocket(ctx, portal)
	return cause
}

func TestWebSocketCheckAcceptsASelfSignedCertificateUntilItExpires(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for lifetime, expected := range map[time.Duration]string{time.Hour: "", -time.Hour: CauseExpiredCertificate} {
		template := &x509.Certificate{NotAfter: time.Now().Add(lifetime)}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		require.NoError(t, err)
		server, portal := newWebSocketServer(t)
		server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}}
		server.StartTLS()
		require.Equal(t, expected, getWebSocketCause(t.Context(), portal))
	}
}

func TestWebSocketCheckReportsAPortalThatClosesEveryConnection(t *testing.T) {
	server, portal := newWebSocketServer(t)
	server.Config.ConnState = func(connection net.Conn, _ http.ConnState) { _ = connection.Close() }
	server.Start()
	require.Equal(t, CauseRefused, getWebSocketCause(t.Context(), portal))
}

func TestWebSocketCheckReportsASilentPort(t *testing.T) {
	_, portal := newWebSocketServer(t)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.Equal(t, CauseNoAnswer, getWebSocketCause(ctx, portal))
}

func TestWebSocketCheckIgnoresOnlyTheResetThatAPrivateSourceMustGet(t *testing.T) {
	_, portal := newWebSocketServer(t)
	// The local port of a connected socket is reserved, and resets each SYN.
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", portal.WebSocketURL[len("wss://"):])
	require.NoError(t, err)
	defer connection.Close()
	portal.WebSocketURL = "wss://" + connection.LocalAddr().String()
	require.Empty(t, getWebSocketCause(t.Context(), portal))
	portal.WebSocketKeepsTraces = true
	require.Equal(t, CauseRefused, getWebSocketCause(t.Context(), portal))
	portal.WebSocketKeepsTraces, portal.Addresses = false, nil
	require.Equal(t, CauseRefused, getWebSocketCause(t.Context(), portal))
}
