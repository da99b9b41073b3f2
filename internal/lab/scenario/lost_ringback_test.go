package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestRejectionOfARingingCallReplacesItsLostRingback(t *testing.T) {
	t.Parallel()
	for name, reject := range map[string]func(*simnet.Call) error{"declined": (*simnet.Call).Reject, "busy": (*simnet.Call).RejectBusy} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := advanceTo(t, network, alice, bob, stageInviting)
			require.NoError(t, reject(call))
			network.WaitUntil(call.HasEnded)
			require.True(t, call.HasRingback())
		})
	}
}
