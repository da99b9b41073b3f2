package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// The invites of the first process arrive once the second has rung or reported the call, or maxDelay after its start.
func TestTwoProcessesOfADeviceRingOnce(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, maxDelay := range []time.Duration{0, 2500 * time.Millisecond, time.Minute} {
		for _, hasCurrentVersion := range []bool{false, true} {
			runCase(fmt.Sprint(maxDelay, ", current version ", hasCurrentVersion), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				bob.PowerOff()
				oldProcess := bob.AddProcess()
				oldProcess.LoginWithoutTakeover()
				network.Run(time.Minute)
				if hasCurrentVersion {
					bob.SavedVersion = oldProcess.SavedVersion
				}
				held := network.Hold(simnet.To(oldProcess), isInvite)
				network.Drop(simnet.To(oldProcess), isInCall, func(message *simnet.Message) bool { return !simnet.IsGrant(message) })
				call := alice.Call(bob)
				network.Run(1200 * time.Millisecond)
				bob.Reboot()
				network.RunUntil(func() bool { return call.HasRung() || call.IsReported() }, maxDelay)
				held.Release()
				network.Run(time.Minute)
				require.Len(t, call.Rings, 1)
				require.NotContains(t, getReportStates(call), "missed")
			})
		}
	}
}

func TestProcessThatIsCutOffDoesNotReportTheCallOfItsSuccessor(t *testing.T) {
	t.Parallel()
	network, bob, call, _ := startCallerQuery(t, phone.MaxDescriptionSize, 0)
	network.Isolate(bob)
	second := bob.AddProcess()
	second.SavedVersion = bob.SavedVersion
	second.LoginWithoutTakeover()
	network.Run(3 * time.Minute)
	require.Equal(t, []*simnet.Phone{second}, call.Misses)
}

func TestOnlyProcessThatIsCutOffAndKilledReportsItsCall(t *testing.T) {
	t.Parallel()
	network, bob, call, _ := startCallerQuery(t, phone.MaxDescriptionSize, 0)
	network.Isolate(bob)
	network.Run(3 * time.Minute)
	bob.PowerOff()
	network.Heal()
	bob.Wake()
	requireMissedOnce(t, network, call)
}
