package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestCallThatASecondProcessShowsAsMissedDoesNotRingInTheFirst(t *testing.T) {
	for maxDelay, expectedRingCount := range map[time.Duration]int{2500 * time.Millisecond: 1, time.Minute: 0} {
		t.Run(maxDelay.String(), func(t *testing.T) {
			call := replaceProcessDuringInvite(t, maxDelay, false)
			require.Len(t, call.Rings, expectedRingCount)
			require.Len(t, call.Misses, 1-expectedRingCount)
		})
	}
}

// The second process meets no conflict, so it cannot tell that the first one was not killed.
func TestCallThatACurrentProfileCopyShowsAsMissedDoesNotRingInTheOriginal(t *testing.T) {
	knownissue.ExpectFailure(t, "the missed call rang", func(t *testing.T) {
		call := replaceProcessDuringInvite(t, time.Minute, true)
		require.False(t, call.HasRung(), "the missed call rang")
	})
}

// replaceProcessDuringInvite logs in a second process of the callee's device. The invites for the first one arrive once the
// second has shown the call as missed, or maxDelay after its start.
func replaceProcessDuringInvite(t *testing.T, maxDelay time.Duration, hasCurrentVersion bool) *simnet.Call {
	t.Helper()
	network, alice, bob := startSeededPair(t, 0)
	bob.PowerOff()
	oldProcess := bob.AddProcess()
	oldProcess.LoginWithoutTakeover()
	network.Run(time.Minute)
	if hasCurrentVersion {
		bob.SavedVersion = oldProcess.SavedVersion
	}
	held := network.Hold(simnet.To(oldProcess), isInvite)
	network.Drop(simnet.To(oldProcess), isInCall)
	call := startCall(t, alice, bob, simnet.CallOptions{})
	network.Run(1200 * time.Millisecond)
	bob.Reboot()
	network.RunUntil(func() bool { return len(call.Misses) > 0 }, maxDelay)
	held.Release()
	network.Run(2 * timing.FencedMissedCallDelay)
	return call
}
