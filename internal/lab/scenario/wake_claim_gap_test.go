package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The attempt of a caller on a slow link is not live just before each refresh. A fetch in that interval must not make the
// callee release a record that its wake has claimed, and whose delivery was lost.
func TestWakeRingsForASlowCallerAfterALostDelivery(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for wakeDelay := 4 * time.Second; wakeDelay < 11*time.Second; wakeDelay += 100 * time.Millisecond {
		runCase(wakeDelay.String(), func(t *testing.T) {
			t.Parallel()
			network, _, bob := startSubscribedPair(t)
			caller := network.AddPhone("carol")
			caller.ExtraDelay, bob.ExtraDelay, bob.IgnoresPush = timing.SlowRoundTrip*3/4, 200*time.Millisecond, true
			network.Register(caller)
			suspendPhone(t, network, bob)
			network.Run(timing.MaxFrameLifetime)
			call := startCall(t, caller, bob, simnet.CallOptions{Timeout: timing.MaxAttempt})
			network.Run(wakeDelay)
			network.Schedule(1500*time.Millisecond, network.Drop(simnet.AtHop(simnet.LighthouseToSpine), carriesInvite).Remove)
			bob.Wake()
			network.WaitUntil(func() bool { return call.HasRung() || call.IsReported() })
			require.Empty(t, call.Reports)
		})
	}
}
