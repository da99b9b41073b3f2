package router

import (
	"crypto/tls"
	"path/filepath"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/router/acme"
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
