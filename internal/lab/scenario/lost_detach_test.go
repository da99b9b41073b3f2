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

// wakeByCancelledCall returns a phone with roundTrip that a call has woken. Its caller has just cancelled that call.
func wakeByCancelledCall(t *testing.T, roundTrip time.Duration) (network *simnet.Network, bob *simnet.Phone) {
	network, alice, bob := startSixPortalPair(t, roundTrip, 0)
	suspendPhone(t, network, bob)
	network.Run(traceLifetime)
	call := alice.Call(bob)
	network.WaitUntil(bob.IsPowered)
	require.NoError(t, call.Cancel())
	return network, bob
}

// requireNoAttachmentAfterCall suspends a phone that a cancelled call has woken, and drops the first lossCount detaches to each portal. The call's
// end precedes the check by traceLifetime.
func requireNoAttachmentAfterCall(t *testing.T, roundTrip, suspensionDelay time.Duration, lossCount int) {
	network, bob := wakeByCancelledCall(t, roundTrip)
	checkTime := network.GetTime() + traceLifetime
	network.WaitUntil(bob.IsRegistered)
	network.Run(suspensionDelay)
	var losses []*simnet.Rule
	for _, portal := range bob.GetPortals() {
		losses = append(losses, network.Drop(simnet.From(bob), simnet.To(portal), hasSizeOfDetach).Limit(lossCount))
	}
	suspendPhone(t, network, bob)
	require.Less(t, network.GetTime(), checkTime)
	network.Run(checkTime - network.GetTime())
	for _, loss := range losses {
		require.True(t, loss.HasMatched())
	}
	for _, portal := range network.GetLevel(topology.Portal) {
		_, registeredCount := portal.CountAttachments(bob) // TestWakeLeavesNoAbandonedAttachment covers the others.
		require.Zero(t, registeredCount, "a portal shows the callee")
	}
}

func TestLostDetachDoesNotProlongTheTraceOfACall(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, test := range []struct {
		roundTrip, suspensionDelay time.Duration
		lossCount                  int
	}{
		{60 * time.Millisecond, timing.RenewalTimeout, 3},
		{600 * time.Millisecond, 0, 2},
		{1200 * time.Millisecond, 0, 1},
		{1200 * time.Millisecond, 0, 2},
	} {
		runCase(fmt.Sprintf("round trip %s, %d lost", test.roundTrip, test.lossCount), func(t *testing.T) {
			t.Parallel()
			requireNoAttachmentAfterCall(t, test.roundTrip, test.suspensionDelay, test.lossCount)
		})
	}
}

func TestLossOfAllDetachesOnASlowLinkDoesNotProlongTheTraceOfACall(t *testing.T) {
	t.Parallel()
	requireNoAttachmentAfterCall(t, 1200*time.Millisecond, 0, 3)
	requireNoAttachmentAfterCall(t, 600*time.Millisecond, 0, 3)
}
