package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// searchThroughProxy searches for one portal without UDP, in virtual time and without real sockets.
func searchThroughProxy(t *testing.T, proxy string, mayBeSlow bool, dial dialFunc) (err error) {
	t.Helper()
	t.Setenv("HTTPS_PROXY", proxy)
	t.Setenv("NO_PROXY", "other.invalid")
	synctest.Test(t, func(t *testing.T) {
		sockets := Open(Config{ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission }, DialContext: dial})
		regions := []topology.Region{{ID: 1, Portals: []topology.PortalEntry{{ID: 1, WebSocketURL: "wss://portal.invalid/"}}}}
		_, err = sockets.FindRoute(t.Context(), Query{Regions: regions, MayBeSlow: mayBeSlow})
		sockets.Close()
		<-time.After(time.Minute) // The mocks finish their delays.
	})
	return err
}

func dialPipe(serve func(connection net.Conn)) dialFunc {
	return func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go func() {
			defer remote.Close()
			serve(remote)
		}()
		return local, nil
	}
}

// serveSOCKS sends each reply one roundTrip after a request.
func serveSOCKS(connection net.Conn, roundTrip time.Duration, replies ...string) {
	for _, reply := range replies {
		_, _ = connection.Read(make([]byte, 512))
		<-time.After(roundTrip)
		_, _ = io.WriteString(connection, reply)
	}
}

// hijackedResponse lets websocket.Accept take over a connection.
type hijackedResponse struct {
	*httptest.ResponseRecorder
	connection net.Conn
}

func (r hijackedResponse) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	_, _ = io.WriteString(r.connection, "HTTP/1.1 101 Switching Protocols\r\n")
	_ = r.Header().Write(r.connection)
	_, err := io.WriteString(r.connection, "\r\n")
	return r.connection, bufio.NewReadWriter(bufio.NewReader(r.connection), bufio.NewWriter(r.connection)), err
}

func TestSearchSucceedsThroughASOCKSProxyOnTheSlowestLink(t *testing.T) {
	const roundTrip = timing.MaxRoundTrip
	server := httptest.NewTLSServer(nil)
	server.Close() // Only its certificate is used.
	err := searchThroughProxy(t, "socks5://user:secret@proxy.invalid", true, dialPipe(func(connection net.Conn) {
		<-time.After(2 * roundTrip) // DNS and TCP.
		serveSOCKS(connection, roundTrip, "\x05\x02", "\x01\x00", "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00")
		<-time.After(2 * roundTrip) // TLS and the upgrade.
		secured := tls.Server(connection, &tls.Config{Certificates: server.TLS.Certificates, SessionTicketsDisabled: true})
		request, err := http.ReadRequest(bufio.NewReader(secured))
		if err != nil {
			return
		}
		socket, err := websocket.Accept(hijackedResponse{httptest.NewRecorder(), secured}, request, nil)
		if err != nil {
			return
		}
		defer socket.CloseNow() //nolint:errcheck // The phone has closed it.
		var packet access.Packet
		if _, data, _ := socket.Read(context.Background()); packet.Parse(data) {
			<-time.After(roundTrip)
			packet.Kind = access.PacketProbeReply
			_ = socket.Write(context.Background(), websocket.MessageBinary, packet.Append(nil))
		}
		_, _ = io.Copy(io.Discard, connection)
	}))
	require.NoError(t, err)
}

func TestFailedSearchNamesTheProxyErrorWithoutThePassword(t *testing.T) {
	refuseConnection := func(_ context.Context, _, address string) (net.Conn, error) {
		return nil, &os.PathError{Op: "dial", Path: address, Err: syscall.ECONNREFUSED}
	}
	refuseTunnel := dialPipe(func(connection net.Conn) {
		_, _ = http.ReadRequest(bufio.NewReader(connection))
		_, _ = io.WriteString(connection, "HTTP/1.1 407 secret is wrong\r\n\r\n")
	})
	refusePassword := dialPipe(func(connection net.Conn) { serveSOCKS(connection, 0, "\x05\x02", "\x01\x01") })
	staySilent := dialPipe(func(connection net.Conn) { _, _ = io.Copy(io.Discard, connection) })
	for _, test := range []struct {
		proxy    string
		dial     dialFunc
		expected string
	}{
		{"http://user:secret@proxy.invalid", refuseTunnel, "HTTPS_PROXY: CONNECT has status 407"},
		{"http://user:secret@proxy.invalid", refuseConnection, "HTTPS_PROXY: " + syscall.ECONNREFUSED.Error()},
		{"http://user:secret@proxy.invalid", staySilent, "HTTPS_PROXY: no connection has opened"},
		{"socks5://user:secret@proxy.invalid", refusePassword, "HTTPS_PROXY: the SOCKS proxy has refused"},
		{"socks://user:secret@proxy.invalid", staySilent, "HTTPS_PROXY: its scheme"},
		{"http://user:secret@proxy.invalid:3128 ", refuseConnection, "not a valid URL"},
		{"http://user:a@secret/b@proxy.invalid", refuseConnection, "not a valid URL"},
		{"user1%:secret%@proxy.invalid", refuseConnection, "HTTPS_PROXY is ignored"},
	} {
		err := searchThroughProxy(t, test.proxy, false, test.dial)
		require.ErrorIs(t, err, ErrNoReply)
		require.ErrorContains(t, err, test.expected, test.proxy)
		require.NotContains(t, err.Error(), "secret")
	}
	t.Setenv("https_proxy", "")
	require.NotContains(t, searchThroughProxy(t, "", false, refuseConnection).Error(), "HTTPS_PROXY")
}

func TestProxyThatNoProxyExcludesIsNotReportedAsInvalid(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://proxy.invalid")
	t.Setenv("NO_PROXY", "localhost,*")
	require.NoError(t, new(Sockets).describeProxyFailure())
}
