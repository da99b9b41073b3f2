package router

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/router/acme"
	"github.com/vanterra/mist/internal/router/status"
)

// newACMEManager returns nil unless the configuration has a certificate authority.
func (r *Router) newACMEManager() *acme.Manager {
	settings := r.startConfig.WebSocketACME
	if settings.DirectoryURL == "" {
		return nil
	}
	return acme.New(acme.Config{
		DirectoryURL: settings.DirectoryURL, Email: settings.Email, Logger: r.logger,
		CacheDirectory: filepath.Join(r.startConfig.BundleDirectory, bundle.ACMEDirectory, settings.GetAuthorityName()),
		GetHostName:    func() string { return r.configuration.Load().FindWebSocketHost() },
	})
}

// selectCertificate falls back to the self-signed certificate until acmeManager has one, so that native phones can connect to a listed portal.
func (r *Router) selectCertificate(hello *tls.ClientHelloInfo) *tls.Certificate {
	if r.acmeManager != nil {
		if certificate := r.acmeManager.FindCertificate(hello); certificate != nil {
			return certificate
		}
	}
	return r.configuration.Load().webSocketCertificate
}

// needsPublicCertificate reports whether clients verify the certificate that this portal presents. Phones verify that of an unlisted
// portal, except on loopback. A listed portal serves browsers only if its operator has given it a source of certificates.
func (r *Router) needsPublicCertificate(current *configuration) bool {
	if unlisted := current.View.Unlisted; unlisted != nil {
		return !unlisted.WebSocketIP.IsLoopback() && !unlisted.WebSocketKeepsTraces // A proxy has its own certificate.
	}
	hasSource := r.acmeManager != nil || current.Config.WebSocketTLS.CertificateFile != ""
	return hasSource && current.FindWebSocketHost() != "" && !current.FindPortalEntry().WebSocketKeepsTraces
}

// reportWebSocketCertificate sets the fields of report that describe the public certificate. Only a client knows which authorities
// it trusts, so this does not check the chain.
func (r *Router) reportWebSocketCertificate(current *configuration, report *status.Report) {
	if r.acmeManager != nil {
		report.ACMEError = r.acmeManager.GetFailure()
	}
	if !r.needsPublicCertificate(current) {
		return
	}
	leaf := r.selectCertificate(new(tls.ClientHelloInfo)).Leaf
	if leaf == nil || leaf.VerifyHostname(current.FindWebSocketHost()) != nil {
		report.WebSocketCertificateError = "it has no TLS certificate for the host of its websocket_url; check websocket_acme or websocket_tls"
		return
	}
	report.WebSocketCertificateExpiry, report.IsWebSocketRenewalOverdue = leaf.NotAfter, acme.IsRenewalOverdue(leaf, report.WallClock)
	if report.WallClock.After(leaf.NotAfter) {
		report.WebSocketCertificateError = fmt.Sprintf("its TLS certificate expired at %s", leaf.NotAfter.UTC().Format(time.RFC3339))
	}
}
