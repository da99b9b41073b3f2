package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

func TestSleepingMembersOfAHomeCallEachOtherDuringACut(t *testing.T) {
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{Topology: clustertest.WriteHomeTopology(t), Partitionable: true, PushServices: []string{cluster.SimulatedPushService}})
	result := runWithoutViolation(t, newOptions(t, routers, `
seed = 1
phones = 300
population = {regional_home = 0.7, same_country = 0.8}
callee = {ring_time = "100ms", hold_time = "300ms"}
caller = {timeout = "5s"}
handset = {sleep = 0.9, linger = "300ms", push_delay = "50ms", push_jitter = "50ms"}
phase = [
  {duration = "2s", calls_per_second = 20, roam_per_minute = 0},
  {duration = "7s", calls_per_second = 20, roam_per_minute = 0},
  {duration = "6s", calls_per_second = 0, roam_per_minute = 0},
]
event = [
  {at = "2s", action = "cut", country = 1, recover_after = "13s"},
  {at = "9s", action = "kill", level = "each", country = 1, recover_after = "1s"},
]`))
	require.Equal(t, 300, result.Check.RollCallIdentityCount)
	cut, during := result.Report.Cuts[0], result.Report.Phases[1]
	require.Positive(t, cut.Inside.Eligible)
	require.Positive(t, cut.CrossingAttempts)
	require.Positive(t, during.Cohorts["regional"].Handsets.RingMilliseconds.P50, "no push of the home's service woke a callee")
	require.Zero(t, during.Cohorts["largest_country"].RingSuccess, "an attempt crossed the border")

	require.Equal(t, "kill", result.Report.Faults[1].Action)
	require.Len(t, result.Report.Faults[1].Routers, 4)
	for _, router := range routers.Routers {
		if router.GetLocation() != 1 {
			require.NotContains(t, result.Report.Faults[1].Routers, router.Name)
		}
	}
	site, err := routers.SelectRouters(t.Context(), cluster.Selection{Level: cluster.LevelEach, Target: cluster.TargetRandom, Scope: workload.ScopeSite, Site: 1}, rand.New(rand.NewPCG(1, 2)))
	require.NoError(t, err)
	require.Len(t, site, 3, "a core site has no regional router")
}
