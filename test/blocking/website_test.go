package blocking

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func dialServer(t *testing.T, address string, tlsVersion uint16) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(localphonetest.Timeout)))
	if tlsVersion == 0 {
		return connection
	}
	return tls.Client(connection, &tls.Config{InsecureSkipVerify: true, MaxVersion: tlsVersion})
}

// exchangeBytes returns all that the server sends until its orderly close, without the header Date. tlsVersion is zero for no TLS.
func exchangeBytes(t *testing.T, address string, tlsVersion uint16, request string) string {
	connection := dialServer(t, address, tlsVersion)
	_, err := io.WriteString(connection, request)
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err, request)
	return regexp.MustCompile(`Date: .*\r\n`).ReplaceAllString(string(response), "")
}

func formatUpgrade(path string) string {
	return "GET " + path + " HTTP/1.1\r\nHost: a\r\nConnection: Upgrade, close\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n" +
		"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: " + access.WebSocketProtocol + "\r\n\r\n"
}

func TestPortalAnswersLikeAnyWebServerWithoutItsSecret(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{UnlistedSetCount: 1})
	portals := network.ListPortalLinks()[0].Portals
	router := network.Routers[slices.IndexFunc(network.Routers, func(router *cluster.Router) bool { return router.ID == portals[0].ID })]
	directory, secretPath := filepath.Join(router.Directory, bundle.WebsiteDirectory), topology.DeriveSecretPath(portals[0].PublicKey)
	reference := httptest.NewUnstartedServer(http.FileServer(http.Dir(directory)))
	reference.Config.ErrorLog = log.New(io.Discard, "", 0)
	reference.StartTLS()
	defer reference.Close()

	compareServers := func() {
		const ending = " HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"
		requests := []string{
			"GET /" + ending, "HEAD /" + ending, "GET /large" + ending, "GET /../router.key" + ending, "POST " + secretPath + ending, "no request\r\n\r\n",
			"GET / HTTP/1.1\r\nHost: a\r\n\r\nGET /second" + ending, "GET / HTTP/1.1\r\n\r\n", "GET /" + strings.Repeat("a", 20000) + ending,
			formatUpgrade("/"), formatUpgrade("/unknown"), formatUpgrade(secretPath[:len(secretPath)-1]), formatUpgrade(secretPath + "0"),
			formatUpgrade(topology.DeriveSecretPath(portals[1].PublicKey)),
		}
		for _, request := range requests {
			for _, version := range []uint16{tls.VersionTLS13, tls.VersionTLS12} {
				require.Equal(t, exchangeBytes(t, reference.Listener.Addr().String(), version, request), exchangeBytes(t, portals[0].Host, version, request), request)
			}
		}
		for _, request := range []string{"GET / HTTP/1.0\r\n\r\n", "SSH-2.0-client\r\n", "\x16\x03\x01\x00\x04\x01\x00\x00\x00"} {
			require.Equal(t, exchangeBytes(t, reference.Listener.Addr().String(), 0, request), exchangeBytes(t, portals[0].Host, 0, request), request)
		}
	}
	compareServers()
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "index.html"), []byte("<h1>Recipes</h1>"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "large"), []byte(strings.Repeat("a", 1<<20)), 0o600))
	compareServers()
	require.Contains(t, exchangeBytes(t, portals[0].Host, tls.VersionTLS13, "GET / HTTP/1.0\r\n\r\n"), "Recipes")

	connection, status := dialServer(t, portals[0].Host, tls.VersionTLS13), make([]byte, len("HTTP/1.1 101"))
	_, err := fmt.Fprint(connection, formatUpgrade(secretPath))
	require.NoError(t, err)
	_, err = io.ReadFull(connection, status)
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1 101", string(status))

	t.Log("the UDP port of its configuration is closed")
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(router.Address))
	require.NoError(t, err)
	defer socket.Close()
	_, err = socket.Write((&access.Packet{Kind: access.PacketProbe, ID: 1}).Append(nil))
	require.NoError(t, errors.Join(err, socket.SetDeadline(time.Now().Add(localphonetest.Timeout))))
	_, err = socket.Read(status)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	report, err := router.FetchStatus(t.Context())
	require.NoError(t, err)
	require.Contains(t, report.Metrics, `mist_unlisted{set="set-1"}`)
}
