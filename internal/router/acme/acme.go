// Package acme obtains and renews a portal's public certificate, which browsers require.
//
// It answers the TLS-ALPN-01 challenge (RFC 8737) on the WebSocket listener, so a portal needs no HTTP server, which
// would keep its visitors' addresses in memory.
package acme

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"

	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/wss"
)

// Config describes a Manager.
type Config struct {
	// DirectoryURL names the certificate authority, whose terms the operator accepts by setting it.
	DirectoryURL, Email string
	// CacheDirectory keeps the account's key and the certificates.
	CacheDirectory string
	// GetHostName returns the host of the portal's URL in the current topology, or the empty string.
	GetHostName func() string
	Logger      *slog.Logger
}

// Manager holds the current certificate. It is safe for concurrent use.
type Manager struct {
	config      Config
	manager     autocert.Manager
	certificate atomic.Pointer[tls.Certificate]
}

// New returns a Manager that has no certificate before Run.
func New(config Config) *Manager {
	return &Manager{config: config, manager: autocert.Manager{
		Prompt: autocert.AcceptTOS, Cache: autocert.DirCache(config.CacheDirectory), Email: config.Email,
		Client: &acme.Client{DirectoryURL: config.DirectoryURL},
	}}
}

// FindCertificate returns nil if there is no certificate yet, or if hello is a challenge that is not in progress. It never
// waits for the authority, and no peer can make it request a certificate.
func (m *Manager) FindCertificate(hello *tls.ClientHelloInfo) *tls.Certificate {
	if !wss.IsChallenge(hello) {
		return m.certificate.Load()
	}
	certificate, _ := m.manager.GetCertificate(&tls.ClientHelloInfo{ServerName: m.config.GetHostName(), SupportedProtos: hello.SupportedProtos})
	return certificate
}

// Run keeps the certificate current until ctx ends. The library takes no context, so a request in progress outlives it.
func (m *Manager) Run(ctx context.Context) {
	for retryDelay := timing.MinACMERetryDelay; ; {
		result, delay := make(chan error, 1), timing.ACMEPollInterval
		go func() { result <- m.loadCertificate() }()
		select {
		case <-ctx.Done():
			return
		case err := <-result:
			if err == nil {
				retryDelay = timing.MinACMERetryDelay
				break
			}
			m.config.Logger.Error("the WebSocket certificate was not obtained or renewed; check websocket_acme, DNS and port 443", logging.KeyCause, err.Error())
			delay, retryDelay = retryDelay, min(2*retryDelay, timing.MaxACMERetryDelay)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// loadCertificate takes the library's certificate, which that first obtains and then renews by its own timer.
func (m *Manager) loadCertificate() error {
	hostName := m.config.GetHostName()
	if hostName == "" {
		return nil
	}
	// The suite selects an ECDSA key, whose handshakes cost far less than those of RSA.
	certificate, err := m.manager.GetCertificate(&tls.ClientHelloInfo{ServerName: hostName, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}})
	if err != nil {
		return err
	}
	m.certificate.Store(certificate)
	// The library reports no failed renewal. It starts 30 days or a third of the lifetime before the expiry, whichever is less.
	if leaf := certificate.Leaf; time.Until(leaf.NotAfter) < min(leaf.NotAfter.Sub(leaf.NotBefore)/6, timing.ACMEOverdueMargin) {
		return fmt.Errorf("the renewal is overdue, and the certificate expires at %s", leaf.NotAfter.Format(time.RFC3339))
	}
	return nil
}
