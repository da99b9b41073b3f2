package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func isInitiation(message *simnet.Message) bool {
	var packet access.Packet
	return message.From.Level == simnet.PhoneLevel && packet.Parse(message.Data) && packet.Kind == access.PacketInitiation
}

func hasEarlyFrame(message *simnet.Message) bool {
	return isInitiation(message) && message.Class == wire.ClassRegister
}

func isHandshakeResponse(message *simnet.Message) bool {
	var packet access.Packet
	return message.To.Level == simnet.PhoneLevel && packet.Parse(message.Data) && packet.Kind == access.PacketResponse
}

// startSleepingWideAreaPair is startWideAreaPair with a suspended caller.
func startSleepingWideAreaPair(t *testing.T) (network *simnet.Network, caller, callee *simnet.Phone) {
	t.Helper()
	network, caller, callee = startWideAreaPair(t)
	suspendPhone(t, network, caller)
	network.Run(10 * time.Second)
	return network, caller, callee
}

func wakeAndCall(caller, callee *simnet.Phone) *simnet.Call {
	caller.WakeToCall()
	return caller.Call(callee)
}

// measureRingback returns the time from the start of call to its ringback, less the delay of the push.
func measureRingback(network *simnet.Network, call *simnet.Call, callee *simnet.Phone) time.Duration {
	network.WaitUntil(call.HasRingback)
	return network.GetTime() - call.StartTime - callee.PushDelay
}

// replayAsFresh sends the messages of rule again, to portals whose wall clocks are as wrong as it takes for them to accept that.
func replayAsFresh(network *simnet.Network, rule *simnet.Rule) {
	for _, portal := range network.GetLevel(topology.Portal) {
		portal.WallClockOffset = rule.Messages[0].Time - network.GetTime()
	}
	rule.Release()
	network.Run(time.Second)
	for _, portal := range network.GetLevel(topology.Portal) {
		portal.WallClockOffset = 0
	}
}

func copyForwardedRequests(network *simnet.Network) *simnet.Rule {
	return network.Copy(simnet.AtHop(simnet.PortalToRelay), simnet.OfClass(wire.ClassRegister))
}

func getBindingVersion(network *simnet.Network, p *simnet.Phone) uint64 {
	binding, _ := network.GetLeader(p.Identity.Group).GetReplica().Lookup(&p.Identity.ID)
	return binding.Version
}

func TestCallersFirstPacketAloneCausesThePushAndNoRing(t *testing.T) {
	t.Parallel()
	for _, descriptionSize := range []int{48, 600, 6000} {
		t.Run(fmt.Sprint(descriptionSize), func(t *testing.T) {
			t.Parallel()
			network, caller, callee := startSleepingWideAreaPair(t)
			caller.WakeToCall()
			call := startCall(t, caller, callee, simnet.CallOptions{DescriptionSize: descriptionSize})
			caller.PowerOff()
			requireMissedOnce(t, network, call)
			require.Equal(t, 1, callee.PushCount)
			require.Zero(t, callee.ClaimCount)
		})
	}
}

func TestCallBetweenSleepingPhonesTakesFiveLegsAndTwoRequests(t *testing.T) {
	t.Parallel()
	for name, usesWebSocket := range map[string]bool{"UDP": false, "WebSocket": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, caller, callee := startSleepingWideAreaPair(t)
			caller.UsesWebSocket, callee.UsesWebSocket = usesWebSocket, usesWebSocket
			requests := network.Copy(simnet.AtHop(simnet.RelayToSpine), simnet.OfClass(wire.ClassRegister), func(message *simnet.Message) bool {
				var up wire.Up
				return up.Parse(message.Data, topology.Relay) && up.Priority != wire.PriorityBackground // A binding refresh has a random phase.
			})
			require.Less(t, measureRingback(network, wakeAndCall(caller, callee), callee), 1200*time.Millisecond)
			network.Run(10 * time.Second)
			require.Len(t, requests.Messages, 2)
			require.Equal(t, 1, callee.PushCount)
		})
	}
}

func TestKilledCallerAlsoSendsItsInviteInTheFirstPacket(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	caller.Wake()
	network.WaitUntil(caller.IsRegistered)
	network.Run(10 * time.Second)
	caller.PowerOff()
	require.Less(t, measureRingback(network, wakeAndCall(caller, callee), callee), 1200*time.Millisecond)
}

func TestPortalForwardsNoReplayOfAFirstPacket(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	initiations := network.Copy(hasEarlyFrame)
	call := wakeAndCall(caller, callee)
	network.WaitUntil(call.HasRingback)
	require.Len(t, initiations.Messages, 4)
	requests := copyForwardedRequests(network)
	initiations.Release() // The portals have the attachments.
	require.NoError(t, call.Cancel())
	network.Run(2 * timing.InitiationWindow)
	suspendPhone(t, network, caller)
	suspendPhone(t, network, callee)
	network.Run(time.Second)
	initiations.Release() // The timestamps are stale.
	network.Run(time.Second)
	require.Empty(t, requests.Messages)
}

// No promise but unlinkability may depend on a wall clock.
func TestReplayThatAPortalForwardsCausesNoRingPushOrNewBinding(t *testing.T) {
	t.Parallel()
	for name, wakesAgain := range map[string]bool{"the request is the current one": false, "it is superseded": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, caller, callee := startSleepingWideAreaPair(t)
			initiations := network.Copy(hasEarlyFrame).Limit(4)
			call := wakeAndCall(caller, callee)
			network.WaitUntil(call.HasRingback)
			require.NoError(t, call.Cancel())
			network.Run(5 * time.Second)
			for _, p := range []*simnet.Phone{caller, callee} {
				suspendPhone(t, network, p)
				if wakesAgain {
					p.Wake()
					network.WaitUntil(p.IsRegistered)
					suspendPhone(t, network, p)
				}
			}
			network.Run(5 * time.Minute) // The lighthouses forget the call ID.
			require.Zero(t, network.CountRecords(callee.Identity))
			callerVersion, calleeVersion := getBindingVersion(network, caller), getBindingVersion(network, callee)

			requests := copyForwardedRequests(network)
			replayAsFresh(network, initiations)
			network.Run(20 * time.Second)
			require.Len(t, requests.Messages, 4)
			require.Equal(t, callerVersion, getBindingVersion(network, caller))
			require.Equal(t, calleeVersion, getBindingVersion(network, callee))
			require.Equal(t, 1, callee.PushCount)
			require.Zero(t, network.CountRecords(callee.Identity))
			require.Less(t, measureRingback(network, wakeAndCall(caller, callee), callee), ringTarget)
			require.Len(t, call.Rings, 1)
		})
	}
}

func TestDelayedFirstPacketOfACallerNeverRings(t *testing.T) {
	t.Parallel()
	for name, isAwake := range map[string]bool{"suspended callee": false, "awake callee": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, caller, callee := startSleepingWideAreaPair(t)
			if isAwake {
				callee.Wake()
			}
			initiation := network.Hold(hasEarlyFrame, simnet.From(caller))
			call := wakeAndCall(caller, callee)
			caller.PowerOff()
			network.Run(time.Minute)
			version := getBindingVersion(network, caller)
			replayAsFresh(network, initiation)
			network.Run(20 * time.Second)
			require.Greater(t, getBindingVersion(network, caller), version)
			require.False(t, call.HasRung())
			require.Zero(t, callee.ClaimCount)
			require.Equal(t, !isAwake, call.IsReported())
		})
	}
}

func TestDelayedFirstPacketDoesNotUndoALaterRegistration(t *testing.T) {
	t.Parallel()
	for name, isOtherDevice := range map[string]bool{"same device": false, "takeover": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, caller, callee := startWideAreaPair(t)
			initiation := network.Hold(hasEarlyFrame).Limit(1)
			callee.Wake()
			callee.PowerOff()
			current := callee
			if isOtherDevice {
				current = callee.AddDevice()
				current.Login()
			} else {
				current.Wake()
			}
			network.WaitUntil(current.IsRegistered)
			network.Run(time.Minute)
			requests := copyForwardedRequests(network)
			replayAsFresh(network, initiation)
			require.Len(t, requests.Messages, 1)
			require.Equal(t, current.Version, getBindingVersion(network, current))
			call := caller.Call(callee)
			network.WaitUntil(call.HasRung)
			require.Equal(t, []*simnet.Phone{current}, call.Rings)
		})
	}
}

func TestWakeWithAWrongClockTakesOneMoreRoundTripAndThenStatesNoTime(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	caller.WallClockOffset, callee.WallClockOffset = time.Minute, -time.Minute
	for _, expectedCount := range []int{4, 0} {
		initiations := network.Copy(hasEarlyFrame)
		call := wakeAndCall(caller, callee)
		require.Less(t, measureRingback(network, call, callee), 1500*time.Millisecond)
		require.Len(t, initiations.Messages, expectedCount)
		require.NoError(t, call.Cancel())
		network.Run(10 * time.Second)
		suspendPhone(t, network, caller)
		suspendPhone(t, network, callee)
	}
}

func TestWakeWithEitherPortalDeadRingsInTime(t *testing.T) {
	t.Parallel()
	for index, maxDelay := range []time.Duration{1450 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(fmt.Sprint("portal ", index), func(t *testing.T) {
			t.Parallel()
			network, caller, callee := startSleepingWideAreaPair(t)
			initiations := network.Copy(isInitiation, simnet.From(callee))
			call := wakeAndCall(caller, callee)
			network.WaitUntil(initiations.HasMatched)
			findRouter(network, initiations.Messages[index].To).Crash()
			require.Less(t, measureRingback(network, call, callee), maxDelay)
			network.Run(5 * time.Second)
			require.Len(t, callee.GetPortals(), 2)
		})
	}
}

// P1 must hold for the token that the phone has derived, whichever packet of its handshake was lost.
func TestOneRequestOfAWakeSurvivesTheCrashOfEitherPortal(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]simnet.Filter{
		"no loss":           func(*simnet.Message) bool { return false },
		"first initiation":  hasEarlyFrame,
		"second initiation": func(m *simnet.Message) bool { return isInitiation(m) && !hasEarlyFrame(m) },
		"response":          isHandshakeResponse,
	} {
		for index := range 2 {
			t.Run(fmt.Sprintf("%s/portal %d", name, index), func(t *testing.T) {
				t.Parallel()
				network, caller, callee := startWideAreaPair(t)
				version := getBindingVersion(network, callee)
				network.Drop(isLost).Limit(1)
				callee.Wake()
				network.Run(5 * time.Second)
				require.Equal(t, version+1, callee.Version)
				network.Drop(simnet.From(callee), simnet.OfClass(wire.ClassRegister))
				callee.GetPortals()[index].Crash()
				require.True(t, network.RunUntil(caller.Call(callee).HasRingback, 3*time.Second))
			})
		}
	}
}

func TestRepeatedRequestOfAWakeDrawsItsInviteAgain(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	call := wakeAndCall(caller, callee)
	network.WaitUntil(callee.IsPowered)
	lost := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), simnet.IsSignaling)
	network.Schedule(500*time.Millisecond, lost.Remove)
	network.Drop(simnet.From(caller), simnet.OfClass(wire.ClassInvite))
	require.Less(t, measureRingback(network, call, callee), ringTarget)
}

func TestCallersRequestSurvivesTheCrashOfItsLeaderBeforeTheCommit(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	leader := network.GetLeader(caller.Identity.Group)
	network.Drop(simnet.From(leader))
	requests := network.Copy(simnet.To(leader), simnet.OfClass(wire.ClassRegister))
	call := wakeAndCall(caller, callee)
	network.Drop(simnet.From(caller), simnet.OfClass(wire.ClassRegister))
	network.WaitUntil(requests.HasMatched)
	network.Run(150 * time.Millisecond) // The spine has its acknowledgment.
	leader.Crash()
	require.Less(t, measureRingback(network, call, callee), ringTarget)
}

func TestFirstPacketThatArrivesAfterItsRetryDoesNotReplaceTheAttachment(t *testing.T) {
	t.Parallel()
	network, _, callee := startWideAreaPair(t)
	initiation := network.Hold(hasEarlyFrame).Limit(1)
	callee.Wake()
	network.Run(2 * time.Second)
	require.Len(t, callee.GetPortals(), 2)
	requests, responses := copyForwardedRequests(network), network.Copy(isHandshakeResponse)
	initiation.Release()
	network.Run(time.Second)
	require.Empty(t, requests.Messages)
	require.Empty(t, responses.Messages)
}

func TestCallerWhoCancelsDuringItsWakeCausesNoRing(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	call := wakeAndCall(caller, callee)
	require.NoError(t, call.Cancel())
	requireMissedOnce(t, network, call)
}
