package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// callAndLoseAccess returns the attempt of a waking caller whose access link fails for gap, just after its first packet has arrived.
func callAndLoseAccess(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone, gap time.Duration, options simnet.CallOptions) *simnet.Call {
	t.Helper()
	requests := network.Copy(simnet.SentBy(caller), simnet.AtHop(simnet.PortalToRelay), isRegistration)
	caller.WakeToCall()
	call := startCall(t, caller, callee, options)
	network.WaitUntil(requests.HasMatched)
	requests.Remove()
	network.Schedule(gap, network.Isolate(caller).Heal)
	return call
}

func TestAttemptThatWasReportedDuringItsCallersOutageNeverRings(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{30 * time.Second, 95 * time.Second, 110 * time.Second} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			t.Parallel()
			network, caller, callee := startSleepingWideAreaPair(t)
			call := callAndLoseAccess(t, network, caller, callee, gap, simnet.CallOptions{Timeout: timing.MaxAttempt})
			network.WaitUntil(call.IsReported, hasEmptyInbox(network, callee))
			reportTime := network.GetTime()
			suspendPhone(t, network, callee)
			network.WaitUntil(call.HasOutcome)
			require.Less(t, call.OutcomeTime-reportTime, timing.InboxIDRetention-timing.MaxFrameLifetime, "a transmission can outlast its call ID")
			network.Run(time.Minute)
			require.False(t, call.HasRung())
			require.Equal(t, []string{"missed"}, getReportStates(call))
		})
	}
}
