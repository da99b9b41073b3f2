package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestCallRingsPromptlyAfterSequentialPortalCrashes(t *testing.T) {
	t.Parallel()
	requirePromptRingAfterPortalFaults(t, (*simnet.Router).Restart, 40*time.Second)
}

// A portal that stays down sends no reset, so the phone learns of its loss from the other one.
func TestCallRingsPromptlyAfterSequentialSilentPortalCrashes(t *testing.T) {
	t.Parallel()
	requirePromptRingAfterPortalFaults(t, (*simnet.Router).Crash, 40*time.Second)
}

func TestCallRingsPromptlyAfterAlmostSimultaneousPortalCrashes(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "ring delay", func(t *testing.T) { requirePromptRingAfterPortalFaults(t, (*simnet.Router).Crash, 2*time.Second) })
}

// requirePromptRingAfterPortalFaults applies firstFault to one of a callee's portals, and crashes the other after interval.
func requirePromptRingAfterPortalFaults(t *testing.T, firstFault func(*simnet.Router), interval time.Duration) {
	t.Helper()
	shape := topologyfile.Shape{LighthouseGroups: 1, SpineGroups: 1, SpinesPerGroup: 2, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 25}
	for seed := range getSeedCount(20) {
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

// All phones get the notice within seconds. Their requests cross the uplink, and must not follow as closely together.
func TestNoticeOfALostPortalCausesNoBurstOfRequests(t *testing.T) {
	t.Parallel()
	shape := topologyfile.Shape{LighthouseGroups: 1, SpineGroups: 1, SpinesPerGroup: 2, Regions: 1, RelaysPerRegion: 2, PortalsPerRegion: 3}
	network := simnet.Start(t, simnet.Config{Shape: shape})
	for index := range 300 {
		network.Register(network.AddPhone(fmt.Sprint("phone", index)))
		network.Run(150 * time.Millisecond)
	}
	network.Run(time.Minute)
	network.GetLevel(topology.Portal)[0].Crash()
	var windowCount, maxWindowCount, totalCount int
	network.Copy(isUplink, simnet.OfClass(wire.ClassInCall), func(*simnet.Message) bool { windowCount++; return false })
	for range 8 {
		network.Run(10 * time.Second)
		windowCount, maxWindowCount, totalCount = 0, max(maxWindowCount, windowCount), totalCount+windowCount
	}
	t.Logf("%d of %d requests in 10 s", maxWindowCount, totalCount)
	require.Greater(t, totalCount, 150)
	require.Less(t, maxWindowCount, totalCount/3)
}

func TestLostPortalIsAnnouncedOnceAndOnlyIfAllRelaysAgree(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Run(time.Minute)
	usedPortals := slices.Concat(alice.GetPortals(), bob.GetPortals())
	spare := slices.DeleteFunc(slices.Clone(network.GetGroup(topology.Portal, bob.Region)), func(portal *simnet.Router) bool { return slices.Contains(usedPortals, portal) })[0]
	notice := access.Reply{Kind: access.MessageEmpty}
	notice.LostPortals.Add(spare.ID)
	noticeSize := len(new(access.Session).Seal(nil, notice.Append(nil)))
	noticeCount := 0
	network.Copy(simnet.To(bob), func(message *simnet.Message) bool {
		if len(message.Data) == noticeSize {
			noticeCount++
		}
		return false
	})
	network.Separate(simnet.ToNodes(spare), simnet.ToNodes(network.GetGroup(topology.Relay, bob.Region)[0]))
	network.Run(time.Minute)
	require.Zero(t, noticeCount)

	network.Connect(alice, bob)
	network.Run(time.Second)
	probes := network.Copy(isInCall)
	spare.Crash()
	network.Run(45 * time.Second)
	require.False(t, probes.HasMatched(), "the report counted as a brief outage")
	network.Run(2 * time.Minute)
	require.Equal(t, len(bob.GetPortals()), noticeCount)
}
