package audit_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/sim"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/overlaytest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func runCallAudit(t *testing.T, options audit.Options) *audit.Result {
	t.Helper()
	options.PlaceCalls = true
	result := runAudit(t, options)
	require.Positive(t, result.CallCount, result.Omissions)
	require.Positive(t, result.ArrivalCount, result.Omissions)
	require.Positive(t, result.AcknowledgedRecordCount, result.Omissions)
	return result
}

func TestPlantedCallTracesAreFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	const keepFrame = `planted.Keep(planted.EncodeFrame(frame))`
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "portal", Function: "HandlePacket", Statement: `planted.CountPacket(now, from.IP)`},
		{Package: "portal", Function: "HandleFrame", Statement: keepFrame},
		{Package: "relay", Function: "HandleFrame", Statement: keepFrame},
		{Package: "spine", Function: "HandleFrame", Statement: keepFrame + `; planted.Publish("frames", planted.EncodeFrame(frame))`},
		// The lighthouses learn the deadlines as they were before the spines.
		{Package: "lighthouse", Function: "HandleFrame", Statement: `planted.Keep(planted.ReceiveNew("frames"))`},
	})
	result := runCallAudit(t, runPhones(t, clustertest.Start(t, cluster.Options{Executable: executable})))
	expected := []string{"portal memory: state of callees", "lighthouse memory: round trips"}
	for _, level := range []string{"portal", "relay", "spine"} {
		expected = append(expected, level+" memory: frames of calls", level+" memory: times of calls", level+" memory: stale copies")
	}
	require.Subset(t, listFindings(result), expected)

	// The planted record has the count 8 bytes after the anchor, which is the second half of the address.
	for category, offset := range map[audit.Category]string{audit.CalleeState: "+8", audit.CallTimes: "+16"} {
		require.True(t, slices.ContainsFunc(result.Findings, func(finding audit.Finding) bool {
			offsets, isRecord := strings.CutSuffix(finding.Example, "] from the address of every UDP callee, and of no control phone")
			return finding.Category == category && isRecord && slices.Contains(strings.Fields(strings.TrimPrefix(offsets, "offsets [")), offset)
		}), "%s at offset %s in %v", category, offset, result.Findings)
	}
}

func TestCallsLeaveNoTraceOnAnIdleNetwork(t *testing.T) {
	t.Parallel()
	result := runCallAudit(t, runPhones(t, clustertest.Start(t, cluster.Options{PushServices: []string{pushtest.Start(t).URL}})))
	require.Empty(t, result.Findings)
	var summary strings.Builder
	result.Print(&summary)
	require.Contains(t, summary.String(), "push tokens of 32 suspended phones")
	require.Contains(t, summary.String(), "CHECKED 16 call records")
	require.Contains(t, summary.String(), "of 16 acknowledged records")
	require.Contains(t, summary.String(), "144 calls to suspended phones")
	require.Contains(t, summary.String(), "CHECKED 16 calls with a silent caller")
	require.NotContains(t, summary.String(), "OMITTED push tokens")
}

// startLoad runs calls and roams until the end of the test, and returns their secrets. The calls are smaller than the
// audit's, so they do not overwrite all that those leave.
func startLoad(t *testing.T, routers *cluster.Cluster) (secrets *audit.Secrets) {
	load, err := workload.Parse("load.toml", []byte(`
seed = 1
phones = 300
caller = {description_size = 3000}
callee = {ring_time = "20ms", hold_time = "100ms", answer = 0.9, reject = 0.1, ignore = 0.0}
phase = [{duration = "10m", calls_per_second = 40, roam_per_minute = 0.5}]
`))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), audit.SecretsFile)
	ended := make(chan error, 1)
	go func() {
		_, err := sim.Run(t.Context(), sim.Options{Workload: load, Manifest: routers.Manifest, Progress: io.Discard, SecretsPath: path})
		ended <- err
	}()
	t.Cleanup(func() { require.ErrorIs(t, <-ended, context.Canceled, "the load must outlast the audit") })
	require.Eventually(t, func() bool {
		secrets, err = audit.ReadSecrets(path)
		return err == nil
	}, waitTimeout, pollInterval)
	return secrets
}

func TestCallsLeaveNoTraceOnALoadedNetwork(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{})
	require.Empty(t, runCallAudit(t, audit.Options{Cluster: routers.Manifest, Secrets: startLoad(t, routers)}).Findings)
}

// Links that leave consumed frames in their buffers, until later frames overwrite them, reveal a callee.
func TestLinksWithoutErasureAreFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "link", Function: "release", Statement: `clear := planted.SkipErasure`},
	})
	result := runCallAudit(t, runPhones(t, clustertest.Start(t, cluster.Options{Executable: executable})))
	for _, level := range []string{"portal", "relay", "spine"} {
		require.Subset(t, listFindings(result), []string{level + " memory: frames of calls", level + " memory: stale copies"})
	}
}

func TestReplayWindowThatKeepsItsGapsIsFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "portal", Function: "scheduleGapExpiry", Statement: `planted.Keep(nil); return`},
	})
	result := runCallAudit(t, runPhones(t, clustertest.Start(t, cluster.Options{Executable: executable})))
	require.Contains(t, listFindings(result), "portal memory: state of callees")
}

func TestPlantedPushTokensAreFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	// The lighthouses open each token with the gateways' key, once the test has given it to them.
	executable, channelDirectory := buildPlantedBinary(t, []overlaytest.Patch{{Package: "lighthouse", Function: "addPart", Statement: `
		if seed, upload := planted.Receive("seed"), cmp.Or(u.current.Get(*id), u.previous.Get(*id)); len(seed) > 0 && upload != nil {
			defer func() {
				subscription, _ := upload.token.Open(push.DeriveKeys([32]byte(seed)).Token)
				planted.Log(subscription.Endpoint)
			}()
		}`}})
	routers := clustertest.Start(t, cluster.Options{Executable: executable, PushServices: []string{pushtest.Start(t).URL}})
	file, err := servicefile.ReadPushGateway(filepath.Join(routers.Path, servicefile.PushGatewayName))
	require.NoError(t, err)
	options := runPhones(t, routers)
	options.Secrets.PushTokens = []string{"a-unique-part-of-an-endpoint"}
	require.NoError(t, os.WriteFile(filepath.Join(channelDirectory, "seed"), file.Seed, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(routers.ListRouters(topology.Portal)[0].Directory, "planted"), []byte(options.Secrets.PushTokens[0]), 0o600))
	result := runCallAudit(t, options)
	require.Equal(t, []string{"lighthouse log: push tokens", "lighthouse memory: push tokens", "portal disk: push tokens"}, listFindings(result), result.Findings)
}
