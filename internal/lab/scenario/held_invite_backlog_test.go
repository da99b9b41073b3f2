package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestManyHeldInvitesSurviveARollingRestartWithoutADrain(t *testing.T) {
	knownissue.ExpectFailure(t, "calls were not shown as missed", func(t *testing.T) {
		t.Helper()
		const calleeCount, callsPerCallee = 80, 15
		network := simnet.Start(t, simnet.Config{})
		var callers, callees []*simnet.Phone
		for index := range calleeCount {
			callers = append(callers, network.AddPhone(fmt.Sprint("caller ", index)))
			callees = append(callees, network.AddPhoneInGroup(fmt.Sprint("callee ", index), 1))
		}
		network.Register(slices.Concat(callers, callees)...)
		for _, callee := range callees {
			callee.IgnoresPush = true
			suspendPhone(t, network, callee)
		}
		var calls []*simnet.Call
		for range callsPerCallee {
			for index, caller := range callers {
				calls = append(calls, startCall(t, caller, callees[index], simnet.CallOptions{DescriptionSize: 1000}))
			}
			network.Run(150 * time.Millisecond)
			for _, call := range calls[len(calls)-calleeCount:] {
				require.NoError(t, call.Cancel())
			}
			network.Run(time.Second)
		}
		for _, member := range network.GetGroup(topology.Lighthouse, 1) {
			member.Crash()
			member.Restart()
			network.WaitUntil(network.IsReady)
		}
		for _, callee := range callees {
			callee.Wake()
		}
		network.Run(30 * time.Second)
		lostCount := len(slices.DeleteFunc(calls, func(call *simnet.Call) bool { return len(call.Misses) > 0 }))
		require.Zero(t, lostCount, "%d calls were not shown as missed", lostCount)
	})
}
