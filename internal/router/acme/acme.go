// Package acme obtains and renews a portal's public certificate, which browsers require.
//
// It answers the TLS-ALPN-01 challenge (RFC 8737) on the WebSocket listener, so a portal needs no HTTP server, which
// would keep its visitors' addresses in memory.
package acme

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/net/idna"

	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/retryafter"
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
	config Config
	// challenge is nil unless a validation is in progress.
	certificate, challenge atomic.Pointer[tls.Certificate]
	// failure is the result of GetFailure.
	failure atomic.Value

	// The goroutine of Run owns the remaining fields.
	cache cache
	// hostName is the subject of schedule.
	hostName string
	schedule orderSchedule
}

// orderSchedule is the state of the orders for one host name.
type orderSchedule struct {
	// renewalTime is the wall-clock time from which a certificate is needed. It is zero without one.
	renewalTime time.Time
	// earliestTime has a monotonic reading, so that a wrong wall clock cannot exhaust the authority's rate limits.
	earliestTime time.Time
	retryDelay   time.Duration
	// err is the result of the latest order.
	err error
}

// New returns a Manager that has no certificate before Run.
func New(config Config) *Manager {
	return &Manager{config: config, cache: cache{directory: config.CacheDirectory, unwritten: map[string][]byte{}}}
}

// FindCertificate returns nil if there is no certificate yet, or if hello is a challenge that is not in progress. It never
// waits for the authority, and no peer can make it request a certificate.
func (m *Manager) FindCertificate(hello *tls.ClientHelloInfo) *tls.Certificate {
	if wss.IsChallenge(hello) {
		return m.challenge.Load()
	}
	return m.certificate.Load()
}

// GetFailure tells why the certificate is not obtained, renewed or stored. It returns the empty string if nothing has failed.
func (m *Manager) GetFailure() string {
	failure, _ := m.failure.Load().(string)
	return failure
}

// Run keeps the certificate current until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	for ctx.Err() == nil {
		m.refreshCertificate(ctx, time.Now())
		select {
		case <-ctx.Done():
		case <-time.After(timing.ACMEPollInterval):
		}
	}
}

// refreshCertificate places an order if one is due, retries failed writes, and logs each new failure.
func (m *Manager) refreshCertificate(ctx context.Context, now time.Time) {
	hostName, err := idna.Lookup.ToASCII(strings.TrimSuffix(m.config.GetHostName(), "."))
	if err != nil {
		m.hostName, m.schedule = "", orderSchedule{err: fmt.Errorf("the host of websocket_url is no DNS name: %w", err)}
	} else if hostName != m.hostName || hostName == "" {
		m.hostName, m.schedule = hostName, orderSchedule{}
	}
	if m.hostName != "" && m.schedule.renewalTime.IsZero() {
		m.loadCertificate(now)
	}
	if m.hostName != "" && !now.Before(m.schedule.renewalTime) && !now.Before(m.schedule.earliestTime) {
		m.renewCertificate(ctx, now)
	}
	var failures []string
	for _, err := range []error{m.schedule.err, m.cache.flushFiles()} {
		if err != nil {
			failures = append(failures, err.Error())
		}
	}
	if failure := strings.Join(failures, "; "); m.failure.Swap(failure) != failure && failure != "" && ctx.Err() == nil {
		m.config.Logger.Error("websocket_acme failed", logging.KeyCause, failure)
	}
}

// loadCertificate installs the cached certificate of hostName, if there is a usable one. Otherwise an order replaces the file.
func (m *Manager) loadCertificate(now time.Time) {
	certificate, err := m.cache.readCertificate(m.hostName)
	if err != nil && !now.Before(m.schedule.earliestTime) {
		m.config.Logger.Warn("websocket_acme replaces a stored certificate that is unusable", logging.KeyCause, err.Error())
	}
	if certificate != nil {
		m.installCertificate(certificate)
	}
}

func (m *Manager) installCertificate(certificate *tls.Certificate) {
	m.certificate.Store(certificate)
	m.schedule.renewalTime, m.schedule.err = certificate.Leaf.NotAfter.Add(-getRenewalMargin(certificate.Leaf)), nil
}

// renewCertificate serves a new certificate whether or not it can be stored.
func (m *Manager) renewCertificate(ctx context.Context, now time.Time) {
	ctx, cancel := context.WithTimeout(ctx, timing.ACMEOrderTimeout)
	defer cancel()
	startTime, schedule := time.Now(), &m.schedule
	certificate, err := m.orderCertificate(ctx)
	now = now.Add(time.Since(startTime))
	if err == nil {
		m.installCertificate(certificate)
		schedule.earliestTime, schedule.retryDelay = now.Add(getRenewalMargin(certificate.Leaf)), 0
		return
	}
	schedule.retryDelay = min(max(2*schedule.retryDelay, timing.MinACMERetryDelay), timing.MaxACMERetryDelay)
	delay := schedule.retryDelay
	if problem, ok := errors.AsType[*acme.Error](err); ok {
		requestedDelay, _ := retryafter.ParseDelay(now, problem.Header)
		delay = max(delay, min(requestedDelay, timing.MaxACMERetryAfter))
	}
	schedule.earliestTime = now.Add(delay)
	schedule.err = fmt.Errorf("the order of a certificate failed, and is repeated at %s: %w", schedule.earliestTime.UTC().Format(time.RFC3339), err)
}

// getRenewalMargin returns how long before its expiry leaf is renewed.
func getRenewalMargin(leaf *x509.Certificate) time.Duration {
	return min(leaf.NotAfter.Sub(leaf.NotBefore)/3, timing.MaxACMERenewalMargin)
}

// IsRenewalOverdue reports whether half of the usual time for the renewal of leaf has passed.
func IsRenewalOverdue(leaf *x509.Certificate, now time.Time) bool {
	return leaf.NotAfter.Sub(now) < getRenewalMargin(leaf)/2
}
