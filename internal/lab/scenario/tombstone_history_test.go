package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func restartOneAtATime(network *simnet.Network, routers []*simnet.Router) {
	for _, router := range routers {
		router.Restart()
		network.Run(time.Second)
		network.WaitUntil(network.IsReady)
	}
}

func moveToOtherGroup(network *simnet.Network, p *simnet.Phone) {
	startMove(network, p)
	network.WaitUntil(network.HasFinishedMoves)
}

func TestTombstoneFollowsItsSlot(t *testing.T) {
	t.Parallel()
	for name, moveSlot := range map[string]func(*simnet.Network, *simnet.Phone){
		"move": moveToOtherGroup,
		"restarted source": func(network *simnet.Network, p *simnet.Phone) {
			network.Run(time.Minute)
			restartOneAtATime(network, getLighthouses(network, p))
			moveToOtherGroup(network, p)
		},
		"emptied source": func(network *simnet.Network, p *simnet.Phone) {
			wipeGroupOf(network, p)
			moveToOtherGroup(network, p)
		},
		"spines with new disks": func(network *simnet.Network, p *simnet.Phone) {
			moveToOtherGroup(network, p)
			crashLeader(network, p)
			for _, spine := range network.GetLevel(topology.Spine) {
				spine.WipeDisk()
				spine.Restart()
			}
			network.Run(10 * time.Second)
		},
		"second move": func(network *simnet.Network, p *simnet.Phone) {
			moveToOtherGroup(network, p)
			third := network.AddLighthouseGroup()
			reloadLevels(network, topology.Levels[:]...)
			network.WaitUntil(network.IsReady)
			network.MoveIdentities(third, p.Identity)
			reloadLevels(network, topology.Lighthouse)
			network.WaitUntil(network.HasFinishedMoves)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, displaced, holder := startDisplacedPair(t)
			suspendPhone(t, network, holder)
			moveSlot(network, holder)
			wipeGroupOf(network, holder)
			displaced.Wake()
			network.Run(time.Minute)
			requireNoRingAtDisplaced(t, network, alice, displaced)
			require.True(t, displaced.IsOffline())
			holder.Wake()
			network.WaitUntil(holder.IsRegistered)
		})
	}
}

func TestTombstoneOfATakeoverDuringAMoveFollowsItsSlot(t *testing.T) {
	t.Parallel()
	for messageCount := range 12 {
		t.Run(fmt.Sprint("after message ", messageCount), func(t *testing.T) {
			t.Parallel()
			network, alice, _, displaced := startDisplacedPair(t)
			suspendPhone(t, network, displaced)
			network.Run(20 * time.Second)
			passed := network.Copy(isMoveMessage)
			startMove(network, displaced)
			network.WaitUntil(func() bool { return len(passed.Messages) >= messageCount || network.HasFinishedMoves() })
			dropped := network.Drop(isMoveMessage)
			holder := displaced.AddDevice()
			holder.Login()
			network.Run(3 * time.Second)
			dropped.Remove()
			network.WaitUntil(holder.IsRegistered, network.HasFinishedMoves)
			holder.PowerOff()
			wipeGroupOf(network, holder)
			displaced.Wake()
			network.Run(time.Minute)
			requireNoRingAtDisplaced(t, network, alice, displaced)
		})
	}
}

func TestBurstOfTakeoversIsAcknowledgedAfterItsTombstones(t *testing.T) {
	t.Parallel()
	const identityCount = 500
	network := simnet.Start(t, simnet.Config{})
	var displaced, holders []*simnet.Phone
	for index := range identityCount {
		first := network.AddPhoneInGroup(fmt.Sprint("member", index), 1)
		displaced, holders = append(displaced, first), append(holders, first.AddDevice())
	}
	network.Register(displaced...)
	for _, p := range displaced {
		p.PowerOff()
	}
	network.Run(20 * time.Second)
	network.Register(holders...)
	for _, p := range holders {
		p.PowerOff()
	}
	wipeGroupOf(network, holders[0])
	for _, p := range displaced {
		p.Reboot()
	}
	network.Run(time.Minute)
	require.False(t, slices.ContainsFunc(displaced, (*simnet.Phone).IsRegistered), "a displaced device has returned")
}

func TestTakeoverWaitsForASpineButNotWithoutBound(t *testing.T) {
	t.Parallel()
	for _, isSilent := range []bool{false, true} {
		network, alice, _, displaced := startDisplacedPair(t)
		suspendPhone(t, network, displaced)
		network.Run(20 * time.Second)
		lost := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), simnet.OfClass(wire.ClassControl))
		holder := displaced.AddDevice()
		holder.Login()
		require.False(t, network.RunUntil(holder.IsRegistered, 2500*time.Millisecond), "no spine has the tombstone")
		if isSilent {
			require.True(t, network.RunUntil(holder.IsRegistered, 5*time.Second))
			continue
		}
		lost.Remove()
		require.True(t, network.RunUntil(holder.IsRegistered, 3*time.Second))
		holder.PowerOff()
		wipeGroupOf(network, holder)
		displaced.Wake()
		network.Run(time.Minute)
		requireNoRingAtDisplaced(t, network, alice, displaced)
	}
}

func TestLoginAfterRapidTakeoversAndALossOfDataStands(t *testing.T) {
	t.Parallel()
	network, alice, first, second := startDisplacedPair(t)
	first.Wake()
	for range 60 {
		for _, device := range []*simnet.Phone{first, second} {
			device.Login()
			network.Run(300 * time.Millisecond)
		}
	}
	network.Register(first)
	suspendPhone(t, network, first)
	wipeGroupOf(network, first)
	holder := first.AddDevice()
	network.Register(holder)
	first.Wake()
	network.Run(timing.MaxFrameLifetime)
	require.True(t, first.IsOffline(), "the earlier holder has reverted the login")
	requireRing(t, network, alice, holder)
}

func TestLoginWithoutTakeoverDisplacesNoHolderAfterALossOfData(t *testing.T) {
	t.Parallel()
	for _, isHolderByTakeover := range []bool{false, true} {
		for lossCount := 1; lossCount <= 2; lossCount++ {
			t.Run(fmt.Sprint("takeover ", isHolderByTakeover, ", losses ", lossCount), func(t *testing.T) {
				t.Parallel()
				network, alice, _ := startPair(t)
				holder := network.AddPhoneInGroup("carol", 3-alice.Identity.Group)
				if isHolderByTakeover {
					holder.Login()
				} else {
					holder.LoginWithoutTakeover()
				}
				network.WaitUntil(holder.IsRegistered)
				suspendPhone(t, network, holder)
				network.Run(timing.MaxFrameLifetime)
				var other *simnet.Phone
				for range lossCount {
					if other != nil {
						other.PowerOff()
					}
					wipeGroupOf(network, holder)
					other = holder.AddDevice()
					other.LoginWithoutTakeover()
					network.WaitUntil(other.IsRegistered)
				}
				holder.Wake()
				network.Run(time.Minute)
				require.True(t, holder.IsRegistered(), "a login without takeover has displaced the holder")
				require.True(t, other.IsOffline())
				requireRing(t, network, alice, holder)
			})
		}
	}
}

func TestEarlierDevicesDoNotReplaceALoginThatFollowsALogoutAndALossOfData(t *testing.T) {
	t.Parallel()
	network, alice, displaced, successor := startDisplacedPair(t)
	require.NoError(t, successor.Logout())
	network.Run(time.Minute)
	wipeGroupOf(network, successor)
	holder := successor.AddDevice()
	holder.LoginWithoutTakeover()
	network.WaitUntil(holder.IsRegistered)
	displaced.Wake()
	successor.LoginWithoutTakeover()
	network.Run(time.Minute)
	require.True(t, displaced.IsOffline() && successor.IsOffline())
	requireRing(t, network, alice, holder)
}

func TestTombstoneOutlastsARestartOfItsGroupBeforeItsDelivery(t *testing.T) {
	t.Parallel()
	network, alice, _, displaced := startDisplacedPair(t)
	suspendPhone(t, network, displaced)
	neighbor := network.AddPhoneInGroup("carol", displaced.Identity.Group)
	lost := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), simnet.OfClass(wire.ClassControl))
	holder := displaced.AddDevice()
	holder.Login()
	network.Run(500 * time.Millisecond)
	network.Register(neighbor) // Its entry stores that the takeover is applied.
	require.False(t, holder.IsRegistered())
	applyToAll(getLighthouses(network, holder), (*simnet.Router).Crash)
	lost.Remove()
	applyToAll(getLighthouses(network, holder), (*simnet.Router).Restart)
	network.WaitUntil(holder.IsRegistered)
	holder.PowerOff()
	wipeGroupOf(network, holder)
	displaced.Wake()
	network.Run(time.Minute)
	requireNoRingAtDisplaced(t, network, alice, displaced)
}

func TestEmptiedSourceWaitsForTheSpinesBeforeItCopiesItsTombstones(t *testing.T) {
	t.Parallel()
	network, alice, displaced, holder := startDisplacedPair(t)
	suspendPhone(t, network, holder)
	spines := network.GetLevel(topology.Spine)
	cut := network.Separate(simnet.ToNodes(getLighthouses(network, holder)...), simnet.ToNodes(spines[0]))
	applyToAll(spines[1:], (*simnet.Router).WipeDisk)
	applyToAll(spines[1:], (*simnet.Router).Restart)
	network.WipeGroup(holder.Identity.Group)
	startMove(network, holder)
	network.Run(6500 * time.Millisecond)
	cut.Heal()
	network.WaitUntil(network.IsReady, network.HasFinishedMoves)
	displaced.Wake()
	network.Run(time.Minute)
	requireNoRingAtDisplaced(t, network, alice, displaced)
}
