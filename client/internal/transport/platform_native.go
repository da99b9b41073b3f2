//go:build !js

package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"net/url"

	"github.com/coder/websocket"
	"golang.org/x/net/http/httpproxy"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// useSystemSockets supplies the default of Config.ListenPacket.
func (s *Sockets) useSystemSockets() {
	s.config.ListenPacket = func() (net.PacketConn, error) { return net.ListenUDP("udp", nil) }
	s.findProxySource = findProxySourceAddress
	s.watchSourceAddresses(s.config.WatchedAddresses, findSourceAddress)
}

// findProxySourceAddress is findSourceAddress for HTTPS_PROXY. It may resolve the proxy's name.
func findProxySourceAddress(ctx context.Context) (source netip.Addr) {
	proxy, err := httpproxy.FromEnvironment().ProxyFunc()(&url.URL{Scheme: "https", Host: "portal.invalid"})
	if err != nil || proxy == nil {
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

func closeWebSocket(connection *websocket.Conn) { _ = connection.CloseNow() }

// newHTTPTransport returns a transport for one connection to the portal at portalURL.
func (s *Sockets) newHTTPTransport(portalURL string) (*http.Transport, error) {
	target, err := url.Parse(portalURL)
	if err != nil {
		return nil, err
	}
	target.Scheme = "https"
	proxy, err := httpproxy.FromEnvironment().ProxyFunc()(target)
	if err != nil {
		return nil, err
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := s.dialTCP(ctx, network, address)
		if err == nil {
			// A portal that erases its sockets performs the TCP handshake itself, and never negotiates timestamps.
			s.hasIntermediary.Store(portalURL, proxy != nil || hasTCPTimestamps(connection))
		}
		return connection, err
	}
	transport := &http.Transport{
		Proxy:       http.ProxyURL(proxy),
		DialContext: dial,
		// TLS only gets the packets through firewalls. The Noise handshake inside it authenticates the
		// portal against the signed directory, as it does over UDP.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS12}, //nolint:gosec // See above.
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
	return transport, nil
}

func (s *Sockets) dialWebSocket(ctx context.Context, portalURL string) (*websocket.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.WebSocketOpenTimeout)
	defer cancel()
	transport, err := s.newHTTPTransport(portalURL)
	if err != nil {
		return nil, err
	}
	defer transport.CloseIdleConnections()
	client := &http.Client{
		Transport: transport,
		// The phone contacts only the addresses that the directory lists.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	options := &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{access.WebSocketProtocol}}
	connection, _, err := websocket.Dial(ctx, portalURL, options) //nolint:bodyclose // Dial closes the body.
	return connection, err
}
