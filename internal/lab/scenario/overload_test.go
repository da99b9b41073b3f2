package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// callStorm is a set of sleeping phones that restart their applications and dial, far more often than their region admits.
type callStorm struct {
	calls     []*simnet.Call
	dialTimes []time.Duration
	isStopped bool
}

// startCallStorm overloads the portals of region. wake starts a caller's process.
func startCallStorm(t *testing.T, network *simnet.Network, region topology.GroupID, wake func(*simnet.Phone)) *callStorm {
	t.Helper()
	const callerCount, dialInterval = 40, 500 * time.Millisecond
	storm, callers, callee := new(callStorm), make([]*simnet.Phone, callerCount), network.AddPhone("absent")
	for index := range callers {
		callers[index] = network.AddPhone(fmt.Sprint("caller-", index))
		callers[index].Region = region
	}
	network.Register(callers...)
	for _, caller := range callers {
		require.NoError(t, caller.StartSuspension())
	}
	for index, caller := range callers {
		network.WaitUntil(caller.IsSuspended)
		var dial func()
		dial = func() {
			if storm.isStopped {
				caller.PowerOff()
				return
			}
			wake(caller)
			storm.calls, storm.dialTimes = append(storm.calls, caller.Call(callee)), append(storm.dialTimes, network.GetTime())
			network.Schedule(dialInterval, dial)
		}
		network.Schedule(time.Second+time.Duration(index)*dialInterval/callerCount, dial)
	}
	for _, portal := range network.GetGroup(topology.Portal, region) {
		portal.ReportedQueueDelay = 10 * timing.AdmissionTarget
	}
	network.Run(3*time.Second + timing.OverloadDetectionTime)
	t.Cleanup(func() { storm.stop(network) })
	return storm
}

func (s *callStorm) stop(network *simnet.Network) {
	s.isStopped = true
	for _, router := range network.Routers {
		router.ReportedQueueDelay = 0
	}
	network.Run(time.Second)
}

func TestHangupAfterARoamPassesAStormOfSleepingCallers(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	var calls []*simnet.Call
	for index := range 5 {
		caller, callee := network.AddPhone(fmt.Sprint("talker-", index)), network.AddPhone(fmt.Sprint("listener-", index))
		network.Register(caller, callee)
		calls = append(calls, advanceTo(t, network, caller, callee, stageConnected))
	}
	suspendPhone(t, network, bob)
	storm := startCallStorm(t, network, bob.Region, (*simnet.Phone).WakeToCall)
	for _, call := range calls {
		call.Caller.Roam(bob.Region)
		require.NoError(t, call.Hangup(phone.SideCaller))
		require.True(t, network.RunUntil(call.HasEnded, time.Second), "the roam of a connected call waited behind new callers")
	}
	require.NotEqual(t, alice.Region, bob.Region)
	require.True(t, network.RunUntil(alice.Call(bob).HasRingback, bob.PushDelay+2*time.Second), "a pushed callee waited behind new callers")

	refusedCount := 0
	for index, call := range storm.calls {
		if call.Reason == phone.ReasonOverload {
			refusedCount++
			require.Less(t, call.OutcomeTime-storm.dialTimes[index], 500*time.Millisecond)
		}
	}
	firstRefused := slices.IndexFunc(storm.calls, func(call *simnet.Call) bool { return call.Reason == phone.ReasonOverload })
	require.Greater(t, refusedCount, len(storm.calls[firstRefused:])/2)
	require.Less(t, storm.calls[firstRefused].OutcomeTime-storm.dialTimes[0], 2*time.Second, "the refusals start late")
}

// startRefusedApplication returns a sleeping application whose attempt to the callee the portals have just refused.
func startRefusedApplication(t *testing.T) (network *simnet.Network, application *simnet.Application, callee *simnet.Phone, storm *callStorm) {
	t.Helper()
	network, callee, _ = startPair(t)
	application = network.AddPhone("carol").AddApplication()
	application.Phone.Region = callee.Region%2 + 1
	network.WaitUntil(application.Login().HasResult)
	network.WaitUntil(application.Suspend(time.Minute).HasResult)
	storm = startCallStorm(t, network, application.Phone.Region, (*simnet.Phone).WakeToCall)
	for range 20 { // The portals admit a few calls.
		application.Wake()
		network.Run(0)
		call := application.Phone.Call(callee)
		require.True(t, network.RunUntil(func() bool { return call.HasOutcome() || call.HasRingback() }, 500*time.Millisecond))
		if call.HasOutcome() {
			requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonOverload)
			return network, application, callee, storm
		}
		require.NoError(t, call.Cancel())
		network.WaitUntil(application.Suspend(time.Minute).HasResult)
	}
	require.FailNow(t, "the portals refused no attempt")
	return nil, nil, nil, nil
}

func TestRefusedCallerSuspendsWithoutAPacketAndRingsAfterAPush(t *testing.T) {
	t.Parallel()
	network, application, peer, _ := startRefusedApplication(t)
	packets := network.Copy(simnet.From(application.Phone))
	redial := application.Phone.Call(peer)
	requireOutcome(t, redial, phone.OutcomeBusy, phone.ReasonOverload)
	network.Run(5 * time.Second)
	suspension := application.Suspend(time.Minute)
	require.True(t, suspension.HasResult())
	require.NoError(t, suspension.Err)
	state, _ := application.GetState()
	require.Equal(t, lifecycle.StateSuspended, state)
	require.Empty(t, packets.Messages)
	packets.Remove()

	require.True(t, network.RunUntil(peer.Call(application.Phone).HasRingback, application.Phone.PushDelay+2*time.Second))
}

func TestRefusedCallerSuspendsAtOnceAlthoughOnePacketOfItsWakeIsLost(t *testing.T) {
	t.Parallel()
	for index := range 4 {
		isReply, lostIndex := index >= 2, index%2
		t.Run(fmt.Sprint("reply ", isReply, ", packet ", lostIndex), func(t *testing.T) {
			t.Parallel()
			network, application, peer, _ := startRefusedApplication(t)
			direction := simnet.From(application.Phone)
			if isReply {
				direction = simnet.To(application.Phone)
			}
			refusalCount := 0
			for range 10 { // The portals admit a few calls.
				network.WaitUntil(application.Suspend(time.Minute).HasResult)
				packetCount := 0
				held := network.Hold(direction, func(*simnet.Message) bool { packetCount++; return packetCount == lostIndex+1 })
				application.Wake()
				network.Run(0)
				call := application.Phone.Call(peer)
				// A rule would also drop the repetitions of the packet.
				network.WaitUntil(held.HasMatched)
				outage := network.Isolate(application.Phone)
				held.Release()
				outage.Heal()
				network.WaitUntil(func() bool { return call.HasOutcome() || call.HasRingback() })
				if !call.HasOutcome() {
					require.NoError(t, call.Cancel())
					continue
				}
				if lost := new(access.Packet); lost.Parse(held.Messages[0].Data) && lost.Kind == access.PacketResponse {
					continue // That portal has admitted the request.
				}
				refusalCount++
				requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonOverload)
				require.True(t, application.Suspend(time.Minute).HasResult(), "the phone must finish its wake")
			}
			require.Positive(t, refusalCount)
		})
	}
}

func TestRefusedCallerRingsAtOnceAfterAPush(t *testing.T) {
	t.Parallel()
	network, application, peer, _ := startRefusedApplication(t)
	require.True(t, network.RunUntil(peer.Call(application.Phone).HasRingback, application.Phone.PushDelay+2*time.Second))
}

func TestRefusedCallerCallsAfterItsBackoffOrGoesOnlineByItself(t *testing.T) {
	t.Parallel()
	for _, redials := range []bool{true, false} {
		network, application, peer, storm := startRefusedApplication(t)
		storm.stop(network)
		network.Run(3 * time.Second)
		if redials {
			require.True(t, network.RunUntil(application.Phone.Call(peer).HasRingback, time.Second))
		}
		require.True(t, network.RunUntil(application.Phone.IsRegistered, 2*timing.DeferredWakeDelay))
	}
}

func TestOneAttemptFollowsAnAdmittedWakeWithoutASecondDecision(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, alice)
	alice.WakeToCall()
	network.WaitUntil(alice.IsRegistered)
	network.Run(time.Second)
	for _, expected := range []wire.Priority{wire.PriorityAdmittedCall, wire.PriorityNewCall} {
		frames := network.Copy(simnet.AtHop(simnet.PortalToRelay), isInvite).Limit(1)
		requireRing(t, network, alice, bob)
		var up wire.Up
		require.True(t, up.Parse(frames.Messages[0].Data, topology.Portal))
		require.Equal(t, expected, up.Priority)
		network.Run(time.Second)
	}
}

func TestLighthouseCannotTellARoamFromALoginOrAReplacementByItsPriority(t *testing.T) {
	t.Parallel()
	network, alice, _ := startPair(t)
	requests := network.Copy(simnet.AtHop(simnet.SpineToLighthouse), isRegistration)
	alice.Roam(2)
	network.Run(2 * time.Second)
	network.Register(alice.AddDevice())
	require.Greater(t, len(requests.Messages), 1)
	for _, request := range requests.Messages {
		var up wire.Up
		require.True(t, up.Parse(request.Data, topology.Spine))
		require.Equal(t, wire.PriorityAdmittedCall, up.Priority)
	}
}

func TestOnlyTheWakeOfACallerIsLongEnoughToCostACall(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	suspendPhone(t, network, alice)
	suspendPhone(t, network, bob)
	requests := network.Copy(simnet.AtHop(simnet.PortalToRelay), isRegistration)
	alice.WakeToCall()
	network.WaitUntil(alice.Call(bob).HasRingback)
	isLong := map[wire.Priority]bool{}
	for _, request := range requests.Messages {
		var up wire.Up
		require.True(t, up.Parse(request.Data, topology.Portal))
		isLong[up.Priority] = isLong[up.Priority] || len(up.Payload) > admission.MaxPlainRegistrationSize
	}
	require.Equal(t, map[wire.Priority]bool{wire.PriorityNewCall: true, wire.PriorityAdmittedCall: false}, isLong)
}

func TestOnlyARefreshIsShortEnoughForItsCost(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	frames := network.Copy(simnet.AtHop(simnet.PortalToRelay), isInvite)
	startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 1, WithholdCallerID: true})
	network.Run(5 * time.Second)
	var first, last wire.Up
	require.True(t, first.Parse(frames.Messages[0].Data, topology.Portal) && last.Parse(frames.Messages[len(frames.Messages)-1].Data, topology.Portal))
	require.Equal(t, []wire.Priority{wire.PriorityNewCall, wire.PriorityAdmittedCall}, []wire.Priority{first.Priority, last.Priority})
	require.Greater(t, len(first.Payload), admission.MaxRefreshSize)
	require.LessOrEqual(t, len(last.Payload), admission.MaxRefreshSize)
}
