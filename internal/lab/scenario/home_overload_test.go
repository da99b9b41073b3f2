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
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestOverloadOfOneHomeRefusesNoCallOfTheOther(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][2]member{{globalInside, atHome}, {atHome, globalInside}} {
		overloaded, unaffected := kinds[0], kinds[1]
		t.Run(fmt.Sprint("overload of ", overloaded), func(t *testing.T) {
			t.Parallel()
			const callerCount, dialInterval, roundCount = 300, 500 * time.Millisecond, 10
			network := simnet.Start(t, newHomesConfig())
			var stormCallers, otherCallers []*simnet.Phone
			for range callerCount {
				stormCallers = append(stormCallers, overloaded.register(network, "storm"))
			}
			for range roundCount + 1 {
				otherCallers = append(otherCallers, unaffected.register(network, "other"))
			}
			stormCallee := overloaded.register(network, "callee")
			setSpineDelay := func(delay time.Duration) {
				for _, spine := range network.GetLevel(topology.Spine) {
					if spine.Home.GetRegion() == overloaded.home {
						spine.ReportedQueueDelay = delay
					}
				}
			}
			// The spines themselves refuse nothing at this delay.
			setSpineDelay(timing.InteriorAdmissionTarget + timing.AdmissionTolerance - time.Millisecond)
			defer setSpineDelay(0)

			var stormCalls []*simnet.Call
			for round := range roundCount {
				for index, caller := range stormCallers {
					network.Schedule(time.Duration(index)*dialInterval/callerCount, func() {
						call := caller.Call(stormCallee)
						stormCalls = append(stormCalls, call)
						network.Schedule(dialInterval/2, func() { _ = call.Cancel() }) // It may have been refused.
					})
				}
				call := otherCallers[round].Call(otherCallers[round+1])
				network.Run(dialInterval)
				require.True(t, call.HasRingback(), "%s has the outcome %s %s", call, call.Outcome, call.Reason)
				require.NoError(t, call.Cancel())
				network.WaitUntil(call.HasEnded)
			}
			admitted := slices.DeleteFunc(slices.Clone(stormCalls), func(call *simnet.Call) bool { return call.Reason == phone.ReasonOverload })
			firstRefused := slices.IndexFunc(stormCalls, func(call *simnet.Call) bool { return call.Reason == phone.ReasonOverload })
			require.Less(t, firstRefused, 3*callerCount, "the refusals start after the third round")
			require.Less(t, len(admitted), len(stormCalls)*3/4, "nothing below the spines has refused")
		})
	}
}
