package web

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/lab/pushservice"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// certificateLifetime is so short that a renewal is due during the test.
const certificateLifetime = 30 * time.Second

// startPebble starts Let's Encrypt's test authority at address, for which every name resolves to target. It returns the
// root of the certificates that it issues.
func startPebble(t *testing.T, address netip.Addr, credentialsPath string, target netip.AddrPort) *x509.CertPool {
	formatAddress := func(port uint16) string { return netip.AddrPortFrom(address, port).String() }
	config, err := json.Marshal(object{"pebble": object{
		"listenAddress": formatAddress(14000), "managementListenAddress": formatAddress(15000), "certificate": credentialsPath, "privateKey": credentialsPath,
		"httpPort": target.Port(), "tlsPort": target.Port(), "certificateValidityPeriod": certificateLifetime.Seconds(),
	}})
	require.NoError(t, err)
	configPath := filepath.Join(t.TempDir(), "pebble.json")
	require.NoError(t, os.WriteFile(configPath, config, 0o600))
	localphonetest.StartProcess(t, localphonetest.RequireProgram(t, "pebble-challtestsrv", "pebble"), "-dns01", formatAddress(8053), "-management", formatAddress(8055),
		"-http01", "", "-https01", "", "-tlsalpn01", "", "-defaultIPv4", target.Addr().String(), "-defaultIPv6", "").WaitForLine("Starting management server")
	localphonetest.StartProcess(t, "env", "PEBBLE_VA_NOSLEEP=1", localphonetest.RequireProgram(t, "pebble", "pebble"), "-config", configPath, "-dnsserver", formatAddress(8053))

	credentials, err := pushservice.ReadCredentials(credentialsPath)
	require.NoError(t, err)
	httpClient, roots := http.Client{Transport: &http.Transport{TLSClientConfig: credentials}}, x509.NewCertPool()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, url := range []string{formatAddress(14000) + "/dir", formatAddress(15000) + "/roots/0"} {
			response, err := httpClient.Get("https://" + url)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			roots.AppendCertsFromPEM(body)
		}
	}, localphonetest.Timeout, pollInterval)
	return roots
}

func TestPortalObtainsAndRenewsItsCertificate(t *testing.T) {
	clustertest.SkipIfShort(t)
	const hostName = "portal.example.org"
	ctx := t.Context()
	authorityAddress, credentialsPath := localphone.DrawLoopbackAddress(), filepath.Join(t.TempDir(), "pebble.pem")
	credentials, err := pushservice.CreateCredentials([]netip.AddrPort{netip.AddrPortFrom(authorityAddress, 0)})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(credentialsPath, credentials, 0o600))
	t.Setenv("SSL_CERT_FILE", credentialsPath)
	network := clustertest.Start(t, cluster.Options{})
	portal := network.ListRouters(topology.Portal)[0]
	config, err := bundle.ReadConfig(portal.GetConfigPath())
	require.NoError(t, err)
	roots := startPebble(t, authorityAddress, credentialsPath, config.Listen.WebSocket)

	restartWithAuthority := func(port int) {
		network.Kill(portal)
		config.WebSocketACME.DirectoryURL = fmt.Sprintf("https://%s:%d/dir", authorityAddress, port)
		require.NoError(t, tomlfile.Write(portal.GetConfigPath(), &config))
		require.NoError(t, network.Restart(portal))
	}
	waitForCertificate := func(tlsConfig *tls.Config, isExpected func(*x509.Certificate) bool) (certificate *x509.Certificate) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			connection, err := tls.Dial("tcp", config.Listen.WebSocket.String(), tlsConfig)
			require.NoError(t, err)
			defer connection.Close()
			certificate = connection.ConnectionState().PeerCertificates[0]
			require.True(t, isExpected(certificate))
		}, localphonetest.Timeout, pollInterval)
		return certificate
	}
	localphonetest.Publish(t, network, network.Path, func(spec *topologyfile.RouterSpec) {
		if spec.Name == portal.Name {
			spec.WebSocketURL = "wss://" + hostName + "/"
		}
	})

	// While the authority is down, native phones still get a handshake.
	restartWithAuthority(14001)
	waitForCertificate(&tls.Config{InsecureSkipVerify: true}, func(certificate *x509.Certificate) bool { return certificate.VerifyHostname("localhost") == nil })
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		report, err := portal.FetchStatus(ctx)
		require.NoError(t, err)
		require.True(t, report.Ready)
		require.Contains(t, report.WebSocketCertificateError, "no TLS certificate")
		require.Contains(t, report.ACMEError, "connection refused")
		require.InDelta(t, 1, report.Metrics["mist_websocket_certificate_failure"], 0)
	}, localphonetest.Timeout, pollInterval)
	routers := []*status.Router{{AdminAddress: config.Listen.Admin.String()}}
	require.Contains(t, strings.Join(status.FetchNetwork(ctx, routers, time.Now()).Routers[0].Problems, "\n"), "websocket_acme: ")

	restartWithAuthority(14000)
	verifying := &tls.Config{RootCAs: roots, ServerName: hostName}
	first := waitForCertificate(verifying, func(*x509.Certificate) bool { return true })
	second := waitForCertificate(verifying, func(certificate *x509.Certificate) bool { return certificate.NotAfter.After(first.NotAfter) })
	require.FileExists(t, filepath.Join(portal.Directory, bundle.ACMEDirectory, config.WebSocketACME.GetAuthorityName(), hostName))
	report, err := portal.FetchStatus(ctx)
	require.NoError(t, err)
	require.Empty(t, report.ListWebSocketCertificateProblems())
	require.InDelta(t, second.NotAfter.Unix(), report.Metrics["mist_websocket_certificate_expiry_timestamp_seconds"], 0)
}
