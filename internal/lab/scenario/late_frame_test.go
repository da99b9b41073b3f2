package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestDeferredRingOfASlowInviteCausesOnePush(t *testing.T) {
	network, bob, call := startHeldAttempt(t, 9000)
	network.Schedule(6*time.Second, network.Drop(simnet.SentBy(call.Caller), isInvite).Remove)
	bob.DeferRinging = true
	bob.PowerOff()
	bob.Wake()
	network.Run(timing.InviteHoldTime)
	require.True(t, call.HasRung())
	require.False(t, call.HasRingback())
	require.Equal(t, 1, bob.PushCount)
}

func TestLateWakeForADeadCallerSendsNoLateFrame(t *testing.T) {
	knownissue.ExpectFailure(t, "the callee sent a frame more than 10 s after its wake", func(t *testing.T) {
		t.Helper()
		network, bob, call := startHeldAttempt(t, 64)
		call.Caller.PowerOff()
		network.Run(10 * time.Second)
		bob.Wake()
		network.Run(10 * time.Second)
		frames := network.Copy(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay))
		network.Run(timing.DeferredHoldTime)
		require.Len(t, call.Misses, 1)
		require.Equal(t, 1, bob.PushCount)
		require.False(t, frames.HasMatched(), "the callee sent a frame more than 10 s after its wake")
	})
}
