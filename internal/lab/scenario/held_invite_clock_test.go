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
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestStopThatOneNeighborShowsRaisesTheAgeOfAHeldInvite(t *testing.T) {
	for stopDuration, expectedMissCount := range map[time.Duration]int{20 * time.Second: 1, timing.InviteHoldTime + time.Minute: 0} {
		t.Run(fmt.Sprint(stopDuration), func(t *testing.T) {
			network, bob, call := startCancelledAttempt(t)
			runningSpine := network.GetLevel(topology.Spine)[0]
			resume := stopClocks(append(network.GetLevel(topology.Lighthouse), network.GetLevel(topology.Spine)[1:]...)...)
			network.Run(stopDuration)
			resume()
			network.Run(2 * timing.LinkQuarantineTime)
			require.False(t, runningSpine.HasClockStopped())
			bob.Wake()
			network.Run(15 * time.Second)
			require.Empty(t, network.GetViolations())
			require.False(t, call.HasRung())
			require.Len(t, call.Misses, expectedMissCount)
		})
	}
}

// wakeAfterOutage isolates each of the callee's lighthouses until all its links have closed, and wakes the callee wakeDelay later.
func wakeAfterOutage(t *testing.T, wakeDelay time.Duration) (*simnet.Network, *simnet.Call) {
	t.Helper()
	network, bob, call := startCancelledAttempt(t)
	for _, member := range getLighthouses(network, bob) {
		network.Schedule(10*time.Second, network.Isolate(member).Heal)
	}
	network.Run(10*time.Second + wakeDelay)
	bob.Wake()
	return network, call
}

func TestHeldInviteSurvivesTheLossOfAllLinks(t *testing.T) {
	network, call := wakeAfterOutage(t, 2*timing.LinkQuarantineTime)
	requireMissedOnce(t, network, call)
}

func TestWakeJustAfterTheLossOfAllLinksShowsTheHeldInvite(t *testing.T) {
	knownissue.ExpectFailure(t, "the held call was not shown as missed", func(t *testing.T) {
		t.Helper()
		network, call := wakeAfterOutage(t, 0)
		network.Run(timing.SilenceTimeout)
		require.Len(t, call.Misses, 1, "the held call was not shown as missed")
	})
}

func TestHeldInviteSurvivesARebootOfMostNeighbors(t *testing.T) {
	knownissue.ExpectFailure(t, "the held call was not shown as missed", func(t *testing.T) {
		t.Helper()
		network, bob, call := startCancelledAttempt(t)
		members := getLighthouses(network, bob)
		neighbors := slices.DeleteFunc(members[0].ListNeighbors(), func(neighbor *simnet.Router) bool { return slices.Contains(members, neighbor) })
		applyToAll(neighbors, (*simnet.Router).CutPower)
		applyToAll(neighbors, (*simnet.Router).Restart)
		network.Run(3 * timing.LinkQuarantineTime)
		bob.Wake()
		network.WaitUntil(bob.IsRegistered)
		network.Run(timing.SilenceTimeout)
		require.Len(t, call.Misses, 1, "the held call was not shown as missed")
	})
}
