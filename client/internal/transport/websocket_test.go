package transport

import (
	"bytes"
	"context"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestHTTPSProxyGetsThePasswordOnlyWithATrustedCertificate(t *testing.T) {
	portal := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connection, err := websocket.Accept(writer, request, nil); err == nil {
			_ = connection.CloseNow()
		}
	}))
	defer portal.Close()
	credentials := make(chan string, 2)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		credentials <- request.Header.Get("Proxy-Authorization")
		upstream, err := net.Dial("tcp", portal.Listener.Addr().String())
		if err != nil {
			return
		}
		defer upstream.Close()
		downstream, _, _ := http.NewResponseController(writer).Hijack()
		defer downstream.Close()
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(upstream, downstream) }()
		_, _ = io.Copy(downstream, upstream)
	}))
	proxy.Config.ErrorLog = log.New(io.Discard, "", 0)
	proxy.StartTLS()
	defer proxy.Close()
	t.Setenv("HTTPS_PROXY", "https://user:secret@"+proxy.Listener.Addr().String())
	t.Setenv("NO_PROXY", "other.invalid")

	sockets := Open(Config{
		ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission },
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("tcp", proxy.Listener.Addr().String())
		},
	})
	defer sockets.Close()
	_, err := sockets.dialWebSocket(t.Context(), &topology.PortalEntry{WebSocketURL: "wss://portal.invalid/"})
	require.ErrorAs(t, err, new(x509.UnknownAuthorityError))
	require.Empty(t, credentials)

	// The portal's certificate is for another name, and stays unverified.
	sockets.proxyRoots = x509.NewCertPool()
	sockets.proxyRoots.AddCert(proxy.Certificate())
	connection, err := sockets.dialWebSocket(t.Context(), &topology.PortalEntry{WebSocketURL: "wss://portal.invalid/"})
	require.NoError(t, err)
	connection.close()
	require.Equal(t, "Basic dXNlcjpzZWNyZXQ=", <-credentials)
}

func TestProbesAndPacketsShareOneConnectionAndOtherRegionsAreClosed(t *testing.T) {
	var connectionCount atomic.Int32
	otherProbed, otherClosed := make(chan struct{}), make(chan struct{})
	portal := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection, err := websocket.Accept(writer, request, nil)
		if err != nil {
			return
		}
		defer connection.CloseNow() //nolint:errcheck // The phone has closed it.
		if request.URL.Path == "/other" {
			_, _, _ = connection.Read(t.Context())
			close(otherProbed)
			_, _, _ = connection.Read(t.Context())
			close(otherClosed)
			return
		}
		connectionCount.Add(1)
		<-otherProbed
		for {
			var packet access.Packet
			if _, data, _ := connection.Read(t.Context()); !packet.Parse(data) {
				return
			}
			if packet.Kind == access.PacketProbe {
				packet.Kind = access.PacketProbeReply
			}
			_ = connection.Write(t.Context(), websocket.MessageBinary, packet.Append(nil))
		}
	}))
	defer portal.Close()
	received, portalURL := make(chan []byte, 1), "wss://"+portal.Listener.Addr().String()
	sockets := Open(Config{
		ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission },
		HandlePacket: func(packet []byte) { received <- bytes.Clone(packet) },
	})
	defer sockets.Close()
	regions := []topology.Region{
		{ID: 1, Portals: []topology.PortalEntry{{ID: 1, WebSocketURL: portalURL}}},
		{ID: 2, Portals: []topology.PortalEntry{{ID: 2, WebSocketURL: portalURL + "/other"}}},
	}
	for _, searched := range [][]topology.Region{regions, regions[:1]} {
		route, err := sockets.FindRoute(t.Context(), Query{Regions: searched})
		require.NoError(t, err)
		require.Equal(t, Route{Region: 1, Kind: WebSocket}, route.Route)
		require.NotContains(t, sockets.webSockets, topology.RouterID(2))
		<-otherClosed
		packet := (&access.Packet{Kind: access.PacketReset, ID: 7}).Append(nil)
		sockets.Send(WebSocket, &regions[0].Portals[0], packet)
		require.Equal(t, packet, <-received)
	}
	require.EqualValues(t, 1, connectionCount.Load())
}

func TestWebSocketIsClosedAfterItsLifetimeButOnlyOnceItsSuccessorIsOpen(t *testing.T) {
	var requestCount atomic.Int32
	requestCountAtClose, received := make(chan int32, 1), make(chan string, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		number := requestCount.Add(1)
		if number != 1 && number != 3 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		connection, err := websocket.Accept(writer, request, nil)
		if err != nil {
			return
		}
		defer connection.CloseNow() //nolint:errcheck // The phone has closed it.
		for _, data, err := connection.Read(t.Context()); err == nil; _, data, err = connection.Read(t.Context()) {
			if number == 3 {
				received <- string(data)
			}
		}
		if number == 1 {
			requestCountAtClose <- requestCount.Load()
		}
	}))
	defer server.Close()
	portal := &topology.PortalEntry{ID: 1, WebSocketURL: "wss://" + server.Listener.Addr().String()}
	var sockets *Sockets
	sockets = Open(Config{
		ListenPacket:     func() (net.PacketConn, error) { return nil, os.ErrPermission },
		HandleDisconnect: func(topology.RouterID) { sockets.Send(WebSocket, portal, []byte("keepalive")) },
	})
	defer sockets.Close()
	sockets.maxWebSocketLifetime = 50 * time.Millisecond
	sockets.mutex.Lock()
	sockets.openWebSocket(portal)
	sockets.mutex.Unlock()
	require.GreaterOrEqual(t, <-requestCountAtClose, int32(3))
	require.Equal(t, "keepalive", <-received)
}
