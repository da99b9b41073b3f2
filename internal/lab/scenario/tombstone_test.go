package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// wipeGroupAndTombstones also wipes all spines, so that no router remembers a displacement in the group of p.
func wipeGroupAndTombstones(network *simnet.Network, p *simnet.Phone) {
	for _, spine := range network.GetLevel(topology.Spine) {
		spine.WipeDisk()
		spine.Restart()
	}
	wipeGroupOf(network, p)
}

// wipeGroupDuringPowerLoss also cuts the power of all spines, which keep their disks.
func wipeGroupDuringPowerLoss(network *simnet.Network, p *simnet.Phone) {
	for _, action := range []func(*simnet.Router){(*simnet.Router).CutPower, (*simnet.Router).Restart} {
		for _, spine := range network.GetLevel(topology.Spine) {
			action(spine)
		}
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
	t.Parallel()
	for name, restartedLevels := range map[string][]topology.Level{
		"no restart": nil, "rolling restarts": {topology.Spine, topology.Lighthouse, topology.Spine},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, displaced, holder := startDisplacedPair(t)
			suspendPhone(t, network, holder)
			for _, level := range restartedLevels {
				for _, router := range network.GetLevel(level) {
					router.Restart()
					network.Run(2 * time.Second)
					network.WaitUntil(network.IsReady)
				}
			}
			for group := range topology.GroupID(len(network.GetLevel(topology.Lighthouse)) / 3) {
				network.WipeGroup(group + 1)
			}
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
	t.Parallel()
	network, alice, returned, _ := startDisplacedPair(t)
	returned.Wake()
	network.Register(returned)
	network.Run(timing.MaxFrameLifetime)
	wipeGroupOf(network, returned)
	network.Run(timing.BindingRecoveryTime)
	requireRing(t, network, alice, returned)
}

func TestLateTombstoneSilencesARestoredDevice(t *testing.T) {
	t.Parallel()
	network, alice, displaced, holder := restoreUntilTombstone(t)
	requireNoRingAtDisplaced(t, network, alice, displaced)
	holder.Wake()
	network.WaitUntil(holder.IsRegistered, displaced.IsOffline)
}

func TestDisplacedDeviceStaysDisplacedIfAllSpinesRestartDuringTheDataLoss(t *testing.T) {
	t.Parallel()
	requireDisplacementAfterLoss(t, wipeGroupDuringPowerLoss)
}

func TestDisplacedDeviceStaysDisplacedIfAllSpinesLoseTheirDisksToo(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the displaced device rang", func(t *testing.T) { requireDisplacementAfterLoss(t, wipeGroupAndTombstones) })
}

// A group sends its new tombstones once a second, except for its first.
func TestDisplacedDeviceStaysDisplacedIfAllDisksAreLostJustAfterTheTakeover(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < time.Second; phase += 250 * time.Millisecond {
		network, alice, _, displaced := startDisplacedPair(t)
		suspendPhone(t, network, displaced)
		network.Run(20*time.Second + phase)
		holder := displaced.AddDevice()
		network.Register(holder)
		holder.PowerOff()
		wipeGroupOf(network, holder)
		displaced.Wake()
		network.Run(time.Minute)
		requireNoRingAtDisplaced(t, network, alice, displaced)
	}
}

func requireDisplacementAfterLoss(t *testing.T, loseData func(*simnet.Network, *simnet.Phone)) {
	network, alice, displaced, holder := startDisplacedPair(t)
	suspendPhone(t, network, holder)
	loseData(network, holder)
	displaced.Wake()
	network.Run(timing.BindingRecoveryTime)
	requireNoRingAtDisplaced(t, network, alice, displaced)
}

// A forced recovery from an old disk would bring oldBinding back. The simulator has none, so this asks the replicas.
func TestOldBindingIsHiddenUnlessItsDeviceHasReturned(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for loginCount := 1; loginCount <= 4; loginCount++ {
		runCase(fmt.Sprint(loginCount), func(t *testing.T) {
			t.Parallel()
			network, _, bob := startPair(t)
			suspendPhone(t, network, bob)
			network.Run(time.Second)
			members := getLighthouses(network, bob)
			oldBinding, isFound := members[0].GetReplica().Lookup(&bob.Identity.ID)
			require.True(t, isFound)
			holder := bob
			for range loginCount {
				if holder == bob {
					holder = bob.AddDevice()
				} else {
					holder = bob
					bob.Wake()
				}
				network.Register(holder)
				suspendPhone(t, network, holder)
				network.Run(timing.MaxFrameLifetime)
			}
			wipeGroupOf(network, bob)
			network.Run(15 * time.Second)
			for _, member := range members {
				require.Equal(t, holder != bob, member.GetReplica().HasLostDisplacement(&bob.Identity.ID, &oldBinding))
			}
			holder.Wake()
			network.WaitUntil(holder.IsRegistered)
		})
	}
}

// restoreBeforeTombstone returns a displaced device that has restored its binding, after the late arrival of its tombstone.
func restoreBeforeTombstone(t *testing.T) (network *simnet.Network, alice, displaced, holder *simnet.Phone) {
	t.Helper()
	network, alice, displaced, holder = restoreUntilTombstone(t)
	network.Run(2 * timing.DisplacementNoticeInterval)
	return network, alice, displaced, holder
}

// restoreUntilTombstone is like restoreBeforeTombstone, but returns as soon as all members have the tombstone.
func restoreUntilTombstone(t *testing.T) (network *simnet.Network, alice, displaced, holder *simnet.Phone) {
	t.Helper()
	network, alice, displaced, holder = startDisplacedPair(t)
	suspendPhone(t, network, holder)
	spines := network.GetLevel(topology.Spine)
	spines[0].Pause()
	for _, spine := range spines[1:] {
		spine.WipeDisk()
		spine.Restart()
	}
	wipeGroupOf(network, holder)
	displaced.Wake()
	network.Run(timing.BindingRecoveryTime)
	require.True(t, displaced.IsRegistered())
	spines[0].Resume()
	for _, member := range getLighthouses(network, displaced) {
		binding, _ := member.GetReplica().Lookup(&displaced.Identity.ID)
		network.WaitUntil(func() bool { return member.GetReplica().HasLostDisplacement(&displaced.Identity.ID, &binding) })
	}
	return network, alice, displaced, holder
}

func TestLateTombstoneSupersedesARestoredDeviceAtItsNextRefresh(t *testing.T) {
	t.Parallel()
	network, _, displaced, _ := restoreUntilTombstone(t)
	notices := network.Drop(simnet.To(displaced), isInCall)
	network.Run(timing.DisplacementNoticePeriod + time.Second)
	notices.Remove()
	require.True(t, displaced.IsRegistered())
	require.True(t, network.RunUntil(displaced.IsOffline, timing.BindingRecoveryTime))
}

func TestLateTombstoneSupersedesARestoredDeviceThatDials(t *testing.T) {
	t.Parallel()
	network, alice, displaced, _ := restoreUntilTombstone(t)
	call := displaced.Call(alice)
	network.Run(time.Second)
	require.False(t, call.HasRung())
	require.True(t, displaced.IsOffline())
}

func TestLateTombstoneSupersedesAnIdleRestoredDevicePromptly(t *testing.T) {
	t.Parallel()
	_, _, displaced, _ := restoreBeforeTombstone(t)
	require.True(t, displaced.IsOffline(), "the displaced device is online")
}

func TestDisplacedDeviceResumesAfterALogoutAndADataLoss(t *testing.T) {
	t.Parallel()
	network, _, displaced, holder := startDisplacedPair(t)
	require.NoError(t, holder.Logout())
	network.Run(time.Minute)
	wipeGroupOf(network, holder)
	network.Run(time.Minute)
	displaced.Wake()
	require.True(t, network.RunUntil(displaced.IsRegistered, time.Minute), "superseded although no device is logged in")
}

func TestRefreshOfADisplacedDeviceIsAnsweredAfterDataLoss(t *testing.T) {
	t.Parallel()
	network, _, displaced := startPair(t)
	holder := displaced.AddDevice()
	notices := network.Drop(simnet.To(displaced), isInCall)
	network.Register(holder)
	suspendPhone(t, network, holder)
	network.Run(timing.MaxFrameLifetime)
	wipeGroupOf(network, holder)
	notices.Remove()
	require.True(t, displaced.IsRegistered())
	require.True(t, network.RunUntil(displaced.IsOffline, timing.BindingRecoveryTime))
	holder.Wake()
	network.WaitUntil(holder.IsRegistered)
}

func TestDisplacedDeviceStaysDisplacedAfterRapidTakeoversAndADataLoss(t *testing.T) {
	t.Parallel()
	network, alice, displaced, holder := startDisplacedPair(t)
	displaced.Wake()
	for range 40 {
		for _, device := range []*simnet.Phone{displaced, holder} {
			device.Login()
			network.Run(400 * time.Millisecond)
		}
	}
	network.Register(displaced)
	suspendPhone(t, network, displaced)
	network.Register(holder)
	suspendPhone(t, network, holder)
	network.Run(time.Minute)
	wipeGroupOf(network, holder)
	network.Run(time.Minute)
	displaced.Wake()
	network.Run(time.Minute)
	requireNoRingAtDisplaced(t, network, alice, displaced)
}

func TestDisplacedDeviceThatResumesDuringADataLossIsNotRestored(t *testing.T) {
	t.Parallel()
	network, _, displaced, holder := startDisplacedPair(t)
	suspendPhone(t, network, holder)
	tombstones := network.Hold(simnet.AtHop(simnet.SpineToLighthouse), simnet.OfClass(wire.ClassControl))
	wipeGroupOf(network, holder)
	displaced.Wake()
	require.False(t, network.RunUntil(displaced.IsRegistered, 2*time.Second), "the displaced device is online")
	tombstones.Release()
	require.False(t, network.RunUntil(displaced.IsRegistered, 30*time.Second), "the displaced device is online")
	require.True(t, displaced.IsOffline())
	holder.Wake()
	require.True(t, network.RunUntil(holder.IsRegistered, time.Second))
}

func TestOnlyALogoutOfTheLastSuccessorAdmitsADisplacedDeviceAfterDataLoss(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, isThirdDevice := range []bool{false, true} {
		for _, isLoggedOut := range []bool{false, true} {
			runCase(fmt.Sprintf("isThirdDevice=%t,isLoggedOut=%t", isThirdDevice, isLoggedOut), func(t *testing.T) {
				t.Parallel()
				network, alice, displaced, holder := startDisplacedPair(t)
				require.NoError(t, holder.Logout())
				network.Run(15 * time.Second)
				if isThirdDevice {
					holder = holder.AddDevice()
				}
				network.Register(holder)
				if isLoggedOut {
					require.NoError(t, holder.Logout())
				}
				network.Run(15 * time.Second)
				wipeGroupOf(network, holder)
				displaced.Wake()
				if isLoggedOut {
					holder = displaced
				} else {
					network.WaitUntil(displaced.IsOffline)
					holder.Roam(1)
				}
				network.Run(15 * time.Second)
				requireRing(t, network, alice, holder)
			})
		}
	}
}

func TestLogoutBeforeADataLossAdmitsNoDisplacedDeviceAfterASecondLoss(t *testing.T) {
	t.Parallel()
	network, alice, displaced, successor := startDisplacedPair(t)
	require.NoError(t, successor.Logout())
	network.Run(time.Minute)
	wipeGroupOf(network, successor)
	holder := successor.AddDevice()
	network.Register(holder)
	suspendPhone(t, network, holder)
	wipeGroupOf(network, holder)
	displaced.Wake()
	network.Run(time.Minute)
	requireNoRingAtDisplaced(t, network, alice, displaced)
}
