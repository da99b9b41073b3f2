package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// answerDuringLongLoss returns at the end of a loss of all responses that has outlasted timing.GoneNoticePeriod.
func answerDuringLongLoss(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	network, alice, bob = startPair(t)
	rule := network.Drop(simnet.IsResponseTo(alice))
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 4 * time.Second})
	network.Run(time.Second)
	require.NoError(t, call.Answer())
	network.Run(timing.GoneNoticePeriod + time.Minute)
	rule.Remove()
	return network, alice, bob
}

func TestAnsweredCallEndsAfterALongLossOfAllItsResponses(t *testing.T) {
	t.Parallel()
	network, _, bob := answerDuringLongLoss(t)
	require.True(t, network.RunUntil(bob.IsIdle, 3*time.Minute), "the answered call has not ended")
}

func TestAnsweredCallEndsAfterItsCallerHasForgottenTheAttempt(t *testing.T) {
	t.Parallel()
	network, alice, bob := answerDuringLongLoss(t)
	alice.Reboot()
	network.Register(alice)
	require.True(t, network.RunUntil(bob.IsIdle, 3*time.Minute), "the answered call has not ended")
}

func TestConnectedCallSurvivesALongLossOfItsAcknowledgment(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 4 * time.Second})
	network.Run(time.Second)
	rule := network.Drop(simnet.SentBy(alice), simnet.AtHop(simnet.PortalToRelay), simnet.OfClass(wire.ClassInCall))
	require.NoError(t, call.Answer())
	network.Run(timing.GoneNoticePeriod + time.Minute)
	rule.Remove()
	network.Run(3 * time.Minute)
	require.False(t, alice.IsIdle() || bob.IsIdle(), "the connected call has ended")
}
