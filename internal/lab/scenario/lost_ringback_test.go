package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestRejectionOfARingingCallReplacesItsLostRingback(t *testing.T) {
	for _, reject := range []func(*simnet.Call) error{(*simnet.Call).Reject, (*simnet.Call).RejectBusy} {
		network, alice, bob := startPair(t)
		call := advanceTo(t, network, alice, bob, stageInviting)
		require.NoError(t, reject(call))
		network.WaitUntil(call.HasEnded)
		require.True(t, call.HasRingback())
	}
}
