package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The only transmission waits at the caller's paused group and then at the callee's, and uses up most of timing.CoreLifetime.
func TestInviteThatArrivesJustBeforeItsDeadlineIsShownAfterTheWake(t *testing.T) {
	for _, secondPause := range []time.Duration{1500 * time.Millisecond, 1900 * time.Millisecond, 2100 * time.Millisecond} {
		t.Run(fmt.Sprint(secondPause), func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{})
			alice, bob := network.AddPhoneInGroup("alice", 1), network.AddPhoneInGroup("bob", 2)
			network.Register(alice, bob)
			suspendPhone(t, network, bob)
			network.Run(10 * time.Second)
			bob.IgnoresPush = true

			callerGroup, calleeGroup := network.GetGroup(topology.Lighthouse, 1), network.GetGroup(topology.Lighthouse, 2)
			applyToAll(callerGroup, (*simnet.Router).Pause)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 100 * time.Millisecond})
			network.Run(2200 * time.Millisecond)
			applyToAll(calleeGroup, (*simnet.Router).Pause)
			applyToAll(callerGroup, (*simnet.Router).Resume)
			network.Run(secondPause)
			applyToAll(calleeGroup, (*simnet.Router).Resume)
			network.Run(10 * time.Second)
			require.Equal(t, 1, bob.PushCount)

			bob.Wake()
			network.WaitUntil(bob.IsRegistered)
			require.NoError(t, bob.StartSuspension())
			network.Run(10 * time.Second)
			require.Empty(t, call.Rings)
			require.Len(t, call.Misses, 1)
			require.True(t, bob.IsSuspended())
		})
	}
}
