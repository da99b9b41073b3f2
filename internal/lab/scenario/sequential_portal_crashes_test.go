package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestCallRingsPromptlyAfterSequentialPortalCrashes(t *testing.T) {
	requirePromptRingAfterPortalFaults(t, (*simnet.Router).Restart)
}

// A portal that stays down sends no reset, so the phone may not have noticed its loss when the second one fails.
func TestCallRingsPromptlyAfterSequentialSilentPortalCrashes(t *testing.T) {
	knownissue.ExpectFailure(t, "ring delay", func(t *testing.T) { requirePromptRingAfterPortalFaults(t, (*simnet.Router).Crash) })
}

// requirePromptRingAfterPortalFaults applies firstFault to one of a callee's portals, and crashes the other 40 s later.
func requirePromptRingAfterPortalFaults(t *testing.T, firstFault func(*simnet.Router)) {
	t.Helper()
	shape := topologyfile.Shape{LighthouseGroups: 1, SpineGroups: 1, SpinesPerGroup: 2, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 25}
	for seed := range uint64(20) {
		network := simnet.Start(t, simnet.Config{Seed: seed, Shape: shape})
		alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
		bob.Region = 2
		network.Register(alice, bob)
		network.Run(time.Minute + time.Duration(seed)*time.Second)
		portals := bob.GetPortals()
		firstFault(portals[0])
		network.Run(40 * time.Second)
		portals[1].Crash()
		call := alice.Call(bob)
		network.RunUntil(call.HasRingback, 30*time.Second)
		require.LessOrEqual(t, network.GetTime()-call.StartTime, 2*time.Second, "ring delay with seed %d", seed)
	}
}
