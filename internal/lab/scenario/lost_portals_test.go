package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// startSleeperAmongTenPortals returns a suspended phone in a region of ten portals.
func startSleeperAmongTenPortals(t *testing.T, seed uint64) (network *simnet.Network, sleeper *simnet.Phone) {
	t.Helper()
	shape := simnet.DefaultShape
	shape.SpinesPerGroup, shape.Regions, shape.PortalsPerRegion = 3, 1, 10
	network = simnet.Start(t, simnet.Config{Shape: shape, Seed: seed})
	addWideAreaDelays(network)
	sleeper = network.AddPhone("sleeper")
	network.Register(sleeper)
	network.Run(15 * time.Second)
	suspendPhone(t, network, sleeper)
	return network, sleeper
}

// measureWake returns the duration of a wake, and suspends the phone again.
func measureWake(t *testing.T, network *simnet.Network, sleeper *simnet.Phone) time.Duration {
	t.Helper()
	startTime := network.GetTime()
	sleeper.Wake()
	network.WaitUntil(sleeper.IsRegistered)
	duration := network.GetTime() - startTime
	network.Run(5 * time.Second)
	suspendPhone(t, network, sleeper)
	return duration
}

func isSentToAny(routers []*simnet.Router) simnet.Filter {
	return func(message *simnet.Message) bool {
		return slices.ContainsFunc(routers, func(router *simnet.Router) bool { return simnet.To(router)(message) })
	}
}

func TestWakeAvoidsLostPortalsUntilTheyReturn(t *testing.T) {
	t.Parallel()
	network, sleeper := startSleeperAmongTenPortals(t, 0)
	lost := network.GetLevel(topology.Portal)[:3]
	applyToAll(lost, (*simnet.Router).Crash)
	network.Run(timing.HealthDelay + 3*timing.HealthInterval)
	measureWake(t, network, sleeper)
	initiations := network.Copy(isInitiation, isSentToAny(lost))
	for range 10 {
		measureWake(t, network, sleeper)
	}
	require.Empty(t, initiations.Messages)

	applyToAll(lost, (*simnet.Router).Restart)
	network.Run(2 * timing.HealthLifetime)
	for range 10 {
		measureWake(t, network, sleeper)
	}
	require.NotEmpty(t, initiations.Messages)
}

func TestWakeThroughFailedPortalsThatNobodyHasReported(t *testing.T) {
	t.Parallel()
	for name, setting := range map[string]struct {
		failedCount int
		maxDuration time.Duration
	}{
		"the first portal": {1, 560 * time.Millisecond},
		"both portals":     {2, 860 * time.Millisecond},
		"two pairs":        {4, 1160 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				network, sleeper := startSleeperAmongTenPortals(t, seed)
				portals, failedCount := network.GetLevel(topology.Portal), 0
				network.Copy(isInitiation, func(message *simnet.Message) bool {
					if failedCount < setting.failedCount {
						failedCount++
						network.Schedule(0, portals[slices.IndexFunc(portals, func(portal *simnet.Router) bool { return simnet.To(portal)(message) })].Crash)
					}
					return false
				})
				require.Less(t, measureWake(t, network, sleeper), setting.maxDuration)
			}
		})
	}
}

func TestWakeOnALinkThatHasBecomeSlowRegisters(t *testing.T) {
	t.Parallel()
	for _, extraDelay := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 700 * time.Millisecond} {
		network, sleeper := startSleeperAmongTenPortals(t, 0)
		caller := network.AddPhone("caller")
		network.Register(caller)
		sleeper.ExtraDelay = extraDelay
		requests := network.Copy(simnet.AtHop(simnet.RelayToSpine), simnet.OfClass(wire.ClassRegister))
		call := caller.Call(sleeper)
		require.True(t, network.RunUntil(call.HasRingback, sleeper.PushDelay+2*time.Second+10*extraDelay), extraDelay)
		require.LessOrEqual(t, len(requests.Messages), 10, extraDelay)
		require.Len(t, call.Rings, 1)
	}
}

func TestCallerLeavesTwoFailedPortalsInTime(t *testing.T) {
	t.Parallel()
	for name, crashDelay := range map[string]time.Duration{"before the tap": 0, "while it waits": 2200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, callee := startSleeperAmongTenPortals(t, 0)
			caller := network.AddPhone("caller")
			network.Register(caller)
			network.Run(10 * time.Second)
			failed := caller.GetPortals()
			callee.PushDelay = 2500 * time.Millisecond
			network.Schedule(crashDelay, func() { applyToAll(failed, (*simnet.Router).Crash) })
			call := caller.Call(callee)
			require.Less(t, measureRingback(network, call, callee), ringTarget)
			require.Len(t, call.Rings, 1)
		})
	}
}

func TestCallerKeepsItsPortalsThroughAnOutageOfItsOwnLink(t *testing.T) {
	t.Parallel()
	network, callee := startSleeperAmongTenPortals(t, 0)
	caller := network.AddPhone("caller")
	network.Register(caller)
	network.Run(10 * time.Second)
	portals, version := caller.GetPortals(), caller.Version
	callee.PushDelay = 6 * time.Second
	call := caller.Call(callee)
	network.Run(time.Second)
	outage := network.Drop(simnet.From(caller))
	network.Run(3 * time.Second)
	outage.Remove()
	network.WaitUntil(call.HasRingback)
	require.Equal(t, portals, caller.GetPortals())
	require.Equal(t, version, caller.Version)
}
