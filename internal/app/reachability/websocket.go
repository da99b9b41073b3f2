package reachability

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"time"

	"github.com/coder/websocket"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// ListPortalEndpoints returns the UDP addresses of portal, and its WebSocket if it has one.
func ListPortalEndpoints(portal *topology.PortalEntry) (endpoints []Endpoint) {
	for _, address := range portal.Addresses {
		endpoints = append(endpoints, NewPortalEndpoint(address))
	}
	if portal.WebSocketURL == "" {
		return endpoints
	}
	return append(endpoints, Endpoint{KindWebSocket, portal.WebSocketURL, func(ctx context.Context) (cause, detail string) {
		return checkWebSocket(ctx, portal)
	}})
}

func checkWebSocket(ctx context.Context, portal *topology.PortalEntry) (cause, detail string) {
	ctx, cancel := context.WithTimeout(ctx, timing.WebSocketDialTimeout)
	defer cancel()
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // The default certificate is self-signed, and the check sends no data.
	}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	options := &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{access.WebSocketProtocol}}
	connection, response, err := websocket.Dial(ctx, portal.WebSocketURL, options) //nolint:bodyclose // Dial closes the body.
	switch {
	case isCausedBySource(err, portal):
		return "", ""
	case errors.Is(err, context.DeadlineExceeded):
		return CauseNoAnswer, "it opens no WebSocket within " + timing.WebSocketDialTimeout.String()
	case err != nil:
		return CauseRefused, "it opens no WebSocket; check websocket-portal.conf, the firewall, DNS and any proxy"
	}
	_ = connection.CloseNow()
	if response.TLS != nil {
		if expiry := response.TLS.PeerCertificates[0].NotAfter; time.Now().After(expiry) {
			return CauseExpiredCertificate, "browsers refuse its TLS certificate, which expired at " + expiry.UTC().Format(time.RFC3339)
		}
	}
	return "", ""
}

// isCausedBySource reports whether this host gets err from a working portal too: it has no IPv6 route, or a private
// address, whose SYN a public portal takes for that of an undeclared proxy and resets. A portal that lacks its
// capabilities closes each connection only after the TCP handshake.
func isCausedBySource(err error, portal *topology.PortalEntry) bool {
	dialErr, ok := errors.AsType[*net.OpError](err)
	if !ok {
		return false
	}
	destination, ok := dialErr.Addr.(*net.TCPAddr)
	if !ok {
		return false
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		return !portal.WebSocketKeepsTraces && portal.HasPublicAddress() && hasPrivateSource(destination.AddrPort())
	}
	return destination.IP.To4() == nil && isUnroutable(err)
}

// hasPrivateSource looks up the route to destination, and sends nothing.
func hasPrivateSource(destination netip.AddrPort) bool {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return false
	}
	defer socket.Close()
	source, ok := socket.LocalAddr().(*net.UDPAddr)
	return ok && !topology.IsPublicAddress(source.AddrPort().Addr().Unmap())
}
