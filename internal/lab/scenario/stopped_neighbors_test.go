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
)

// The lighthouse keeps its lease and its links to the spines. Their links to the relays start after the stop.
func TestClocksThatStopTogetherDoNotExtendALease(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	faults := []struct {
		name  string
		apply func(relay *simnet.Router)
	}{
		{"running", func(*simnet.Router) {}},
		{"restarted", (*simnet.Router).Restart},
		{"rebooted", func(relay *simnet.Router) { relay.CutPower(); relay.Restart() }},
	}
	for _, fault := range faults {
		for seed := range uint64(3) {
			runCase(fmt.Sprint(fault.name, " relays ", seed), func(t *testing.T) {
				t.Parallel()
				network := simnet.Start(t, simnet.Config{Seed: seed})
				alice, bob := network.AddPhoneInGroup("alice", 1), network.AddPhoneInGroup("bob", 1)
				network.Register(alice, bob)
				paused := network.GetLeader(bob.Identity.Group)
				host := []*simnet.Router{paused, network.GetGroup(topology.Spine, 1)[0], network.GetGroup(topology.Spine, 2)[0]}
				resume := stopClocks(host...)
				takeOverSilently(network, bob)
				for _, router := range network.Routers {
					if router.Level == topology.Relay {
						fault.apply(router)
					} else if router.Level != topology.Portal && !slices.Contains(host, router) {
						router.Crash() // No neighbor shows the stop to the lighthouse.
					}
				}
				network.Run(4 * time.Second)
				resume()

				for range 30 {
					startCall(t, alice, bob, simnet.CallOptions{Timeout: 50 * time.Millisecond})
					network.Run(timing.ReadLease / 45)
				}
				network.Run(timing.FrameLifetime)
				require.Zero(t, bob.ClaimCount, "the superseded device accepted an invite")
			})
		}
	}
}

// Every running neighbor of the spines reboots during the stop, so no link can show it.
func TestStopThatNoNeighborRemembersDoesNotExtendALease(t *testing.T) {
	t.Parallel()
	requireNoRingAfterStopAndReboots(t, 0, false)
}

// No link of the spines ends with the stop.
func TestStopOfIsolatedSpinesDoesNotExtendALease(t *testing.T) {
	t.Parallel()
	requireNoRingAfterStopAndReboots(t, 30*time.Second, false)
	requireNoRingAfterStopAndReboots(t, 5*time.Second, true)
}

// By their clocks, the spines reach the relays as soon as in any start.
func TestStopOfIsolatedSpinesJustAfterTheirStartDoesNotExtendALease(t *testing.T) {
	t.Parallel()
	requireNoRingAfterStopAndReboots(t, 2*time.Second, true)
}

// requireNoRingAfterStopAndReboots stops a lighthouse and two spines across a takeover and a reboot of all their neighbors. For
// isolationTime before the stop, the spines reach only that lighthouse. With restartsSpines, they restart as that time begins.
func requireNoRingAfterStopAndReboots(t *testing.T, isolationTime time.Duration, restartsSpines bool) {
	for seed := range getSeedCount(6) {
		network := simnet.Start(t, simnet.Config{Seed: seed})
		alice, bob := network.AddPhoneInGroup("alice", 1), network.AddPhoneInGroup("bob", 1)
		network.Register(alice, bob)
		paused := network.GetLeader(bob.Identity.Group)
		host := []*simnet.Router{paused, network.GetGroup(topology.Spine, 1)[0], network.GetGroup(topology.Spine, 2)[0]}
		others := slices.DeleteFunc(slices.Clone(network.Routers), func(router *simnet.Router) bool {
			return router.Level == topology.Portal || slices.Contains(host, router)
		})
		partition := network.Separate(simnet.ToNodes(host[1:]...), simnet.ToNodes(others...))
		if restartsSpines {
			applyToAll(host[1:], (*simnet.Router).Restart)
		}
		network.Run(isolationTime)
		resume := stopClocks(host...)
		partition.Heal()
		takeOverSilently(network, bob)
		for _, router := range others {
			router.CutPower()
			router.Restart()
		}
		network.Separate(simnet.ToNodes(paused), simnet.ToNodes(getLighthouses(network, bob)...))
		network.Run(4 * time.Second)
		resume()

		for range 30 {
			startCall(t, alice, bob, simnet.CallOptions{Timeout: 50 * time.Millisecond})
			network.Run(timing.ReadLease / 45)
		}
		network.Run(time.Second)
		require.Zero(t, bob.ClaimCount, "the superseded device accepted an invite")
	}
}

func TestGroupThatReturnsOnOtherMachinesRingsAtOnce(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(12) {
		runCase(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{Seed: seed})
			alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
			network.Register(alice, bob)
			for _, member := range getLighthouses(network, bob) {
				member.CutPower()
			}
			network.Run(timing.LinkQuarantineTime + 2*timing.LinkRefreshInterval + timing.LinkCloseTimeout)
			for _, member := range getLighthouses(network, bob) {
				member.Restart()
			}
			network.WaitUntil(func() bool { return network.GetLeader(bob.Identity.Group) != nil })
			network.Run(time.Second)
			requireRing(t, network, alice, bob)
		})
	}
}

// A router that returns with another clock must not be ready while its neighbors quarantine it.
func TestRollingRestartOnOtherMachinesStopsNoCall(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for index := range uint64(4) {
		config := simnet.Config{Seed: index}
		runCase(fmt.Sprintf("seed=%d", config.Seed), func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, config)
			alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
			network.Register(alice, bob)
			network.Run(timing.LinkQuarantineTime)
			for range 3 {
				for _, member := range getLighthouses(network, bob) {
					member.CutPower()
					member.Restart()
					network.Run(time.Second)
					network.WaitUntil(network.IsReady)
					isUsed := slices.ContainsFunc(network.GetLevel(topology.Spine), func(spine *simnet.Router) bool { return !spine.IsLinkQuarantined(member) })
					require.True(t, isUsed, "%s is ready, but every spine has quarantined it", member)
					requireRing(t, network, alice, bob)
				}
			}
		})
	}
}

func TestPhoneDropsAnInviteThatArrivedWhileItsClockStoodStill(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Run(20 * time.Second)
	bob.StopClock()
	network.Run(time.Second)
	call := alice.Call(bob)
	network.Run(time.Second)
	network.Register(bob.AddDevice())
	bob.Resume()
	network.Run(time.Second)
	require.NotContains(t, getRingNames(call), bob.Name)
}
