package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestHangupArrivesAfterAnOutageDuringALighthouseKeyRotation(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	sides := []phone.Side{phone.SideCaller, phone.SideCallee}
	for absentIndex := range sides {
		for endingIndex, endingSide := range sides {
			for _, endsInOutage := range []bool{false, true} {
				runCase(fmt.Sprintf("absent %d, ending %d, in the outage %t", absentIndex, endingIndex, endsInOutage), func(t *testing.T) {
					t.Parallel()
					network, alice, bob := startWithOneGroupPerLevel(t)
					parties, call := []*simnet.Phone{alice, bob}, network.Connect(alice, bob)
					outage := network.Isolate(parties[absentIndex])
					network.ReplaceGroupKey(topology.Lighthouse, 1)
					network.Routers[0].Submit()
					network.WaitUntil(network.HasCompletedUpdates)
					if endsInOutage {
						require.NoError(t, call.Hangup(endingSide))
					}
					network.Run(10 * time.Second)
					outage.Heal()
					network.Run(20 * time.Second)
					require.True(t, parties[absentIndex].IsRegistered())
					if !endsInOutage {
						require.NoError(t, call.Hangup(endingSide))
					}
					network.Run(timing.CallProbeInterval)
					require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[sides[1-endingIndex]])
				})
			}
		}
	}
}

// restartCalleeAcrossRotation connects a call, and restarts its callee after a rotation of the lighthouse keys.
func restartCalleeAcrossRotation(network *simnet.Network, caller, callee *simnet.Phone) *simnet.Call {
	call := network.Connect(caller, callee)
	callee.PowerOff()
	network.ReplaceGroupKey(topology.Lighthouse, 1)
	network.Routers[0].Submit()
	network.WaitUntil(network.HasCompletedUpdates)
	callee.Reboot()
	network.WaitUntil(callee.IsRegistered)
	return call
}

func TestProbesDoNotFollowAPeerToItsNextLoginWithoutEnd(t *testing.T) {
	t.Parallel()
	network, alice, bob := startWithOneGroupPerLevel(t)
	restartCalleeAcrossRotation(network, alice, bob)
	network.Run(time.Minute)
	delivered := network.Copy(simnet.To(bob), isInvite)
	network.Run(5 * time.Minute)
	require.Empty(t, delivered.Messages)
}

func TestCallEndsAfterItsPeerRestartsAcrossAKeyRotation(t *testing.T) {
	t.Parallel()
	network, alice, bob := startWithOneGroupPerLevel(t)
	call := restartCalleeAcrossRotation(network, alice, bob)
	require.True(t, network.RunUntil(call.HasEnded, 2*timing.CallProbeInterval), "the caller stays connected")
}

func TestHandleRepairDoesNotUnderstateTheAgeOfTheAttempt(t *testing.T) {
	t.Parallel()
	shape := simnet.DefaultShape
	shape.LighthouseGroups, shape.SpineGroups = 1, 1
	network := simnet.Start(t, simnet.Config{Shape: shape, DistributesUpdates: true})
	oracle.Attach(network)
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	network.Connect(alice, bob)
	outage := network.Isolate(bob)
	network.ReplaceGroupKey(topology.Lighthouse, 1)
	network.Routers[0].Submit()
	repairs := network.Copy(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
	network.WaitUntil(network.HasCompletedUpdates)
	outage.Heal()
	network.Run(30 * time.Second)
	require.NotEmpty(t, repairs.Messages)
	require.Empty(t, network.GetViolations())
}

func connectAnonymously(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone) *simnet.Call {
	t.Helper()
	call := startCall(t, caller, callee, simnet.CallOptions{WithholdCallerID: true})
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Answer())
	network.WaitUntil(call.IsConnected)
	return call
}

func TestAnonymousCallSurvivesALongOutageOfItsCalleeAcrossAKeyRotation(t *testing.T) {
	t.Parallel()
	network, alice, bob := startWithOneGroupPerLevel(t)
	call := connectAnonymously(t, network, alice, bob)
	outage := network.Isolate(bob)
	network.ReplaceGroupKey(topology.Lighthouse, 1)
	network.Routers[0].Submit()
	network.WaitUntil(network.HasCompletedUpdates)
	network.Run(2 * time.Minute)
	outage.Heal()
	network.Run(time.Minute)
	require.NoError(t, call.Hangup(phone.SideCallee))
	require.True(t, network.RunUntil(call.HasEnded, 2*timing.CallProbeInterval), "the caller stays connected")
}

// isolateDuringRotation returns the function that ends an outage of party, which has lasted through a rotation of the lighthouse keys.
func isolateDuringRotation(network *simnet.Network, party *simnet.Phone) func() {
	outage := network.Isolate(party)
	network.ReplaceGroupKey(topology.Lighthouse, 1)
	network.Routers[0].Submit()
	network.WaitUntil(network.HasCompletedUpdates)
	return outage.Heal
}

func TestCallRecoversIfOnePartyIsBrieflyAbsentAtTheOthersReturnFromARotation(t *testing.T) {
	t.Parallel()
	for _, isCallerPaused := range []bool{false, true} {
		t.Run(fmt.Sprintf("caller paused during the rotation %t", isCallerPaused), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startWithOneGroupPerLevel(t)
			network.Connect(alice, bob)
			bob.Pause()
			if isCallerPaused {
				alice.Pause()
			}
			healCallee := isolateDuringRotation(network, bob)
			alice.Resume()
			network.Run(2 * time.Minute)
			isResponsive := false
			alice.HandleEvent = func(event *simnet.Event) { isResponsive = isResponsive || event.Kind == phone.EventPeerResponsive }
			network.Schedule(25*time.Second, network.Isolate(alice).Heal)
			healCallee()
			bob.Resume()
			require.True(t, network.RunUntil(func() bool { return isResponsive }, time.Minute))
		})
	}
}

func TestCallEndsAfterItsPeerRestartsAcrossARotationOfAnyGroups(t *testing.T) {
	t.Parallel()
	for _, groups := range [][]topology.GroupID{{1}, {2}, {1, 2}} {
		t.Run(fmt.Sprint(groups), func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{Shape: simnet.DefaultShape, DistributesUpdates: true})
			oracle.Attach(network)
			var callees []*simnet.Phone
			var calls []*simnet.Call
			for index := range 6 {
				caller, callee := network.AddPhone(fmt.Sprint("caller", index)), network.AddPhone(fmt.Sprint("callee", index))
				network.Register(caller, callee)
				callees, calls = append(callees, callee), append(calls, network.Connect(caller, callee))
				callee.PowerOff()
			}
			for _, group := range groups {
				network.ReplaceGroupKey(topology.Lighthouse, group)
			}
			network.Routers[0].Submit()
			network.WaitUntil(network.HasCompletedUpdates)
			for index, callee := range callees {
				callee.Reboot()
				require.True(t, network.RunUntil(calls[index].HasEnded, 2*timing.SilentProbeInterval))
				require.Equal(t, phone.ReasonGone, calls[index].EndReasons[phone.SideCaller])
			}
			require.Empty(t, network.GetViolations())
		})
	}
}

// restartCalleeOfAnAbsentCaller is restartCalleeAcrossRotation with a caller that cannot renew its handle.
func restartCalleeOfAnAbsentCaller(network *simnet.Network, caller, callee *simnet.Phone) *simnet.Call {
	call := network.Connect(caller, callee)
	callee.PowerOff()
	isolateDuringRotation(network, caller)()
	callee.Reboot()
	network.WaitUntil(callee.IsRegistered)
	return call
}

func TestProbesOfAReturningCallerDoNotFollowItsPeerWithoutEnd(t *testing.T) {
	t.Parallel()
	network, alice, bob := startWithOneGroupPerLevel(t)
	restartCalleeOfAnAbsentCaller(network, alice, bob)
	network.WaitUntil(network.Copy(simnet.To(bob), isInvite).HasMatched)
	network.Run(time.Minute)
	delivered := network.Copy(simnet.To(bob), isInvite)
	network.Run(5 * time.Minute)
	require.Empty(t, delivered.Messages)
}

func TestCallEndsAtAPartyThatWasAbsentDuringARotationAndItsPeersRestart(t *testing.T) {
	t.Parallel()
	network, alice, bob := startWithOneGroupPerLevel(t)
	call := restartCalleeOfAnAbsentCaller(network, alice, bob)
	require.True(t, network.RunUntil(call.HasEnded, 2*timing.CallProbeInterval), "the caller stays connected")
}

func TestCallEndsAtAPartyThatWasAbsentDuringARotationAndItsPeersClose(t *testing.T) {
	t.Parallel()
	network, alice, bob := startWithOneGroupPerLevel(t)
	call := network.Connect(alice, bob)
	endOutage := isolateDuringRotation(network, alice)
	bob.Close()
	network.Run(10 * time.Second)
	endOutage()
	require.True(t, network.RunUntil(call.HasEnded, 3*timing.CallProbeInterval), "the caller stays connected")
}

func TestAnonymousHangupReachesACalleeThatWasAbsentDuringARotation(t *testing.T) {
	t.Parallel()
	network, alice, bob := startWithOneGroupPerLevel(t)
	call := connectAnonymously(t, network, alice, bob)
	endOutage := isolateDuringRotation(network, bob)
	require.NoError(t, call.Hangup(phone.SideCaller))
	network.Run(20 * time.Second)
	endOutage()
	require.True(t, network.RunUntil(call.HasEnded, 3*timing.CallProbeInterval), "the callee stays connected")
}

func TestCallSurvivesIfBothPartiesMissARotationAndReturnMinutesApart(t *testing.T) {
	t.Parallel()
	network, alice, bob := startWithOneGroupPerLevel(t)
	call := network.Connect(alice, bob)
	calleeOutage := network.Isolate(bob)
	isolateDuringRotation(network, alice)()
	network.Run(3 * time.Minute)
	calleeOutage.Heal()
	network.Run(time.Minute)
	requireHangup(t, network, call, phone.SideCaller)
}

func TestAnonymousCallSurvivesARotationAfterALongAbsenceOfItsCallee(t *testing.T) {
	t.Parallel()
	network, alice, bob := startWithOneGroupPerLevel(t)
	call := connectAnonymously(t, network, alice, bob)
	outage := network.Isolate(bob)
	network.Run(16 * time.Minute)
	outage.Heal()
	endOutage := isolateDuringRotation(network, bob)
	network.Run(2 * time.Minute)
	endOutage()
	network.Run(time.Minute)
	require.NoError(t, call.Hangup(phone.SideCallee))
	require.True(t, network.RunUntil(call.HasEnded, 2*timing.CallProbeInterval), "the caller stays connected")
}

// The callee of an anonymous call cannot send a query, and it repeats its ANSWER or OFFER in place of a PROBE.
func TestUnconfirmedRequestOfAnAnonymousCallRenewsItsHandle(t *testing.T) {
	t.Parallel()
	for _, isConnected := range []bool{false, true} {
		t.Run(fmt.Sprint("connected ", isConnected), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startWithOneGroupPerLevel(t)
			call := startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: true})
			network.WaitUntil(call.HasRung)
			if isConnected {
				require.NoError(t, call.Answer())
				network.WaitUntil(call.IsConnected)
			}
			alice.PowerOff()
			if isConnected {
				require.NoError(t, call.OfferUpdate(phone.SideCallee))
			} else {
				require.NoError(t, call.Answer())
			}
			network.ReplaceGroupKey(topology.Lighthouse, 1)
			network.Routers[0].Submit()
			network.WaitUntil(network.HasCompletedUpdates)
			alice.Reboot()
			require.True(t, network.RunUntil(call.HasEnded, 2*timing.CallProbeInterval), "the callee stays in the call")
			require.Equal(t, phone.ReasonGone, call.EndReasons[phone.SideCallee])
		})
	}
}
