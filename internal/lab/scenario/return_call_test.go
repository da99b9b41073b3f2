package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestCallBackToAPhoneInItsOwnRingbackIsReported(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	ignored := advanceTo(t, network, bob, alice, stageRinging)
	require.NoError(t, ignored.Ignore())
	network.Run(2 * time.Second)
	callBack := startCall(t, alice, bob, simnet.CallOptions{Timeout: 10 * time.Second})
	network.WaitUntil(callBack.HasOutcome)
	require.True(t, network.RunUntil(callBack.IsReported, ringTarget))
}
