package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestCallRingsPromptlyAfterSequentialPortalCrashes(t *testing.T) {
	requirePromptRingAfterPortalFaults(t, (*simnet.Router).Restart, 40*time.Second)
}

// A portal that stays down sends no reset, so the phone learns of its loss from the other one.
func TestCallRingsPromptlyAfterSequentialSilentPortalCrashes(t *testing.T) {
	requirePromptRingAfterPortalFaults(t, (*simnet.Router).Crash, 40*time.Second)
}

func TestCallRingsPromptlyAfterAlmostSimultaneousPortalCrashes(t *testing.T) {
	knownissue.ExpectFailure(t, "ring delay", func(t *testing.T) { requirePromptRingAfterPortalFaults(t, (*simnet.Router).Crash, 2*time.Second) })
}

// requirePromptRingAfterPortalFaults applies firstFault to one of a callee's portals, and crashes the other after interval.
func requirePromptRingAfterPortalFaults(t *testing.T, firstFault func(*simnet.Router), interval time.Duration) {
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
		network.Run(interval)
		portals[1].Crash()
		call := alice.Call(bob)
		network.RunUntil(call.HasRingback, 30*time.Second)
		require.LessOrEqual(t, network.GetTime()-call.StartTime, 2*time.Second, "ring delay with seed %d", seed)
	}
}

// All phones get the notice within seconds. If they registered as closely together, a lighthouse's log would show who was at the portal.
func TestNoticeOfALostPortalCausesNoBurstOfRegistrations(t *testing.T) {
	shape := topologyfile.Shape{LighthouseGroups: 1, SpineGroups: 1, SpinesPerGroup: 2, Regions: 1, RelaysPerRegion: 2, PortalsPerRegion: 3}
	network := simnet.Start(t, simnet.Config{Shape: shape})
	for index := range 100 {
		network.Register(network.AddPhone(fmt.Sprint("phone", index)))
		network.Run(500 * time.Millisecond)
	}
	network.Run(time.Minute)
	network.GetLevel(topology.Portal)[0].Crash()
	var windowCount, maxWindowCount, totalCount int
	network.Copy(isUplink, isRegistration, func(*simnet.Message) bool { windowCount++; return false })
	for range 8 {
		network.Run(10 * time.Second)
		windowCount, maxWindowCount, totalCount = 0, max(maxWindowCount, windowCount), totalCount+windowCount
	}
	t.Logf("%d of %d registrations in 10 s", maxWindowCount, totalCount)
	require.Greater(t, totalCount, 50)
	require.Less(t, maxWindowCount, totalCount/3)
}
