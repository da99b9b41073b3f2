package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The packets of one batch arrive together, as on a fast link.
func TestFirstWakeOnAThinLinkWithBatchesLeavesNoAttachment(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSixPortalPair(t, 100*time.Millisecond, 0)
	suspendPhone(t, network, bob)
	bob.BitRate, bob.BatchInterval = 12_000, 400*time.Millisecond
	network.Run(traceLifetime)
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 700, Timeout: time.Minute})
	require.True(t, network.RunUntil(call.HasRung, 5*time.Second), "the call is late")
	require.NoError(t, call.Cancel())
	network.Run(traceLifetime)
	requireOnlyUsedAttachments(t, network, bob)
}

// The wake defers its proofs until it has ended its predecessors, so its attachments expire in the gap.
func TestCallRingsPromptlyAfterAGapThatFollowsTheWakeOfAKilledPhone(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call is late", func(t *testing.T) {
		network, alice, bob := startSixPortalPair(t, 800*time.Millisecond, 0)
		suspendPhone(t, network, bob)
		bob.Wake()
		network.Run(2 * traceLifetime)
		bob.Wake() // It kills the running process.
		network.Run(3 * time.Second)
		uplinkGap, downlinkGap := network.Drop(simnet.From(bob)), network.Drop(simnet.To(bob))
		network.Run(7 * time.Second)
		uplinkGap.Remove()
		downlinkGap.Remove()
		require.True(t, network.RunUntil(alice.Call(bob).HasRung, 2*time.Second), "the call is late")
	})
}
