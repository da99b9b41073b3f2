package audit_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/sim"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/compression"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/overlaytest"
)

const (
	phoneCount   = 100
	testWorkload = `
seed = 1
phones = 100
callee = {ring_time = "20ms", hold_time = "100ms", answer = 0.9, reject = 0.1, ignore = 0.0}
phase = [{duration = "1s", calls_per_second = 40}]
`
	waitTimeout, pollInterval = time.Minute, 20 * time.Millisecond
)

// runPhones runs the workload and returns the options for an audit of its secrets.
func runPhones(t *testing.T, routers *cluster.Cluster) audit.Options {
	t.Helper()
	load, err := workload.Parse("test.toml", []byte(testWorkload))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), audit.SecretsFile)
	_, err = sim.Run(t.Context(), sim.Options{Workload: load, Manifest: routers.Manifest, Progress: io.Discard, SecretsPath: path})
	require.NoError(t, err)
	secrets, err := audit.ReadSecrets(path)
	require.NoError(t, err)
	return audit.Options{Cluster: routers.Manifest, Secrets: secrets}
}

func runAudit(t *testing.T, options audit.Options) *audit.Result {
	t.Helper()
	result, err := audit.Run(t.Context(), options)
	require.NoError(t, err)
	return result
}

// listFindings returns the distinct "level source: category" of the findings.
func listFindings(result *audit.Result) []string {
	findings := map[string]bool{}
	for _, finding := range result.Findings {
		findings[fmt.Sprintf("%s %s: %s", finding.Level, finding.Source, finding.Category)] = true
	}
	return slices.Sorted(maps.Keys(findings))
}

// buildPlantedBinary compiles statements that use testdata/planted into the routers.
func buildPlantedBinary(t *testing.T, patches []overlaytest.Patch) (executable, channelDirectory string) {
	t.Helper()
	for index := range patches {
		patches[index].Import = "github.com/vanterra/mist/internal/lab/audit/testdata/planted"
	}
	executable = overlaytest.BuildBinary(t, patches)
	return executable, filepath.Dir(executable)
}

func TestProductionRouters(t *testing.T) {
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{})
	options := runPhones(t, routers)

	t.Run("hold only what they may", func(t *testing.T) {
		result := runAudit(t, options)
		require.Empty(t, result.Findings)
		require.Equal(t, len(routers.Routers), result.RouterCount)
		require.Equal(t, phoneCount, result.Levels[topology.Lighthouse].Counts[audit.Identities])
		require.GreaterOrEqual(t, result.TokenCount, phoneCount, "every route must open")
		require.GreaterOrEqual(t, result.Levels[topology.Portal].Counts[audit.PhoneAddresses], phoneCount/2)
	})

	t.Run("are sampled by level", func(t *testing.T) {
		sampled := options
		sampled.SampleSize = 1
		result := runAudit(t, sampled)
		require.Empty(t, result.Findings)
		require.Equal(t, len(topology.Levels), result.RouterCount)
	})

	t.Run("would fail if the phones had left 3 minutes ago", func(t *testing.T) {
		require.NotEmpty(t, options.Secrets.Departures, "addresses that only probed")
		backdated := *options.Secrets
		backdated.EndTime = backdated.EndTime.Add(-audit.AddressRetention)
		require.Equal(t, []string{"portal memory: departed addresses"}, listFindings(runAudit(t, audit.Options{Cluster: routers.Manifest, Secrets: &backdated})))
	})

	t.Run("fail the controls with the secrets of another run", func(t *testing.T) {
		key := identity.NewPrivateKey([32]byte{1})
		secrets := &audit.Secrets{Identities: []identity.ID{key.GetID()}, Addresses: []netip.Addr{netip.MustParseAddr("192.0.2.77")}}
		require.Equal(t, []string{"lighthouse disk: identities", "lighthouse memory: identities", "portal memory: phone addresses"},
			listFindings(runAudit(t, audit.Options{Cluster: routers.Manifest, Secrets: secrets})))
	})

	t.Run("are clean after a failover and a rebuild", func(t *testing.T) {
		rebuilt, stopped := routers.ListRouters(topology.Lighthouse)[0], routers.ListRouters(topology.Relay)[0]
		require.NoError(t, routers.Wipe(rebuilt))
		require.NoError(t, routers.Restart(rebuilt))
		require.NoError(t, routers.WaitUntilReady(t.Context(), rebuilt))
		routers.Kill(stopped)
		result := runAudit(t, options)
		require.Empty(t, result.Findings)
		require.Contains(t, result.Omissions, "memory of "+stopped.Name+": not examined: the router is not running")
	})

	t.Run("must not have the bundle of another level", func(t *testing.T) {
		contents, err := os.ReadFile(filepath.Join(routers.ListRouters(topology.Relay)[0].Directory, bundle.InstalledFile))
		require.NoError(t, err)
		copyPath := filepath.Join(routers.ListRouters(topology.Lighthouse)[0].Directory, "backup")
		require.NoError(t, os.WriteFile(copyPath, contents, 0o600))
		require.Equal(t, []string{"lighthouse disk: keys of other groups", "lighthouse disk: portals", "lighthouse disk: regions"},
			listFindings(runAudit(t, options)))
		require.NoError(t, os.Remove(copyPath))
	})

	t.Run("leave only disks and logs when stopped", func(t *testing.T) {
		routers.Kill(routers.Routers...)
		options.PlaceCalls = true
		result := runAudit(t, options)
		require.Empty(t, result.Findings)
		require.False(t, result.IncludesMemory())
		var summary strings.Builder
		result.Print(&summary)
		require.Contains(t, summary.String(), "CHECKED 100 identities")
		require.Contains(t, summary.String(), "OMITTED traces of calls: no portal with UDP and WebSocket is running on this machine")
		require.Equal(t, phoneCount, result.Levels[topology.Lighthouse].Counts[audit.Identities])
	})
}

func TestPlantedLeaksAreFound(t *testing.T) {
	t.Parallel()
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "portal", Function: "handleRequest", Statement: `
			planted.Log(entry.endpoint.GetAddress())
			planted.Publish("addresses", entry.endpoint.IP[12:])
			planted.PublishNumber("attachments", uint64(entry.session.ID))
			planted.Receive("identities")`},
		// The relay's file is in a handle, which only its key opens.
		{Package: "relay", Function: "forwardUp", Statement: `
			if identities := planted.Receive("identities"); len(identities) > 0 {
				var sealed handle.Relay
				r.keyring.Seal(sealed[:], handle.KindRelay, identities[:32])
				planted.Store(sealed[:])
			}`},
		{Package: "relay", Function: "forwardDown", Statement: `
			contents, _ := r.keyring.Open(nil, handle.KindRelay, down.Route)
			planted.Publish("tokens", contents)
			planted.Publish("relay-handles", down.Route)
			planted.Receive("relay-handles")`},
		{Package: "spine", Function: "HandleFrame", Statement: `planted.Receive("identity-texts"); planted.Receive("tokens")`},
		{Package: "lighthouse", Function: "submitRegistration", Statement: `
			planted.Log([32]byte(member.identity))
			l.Metrics.CountDrop(member.identity.String())
			planted.Publish("identities", member.identity[:])
			planted.Publish("identity-texts", []byte(member.identity.String()+"\n"))`},
		{Package: "lighthouse", Function: "HandleFrame", Statement: `planted.Receive("addresses"); planted.Receive("attachments")`},
	})
	routers := clustertest.Start(t, cluster.Options{Executable: executable})
	require.Equal(t, []string{
		"lighthouse disk: byte strings shared with a portal", // The identities that the portals hold.
		"lighthouse log: identities",
		"lighthouse memory: byte strings shared with a portal",
		"lighthouse memory: phone addresses",
		"lighthouse metrics: identities",
		"portal log: phone addresses",
		"portal memory: identities",
		"relay disk: identities",
		"relay memory: identities",
		"spine memory: identities",
		"spine memory: portals",
	}, listFindings(runAudit(t, runPhones(t, routers))))
}

func TestPlantedFragmentsAreFound(t *testing.T) {
	t.Parallel()
	executable, channelDirectory := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "portal", Function: "HandlePacket", Statement: `planted.Keep(from.IP[:], planted.ReceiveLast("hashes", 8))`},
		{Package: "lighthouse", Function: "submitRegistration", Statement: `
			plantedHash := member.identity.Hash()
			planted.Publish("hashes", plantedHash[17:25])
			planted.Keep(member.identity[:], make([]byte, 40), planted.Receive("portal"))`},
	})
	routers := clustertest.Start(t, cluster.Options{Executable: executable})
	portalAddress := routers.ListRouters(topology.Portal)[0].Address.Addr()
	require.NoError(t, os.WriteFile(filepath.Join(channelDirectory, "portal"), portalAddress.AsSlice(), 0o600))
	require.Subset(t, listFindings(runAudit(t, runPhones(t, routers))), []string{"lighthouse memory: portals", "portal memory: identities"})
}

func TestPlantedCompressedDescriptionIsFound(t *testing.T) {
	t.Parallel()
	executable, channelDirectory := buildPlantedBinary(t, []overlaytest.Patch{{Package: "spine", Function: "HandleFrame", Statement: `planted.Receive("description")`}})
	const marker = "F7gIx9YmL2qRt4VbN8cZk1Wd"
	offer := strings.Repeat("a=rtcp-mux\r\na=sendrecv\r\n", 10) + "a=ice-pwd:" + marker + "\r\n"
	require.NoError(t, os.WriteFile(filepath.Join(channelDirectory, "description"), compression.Compress([]byte(offer)), 0o600))
	options := runPhones(t, clustertest.Start(t, cluster.Options{Executable: executable}))
	options.Secrets.Descriptions = append(options.Secrets.Descriptions, marker)
	result := runAudit(t, options)
	require.Equal(t, []string{"spine memory: session descriptions"}, listFindings(result), result.Findings)
	require.Contains(t, result.Findings[0].Example, "in a compressed description")
}

// At the most verbose log level, malformed input, failed handshakes and panics leave no identity and no
// phone address in a log, a metric or a file.
func TestErrorsRevealNothing(t *testing.T) {
	t.Parallel()
	executable, channelDirectory := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "portal", Function: "Advance", Statement: "planted.PanicOnRequest(true)"},
		{Package: "lighthouse", Function: "Advance", Statement: "planted.PanicOnRequest(true)"},
		{Package: "relay", Function: "Advance", Statement: "planted.PanicOnRequest(false)"},
	})
	routers := clustertest.Start(t, cluster.Options{Executable: executable, LogLevel: slog.LevelDebug})
	options := runPhones(t, routers)
	source, id := options.Secrets.Addresses[1], options.Secrets.Identities[0]
	secret := fmt.Sprintf("%s %s %s", id, source, id[:])
	requireNoStoredSecret := func() {
		for _, finding := range runAudit(t, options).Findings {
			// The input put the secret into memory.
			require.Equal(t, audit.Memory, finding.Source, finding.String())
		}
	}

	for _, router := range routers.Routers {
		streamEndpoint := router.Address
		if router.Level == topology.Portal {
			sendMalformedPackets(t, router, source, secret)
			streamEndpoint = netip.AddrPortFrom(router.Address.Addr(), router.Address.Port()+bundle.WebSocketPortOffset)
		}
		failHandshakes(t, streamEndpoint, source, id.String(), secret)
	}
	requireNoStoredSecret()

	for _, level := range []topology.Level{topology.Portal, topology.Lighthouse, topology.Relay} {
		router := routers.ListRouters(level)[0]
		pid, err := router.ReadPID()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(channelDirectory, strconv.Itoa(pid)), []byte(secret), 0o600))
		require.Eventually(t, func() bool {
			_, _ = router.FetchStatus(t.Context()) // It wakes the router, and fails once that has crashed.
			return routers.CheckProcesses() != nil
		}, waitTimeout, pollInterval)
		log, err := os.ReadFile(router.GetLogPath())
		require.NoError(t, err)
		require.Equal(t, level != topology.Relay, strings.Contains(string(log), `"msg":"panic"`), "%s", log)
		require.NoError(t, routers.Restart(router))
	}
	requireNoStoredSecret()
}

// sendMalformedPackets returns once the portal has counted one.
func sendMalformedPackets(t *testing.T, portal *cluster.Router, source netip.Addr, secret string) {
	t.Helper()
	connection, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0)), net.UDPAddrFromAddrPort(portal.Address))
	require.NoError(t, err)
	defer connection.Close()
	for kind := range byte(10) {
		// One of the lengths is that of a handshake.
		for length := 2; length < 200; length += 2 {
			_, err := connection.Write(append([]byte{access.Version, kind}, strings.Repeat(secret, 2)...)[:length])
			require.NoError(t, err)
		}
	}
	require.Eventually(t, func() bool {
		report, err := portal.FetchStatus(t.Context())
		return err == nil && report.Metrics[`mist_drops_total{reason="malformed_packet"}`] > 0
	}, waitTimeout, pollInterval)
}

// failHandshakes sends secret in place of TLS, and in place of the protocol inside TLS. It returns once
// the router has closed both connections.
func failHandshakes(t *testing.T, endpoint netip.AddrPort, source netip.Addr, serverName, secret string) {
	t.Helper()
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))}
	for _, useTLS := range []bool{false, true} {
		connection, err := dialer.DialContext(t.Context(), "tcp", endpoint.String())
		require.NoError(t, err)
		if useTLS {
			connection = tls.Client(connection, &tls.Config{ServerName: serverName, InsecureSkipVerify: true})
		}
		require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
		_, _ = io.WriteString(connection, "GET /"+secret+" HTTP/1.1\r\n\r\n") // A link refuses the handshake first.
		_, err = io.Copy(io.Discard, connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		_ = connection.Close() // The router has closed it.
	}
}
