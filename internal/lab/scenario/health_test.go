package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// startPopulation returns a caller in region 2, and phones of all lighthouse groups in region 1 whose
// keepalives are as far apart as they get.
func startPopulation(t *testing.T, config simnet.Config) (network *simnet.Network, caller *simnet.Phone, phones []*simnet.Phone) {
	t.Helper()
	network = simnet.Start(t, config)
	network.Conditions.NATTimeout = 2 * time.Minute
	caller = network.AddPhone("caller")
	caller.Region = 2
	for index := range 8 {
		phones = append(phones, network.AddPhone(fmt.Sprint("phone-", index)))
	}
	network.Register(network.Phones...)
	network.Run(3 * time.Minute)
	return network, caller, phones
}

func requireAllRing(t *testing.T, network *simnet.Network, caller *simnet.Phone, phones []*simnet.Phone) {
	t.Helper()
	for _, p := range phones {
		require.True(t, p.IsCallable(), p.Name)
		requireRing(t, network, caller, p)
		network.Run(250 * time.Millisecond) // This rate is within the caller's quota.
	}
}

func TestIdlePhonesLeaveAFailedSpineGroup(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*simnet.Network, []*simnet.Router){
		"down": func(_ *simnet.Network, spines []*simnet.Router) { applyToAll(spines, (*simnet.Router).CutPower) },
		"cut from one lighthouse group": func(network *simnet.Network, spines []*simnet.Router) {
			network.Separate(simnet.ToNodes(spines...), simnet.ToNodes(network.GetGroup(topology.Lighthouse, 1)...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, caller, phones := startPopulation(t, simnet.Config{})
			group := getBinding(network, phones[1]).Route.SpineGroup
			fail(network, network.GetGroup(topology.Spine, group))
			network.Run(timing.KeepaliveInterval)
			for _, p := range phones {
				require.NotEqual(t, group, getBinding(network, p).Route.SpineGroup, "%s of lighthouse group %d", p, p.Identity.Group)
			}
			requireAllRing(t, network, caller, phones)
		})
	}
}

func TestIdlePhonesLeaveAFailedRegion(t *testing.T) {
	t.Parallel()
	for name, level := range map[string]topology.Level{"without relays": topology.Portal, "without spines": topology.Spine} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, caller, phones := startPopulation(t, simnet.Config{})
			deadline := network.GetTime() + 35*time.Second
			network.Separate(simnet.ToNodes(network.GetGroup(topology.Relay, 1)...), simnet.ToNodes(network.GetLevel(level)...))
			require.True(t, network.RunUntil(func() bool { return !phones[0].IsCallable() }, timing.KeepaliveInterval))
			network.Run(deadline - network.GetTime())
			requireAllRing(t, network, caller, phones)
		})
	}
	t.Run("without portals", func(t *testing.T) {
		t.Parallel()
		network, caller, phones := startPopulation(t, simnet.Config{})
		applyToAll(network.GetGroup(topology.Portal, 1), (*simnet.Router).CutPower)
		network.Run(timing.MaxKeepaliveInterval + 40*time.Second)
		requireAllRing(t, network, caller, phones)
	})
}

func TestBriefFaultsAndLighthouseOutagesMoveNoPhone(t *testing.T) {
	t.Parallel()
	network, caller, phones := startPopulation(t, simnet.Config{})
	requests := network.Copy(isUplink, isRegistration)
	for _, level := range []topology.Level{topology.Relay, topology.Spine, topology.Lighthouse} {
		group := network.GetGroup(level, 1)
		applyToAll(group, (*simnet.Router).Crash)
		network.Run(2 * time.Second)
		if level == topology.Lighthouse {
			network.Run(time.Minute)
		}
		applyToAll(group, (*simnet.Router).Restart)
		network.Run(30 * time.Second)
	}
	require.Empty(t, requests.Messages)
	requireAllRing(t, network, caller, phones)
}

func TestRollingRestartOfATwoPortalRegionMissesNoCall(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, 5 * time.Second, time.Minute} {
		t.Run(downtime.String(), func(t *testing.T) {
			t.Parallel()
			shape := simnet.DefaultShape
			shape.PortalsPerRegion = 2
			network, caller, phones := startPopulation(t, simnet.Config{Shape: shape})
			callFor := func(duration time.Duration) {
				for end := network.GetTime() + duration; network.GetTime() < end; {
					requireAllRing(t, network, caller, phones[:2]) // The others hear only the portal's notice.
				}
			}
			for _, portal := range network.GetGroup(topology.Portal, 1) {
				portal.Drain()
				callFor(timing.DrainTimeout - time.Second)
				portal.Crash()
				requireAllRing(t, network, caller, phones)
				callFor(downtime)
				portal.Restart()
				network.WaitUntil(portal.IsReady)
			}
		})
	}
}

func TestPhonesSurviveAKeyRotationThatAllPortalsMiss(t *testing.T) {
	t.Parallel()
	network, caller, phones := startPopulation(t, simnet.Config{})
	network.ReplaceGroupKey(topology.Lighthouse, 1)
	for _, stage := range []topology.Stage{topology.StageInstalled, topology.StageActive, topology.StageComplete} {
		for _, level := range []topology.Level{topology.Lighthouse, topology.Spine, topology.Relay} {
			applyToAll(network.GetLevel(level), func(router *simnet.Router) { router.Install(); router.ApplyStage(stage) })
		}
		network.Run(2 * time.Minute)
	}
	for _, p := range phones {
		require.Equal(t, 2, countVersions(p, p.Version), "%s of lighthouse group %d", p, p.Identity.Group)
	}
	requireAllRing(t, network, caller, phones)
}
