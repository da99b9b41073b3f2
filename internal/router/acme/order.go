package acme

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/crypto/acme"

	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxRequestRetries bounds the repetitions of one request within an order.
const maxRequestRetries = 5

// orderCertificate runs one order for hostName (RFC 8555, section 7.4), and adds its certificate to the cache.
func (m *Manager) orderCertificate(ctx context.Context) (*tls.Certificate, error) {
	client, err := m.registerAccount(ctx)
	if err != nil {
		return nil, fmt.Errorf("account: %w", err)
	}
	order, err := client.AuthorizeOrder(ctx, acme.DomainIDs(m.hostName))
	if err != nil {
		return nil, err
	}
	for _, url := range order.AuthzURLs {
		if err := m.completeAuthorization(ctx, client, url); err != nil {
			return nil, fmt.Errorf("validation, which needs DNS and port 443: %w", err)
		}
	}
	if order, err = client.WaitOrder(ctx, order.URI); err != nil {
		return nil, err
	}
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{m.hostName}}, key)
	if err != nil {
		return nil, err
	}
	chain, _, err := client.CreateCertFromOrder(ctx, order, request, true)
	if err != nil {
		return nil, err
	}
	return m.cache.addCertificate(m.hostName, key, chain)
}

// registerAccount returns a client for the cached account. It replaces a key that is damaged, but none that it cannot read.
func (m *Manager) registerAccount(ctx context.Context) (*acme.Client, error) {
	key, err := m.cache.readAccountKey()
	if errors.Is(err, errDamagedKey) {
		m.config.Logger.Warn("websocket_acme registers a new account", logging.KeyCause, err.Error())
	} else if err != nil {
		return nil, err
	}
	if key == nil {
		if key, err = m.cache.addAccountKey(); err != nil {
			return nil, err
		}
	}
	client, account := &acme.Client{Key: key, DirectoryURL: m.config.DirectoryURL, RetryBackoff: getRequestBackoff}, new(acme.Account)
	if m.config.Email != "" {
		account.Contact = []string{"mailto:" + m.config.Email}
	}
	if _, err := client.Register(ctx, account, acme.AcceptTOS); err != nil && !errors.Is(err, acme.ErrAccountAlreadyExists) {
		return nil, err
	}
	return client, nil
}

// getRequestBackoff repeats a request after a rejected nonce or a server error. It returns zero, which ends the order with the
// authority's error, if response asks for a delay.
func getRequestBackoff(retryCount int, _ *http.Request, response *http.Response) time.Duration {
	if retryCount > maxRequestRetries || response.StatusCode == http.StatusTooManyRequests || response.Header.Get("Retry-After") != "" {
		return 0
	}
	return timing.ACMERequestRetryDelay
}

func (m *Manager) completeAuthorization(ctx context.Context, client *acme.Client, url string) error {
	authorization, err := client.GetAuthorization(ctx, url)
	if err != nil || authorization.Status == acme.StatusValid {
		return err
	}
	index := slices.IndexFunc(authorization.Challenges, func(challenge *acme.Challenge) bool { return challenge.Type == "tls-alpn-01" })
	if index < 0 {
		return errors.New("the authority offers no challenge of type tls-alpn-01")
	}
	certificate, err := client.TLSALPN01ChallengeCert(authorization.Challenges[index].Token, m.hostName)
	if err != nil {
		return err
	}
	m.challenge.Store(&certificate)
	defer m.challenge.Store(nil)
	if _, err := client.Accept(ctx, authorization.Challenges[index]); err != nil {
		return err
	}
	_, err = client.WaitAuthorization(ctx, url)
	return err
}

// generateKey returns an ECDSA key, whose handshakes cost far less than those of RSA.
func generateKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }
