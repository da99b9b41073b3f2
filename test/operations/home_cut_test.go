package operations

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

// cutNetwork is a network whose first region has a home, and can be cut off.
type cutNetwork struct {
	*network
	home            string
	inside, outside []*cluster.Router
}

func startCutNetwork(t *testing.T) *cutNetwork {
	path := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, tomlfile.Write(path, topologyfile.Spec{Generate: &twoRegionsWithHome, HandleEpoch: tomlfile.Duration{Duration: timing.MinHandleEpoch}}))
	n := &cutNetwork{network: startCluster(t, cluster.Options{Topology: path, Partitionable: true})}
	n.home, _ = n.getRegions()
	for _, router := range n.Routers {
		if router.Home.IsRegional() || router.GroupName == n.home {
			n.inside = append(n.inside, router)
		} else {
			n.outside = append(n.outside, router)
		}
	}
	return n
}

// cutRegion returns once the regional lighthouses have noticed the cut.
func (n *cutNetwork) cutRegion() (repairCut func()) {
	repairCut, err := n.IsolateRegion(n.inside[0].Home.GetRegion())
	require.NoError(n.t, err)
	n.waitForReports(n.listHomeRouters(topology.Lighthouse), timeout, func(report *status.Report) bool { return len(report.UnreachableHomes) > 0 })
	return repairCut
}

func (n *cutNetwork) restartRegion() {
	n.Kill(n.inside...)
	require.NoError(n.t, n.Restart(n.inside...))
	n.waitForReports(n.inside, timeout, func(report *status.Report) bool { return report.Ready })
}

func (n *cutNetwork) readExpiry(member localphonetest.Member) time.Time {
	membership, err := member.ReadMembership()
	require.NoError(n.t, err)
	return membership.Expiry
}

func TestRegionOutlastsMembershipsHandleEpochsAndRestartsDuringACut(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	const lifetime = 20 * time.Second
	n, service := startCutNetwork(t), pushtest.Start(t)
	settings := n.spec.GetHome(n.home)
	settings.Push = n.newHomePushSpec(service)
	n.spec.SetHome(n.home, settings)
	n.listIssuer(lifetime)
	n.startIssuer()
	n.startHomePushGateway(n.home)
	first := n.logInProfile(n.enrollByInvitation("first", n.home, true), n.home)
	second := n.logInProfile(n.enrollByInvitation("second", n.home, true), n.home)

	repairCut := n.cutRegion()
	n.restartRegion()
	n.waitUntilCallConnects(first, second)
	expiry := n.readExpiry(first)
	for end := time.Now().Add(max(2*timing.MinHandleEpoch, lifetime)); time.Now().Before(end); <-time.After(2 * time.Second) {
		n.requireCalls(first, second)
	}
	n.restartRegion()
	require.Equal(t, expiry, n.readExpiry(first), "the renewal needs the core")
	require.Less(t, time.Until(expiry), timing.MaxCutDuration, "a global membership would have ended")
	// A phone that has never run starts from the bootstrap file, and finds the region by itself.
	third := n.logIn("third", n.home, "")
	n.waitUntilCallConnects(first, second)
	n.requireCalls(first, second, third)
	n.requireWake(service, third, second)
	servers, err := first.GetICEServers(localphonetest.NewContext(t))
	require.NoError(t, err)
	require.Equal(t, "turn:"+n.RegionalTURNAddresses[n.home].String(), servers[0].URL)
	require.Contains(t, n.getStatusOutput(), "Home "+n.home+" is down or cut off")
	require.NotContains(t, n.getStatusOutput(), "does not answer over UDP")

	repairCut()
	require.Eventually(t, func() bool { return n.readExpiry(first).After(expiry) }, 2*timeout, pollInterval, "the membership was not renewed")
	n.requireCalls(first, n.logIn("global", "", ""))
}

func TestProbeThatStartsDuringACutTestsTheHomeOfItsSide(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startCutNetwork(t)
	_, abroad := n.getRegions()
	credentials := n.issueProbe()
	n.cutRegion()
	n.Kill(slices.DeleteFunc(n.ListRouters(topology.Portal), func(router *cluster.Router) bool { return router.GroupName != abroad })...)
	output, _ := runMist(t, "probe", credentials, "--timeout", "8s")
	require.Regexp(t, "lighthouse +"+n.listHomeRouters(topology.Lighthouse)[0].GroupName+" +ok", output)
}

func TestRevocationsAndUpdatesAreSubmittedOnEitherSideOfACut(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startCutNetwork(t)
	_, abroad := n.getRegions()
	first, second, revoked := n.logIn("first", n.home, n.home), n.logIn("second", n.home, n.home), n.logIn("revoked", n.home, n.home)
	revokedGlobal := n.logIn("revoked", "", abroad)
	submitList := func(router *cluster.Router) string {
		return mustRunMist(t, "router", "submit", "--admin", router.AdminAddress, filepath.Join(n.Path, "revocations.update"))
	}
	requireDenial := func(member localphonetest.Member, region string) {
		require.NoError(t, member.Close())
		phone := localphonetest.StartPhone(t, member.Profile, client.Options{Region: region})
		require.ErrorIs(t, phone.Login(localphonetest.NewContext(t)), client.ErrDenied)
	}

	repairCut := n.cutRegion()
	n.runAuthority("revoke-member", revoked.GetAddress().String(), revokedGlobal.GetAddress().String())
	n.runAuthority("publish-revocations", "--output", n.Path)
	require.Contains(t, submitList(n.inside[0]), "submit the list on the other side of the cut too")
	n.restartRegion()
	requireDenial(revoked, n.home)

	// The region replaces the keys of a seized spine by itself.
	seized := n.listHomeRouters(topology.Spine)[0]
	n.runAuthority("revoke-router", seized.Name)
	n.runAuthority("rotate-keys", "add", "relay/"+n.home, "lighthouse/"+n.inside[0].GroupName)
	n.publishUpdate()
	n.submitUpdate(n.inside[len(n.inside)-1])
	running := slices.DeleteFunc(slices.Clone(n.inside), func(router *cluster.Router) bool { return router == seized })
	n.waitForReports(running, timing.MaxRolloutTime, hasCompleted(2))
	n.requireCalls(first, second)

	repairCut()
	n.waitForReports(n.outside, timing.MaxRolloutTime, hasCompleted(2))
	require.Contains(t, submitList(n.inside[0]), "Every lighthouse group has committed")
	requireDenial(revokedGlobal, abroad)
	n.requireCalls(first, n.logIn("global", "", abroad))

	n.cutRegion()
	n.runAuthority("publish-revocations", "--output", n.Path)
	require.Contains(t, submitList(n.outside[0]), "submit the list on the other side of the cut too")
}
