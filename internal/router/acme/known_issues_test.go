package acme

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

const testHostName = "portal.example.org"

// newTestManager returns a Manager whose certificate authority is handler.
func newTestManager(t *testing.T, handler http.HandlerFunc) *Manager {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return New(Config{DirectoryURL: server.URL, CacheDirectory: t.TempDir(), GetHostName: func() string { return testHostName }})
}

func TestRateLimitIsReportedAtOnce(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the rate limit is not reported", func(t *testing.T) {
		manager := newTestManager(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", "86400")
			writer.WriteHeader(http.StatusTooManyRequests)
		})
		result := make(chan error, 1)
		go func() { result <- manager.loadCertificate() }()
		select {
		case err := <-result:
			require.Error(t, err)
		case <-time.After(2 * time.Second):
			require.Fail(t, "the rate limit is not reported")
		}
	})
}

func TestErrorHasTheReasonOfAFailedValidation(t *testing.T) {
	knownissue.ExpectFailure(t, "no viable challenge type found", func(t *testing.T) {
		const problem = `{"type":"urn:ietf:params:acme:error:connection","detail":"Failed to connect to the portal"}`
		var isValidated atomic.Bool
		manager := newTestManager(t, func(writer http.ResponseWriter, request *http.Request) {
			status, body := http.StatusOK, `{}`
			switch request.URL.Path {
			case "/":
				body = `{"newNonce":"URL/nonce","newAccount":"URL/account","newOrder":"URL/order"}`
			case "/order":
				isValidated.Store(false)
				status, body = http.StatusCreated, `{"status":"pending","authorizations":["URL/authorization"]}`
			case "/challenge":
				isValidated.Store(true)
			case "/authorization":
				body = `{"status":"pending","challenges":[{"type":"tls-alpn-01","url":"URL/challenge","token":"token"}]}`
				if isValidated.Load() {
					body = `{"status":"invalid","challenges":[{"type":"tls-alpn-01","status":"invalid","error":` + problem + `}]}`
				}
			}
			writer.Header().Set("Replay-Nonce", "nonce")
			writer.Header().Set("Location", "http://"+request.Host+"/resource")
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, strings.ReplaceAll(body, "URL", "http://"+request.Host))
		})
		require.ErrorContains(t, manager.loadCertificate(), "Failed to connect to the portal")
	})
}

// writeOverdueCertificate stores a certificate that expires within a day, in the format of the library's cache.
func writeOverdueCertificate(t *testing.T, directory string) {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{testHostName}, NotBefore: time.Now().AddDate(0, 0, -89), NotAfter: time.Now().AddDate(0, 0, 1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalECPrivateKey(key)
	require.NoError(t, err)
	contents := append(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encodedKey}), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, testHostName), contents, 0o600))
}

func TestEmptyAccountKeyIsReplacedOrReported(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "no renewal has started, and the error is: the renewal is overdue", func(t *testing.T) {
		var isContacted atomic.Bool
		manager := newTestManager(t, func(writer http.ResponseWriter, _ *http.Request) {
			isContacted.Store(true)
			writer.WriteHeader(http.StatusForbidden)
		})
		writeOverdueCertificate(t, manager.config.CacheDirectory)
		require.NoError(t, os.WriteFile(filepath.Join(manager.config.CacheDirectory, "acme_account+key"), nil, 0o600))
		if err := manager.loadCertificate(); err == nil || !strings.Contains(err.Error(), "account") {
			require.Eventually(t, isContacted.Load, 2*time.Second, 10*time.Millisecond, "no renewal has started, and the error is: %v", err)
		}
	})
}
