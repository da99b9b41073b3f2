package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

var leaderPattern = regexp.MustCompile(`(?m)^mist_registry_leader\S* 1$`)

// takeIssuerSnapshot returns a function that restores the issuer's disk as a block-level snapshot does, with the name, inode and
// birth time of its marker. The issuer must be stopped during both.
func (n *network) takeIssuerSnapshot() (restore func()) {
	databasePath := filepath.Join(n.Path, "issuer.db")
	findMarker := func() string {
		paths, err := filepath.Glob(databasePath + ".commit-*")
		require.NoError(n.t, err)
		return paths[0]
	}
	markerPath, snapshot := findMarker(), readFile(n.t, databasePath)
	return func() {
		require.NoError(n.t, os.Rename(findMarker(), markerPath))
		require.NoError(n.t, os.WriteFile(databasePath, snapshot, 0o600))
	}
}

// enrollNewProfile redeems code for a new identity, through the SDK.
func (n *network) enrollNewProfile(code string) error {
	profile, err := client.CreateProfile(n.t.TempDir())
	require.NoError(n.t, err)
	require.NoError(n.t, profile.InstallBootstrap(readFile(n.t, n.GetBootstrapPath())))
	startTime := time.Now()
	defer func() { n.t.Logf("Enroll returned after %v", time.Since(startTime).Round(time.Millisecond)) }()
	return client.Enroll(localphonetest.NewContext(n.t), profile, code, client.Options{})
}

func (n *network) listLeaders() (leaders []*cluster.Router) {
	lighthouses := n.ListRouters(topology.Lighthouse)
	require.Eventually(n.t, func() bool {
		leaders = nil
		for _, router := range lighthouses {
			if exposition, _ := status.FetchMetrics(n.t.Context(), router.AdminAddress); leaderPattern.Match(exposition) {
				leaders = append(leaders, router)
			}
		}
		return len(leaders) == len(lighthouses)/topology.LighthouseGroupSize
	}, timeout, pollInterval)
	return leaders
}

func TestRestoredIssuerDiskAndKilledLeadersRestoreNoCode(t *testing.T) {
	t.Parallel()
	shape := twoRegions
	shape.LighthouseGroups = 2
	n := startNetwork(t, shape, topologyfile.DefaultHandleEpoch)
	n.listIssuer(0)
	n.startIssuer().Kill()
	spent, canceled, canceledOffline, unused := n.inviteMember("spent"), n.inviteMember("canceled"), n.inviteMember("offline"), n.inviteMember("unused")
	restoreSnapshot := n.takeIssuerSnapshot()
	issuer := n.startIssuer()
	require.NoError(t, n.enrollNewProfile(spent))
	require.Contains(t, mustRunMist(t, n.getIssuerArguments("cancel", canceled)...), "Canceled codes: 1")
	issuer.Kill()
	require.Contains(t, mustRunMist(t, n.getIssuerArguments("cancel", canceledOffline)...), "Canceled codes: 1")

	leaders := n.listLeaders()
	n.Kill(leaders...)
	restoreSnapshot()
	issuer = n.startIssuer()
	requireRefusals := func() {
		for _, code := range []string{spent, canceled, canceledOffline} {
			require.ErrorIs(t, n.enrollNewProfile(code), client.ErrInvitationRefused)
		}
	}
	requireRefusals()
	require.NoError(t, n.enrollNewProfile(unused))

	// The rows also survive a power cut of all lighthouses.
	issuer.Kill()
	restoreSnapshot()
	lighthouses := n.ListRouters(topology.Lighthouse)
	n.Kill(lighthouses...)
	require.NoError(t, n.Restart(lighthouses...))
	n.startIssuer()
	requireRefusals()
	_, err := runMist(t, n.getIssuerArguments("cancel", unused)...)
	require.ErrorContains(t, err, "the lighthouses hold a redemption of "+unused)
}

func TestCancellationFailsWithoutAQuorumAndSucceedsWhenRepeated(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	n.listIssuer(0)
	n.startIssuer()
	code, majority := n.inviteMember("Alice"), n.ListRouters(topology.Lighthouse)[1:]
	n.Kill(majority...)
	_, err := runMist(t, n.getIssuerArguments("cancel", code)...)
	require.ErrorContains(t, err, "no lighthouse group has committed the cancellation of 1 of 1 codes")
	require.NoError(t, n.Restart(majority...))
	require.Contains(t, mustRunMist(t, n.getIssuerArguments("cancel", code)...), "Canceled codes: 1")
	require.ErrorIs(t, n.enrollNewProfile(code), client.ErrInvitationRefused)
}

func TestSpentCodeFollowsItsSlotToANewGroup(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegions, 30*time.Second)
	n.listIssuer(0)
	n.startIssuer().Kill()
	spent, unused := n.inviteMember("spent"), n.inviteMember("unused")
	restoreSnapshot := n.takeIssuerSnapshot()
	issuer := n.startIssuer()
	require.NoError(t, n.enrollNewProfile(spent))
	issuer.Kill()
	restoreSnapshot()
	n.startIssuer()
	n.replaceLighthouses(3)
	require.ErrorIs(t, n.enrollNewProfile(spent), client.ErrInvitationRefused)
	require.NoError(t, n.enrollNewProfile(unused))
}
