package acme

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"

	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	testHostName        = "portal.example.org"
	certificateLifetime = 90 * 24 * time.Hour
	// renewalAge is an age at which a certificate is due.
	renewalAge = 61 * 24 * time.Hour
)

// testAuthority is an ACME server that verifies nothing, with a Manager that uses it.
type testAuthority struct {
	t      *testing.T
	config Config
	log    bytes.Buffer

	mutex sync.Mutex
	// validationError is the detail of each failed validation, and orderStatus the status code that refuses each order.
	validationError string
	orderStatus     int
	orderCount      int
	accountKeys     []string
	isValidated     bool
	issued          []byte
}

func startAuthority(t *testing.T) *testAuthority {
	a := &testAuthority{t: t}
	server := httptest.NewServer(a)
	t.Cleanup(server.Close)
	a.config = Config{
		DirectoryURL: server.URL, CacheDirectory: filepath.Join(t.TempDir(), "acme"), Logger: slog.New(slog.NewTextHandler(&a.log, nil)),
		GetHostName: func() string { return "Portal.Example.org" },
	}
	return a
}

func (a *testAuthority) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var signed struct{ Protected, Payload string }
	_ = json.NewDecoder(request.Body).Decode(&signed) // GET and HEAD have no body.
	status, body := http.StatusOK, `{}`
	switch request.URL.Path {
	case "/":
		body = `{"newNonce":"URL/nonce","newAccount":"URL/account","newOrder":"URL/new-order"}`
	case "/account":
		var header struct{ JWK struct{ X string } }
		a.decodeField(signed.Protected, &header)
		a.accountKeys = append(a.accountKeys, header.JWK.X)
	case "/new-order":
		a.orderCount, a.isValidated = a.orderCount+1, false
		status, body = http.StatusCreated, `{"status":"pending","authorizations":["URL/authorization"],"finalize":"URL/finalize"}`
		if a.orderStatus != 0 {
			writer.Header().Set("Retry-After", "86400")
			status, body = a.orderStatus, `{"type":"urn:ietf:params:acme:error:rateLimited","detail":"too many certificates"}`
		}
	case "/challenge":
		a.isValidated = true
	case "/authorization":
		body = `{"status":"pending","challenges":[{"type":"tls-alpn-01","url":"URL/challenge","token":"token"}]}`
		if a.isValidated && a.validationError != "" {
			body = `{"status":"invalid","challenges":[{"type":"tls-alpn-01","status":"invalid","error":{"detail":"` + a.validationError + `"}}]}`
		} else if a.isValidated {
			body = `{"status":"valid"}`
		}
	case "/order":
		body = `{"status":"ready","finalize":"URL/finalize"}`
	case "/finalize":
		var payload struct{ CSR string }
		a.decodeField(signed.Payload, &payload)
		assert.NoError(a.t, a.issueCertificate(payload.CSR))
		body = `{"status":"valid","certificate":"URL/certificate"}`
	case "/certificate":
		_ = pem.Encode(writer, &pem.Block{Type: "CERTIFICATE", Bytes: a.issued})
		return
	}
	writer.Header().Set("Replay-Nonce", "nonce")
	writer.Header().Set("Location", "http://"+request.Host+"/order")
	writer.WriteHeader(status)
	_, _ = io.WriteString(writer, strings.ReplaceAll(body, "URL", "http://"+request.Host))
}

func (a *testAuthority) decodeField(field string, value any) {
	decoded, err := base64.RawURLEncoding.DecodeString(field)
	assert.NoError(a.t, err)
	assert.NoError(a.t, json.Unmarshal(decoded, value))
}

func (a *testAuthority) issueCertificate(encodedRequest string) error {
	decoded, _ := base64.RawURLEncoding.DecodeString(encodedRequest) // The parser refuses the result of an error.
	request, err := x509.ParseCertificateRequest(decoded)
	if err != nil {
		return err
	}
	key, err := generateKey()
	if err != nil {
		return err
	}
	template := &x509.Certificate{DNSNames: request.DNSNames, NotBefore: time.Now(), NotAfter: time.Now().Add(certificateLifetime)}
	a.issued, err = x509.CreateCertificate(rand.Reader, template, template, request.PublicKey, key)
	return err
}

// startManager returns a Manager after its first poll, which happens after offset.
func (a *testAuthority) startManager(offset time.Duration) *Manager {
	manager := New(a.config)
	a.runPoll(manager, offset)
	return manager
}

func (a *testAuthority) runPoll(manager *Manager, offset time.Duration) {
	manager.refreshCertificate(a.t.Context(), time.Now().Add(offset))
}

func (a *testAuthority) requireLatestCertificate(manager *Manager, expectedOrderCount int) {
	a.t.Helper()
	certificate := manager.FindCertificate(new(tls.ClientHelloInfo))
	require.NotNil(a.t, certificate, manager.GetFailure())
	require.Equal(a.t, a.issued, certificate.Leaf.Raw)
	require.Equal(a.t, expectedOrderCount, a.orderCount)
}

func TestRateLimitIsReportedAtOnce(t *testing.T) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		a := startAuthority(t)
		a.orderStatus = status
		manager := a.startManager(0)
		require.Contains(t, manager.GetFailure(), "too many certificates")
		a.orderStatus = 0
		a.runPoll(manager, 23*time.Hour)
		require.Equal(t, 1, a.orderCount)
		require.Equal(t, 1, strings.Count(a.log.String(), "too many certificates"))
		a.runPoll(manager, 25*time.Hour)
		a.requireLatestCertificate(manager, 2)
		require.Empty(t, manager.GetFailure())
	}
}

func TestErrorHasTheReasonOfAFailedValidation(t *testing.T) {
	a := startAuthority(t)
	a.validationError = "Failed to connect to the portal"
	manager := a.startManager(0)
	require.Contains(t, manager.GetFailure(), a.validationError)
	require.Contains(t, a.log.String(), a.validationError)
	a.validationError = ""
	a.runPoll(manager, timing.MinACMERetryDelay/2)
	require.Equal(t, 1, a.orderCount)
	a.runPoll(manager, timing.MinACMERetryDelay)
	a.requireLatestCertificate(manager, 2)
}

func TestEmptyAccountKeyIsReplacedOrReported(t *testing.T) {
	a := startAuthority(t)
	a.startManager(0)
	path := filepath.Join(a.config.CacheDirectory, accountKeyName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	a.requireLatestCertificate(a.startManager(renewalAge), 2)
	require.Contains(t, a.log.String(), accountKeyName)

	// A failed read does not show that the key is lost.
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	manager := a.startManager(renewalAge)
	a.requireLatestCertificate(manager, 2)
	require.Contains(t, manager.GetFailure(), accountKeyName)
}

func TestDamagedCertificateIsReplaced(t *testing.T) {
	a := startAuthority(t)
	a.startManager(0)
	require.NoError(t, os.WriteFile(filepath.Join(a.config.CacheDirectory, testHostName), nil, 0o600))
	a.requireLatestCertificate(a.startManager(0), 2)
	a.requireLatestCertificate(a.startManager(0), 2)
}

func TestCertificateThatCannotBeStoredIsServedAndStoredLater(t *testing.T) {
	a := startAuthority(t)
	manager := a.startManager(0)
	path := filepath.Join(a.config.CacheDirectory, testHostName)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700)) // No file can replace a directory.
	for range 2 {
		a.runPoll(manager, renewalAge)
		a.requireLatestCertificate(manager, 2)
		require.Contains(t, manager.GetFailure(), "is not stored")
	}
	require.Equal(t, 1, strings.Count(a.log.String(), "is not stored"))
	require.NoError(t, os.Remove(path))
	a.runPoll(manager, renewalAge)
	require.Empty(t, manager.GetFailure())
	a.requireLatestCertificate(a.startManager(0), 2)
}

func TestClockThatIsAheadCausesOneOrder(t *testing.T) {
	a := startAuthority(t)
	manager := a.startManager(2 * certificateLifetime)
	a.runPoll(manager, 2*certificateLifetime+24*time.Hour)
	a.requireLatestCertificate(manager, 1)
}

// Earlier releases stored their files through autocert.
func TestCertificateAndAccountOfAutocertAreUsed(t *testing.T) {
	a := startAuthority(t)
	previous := autocert.Manager{Prompt: autocert.AcceptTOS, Cache: autocert.DirCache(a.config.CacheDirectory), Client: &acme.Client{DirectoryURL: a.config.DirectoryURL}}
	_, err := previous.GetCertificate(&tls.ClientHelloInfo{ServerName: a.config.GetHostName(), CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}})
	require.NoError(t, err)
	manager := a.startManager(0)
	a.requireLatestCertificate(manager, 1)
	a.runPoll(manager, renewalAge)
	a.requireLatestCertificate(manager, 2)
	require.Equal(t, []string{a.accountKeys[0], a.accountKeys[0]}, a.accountKeys)
	require.Empty(t, a.log.String())
}
