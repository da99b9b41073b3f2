package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestAttemptReachesItsCalleeWhileTheCallersSlotIsNotServed(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the attempt has neither rung nor been reported", func(t *testing.T) {
		network, caller, callee := startPairInOneGroup(t)
		interruptMove(t, network, caller, 8*time.Second)
		require.False(t, network.GetLeader(callee.Identity.Group).GetReplica().HasMoved(&callee.Identity.ID))
		call := startCall(t, caller, callee, simnet.CallOptions{Timeout: 4 * time.Second})
		network.Run(time.Minute)
		require.True(t, call.HasRung() || call.IsReported(), "the attempt has neither rung nor been reported")
	})
}
