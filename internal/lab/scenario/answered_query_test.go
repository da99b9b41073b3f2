package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// The checker must expect these pushes, although the call never connects and its caller has no record.
func TestAnsweredCalleePushesACallerThatHasLostPower(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	call := bob.Call(alice)
	network.WaitUntil(call.HasRung)
	bob.PowerOff()
	bob.IgnoresPush = true
	require.NoError(t, call.Answer())
	network.Run(timing.SilenceTimeout)
	require.Zero(t, bob.PushCount)
	network.Run(2 * timing.SilentProbeInterval)
	require.Equal(t, 1, bob.PushCount)
	network.Run(2*timing.SilentProbeInterval + 5*time.Second)
	require.Equal(t, 2, bob.PushCount)
	require.Zero(t, network.CountRecords(bob.Identity))
	bob.Reboot()
	require.True(t, network.RunUntil(call.HasEnded, timing.CallProbeInterval+2*timing.SilentProbeInterval), "the callee stays in the call")
}
