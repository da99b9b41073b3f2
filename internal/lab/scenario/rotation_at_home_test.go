package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A global group drops an invite that is sealed for a retired key, and cannot tell the caller.
func TestMembersAtHomeRingOthersSoonAfterACutInWhichTheCoreHasRotatedItsKeys(t *testing.T) {
	t.Parallel()
	network := startUpdatingHomes(t)
	var callers, callees []*simnet.Phone
	for range 16 {
		callers, callees = append(callers, atHome.register(network, "caller")), append(callees, globalOutside.register(network, "callee"))
	}
	cut := network.CutRegion(homeRegion)
	rotateAllKeysInCore(network)
	cut.Repair()
	network.Run(timing.RepairDetectionTime + timing.NoticePeriod)
	var calls []*simnet.Call
	for index, callee := range callees {
		calls = append(calls, callers[index].Call(callee))
	}
	network.Run(2 * time.Second)
	for _, call := range calls {
		require.True(t, call.HasRung(), "%s has not rung", call)
	}
}
