package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/moduletest"
)

func TestGroupDownAlertFiresForMoreThanADay(t *testing.T) {
	promtool := localphonetest.RequireProgram(t, "promtool", "prometheus")
	path := filepath.Join(t.TempDir(), "test.yml")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `
rule_files: [%q]
evaluation_interval: 4m
tests:
  - interval: 4m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x1 0x1600}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x1 stale}
      - {series: 'mist_ready{instance="a"}', values: 1x1 stale}
    promql_expr_test:
      - expr: count(ALERTS{alertname="MistGroupDown",alertstate="firing"})
        eval_time: 25h
        exp_samples: [{labels: "{}", value: 1}]
      - expr: count(ALERTS{alertname="MistGroupDown",alertstate="firing"})
        eval_time: 100h
        exp_samples: [{labels: "{}", value: 1}]
`, moduletest.GetPath(t, "deploy/alerts.yml")), 0o600))
	output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// publishNewLighthouseGroup returns the routers of the group, which do not run yet.
func (n *network) publishNewLighthouseGroup() (added []topologyfile.RouterSpec) {
	for index := range topology.LighthouseGroupSize {
		router := topologyfile.RouterSpec{Name: fmt.Sprint("new-lighthouse-", index), Level: topology.Lighthouse, Group: "new"}
		n.prepareMachine(&router)
		added = append(added, router)
	}
	n.spec.Routers = append(n.spec.Routers, added...)
	n.publishUpdate()
	return added
}

func TestSubmissionToAnAddedRouterFailsOrReachesTheOldOnes(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startCluster(t, cluster.Options{})
	added := n.publishNewLighthouseGroup()
	for _, router := range added {
		n.startRouter(&router)
	}
	submitUpdate := func() error {
		_, err := runMist(t, "router", "submit", "--admin", added[0].AdminAddress, n.getUpdatePath())
		return err
	}
	require.ErrorContains(t, submitUpdate(), "to a router that ran before")
	n.publishUpdate()
	require.ErrorContains(t, submitUpdate(), "to a router that ran before", "a later publication")
	report, err := status.Fetch(t.Context(), added[0].AdminAddress)
	require.NoError(t, err)
	require.Empty(t, report.Updates, "a repeated submission would be accepted")
	n.submitUpdate(n.ListRouters(topology.Spine)[0])
	require.Eventually(t, func() bool { return submitUpdate() == nil }, timeout, pollInterval)
}

func TestAddedRouterRefusesAnUpdateAlthoughMostOfItsLinksWork(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startCluster(t, cluster.Options{})
	var spines []topologyfile.RouterSpec
	for index := range 2 * (len(n.ListRouters(topology.Spine))/2 + 1) {
		spine := topologyfile.RouterSpec{Name: fmt.Sprint("new-spine-", index), Level: topology.Spine, Group: fmt.Sprint("new-spines-", index/2)}
		n.prepareMachine(&spine)
		spines = append(spines, spine)
	}
	n.spec.Routers = append(n.spec.Routers, spines...)
	lighthouses := n.publishNewLighthouseGroup()
	for _, router := range slices.Concat(spines, lighthouses) {
		n.startRouter(&router)
	}
	_, err := runMist(t, "router", "submit", "--admin", lighthouses[0].AdminAddress, n.getUpdatePath())
	require.ErrorContains(t, err, "to a router that ran before")
}

// The alerts omit each router whose mist_retiring is 1.
func TestRetiringLighthouseIsMonitoredWhileItServesMembers(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegions, 30*time.Second) // The drain takes two handle epochs.
	old := n.ListRouters(topology.Lighthouse)
	for _, router := range old {
		n.findSpec(router.Name).Retiring = true
	}
	added := n.publishNewLighthouseGroup() // No slot can move until the new group starts.
	n.submitUpdate(old[0])
	var latest *status.Report
	n.waitForReports(old[:1], timeout, func(report *status.Report) bool {
		latest = report
		return report.TopologyVersion == 2
	})
	require.Contains(t, latest.Metrics, "mist_retiring")
	require.Zero(t, latest.Metrics["mist_retiring"], "the alerts omit a lighthouse that serves members")
	for _, router := range added {
		n.startRouter(&router)
	}
	n.waitForReports(old[:1], 3*time.Minute, func(report *status.Report) bool {
		latest = report
		return report.Metrics["mist_retiring"] == 1
	})
	require.Equal(t, &status.Move{Version: 2}, latest.Move, "the alerts omit a lighthouse that phones still address")
	n.waitForReports(old, timeout, func(report *status.Report) bool { return report.Metrics["mist_retiring"] == 1 })
}
