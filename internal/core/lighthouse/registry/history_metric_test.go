package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHistoryMetricChangesOnlyWhenAllDisksAreLost(t *testing.T) {
	g := startTestGroup(t)
	readAfterWipe := func(wipedCount int) float64 {
		for _, m := range g.members[:wipedCount] {
			m.wipe()
		}
		clear(g.oracle.identities)
		g.run(time.Minute)
		g.startAll()
		g.verifyRecovery()
		return g.members[0].metrics.historyStart.Get()
	}
	first := readAfterWipe(0)
	require.Positive(t, first)
	require.InDelta(t, first, readAfterWipe(1), 0)
	require.Greater(t, readAfterWipe(memberCount), first)
}

func TestRecoveryGaugeCountsForcedRecoveries(t *testing.T) {
	g, absent, forced, second := startRegisteredGroup(t)
	require.Zero(t, second.metrics.recoveries.Get())
	absent.crash()
	forced.restartByForce()
	g.waitUntil(func() bool { return forced.hasLease() && second.hasLease() })
	require.InDelta(t, 1, second.metrics.recoveries.Get(), 0)
}
