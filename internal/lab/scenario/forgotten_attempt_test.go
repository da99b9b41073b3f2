package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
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

// The invite rings although its caller gets only refusals. That caller suspends, and its only CANCEL is shed.
func TestAnsweredCallEndsAfterItsRefusedCallerHasSuspended(t *testing.T) {
	t.Parallel()
	for _, isWithheld := range []bool{false, true} {
		t.Run(fmt.Sprint("withheld ", isWithheld), func(t *testing.T) {
			t.Parallel()
			network, bob, alice := startSubscribedPair(t)
			network.Run(time.Minute)
			var invite wire.Up
			network.Copy(simnet.SentBy(alice), simnet.AtHop(simnet.PortalToRelay), isInvite, func(message *simnet.Message) bool {
				require.True(t, invite.Parse(message.Data, topology.Portal))
				return false
			})
			refusals := network.Copy(simnet.AtHop(simnet.RelayToPortal), simnet.IsSignaling, func(message *simnet.Message) bool {
				if message.To.Group == alice.Region {
					refusal := wire.Refusal{Reason: wire.ReasonOverload, Tag: invite.Tag}
					var down wire.Down
					require.True(t, down.Parse(message.Data, topology.Portal))
					down.Flags, down.Payload = wire.FlagRefusal, refusal.Append(nil)
					message.Data = down.Append(nil, topology.Portal)
				}
				return false
			})
			require.NotEqual(t, alice.Region, bob.Region)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 20 * time.Second, WithholdCallerID: isWithheld})
			network.WaitUntil(call.HasRung, call.HasOutcome)
			requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonOverload)
			cancels := network.Drop(simnet.From(alice), isInvite)
			network.Run(time.Second)
			refusals.Remove()
			suspendPhone(t, network, alice)
			cancels.Remove()
			require.NoError(t, call.Answer())
			require.True(t, network.RunUntil(call.HasEnded, timing.HangupTimeout), "the answered call has not ended")
		})
	}
}
