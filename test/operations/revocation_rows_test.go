package operations

import (
	"os"
	"path/filepath"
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

// revokeNewProfiles publishes a list that revokes count new members, and no topology.
func (n *network) revokeNewProfiles(count int) (revoked []*client.Profile) {
	for range count {
		profile := localphonetest.NewProfile(n.t, n.Cluster, "revoked")
		n.runAuthority("revoke-member", profile.GetAddress().String())
		revoked = append(revoked, profile)
	}
	n.runAuthority("publish-revocations", "--output", n.Path)
	return revoked
}

// killAndRemoveLists stops routers, and removes every copy of the list from them.
func (n *network) killAndRemoveLists(routers ...*cluster.Router) {
	n.Kill(routers...)
	for _, router := range routers {
		require.NoError(n.t, os.RemoveAll(filepath.Join(router.Directory, "revocations.update")))
	}
}

func TestCommittedRevocationsOutlastLeadersListsAndAnOutdatedAuthority(t *testing.T) {
	t.Parallel()
	shape := twoRegions
	shape.LighthouseGroups = 2
	n := startNetwork(t, shape, topologyfile.DefaultHandleEpoch)
	d := &deployment{t, n.Path, n.spec}
	backup := d.readFile(stateFile)
	revoked := n.revokeNewProfiles(6)
	output := mustRunMist(t, "router", "submit", "--admin", n.ListRouters(topology.Portal)[0].AdminAddress, filepath.Join(n.Path, "revocations.update"))
	require.Contains(t, output, "Every lighthouse group has committed revocation list 1.")

	// Only the followers' logs have the revocations.
	leaders := n.listLeaders()
	n.Kill(leaders...)
	n.requireDenial(revoked[0])
	n.killAndRemoveLists(n.Routers...)
	require.NoError(t, n.Restart(n.Routers...))
	n.waitUntilHealthy()
	for _, profile := range revoked {
		n.requireDenial(profile)
	}

	// No lighthouse has the earlier list, with which it would refuse this one.
	d.writeFile(stateFile, backup)
	n.runAuthority("publish-revocations", "--output", n.Path)
	revoked = append(revoked, n.revokeNewProfiles(1)...)
	n.distributeRevocations(2)
	for _, profile := range revoked {
		n.requireDenial(profile)
	}
	require.NoError(t, completeCall(t.Context(), localphonetest.LogIn(t, n.Cluster, "caller", client.Options{}), localphonetest.LogIn(t, n.Cluster, "callee", client.Options{})))
}

func TestSubmissionOfAListFailsWhileAPairOfLighthousesIsPaused(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	shape := twoRegions
	shape.LighthouseGroups = 2
	n := startNetwork(t, shape, topologyfile.DefaultHandleEpoch)
	revoked, lighthouses := n.revokeNewProfiles(6), n.ListRouters(topology.Lighthouse)
	pair := lighthouses[len(lighthouses)-2:]
	require.Equal(t, pair[0].Group, pair[1].Group)
	n.Pause(pair...)
	require.ErrorContains(t, n.submitRevocations(), "not every lighthouse group has committed the revocation list")
	n.Resume(pair...)
	require.NoError(t, n.submitRevocations())
	for _, profile := range revoked {
		n.requireDenial(profile)
	}
}

func TestGroupThatHasLostItsDisksAndListsCommitsTheListAgain(t *testing.T) {
	t.Parallel()
	shape := twoRegions
	shape.LighthouseGroups = 2
	n := startNetwork(t, shape, topologyfile.DefaultHandleEpoch)
	revoked, group := n.revokeNewProfiles(6), n.ListRouters(topology.Lighthouse)[:topology.LighthouseGroupSize]
	n.distributeRevocations(1)
	n.killAndRemoveLists(group...)
	require.NoError(t, n.Wipe(group...))
	require.NoError(t, n.Restart(group...))
	n.waitForReports(group, timeout, func(report *status.Report) bool { return report.Ready })
	for _, profile := range revoked {
		n.requireDenial(profile)
	}
	n.waitForReports(group, timeout, func(report *status.Report) bool { return report.CommittedRevocations == 1 })
}

func TestRevocationFollowsItsSlotToAGroupWithoutTheList(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegions, 30*time.Second)
	d := &deployment{t, n.Path, n.spec}
	backup := d.readFile(stateFile)
	revoked := n.revokeNewProfiles(4)
	n.distributeRevocations(1)
	// The next topology repeats no revocation.
	d.writeFile(stateFile, backup)
	n.killAndRemoveLists(n.Routers...)
	require.NoError(t, n.Restart(n.Routers...))
	n.waitUntilHealthy()
	n.replaceLighthouses(2)
	for _, profile := range revoked {
		n.requireDenial(profile)
	}
}
