package scenario

import (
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

// ringForRefusedCaller returns an attempt that rings although its caller has had only refusals. That caller has suspended, and its only CANCEL was shed.
func ringForRefusedCaller(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone, isWithheld bool) *simnet.Call {
	t.Helper()
	network.Run(time.Minute)
	var invite wire.Up
	network.Copy(simnet.SentBy(caller), simnet.AtHop(simnet.PortalToRelay), isInvite, func(message *simnet.Message) bool {
		require.True(t, invite.Parse(message.Data, topology.Portal))
		return false
	})
	refusals := network.Copy(simnet.AtHop(simnet.RelayToPortal), simnet.IsSignaling, func(message *simnet.Message) bool {
		if message.To.Group == caller.Region {
			refusal := wire.Refusal{Reason: wire.ReasonOverload, Tag: invite.Tag}
			var down wire.Down
			require.True(t, down.Parse(message.Data, topology.Portal))
			down.Flags, down.Payload = wire.FlagRefusal, refusal.Append(nil)
			message.Data = down.Append(nil, topology.Portal)
		}
		return false
	})
	require.NotEqual(t, caller.Region, callee.Region)
	call := startCall(t, caller, callee, simnet.CallOptions{Timeout: 20 * time.Second, WithholdCallerID: isWithheld})
	network.WaitUntil(call.HasRung, call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonOverload)
	cancels := network.Drop(simnet.SentBy(caller), simnet.AtHop(simnet.PortalToRelay), isInvite)
	network.Run(2 * timing.RedeliveryWindow) // A registration would deliver the callee's RINGING again.
	refusals.Remove()
	suspendPhone(t, network, caller)
	cancels.Remove()
	return call
}

// suspendAfterEachWake makes p suspend as soon as a wake is acknowledged, as an application does whose push brings no call.
func suspendAfterEachWake(network *simnet.Network, p *simnet.Phone) {
	p.HandleEvent = func(event *simnet.Event) {
		if event.Kind == phone.EventRegistered {
			network.Schedule(0, func() { _ = p.StartSuspension() })
		}
	}
}

func TestAnsweredCallEndsAfterItsRefusedCallerHasSuspended(t *testing.T) {
	t.Parallel()
	for name, caller := range map[string]struct {
		isWithheld, defersRinging, ignoresWithheld bool
		pushLossCount                              int
	}{
		"ordinary": {}, "withheld": {isWithheld: true}, "defers ringing": {defersRinging: true}, "loses a push": {pushLossCount: 1},
		"ignores withheld calls": {ignoresWithheld: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, bob, alice := startSubscribedPair(t)
			if alice.DeferRinging = caller.defersRinging; caller.defersRinging {
				alice.Reboot()
			}
			alice.ScreenCaller = func(peer phone.Caller) phone.Screening {
				if caller.ignoresWithheld && peer.Withheld {
					return phone.ScreeningIgnore
				}
				return phone.ScreeningRing
			}
			call := ringForRefusedCaller(t, network, alice, bob, caller.isWithheld)
			alice.PushLossCount = caller.pushLossCount
			suspendAfterEachWake(network, alice)
			require.NoError(t, call.Answer())
			require.True(t, network.RunUntil(call.HasEnded, timing.HangupTimeout), "the answered call has not ended")
		})
	}
}
