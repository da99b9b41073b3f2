package router

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
)

var phoneAddress = netip.MustParseAddr("127.201.202.203")

func (c *testCluster) requestAdmin(method, path string, header http.Header) (statusCode int, body string) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), method, "http://"+c.portal.AdminAddress+path, http.NoBody)
	require.NoError(c.t, err)
	request.Header, request.Close = header, true
	response, err := new(http.Transport).RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(contents)
}

func (c *testCluster) getWebSocketAddress() netip.AddrPort {
	config, err := bundle.ReadConfig(c.portal.GetConfigPath())
	require.NoError(c.t, err)
	return config.Listen.WebSocket
}

func TestAdminEndpoints(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	for path, expected := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusOK, "/debug/pprof/": http.StatusNotFound} {
		statusCode, _ := c.requestAdmin(http.MethodGet, path, http.Header{})
		require.Equal(t, expected, statusCode, path)
	}
	_, exposition := c.requestAdmin(http.MethodGet, "/metrics", http.Header{})
	require.Contains(t, exposition, "\nmist_neighbors_healthy 2\n")
	statusCode, _ := c.requestAdmin(http.MethodPost, "/drain", http.Header{"Sec-Fetch-Site": {"cross-site"}})
	require.Equal(t, http.StatusForbidden, statusCode)

	relays := c.ListRouters(topology.Relay)
	c.Kill(relays...)
	c.waitForStatus(c.portal, func(report *status.Report) bool { return !report.Ready })
	statusCode, body := c.requestAdmin(http.MethodGet, "/readyz", http.Header{})
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, "0 of 2 neighbors")
	require.NoError(t, c.Restart(relays...))
	c.waitForStatus(c.portal, hasAllLinks)
}

func TestOtherHostsCannotReloadOrDrain(t *testing.T) {
	instance := new(Router)
	instance.metrics = metrics.NewSet()
	instance.configuration.Store(&configuration{Bundle: new(bundle.Bundle)})
	for _, path := range []string{"/reload", "/drain"} {
		for source, host := range map[string]string{"192.0.2.1:1234": "127.0.0.1:7402", "127.0.0.1:1234": "rebound.example:7402"} {
			// The request goes to no socket.
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, http.NoBody), httptest.NewRecorder()
			request.RemoteAddr, request.Host = source, host
			instance.newAdminHandler().ServeHTTP(response, request)
			require.Equal(t, http.StatusForbidden, response.Code)
		}
	}
}

func TestDrainHandsOverLeadershipAndExits(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	lighthouses, leaderIndex := c.ListRouters(topology.Lighthouse), -1
	c.waitUntil(func() bool {
		leaderIndex = slices.IndexFunc(lighthouses, func(router *cluster.Router) bool {
			report, err := router.FetchStatus(t.Context())
			return err == nil && report.Leader
		})
		return leaderIndex >= 0
	})
	drained := []*cluster.Router{lighthouses[leaderIndex], c.spine, c.relay, c.portal}
	c.Drain(drained...)
	for _, router := range drained {
		require.Contains(t, c.readLog(router), "router stopped")
		require.NotContains(t, c.readLog(router), "still in use")
	}
}

func TestWebSocketCarriesPackets(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	connection := c.dialWebSocket(phoneAddress, new(tls.Config))

	require.NoError(t, connection.Write(t.Context(), websocket.MessageBinary, (&access.Packet{Kind: access.PacketProbe, ID: 7}).Append(nil)))
	_, reply, err := connection.Read(t.Context())
	require.NoError(t, err)
	var parsed access.Packet
	require.True(t, parsed.Parse(reply))
	require.Equal(t, access.Packet{Kind: access.PacketProbeReply, ID: 7, Port: parsed.Port}, parsed)

	require.NoError(t, connection.Write(t.Context(), websocket.MessageBinary, make([]byte, access.MaxPacketSize+2)))
	_, _, err = connection.Read(t.Context())
	require.Equal(t, websocket.StatusMessageTooBig, websocket.CloseStatus(err))
}

func TestBadInputAndACrashLogNoPhoneAddress(t *testing.T) {
	c := startCluster(t, cluster.Options{LogLevel: slog.LevelDebug})
	send := func(network string, local net.Addr, remote netip.AddrPort) net.Conn {
		connection, err := (&net.Dialer{LocalAddr: local}).DialContext(t.Context(), network, remote.String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = connection.Write([]byte("GET /" + phoneAddress.String() + " HTTP/1.0\r\n\r\n"))
		require.NoError(t, err)
		return connection
	}
	send("udp", &net.UDPAddr{IP: phoneAddress.AsSlice()}, c.portal.Address)
	for _, listener := range []netip.AddrPort{c.getWebSocketAddress(), c.relay.Address} {
		_, _ = io.ReadAll(send("tcp", &net.TCPAddr{IP: phoneAddress.AsSlice()}, listener))
	}
	c.waitForLog(c.relay, "inbound link handshake failed")
	c.waitForStatus(c.portal, func(report *status.Report) bool {
		return report.Metrics[`mist_drops_total{reason="malformed_packet"}`] == 1
	})

	for _, router := range []*cluster.Router{c.portal, c.relay} {
		exposition, err := status.FetchMetrics(t.Context(), router.AdminAddress)
		require.NoError(t, err)
		// The runtime answers SIGQUIT, like any fatal error, with the arguments of every function.
		c.sendSignal(router, syscall.SIGQUIT)
		c.waitUntil(func() bool { return c.CheckProcesses() != nil })
		require.NotContains(t, c.readLog(router)+string(exposition), phoneAddress.String())
		require.NotContains(t, c.readLog(router), "goroutine")
		require.NoError(t, c.Restart(router))
	}
}

// loadStoppedRouter takes a router out of the cluster and creates it in this process.
func (c *testCluster) loadStoppedRouter(router *cluster.Router, logOutput io.Writer) *Router {
	c.t.Helper()
	c.Kill(router)
	loaded, err := bundle.Load(router.GetConfigPath(), time.Now())
	require.NoError(c.t, err)
	instance, err := New(loaded, Options{LogOutput: logOutput})
	require.NoError(c.t, err)
	return instance
}

type panickingCore struct{ node.Core }

func (panickingCore) Advance(clock.Time) (clock.Time, error) { panic(phoneAddress.String()) }

func TestPanicStopsTheRouterWithoutPrintingItsValue(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	var log strings.Builder
	instance := c.loadStoppedRouter(c.portal, &log)
	instance.core = panickingCore{}
	require.ErrorIs(t, instance.Run(t.Context()), errPanic)
	require.Contains(t, log.String(), "panickingCore.Advance")
	require.NotContains(t, log.String(), phoneAddress.String())
}

func TestRetiredHandleKeysAreErased(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	instance, sealed := c.restartWithClockOffset(c.relay, new(atomic.Int64)), make([]byte, handle.Overhead)
	canOpen := func(keyring *handle.Keyring) bool {
		_, isOpened := keyring.Open(nil, handle.KindRelay, sealed)
		return isOpened
	}
	isInMemory := func() (isOpened bool) {
		instance.loop.Call(t.Context(), func() { isOpened = canOpen(&instance.keyring) })
		return isOpened
	}
	isOnDisk := func() bool {
		var keyring handle.Keyring
		loaded, err := bundle.Check(c.relay.GetConfigPath(), time.Now())
		require.NoError(t, err)
		require.NoError(t, loaded.LoadKeyring(&keyring, time.Time{}))
		return canOpen(&keyring)
	}
	instance.loop.Call(t.Context(), func() {
		instance.keyClock.Update(clock.Now())
		instance.keyring.Seal(sealed, handle.KindRelay, nil)
	})
	require.True(t, isInMemory() && isOnDisk())

	instance.loop.Call(t.Context(), func() { instance.keyClock.Update(clock.Now().Add(2 * topologyfile.DefaultHandleEpoch)) })
	c.waitUntil(func() bool { return !isInMemory() && !isOnDisk() })
	c.waitUntil(func() bool {
		_, err := os.Stat(filepath.Join(c.relay.Directory, keyClockFile))
		return err == nil
	})
}
