package turnclient

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/pion/turn/v5"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/dnstest"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// serverAddress is reserved for documentation. No real socket receives it.
const serverAddress = "192.0.2.33:3478"

// startLoopbackServer returns a server's address for each network.
func startLoopbackServer(t *testing.T) map[string]string {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	generator := &turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"}
	startServer(t, turn.ServerConfig{
		PacketConnConfigs: []turn.PacketConnConfig{{PacketConn: socket, RelayAddressGenerator: generator}},
		ListenerConfigs:   []turn.ListenerConfig{{Listener: listener, RelayAddressGenerator: generator}},
	})
	return map[string]string{"udp": socket.LocalAddr().String(), "tcp": listener.Addr().String()}
}

// newRestrictedDialer returns a phone's Dialer that reaches only the loopback addresses which route returns.
func newRestrictedDialer(route func(network, address string) string) Dialer {
	dialer := NewPhoneDialer(netip.Addr{})
	dialer.resolver = dnstest.NewDNS64(netip.MustParsePrefix("2001:db8:64::/96"), new(atomic.Int32))
	dialer.dialSocket = func(_ context.Context, network, address string) (net.Conn, error) {
		if destination := route(network, address); destination != "" {
			return net.Dial(network, destination)
		}
		return nil, syscall.ENETUNREACH
	}
	return dialer
}

func checkAllocation(t *testing.T, dialer Dialer, transport string) error {
	a, err := Allocate(t.Context(), client.ICEServer{URL: "turn:" + serverAddress + "?transport=" + transport, Username: "user", Credential: "password"}, dialer)
	if err != nil {
		return err
	}
	defer a.Close()
	return a.CreatePermission(a.GetAddress())
}

func TestAllocationThroughNAT64(t *testing.T) {
	addresses := startLoopbackServer(t)
	dialer := newRestrictedDialer(func(network, address string) string {
		return map[string]string{"[2001:db8:64::c000:221]:3478": addresses[network]}[address]
	})
	for transport := range addresses {
		require.NoError(t, checkAllocation(t, dialer, transport))
	}
}

func TestAllocationThroughProxy(t *testing.T) {
	addresses := startLoopbackServer(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Host != serverAddress || request.Header.Get("Proxy-Authorization") != "Basic YTpi" {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		upstream, err := net.Dial("tcp", addresses["tcp"])
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		defer upstream.Close()
		downstream, _, _ := http.NewResponseController(writer).Hijack()
		defer downstream.Close()
		go func() {
			_, _ = io.Copy(downstream, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), upstream))
		}()
		_, _ = io.Copy(upstream, downstream)
	}))
	defer proxy.Close()
	routes := map[string]string{"proxy.invalid:80": proxy.Listener.Addr().String()}
	allocate := func(proxyURL string) error {
		setProxy(t, proxyURL)
		return checkAllocation(t, newRestrictedDialer(func(_, address string) string { return routes[address] }), "tcp")
	}
	require.NoError(t, allocate("http://a:b@proxy.invalid"))
	require.ErrorContains(t, allocate("http://a:wrong@proxy.invalid"), "status 403")
	routes[serverAddress] = addresses["tcp"]
	require.NoError(t, allocate("http://a:wrong@proxy.invalid"), "the direct connection follows a refusal")
}

func TestDirectConnectionFollowsAFailedTunnel(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	addresses := startLoopbackServer(t)
	for name, serveTunnel := range map[string]func(net.Conn){
		"closed": func(tunnel net.Conn) { _, _ = tunnel.Read(make([]byte, 1)) },
		"silent": func(tunnel net.Conn) { _, _ = io.Copy(io.Discard, tunnel) },
	} {
		t.Run(name, func(t *testing.T) {
			var tunnelCount atomic.Int32
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				tunnel, _, _ := http.NewResponseController(writer).Hijack()
				defer tunnel.Close()
				tunnelCount.Add(1)
				_, _ = io.WriteString(tunnel, "HTTP/1.1 200 OK\r\n\r\n")
				serveTunnel(tunnel)
			}))
			defer proxy.Close()
			setProxy(t, "http://proxy.invalid")
			routes := map[string]string{"proxy.invalid:80": proxy.Listener.Addr().String(), serverAddress: addresses["tcp"]}
			require.NoError(t, checkAllocation(t, newRestrictedDialer(func(_, address string) string { return routes[address] }), "tcp"))
			require.EqualValues(t, 1, tunnelCount.Load())
		})
	}
}

func TestAllocationThroughSOCKS(t *testing.T) {
	addresses := startLoopbackServer(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		downstream, err := listener.Accept()
		if err != nil {
			return
		}
		defer downstream.Close()
		// The method selection, the password (RFC 1929), and CONNECT to serverAddress (RFC 1928).
		for _, exchange := range []struct{ request, response string }{
			{"\x05\x02\x00\x02", "\x05\x02"},
			{"\x01\x01a\x01b", "\x01\x00"},
			{"\x05\x01\x00\x01\xc0\x00\x02\x21\x0d\x96", "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"},
		} {
			request := make([]byte, len(exchange.request))
			if _, err := io.ReadFull(downstream, request); err != nil || string(request) != exchange.request {
				return
			}
			_, _ = io.WriteString(downstream, exchange.response)
		}
		upstream, err := net.Dial("tcp", addresses["tcp"])
		if err != nil {
			return
		}
		defer upstream.Close()
		go func() { _, _ = io.Copy(downstream, upstream) }()
		_, _ = io.Copy(upstream, downstream)
	}()
	setProxy(t, "socks5://a:b@proxy.invalid")
	routes := map[string]string{"proxy.invalid:1080": listener.Addr().String()}
	require.NoError(t, checkAllocation(t, newRestrictedDialer(func(_, address string) string { return routes[address] }), "tcp"))
}

func setProxy(t *testing.T, proxyURL string) {
	for name, value := range map[string]string{"HTTPS_PROXY": proxyURL, "NO_PROXY": "", "no_proxy": ""} {
		t.Setenv(name, value)
	}
}
