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

// repairCutWithWaitingLogins cuts thinRegion, starts logins, and repairs the cut. The uplink has no rate limit.
func repairCutWithWaitingLogins(network *simnet.Network) {
	const waitingLoginCount = 800
	network.Run(10 * time.Second)
	cut := network.CutRegion(thinRegion)
	network.Run(10 * time.Second)
	for index := range waitingLoginCount {
		network.AddPhone(fmt.Sprint("phone-", index)).Login()
		network.Run(10 * time.Millisecond)
	}
	cut.Repair()
}

func TestJitterOfAnIdleUplinkDoesNotDelayLoginsAfterARepair(t *testing.T) {
	t.Parallel()
	const jitter, callInterval = 60 * time.Millisecond, 100 * time.Millisecond
	network := simnet.Start(t, simnet.Config{})
	network.SetUplinkDelay(thinRegion, 40*time.Millisecond)
	relays, spines := network.GetGroup(topology.Relay, thinRegion), network.GetLevel(topology.Spine)
	network.Degrade(relays, spines, simnet.PathConditions{Jitter: jitter})
	network.Degrade(spines, relays, simnet.PathConditions{Jitter: jitter})
	pairs := registerPairs(network, 60)
	repairCutWithWaitingLogins(network)
	// The calls give the links their samples of the round trip. They end before timing.RepairPacingTimeout.
	countLateCalls(network, pairs, int((timing.RepairPacingTimeout-ringTarget)/callInterval), callInterval)
	require.True(t, areAllRegistered(network.Phones))
}

// The delay changes too slowly to count as jitter, and too often to count as a standing queue.
func TestLoginsCompleteWithinAMinuteOfARepairDespiteAnIntermittentDelay(t *testing.T) {
	t.Parallel()
	const period = 3 * time.Second
	network := simnet.Start(t, simnet.Config{})
	network.SetUplinkDelay(thinRegion, 40*time.Millisecond)
	repairCutWithWaitingLogins(network)
	for range time.Minute / period {
		detour := network.Degrade(network.GetGroup(topology.Relay, thinRegion), network.GetLevel(topology.Spine), simnet.PathConditions{Delay: 40 * time.Millisecond})
		network.Run(period * 2 / 3)
		detour.Heal()
		network.Run(period / 3)
	}
	require.True(t, areAllRegistered(network.Phones))
}
