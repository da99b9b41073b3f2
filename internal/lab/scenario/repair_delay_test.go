package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The peer of a hang-up is busy for all callers until that arrives.
func TestPeerOfAHangupDuringACutRingsSoonAfterTheRepair(t *testing.T) {
	t.Parallel()
	for _, kind := range []member{atHome, globalInside} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			t.Parallel()
			network := startHomes(t, newHomesConfig())
			var endedCalls, newCalls []*simnet.Call
			var nextPairs [][2]*simnet.Phone
			for index := range 12 {
				caller, callee := kind.register(network, "caller"), globalOutside.register(network, "callee")
				endedCalls = append(endedCalls, network.Connect(caller, callee))
				if index%2 == 0 {
					caller = globalOutside.register(network, "third")
				}
				nextPairs = append(nextPairs, [2]*simnet.Phone{caller, callee})
			}
			cut := network.CutRegion(homeRegion)
			network.Run(5 * time.Second)
			for _, call := range endedCalls {
				require.NoError(t, call.Hangup(phone.SideCaller))
			}
			network.Run(time.Minute)
			cut.Repair()
			network.Run(timing.RepairDetectionTime + timing.NoticePeriod)
			for index, pair := range nextPairs {
				require.Equal(t, phone.ReasonPeerHangup, endedCalls[index].EndReasons[phone.SideCallee])
				newCalls = append(newCalls, pair[0].Call(pair[1]))
			}
			network.Run(ringTarget)
			for _, call := range newCalls {
				require.True(t, call.HasRingback(), "%s", call)
			}
		})
	}
}

// startDelayedCancels returns phones that have cancelled their attempts in a cut, just after the notice of its repair.
func startDelayedCancels(t *testing.T) (network *simnet.Network, callers []*simnet.Phone) {
	t.Helper()
	network = startHomes(t, newHomesConfig())
	callee := globalOutside.register(network, "callee")
	for range 16 {
		callers = append(callers, atHome.register(network, "caller"))
	}
	cut := network.CutRegion(homeRegion)
	for _, caller := range callers {
		require.NoError(t, caller.Call(callee).Cancel())
	}
	network.Run(time.Minute)
	cut.Repair()
	network.Run(timing.RepairDetectionTime + timing.NoticePeriod)
	return network, callers
}

func TestCancelsOfUnansweredAttemptsAreSpreadAfterARepair(t *testing.T) {
	t.Parallel()
	network, callers := startDelayedCancels(t)
	isTransmitting := func(p *simnet.Phone) bool { return !p.IsIdle() }
	network.Run(5 * time.Second)
	require.True(t, slices.ContainsFunc(callers, isTransmitting), "the CANCELs have left together")
	require.True(t, network.RunUntil(func() bool { return !slices.ContainsFunc(callers, isTransmitting) }, timing.RepairSpread))
}

func TestLogoutDoesNotWaitForACancelThatARepairDelays(t *testing.T) {
	t.Parallel()
	network, callers := startDelayedCancels(t)
	for _, caller := range callers {
		require.NoError(t, caller.Logout())
	}
	network.Run(timing.SuspendCloseTimeout + 2*time.Second)
	for _, caller := range callers {
		require.True(t, caller.IsOffline(), "%s", caller)
	}
}

func TestPhoneWithoutASubscriptionDoesNotDelayItsLoginAfterARepair(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	var phones []*simnet.Phone
	for range 12 {
		phones = append(phones, globalInside.register(network, "phone"))
	}
	cut := network.CutRegion(homeRegion)
	for _, p := range phones {
		p.Roam(homeRegion)
		p.LoginWithoutTakeover()
	}
	network.Run(time.Minute)
	cut.Repair()
	require.True(t, network.RunUntil(func() bool { return areAllRegistered(phones) }, timing.RepairDetectionTime+timing.NoticePeriod+ringTarget))
}
