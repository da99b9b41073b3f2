package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// wipeGroupAndTombstones also restarts all spines, so that no router remembers a displacement in the group of p.
func wipeGroupAndTombstones(network *simnet.Network, p *simnet.Phone) {
	for _, spine := range network.GetLevel(topology.Spine) {
		spine.Restart()
	}
	wipeGroupOf(network, p)
}

func requireNoRingAtDisplaced(t *testing.T, network *simnet.Network, caller, displaced *simnet.Phone) {
	t.Helper()
	call := caller.Call(displaced)
	network.Run(10 * time.Second)
	require.NotContains(t, getRingNames(call), displaced.Name, "the displaced device rang")
	network.WaitUntil(call.HasOutcome)
}

func TestDisplacedDeviceStaysDisplacedAfterDataLoss(t *testing.T) {
	for name, restartedLevels := range map[string][]topology.Level{
		"no restart": nil, "rolling restarts": {topology.Spine, topology.Lighthouse, topology.Spine},
	} {
		t.Run(name, func(t *testing.T) {
			network, alice, displaced, holder := startDisplacedPair(t)
			suspendPhone(t, network, holder)
			for _, level := range restartedLevels {
				for _, router := range network.GetLevel(level) {
					router.Restart()
					network.Run(2 * time.Second)
					network.WaitUntil(network.IsReady)
				}
			}
			wipeGroupOf(network, holder)
			network.Run(time.Minute)
			displaced.Wake()
			network.Run(20 * time.Minute)
			requireNoRingAtDisplaced(t, network, alice, displaced)
			require.True(t, displaced.IsOffline())

			holder.Wake()
			network.WaitUntil(holder.IsRegistered)
			requireRing(t, network, alice, holder)
		})
	}
}

func TestDeviceThatLoggedInAgainIsRestoredDespiteItsTombstone(t *testing.T) {
	network, alice, returned, _ := startDisplacedPair(t)
	returned.Wake()
	network.Register(returned)
	network.Run(timing.MaxFrameLifetime)
	wipeGroupOf(network, returned)
	network.Run(timing.BindingRecoveryTime)
	requireRing(t, network, alice, returned)
}

func TestLateTombstoneSilencesARestoredDevice(t *testing.T) {
	network, alice, displaced, holder := startDisplacedPair(t)
	suspendPhone(t, network, holder)
	spines := network.GetLevel(topology.Spine)
	spines[0].Pause()
	for _, spine := range spines[1:] {
		spine.Restart()
	}
	wipeGroupOf(network, holder)
	displaced.Wake()
	network.Run(timing.BindingRecoveryTime)
	require.True(t, displaced.IsRegistered())
	spines[0].Resume()
	network.Run(30 * time.Second)
	requireNoRingAtDisplaced(t, network, alice, displaced)
	holder.Wake()
	network.WaitUntil(holder.IsRegistered, displaced.IsOffline)
}

func TestDisplacedDeviceStaysDisplacedIfAllSpinesRestartDuringTheDataLoss(t *testing.T) {
	knownissue.ExpectFailure(t, "the displaced device rang", func(t *testing.T) {
		network, alice, displaced, holder := startDisplacedPair(t)
		suspendPhone(t, network, holder)
		wipeGroupAndTombstones(network, holder)
		displaced.Wake()
		network.Run(timing.BindingRecoveryTime)
		requireNoRingAtDisplaced(t, network, alice, displaced)
	})
}
