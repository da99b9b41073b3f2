package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// spineFaults are the faults of the spines during a loss of a group's disks, each with that loss.
var spineFaults = map[string]func(*simnet.Network, *simnet.Phone){
	"no spine fails":        wipeGroupOf,
	"all spines lose power": wipeGroupDuringPowerLoss,
	"one spine keeps its disk": func(network *simnet.Network, p *simnet.Phone) {
		for _, spine := range network.GetLevel(topology.Spine)[1:] {
			spine.WipeDisk()
			spine.Restart()
		}
		wipeGroupOf(network, p)
	},
}

func TestLoginAfterALossOfDataStandsIfAllClocksOfTheGroupAreBehind(t *testing.T) {
	t.Parallel()
	for name, loseData := range spineFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, holder := startUncheckedPair(t)
			for lossCount := 1; lossCount <= 2; lossCount++ {
				suspendPhone(t, network, holder)
				for _, member := range getLighthouses(network, holder) {
					member.WallClockOffset -= 20 * time.Minute
				}
				loseData(network, holder)
				successor := holder.AddDevice()
				network.Register(successor)
				holder.Wake()
				network.Run(timing.BindingRecoveryTime)
				require.True(t, holder.IsOffline(), "the login after loss %d is reverted", lossCount)
				holder = successor
				requireRing(t, network, alice, holder)
				network.Run(2 * timing.MaxAttempt)
			}
		})
	}
}

// Only the spines show this loss: no device restores a binding, and the attempt is as old as one in a new group can seem.
func TestAttemptThatRangJustBeforeALossOfDataDoesNotRingAtANewDevice(t *testing.T) {
	t.Parallel()
	for name, loseData := range spineFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, holder := startUncheckedPair(t)
			network.Run(time.Minute)
			dropResponses(network, holder)
			call := startCall(t, alice, holder, simnet.CallOptions{Timeout: timing.MaxAttempt})
			network.WaitUntil(call.HasRung)
			holder.PowerOff()
			loseData(network, holder)
			successor := holder.AddDevice()
			network.Register(successor)
			network.WaitUntil(call.HasOutcome)
			require.Equal(t, []string{holder.Name}, getRingNames(call))
			require.Equal(t, []string{"unconfirmed"}, getReportStates(call))
		})
	}
}

func TestAttemptThatRangBeforeALossOfDataDoesNotRingAfterAStepOfAllClocksAndARestart(t *testing.T) {
	t.Parallel()
	network, alice, holder := startUncheckedPair(t)
	network.Run(time.Minute)
	dropResponses(network, holder)
	call := startCall(t, alice, holder, simnet.CallOptions{Timeout: timing.MaxAttempt})
	network.WaitUntil(call.HasRung)
	holder.PowerOff()
	invites := network.Drop(simnet.From(alice))
	wipeGroupOf(network, holder)
	successor := holder.AddDevice()
	network.Register(successor)
	for _, member := range getLighthouses(network, holder) {
		member.WallClockOffset += time.Hour
		member.Restart()
	}
	invites.Remove()
	network.WaitUntil(call.HasOutcome)
	require.Equal(t, []string{holder.Name}, getRingNames(call))
	require.Equal(t, []string{"unconfirmed"}, getReportStates(call))
}
