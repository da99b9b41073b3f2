package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The emptied group accepts the earlier process's tenure. A handle of the later tenure then looks as if the replica were behind, and
// draws no wire.ReasonGone. The callee of a withheld call cannot send a query.
func TestWithheldCallEndsIfAnEarlierProcessTakesOverAfterALossOfData(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the callee stays connected", func(t *testing.T) {
		network, earlier, callee := startPair(t)
		notices := network.Drop(simnet.To(earlier))
		earlier.Pause()
		caller := earlier.AddProcess()
		caller.LoginWithoutTakeover()
		network.WaitUntil(caller.IsRegistered)
		call := startCall(t, caller, callee, simnet.CallOptions{WithholdCallerID: true})
		network.WaitUntil(call.HasRung)
		require.NoError(t, call.Answer())
		network.WaitUntil(call.IsConnected)
		network.Run(time.Second)
		wipeGroupOf(network, caller)
		earlier.Resume()
		network.Run(time.Second)
		notices.Remove()
		earlier.Login()
		require.True(t, network.RunUntil(caller.IsOffline, timing.BindingRecoveryTime), "the caller is not superseded")
		require.True(t, network.RunUntil(call.HasEnded, timing.BindingRecoveryTime), "the callee stays connected")
	})
}
