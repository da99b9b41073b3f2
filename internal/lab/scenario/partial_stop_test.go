package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// listRoutersExcept returns the routers of every level but runningLevel.
func listRoutersExcept(network *simnet.Network, runningLevel topology.Level) []*simnet.Router {
	return slices.DeleteFunc(slices.Clone(network.Routers), func(router *simnet.Router) bool { return router.Level == runningLevel })
}

func TestStopThatOnlyPortalsShowRaisesTheAgeOfAHeldInvite(t *testing.T) {
	// The invite would expire if the lighthouses counted the shorter stop twice.
	for stopDuration, expectedMissCount := range map[time.Duration]int{time.Minute: 1, 3 * time.Minute: 0} {
		t.Run(stopDuration.String(), func(t *testing.T) {
			network, bob, call := startCancelledAttempt(t)
			network.Schedule(stopDuration, stopClocks(listRoutersExcept(network, topology.Portal)...))
			network.Run(stopDuration + 2*timing.LinkQuarantineTime)
			bob.Wake()
			network.Run(15 * time.Second)
			require.False(t, call.HasRung())
			require.Len(t, call.Misses, expectedMissCount)
			require.Empty(t, network.GetViolations())
		})
	}
}

func TestStopThatOnlyLighthousesShowDoesNotExtendACallersDeadline(t *testing.T) {
	network, alice, bob := startSeededPair(t, 0)
	requireNoRingOfDelayedInvite(t, network, alice, bob, listRoutersExcept(network, topology.Lighthouse))
}
