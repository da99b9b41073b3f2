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

func TestLoginAfterALossOfDataStandsIfAllClocksOfTheGroupAreBehind(t *testing.T) {
	t.Parallel()
	for _, lossCount := range []int{1, 2} {
		t.Run(fmt.Sprint(lossCount, " losses"), func(t *testing.T) {
			t.Parallel()
			network, alice, holder := startUncheckedPair(t)
			for range lossCount {
				suspendPhone(t, network, holder)
				for _, member := range getLighthouses(network, holder) {
					member.WallClockOffset -= 2 * time.Minute
				}
				// One spine suffices.
				for _, spine := range network.GetLevel(topology.Spine)[1:] {
					spine.Crash()
					spine.Restart()
				}
				wipeGroupOf(network, holder)
				successor := holder.AddDevice()
				network.Register(successor)
				holder.Wake()
				network.Run(timing.BindingRecoveryTime)
				require.True(t, holder.IsOffline(), "the login is reverted")
				holder = successor
			}
			requireRing(t, network, alice, holder)
		})
	}
}

// Only the spines show this loss: no device restores a binding, and the attempt is as old as one in a new group can seem.
func TestAttemptThatRangJustBeforeALossOfDataDoesNotRingAtANewDevice(t *testing.T) {
	t.Parallel()
	network, alice, holder := startUncheckedPair(t)
	network.Run(time.Minute)
	dropResponses(network, holder)
	call := startCall(t, alice, holder, simnet.CallOptions{Timeout: timing.MaxAttempt})
	network.WaitUntil(call.HasRung)
	holder.PowerOff()
	wipeGroupOf(network, holder)
	successor := holder.AddDevice()
	network.Register(successor)
	network.WaitUntil(call.HasOutcome)
	require.Equal(t, []string{holder.Name}, getRingNames(call))
	require.Equal(t, []string{"unconfirmed"}, getReportStates(call))
}
