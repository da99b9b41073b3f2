package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestCallThatASecondProcessShowsAsMissedDoesNotRingInTheFirst(t *testing.T) {
	knownissue.ExpectFailure(t, "the missed call rang", func(t *testing.T) {
		network, alice, bob := startSeededPair(t, 0)
		bob.PowerOff()
		oldProcess := bob.AddProcess()
		oldProcess.LoginWithoutTakeover()
		network.Run(time.Minute)
		held := network.Hold(simnet.To(oldProcess), isInvite)
		network.Drop(simnet.To(oldProcess), isInCall)
		call := startCall(t, alice, bob, simnet.CallOptions{})
		network.Run(1200 * time.Millisecond)
		bob.Reboot()
		network.WaitUntil(func() bool { return len(call.Misses) > 0 })
		held.Release()
		network.Run(time.Second)
		require.False(t, call.HasRung(), "the missed call rang")
	})
}
