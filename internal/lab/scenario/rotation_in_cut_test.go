package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func startUpdatingHomes(t *testing.T) *simnet.Network {
	t.Helper()
	config := newHomesConfig()
	config.DistributesUpdates = true
	return startHomes(t, config)
}

// rotateAllKeysInCore returns once the core has retired the earlier keys.
func rotateAllKeysInCore(network *simnet.Network) {
	isReplaced := map[[2]int]bool{}
	for _, router := range network.Routers {
		if key := [2]int{int(router.Level), int(router.Group)}; router.Level != topology.Portal && !isReplaced[key] {
			isReplaced[key] = true
			network.ReplaceGroupKey(router.Level, router.Group)
		}
	}
	network.GetLeader(1).Submit()
	network.Run(timing.KeyRetirementDelay + 20*time.Second)
}

func TestHangupInACutArrivesAfterARotationInTheCore(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]member{{atHome, globalOutside}, {globalOutside, atHome}, {atHome, globalInside}, {globalInside, globalOutside}} {
		for _, isWithheld := range []bool{false, true} {
			for _, side := range []phone.Side{phone.SideCaller, phone.SideCallee} {
				t.Run(fmt.Sprintf("%s, withheld %t, side %v", pair, isWithheld, side), func(t *testing.T) {
					t.Parallel()
					network := startUpdatingHomes(t)
					caller, callee := pair[0].register(network, "caller"), pair[1].register(network, "callee")
					call := startCall(t, caller, callee, simnet.CallOptions{WithholdCallerID: isWithheld})
					requireConnection(t, network, call)
					cut := network.CutRegion(homeRegion)
					network.Schedule(20*time.Second, func() { require.NoError(t, call.Hangup(side)) })
					rotateAllKeysInCore(network)
					cut.Repair()
					require.True(t, network.RunUntil(call.HasEnded, timing.HangupTimeout), "the peer stays connected")
				})
			}
		}
	}
}

func TestGlobalMembersRingSoonAfterACutInWhichTheCoreHasRotatedItsKeys(t *testing.T) {
	t.Parallel()
	for _, region := range []topology.GroupID{homeRegion, plainRegion} {
		t.Run(fmt.Sprint("region ", region), func(t *testing.T) {
			t.Parallel()
			network := startUpdatingHomes(t)
			var callers, callees []*simnet.Phone
			for range 8 {
				callers, callees = append(callers, member{0, otherHomeRegion}.register(network, "caller")), append(callees, member{0, region}.register(network, "callee"))
			}
			cut := network.CutRegion(region)
			rotateAllKeysInCore(network)
			cut.Repair()
			network.WaitUntil(callees[0].GetPortals()[0].IsReady)
			network.Run(2 * timing.NoticePeriod)
			var calls []*simnet.Call
			for index, callee := range callees {
				calls = append(calls, callers[index].Call(callee))
			}
			network.Run(2 * time.Second)
			for _, call := range calls {
				require.True(t, call.HasRung(), "%s has not rung", call)
			}
		})
	}
}
