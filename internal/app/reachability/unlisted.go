package reachability

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/url"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// CauseUntrustedCertificate is that of an unlisted portal which phones refuse.
const CauseUntrustedCertificate = "untrusted_certificate"

// NewUnlistedEndpoint checks an unlisted portal as a phone would, up to the end of the TLS handshake. It needs no secret.
func NewUnlistedEndpoint(portal *topology.PortalEntry) Endpoint {
	return Endpoint{KindWebSocket, portal.WebSocketURL, func(ctx context.Context) (cause, detail string) {
		ctx, cancel := context.WithTimeout(ctx, timing.WebSocketDialTimeout)
		defer cancel()
		switch err := dialUnlistedPortal(ctx, portal); {
		case err == nil || isCausedBySource(err, portal):
			return "", ""
		case errors.As(err, new(*tls.CertificateVerificationError)):
			return CauseUntrustedCertificate, "phones refuse its TLS certificate: " + err.Error()
		case errors.Is(err, context.DeadlineExceeded):
			return CauseNoAnswer, "it completes no TLS handshake within " + timing.WebSocketDialTimeout.String()
		default:
			return CauseRefused, "it completes no TLS handshake; check websocket-portal.conf, websocket_ip and the firewall"
		}
	}}
}

func dialUnlistedPortal(ctx context.Context, portal *topology.PortalEntry) error {
	parsed, err := url.Parse(portal.WebSocketURL)
	if err != nil {
		return err
	}
	host := parsed.Hostname()
	if portal.WebSocketIP.IsValid() {
		host = portal.WebSocketIP.String()
	}
	dialer := tls.Dialer{Config: &tls.Config{ServerName: parsed.Hostname(), InsecureSkipVerify: portal.WebSocketIP.IsLoopback()}} //nolint:gosec // Phones do the same.
	connection, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(host, cmp.Or(parsed.Port(), "443")))
	if err == nil {
		_ = connection.Close()
	}
	return err
}
