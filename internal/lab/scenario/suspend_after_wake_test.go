package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

// An attempt causes one push, so it must ring before the phone that it has woken suspends again.
func TestSuspensionRightAfterAWakeDoesNotLoseTheAttempt(t *testing.T) {
	t.Parallel()
	for _, inviteDelay := range []time.Duration{5 * time.Millisecond, 100 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(inviteDelay.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			suspendPhone(t, network, bob)
			network.Delay(inviteDelay, simnet.AtHop(simnet.LighthouseToSpine), isInvite)
			call := alice.Call(bob)
			network.WaitUntil(bob.IsRegistered)
			require.Empty(t, call.Rings)

			require.NoError(t, bob.StartSuspension())
			require.True(t, network.RunUntil(call.HasRingback, ringTarget))
		})
	}
}
