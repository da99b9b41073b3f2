//go:build !js

package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/net/http/httpproxy"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/proxyurl"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const hasIPSockets = true

type platformState struct {
	// proxyRoots verifies an https:// proxy. Nil means the system's roots.
	proxyRoots *x509.CertPool
}

// useSystemSockets supplies the default of Config.ListenPacket.
func (s *Sockets) useSystemSockets() {
	s.config.ListenPacket = func() (net.PacketConn, error) { return net.ListenUDP("udp", nil) }
	s.findProxySource = findProxySourceAddress
	s.watchSourceAddresses(s.config.WatchedAddresses, findSourceAddress)
}

// findProxy returns HTTPS_PROXY, unless NO_PROXY excludes every host. It is nil if the variable is unset or does not parse.
func findProxy() *url.URL { return parseProxy(httpproxy.FromEnvironment()) }

func parseProxy(config *httpproxy.Config) *url.URL {
	proxy, _ := config.ProxyFunc()(&url.URL{Scheme: "https", Host: "portal.invalid"}) // Only the scheme http can fail.
	return proxy
}

// getProxyAllowance returns the time that the handshake of HTTPS_PROXY adds to timing.WebSocketOpenTimeout.
func getProxyAllowance() time.Duration {
	return time.Duration(proxyurl.CountExtraRoundTrips(findProxy())) * timing.MaxRoundTrip
}

// describeProxyFailure explains why a search got no reply over WebSocket. It returns nil without HTTPS_PROXY.
func (s *Sockets) describeProxyFailure() error {
	if config := httpproxy.FromEnvironment(); config.HTTPSProxy != "" && config.NoProxy != "*" && parseProxy(&httpproxy.Config{HTTPSProxy: config.HTTPSProxy}) == nil {
		return proxyurl.ErrIgnored
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.proxyError
}

// setProxyError records the result of a connection through proxy. An abandoned one replaces no earlier error.
func (s *Sockets) setProxyError(proxy *url.URL, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case proxy == nil:
	case err == nil:
		s.proxyError = nil
	case s.proxyError == nil || !errors.Is(err, context.Canceled):
		s.proxyError = proxyurl.RedactError(proxy, err)
	}
}

// findProxySourceAddress is findSourceAddress for HTTPS_PROXY. It may resolve the proxy's name.
func findProxySourceAddress(ctx context.Context) (source netip.Addr) {
	proxy := findProxy()
	if proxy == nil {
		return source
	}
	ctx, cancel := context.WithTimeout(ctx, timing.SourceAddressInterval)
	defer cancel()
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", proxy.Hostname()) // Without a network it fails.
	for _, address := range addresses {
		source = cmp.Or(source, findSourceAddress(netip.AddrPortFrom(address.Unmap(), 443))) // The port selects no route.
	}
	return source
}

// webSocketConnection carries one packet in each message.
type webSocketConnection struct{ socket *websocket.Conn }

func (c *webSocketConnection) readPacket(ctx context.Context) ([]byte, error) {
	_, packet, err := c.socket.Read(ctx)
	return packet, err
}

func (c *webSocketConnection) writePacket(ctx context.Context, packet []byte) {
	_ = c.socket.Write(ctx, websocket.MessageBinary, packet) // A failure also ends readPacket.
}

func (c *webSocketConnection) close() { _ = c.socket.CloseNow() }

// selectProxy returns the proxy for the portal at portalURL, or nil.
func selectProxy(portalURL string) (*url.URL, error) {
	target, err := url.Parse(portalURL)
	if err != nil {
		return nil, err
	}
	target.Scheme = "https"
	return httpproxy.FromEnvironment().ProxyFunc()(target)
}

func checkTunnelResponse(_ context.Context, _ *url.URL, _ *http.Request, response *http.Response) error {
	if response.StatusCode != http.StatusOK {
		return proxyurl.StatusError(response.StatusCode)
	}
	return nil
}

// needsCertificate reports whether the phone verifies the TLS certificate of portal. Noise authenticates every portal, so TLS only gets the
// packets of a listed one through firewalls. An interceptor must not get the secret path of an unlisted one, and has no access to loopback.
func needsCertificate(portal *topology.PortalEntry) bool {
	return portal.IsUnlisted && !portal.WebSocketIP.IsLoopback()
}

// newHTTPTransport returns a transport for one connection to portal.
func (s *Sockets) newHTTPTransport(portal *topology.PortalEntry, proxy *url.URL) *http.Transport {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if _, port, _ := net.SplitHostPort(address); proxy == nil && portal.WebSocketIP.IsValid() { // DNS may be blocked too.
			address = net.JoinHostPort(portal.WebSocketIP.String(), port)
		}
		connection, err := s.dialTCP(ctx, network, address)
		if err == nil {
			// A portal that erases its sockets performs the TCP handshake itself, and never negotiates timestamps.
			s.hasIntermediary.Store(portal.WebSocketURL, proxy != nil || hasTCPTimestamps(connection))
		}
		return connection, err
	}
	transport := &http.Transport{
		Proxy:                  http.ProxyURL(proxy),
		DialContext:            dial,
		OnProxyConnectResponse: checkTunnelResponse,
		TLSClientConfig:        &tls.Config{InsecureSkipVerify: !needsCertificate(portal), MinVersion: tls.VersionTLS12}, //nolint:gosec // See needsCertificate.
	}
	if proxy != nil {
		// net/http uses this for the first hop only. An https:// proxy receives the user's password, and
		// nothing but its certificate authenticates it.
		transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return tls.Client(connection, &tls.Config{ServerName: proxy.Hostname(), RootCAs: s.proxyRoots}), nil
		}
	}
	return transport
}

func (s *Sockets) dialWebSocket(ctx context.Context, portal *topology.PortalEntry) (*webSocketConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.WebSocketOpenTimeout+getProxyAllowance())
	defer cancel()
	proxy, err := selectProxy(portal.WebSocketURL)
	if err != nil {
		return nil, err
	}
	s.setProxyError(proxy, context.Canceled) // The search may end before the dial does.
	transport := s.newHTTPTransport(portal, proxy)
	defer transport.CloseIdleConnections()
	client := &http.Client{
		Transport: transport,
		// The phone contacts only the addresses that the directory lists.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	options := &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{access.WebSocketProtocol}}
	socket, _, err := websocket.Dial(ctx, portal.WebSocketURL, options) //nolint:bodyclose // Dial closes the body.
	s.setProxyError(proxy, err)
	if err != nil {
		return nil, err
	}
	socket.SetReadLimit(access.MaxPacketSize)
	return &webSocketConnection{socket}, nil
}
