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
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

type faultFunc func(network *simnet.Network, peer *simnet.Phone) (heal func())

func isolatePeer(network *simnet.Network, peer *simnet.Phone) func() {
	return network.Isolate(peer).Heal
}

func cutRegionUplink(network *simnet.Network, peer *simnet.Phone) func() {
	return network.Separate(simnet.ToNodes(network.GetGroup(topology.Relay, peer.Region)...), simnet.ToNodes(network.GetLevel(topology.Spine)...)).Heal
}

func isolateLighthouseGroup(network *simnet.Network, peer *simnet.Phone) func() {
	return network.Isolate(simnet.ToNodes(network.GetGroup(topology.Lighthouse, peer.Identity.Group)...)...).Heal
}

// cutGroupFromSpines leaves the peer's lighthouses their links to the other groups.
func cutGroupFromSpines(network *simnet.Network, peer *simnet.Phone) func() {
	return network.Separate(simnet.ToNodes(network.GetGroup(topology.Lighthouse, peer.Identity.Group)...), simnet.ToNodes(network.GetLevel(topology.Spine)...)).Heal
}

// endCallDuringFault ends a call of each kind at the start of fault, which lasts for duration, and then runs check.
func endCallDuringFault(t *testing.T, fault faultFunc, duration time.Duration, check func(*testing.T, *simnet.Network, *simnet.Call, *simnet.Phone)) {
	for _, target := range []stage{stageRinging, stageConnected} {
		for _, side := range sides {
			for seed := range uint64(3) {
				t.Run(fmt.Sprint(target, " ", sideNames[side], " ", seed), func(t *testing.T) {
					t.Parallel()
					network, alice, bob := startSeededPair(t, seed)
					call := advanceTo(t, network, alice, bob, target)
					network.Run(time.Duration(seed+1) * time.Second)
					network.Schedule(duration, fault(network, call.GetPhone(1-side)))
					require.NoError(t, call.Hangup(side))
					check(t, network, call, call.GetPhone(side))
				})
			}
		}
	}
}

func TestUnconfirmedEndArrivesAfterCloseOrLogout(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for faultName, fault := range map[string]faultFunc{"access link": isolatePeer, "region": cutRegionUplink, "group": isolateLighthouseGroup} {
		for _, delay := range []time.Duration{0, 5 * time.Second} {
			for actionName, action := range map[string]func(*simnet.Phone) error{
				"close": func(p *simnet.Phone) error { p.Close(); return nil }, "logout": (*simnet.Phone).Logout,
			} {
				runCase(fmt.Sprint(faultName, " ", actionName, " after ", delay), func(t *testing.T) {
					t.Parallel()
					endCallDuringFault(t, fault, 10*time.Second, func(t *testing.T, network *simnet.Network, call *simnet.Call, closer *simnet.Phone) {
						deadline := network.GetTime() + timing.CallProbeInterval
						network.Run(delay)
						require.NoError(t, action(closer))
						require.True(t, network.RunUntil(call.HasEnded, deadline-network.GetTime()))
					})
				})
			}
		}
	}
}

func TestEndArrivesSoonAfterAnOutageBeyondTheSendersLighthouse(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, fault := range map[string]faultFunc{"region": cutRegionUplink, "group": isolateLighthouseGroup} {
		for _, duration := range []time.Duration{4 * time.Second, 5 * time.Second, 6 * time.Second, 8 * time.Second, 20 * time.Second} {
			runCase(fmt.Sprint(name, " ", duration), func(t *testing.T) {
				t.Parallel()
				endCallDuringFault(t, fault, duration, func(t *testing.T, network *simnet.Network, call *simnet.Call, _ *simnet.Phone) {
					require.True(t, network.RunUntil(call.HasEnded, duration+10*time.Second))
				})
			})
		}
	}
}

func TestEndArrivesSoonAfterThePeersLighthousesRegainTheSpines(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, duration := range []time.Duration{5 * time.Second, 20 * time.Second} {
		runCase(duration.String(), func(t *testing.T) {
			t.Parallel()
			endCallDuringFault(t, cutGroupFromSpines, duration, func(t *testing.T, network *simnet.Network, call *simnet.Call, _ *simnet.Phone) {
				require.True(t, network.RunUntil(call.HasEnded, duration+10*time.Second))
			})
		})
	}
}

func TestOneLighthouseWithoutSpinesDoesNotProlongTheRepetitions(t *testing.T) {
	t.Parallel()
	for memberIndex := range 3 {
		fault := func(network *simnet.Network, peer *simnet.Phone) func() {
			member := network.GetGroup(topology.Lighthouse, peer.Identity.Group)[memberIndex]
			network.Separate(simnet.ToNodes(member), simnet.ToNodes(network.GetLevel(topology.Spine)...))
			return isolatePeer(network, peer)
		}
		endCallDuringFault(t, fault, 20*time.Second, func(t *testing.T, network *simnet.Network, _ *simnet.Call, closer *simnet.Phone) {
			network.Run(timing.ClosingPeriod + 100*time.Millisecond)
			repetitions := network.Copy(simnet.From(closer), isInCall)
			network.Run(15 * time.Second)
			require.False(t, repetitions.HasMatched())
		})
	}
}

func TestHangupDuringTheSendersOutagePrecedesItsSuspension(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{4 * time.Second, 10 * time.Second, 30 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			call := advanceTo(t, network, alice, bob, stageConnected)
			network.Run(time.Second)
			network.Schedule(duration, network.Isolate(bob).Heal)
			require.NoError(t, call.Hangup(phone.SideCallee))
			network.Run(timing.SuspendCloseTimeout)
			require.NoError(t, bob.StartSuspension())
			require.True(t, network.RunUntil(bob.IsSuspended, duration+20*time.Second))
			require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCaller])
		})
	}
}

func TestCloseDuringASlowRoamTellsThePeer(t *testing.T) {
	t.Parallel()
	for _, side := range sides {
		t.Run(sideNames[side], func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := network.Connect(alice, bob)
			network.Conditions.AccessDelay = 300 * time.Millisecond
			call.GetPhone(side).Roam(2)
			require.NoError(t, call.Hangup(side))
			call.GetPhone(side).Close()
			require.True(t, network.RunUntil(call.HasEnded, time.Second))
			require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[1-side])
		})
	}
}

// The outage is too short for the peer's heartbeats to show it.
func TestCloseRepeatsTheEndThroughAShortOutageOfThePeer(t *testing.T) {
	t.Parallel()
	endCallDuringFault(t, isolatePeer, 2200*time.Millisecond, func(t *testing.T, network *simnet.Network, call *simnet.Call, closer *simnet.Phone) {
		closer.Close()
		require.True(t, network.RunUntil(call.HasEnded, 3*time.Second))
		require.NotContains(t, append(call.EndReasons[:], call.Reason), phone.ReasonGone)
	})
}

func TestCloseSendsNothingToASilentPeerAndNoRegistrationAfterAConfirmedEnd(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	requireHangup(t, network, network.Connect(alice, bob), phone.SideCallee)
	carol := network.AddPhone("carol")
	network.Register(carol)
	network.Run(time.Second)
	call := network.Connect(carol, bob)
	network.Isolate(carol)
	require.NoError(t, call.Hangup(phone.SideCallee))
	network.Run(15 * time.Second)
	registrations, repetitions := network.Copy(simnet.From(alice), isRegistration), network.Copy(simnet.SentBy(bob), simnet.To(carol))
	alice.Close()
	bob.Close()
	require.False(t, registrations.HasMatched())
	require.False(t, repetitions.HasMatched())
}

func TestHangupArrivesSoonAfterALossThatNoRouterReports(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the peer waits for its regular probe", func(t *testing.T) {
		network, alice, bob := startUndisturbedPair(t)
		call := network.Connect(alice, bob)
		network.Run(time.Second)
		for _, portal := range bob.GetPortals() {
			network.Schedule(6*time.Second, network.Drop(simnet.To(portal), isInCall).Remove)
		}
		require.NoError(t, call.Hangup(phone.SideCaller))
		require.True(t, network.RunUntil(call.HasEnded, 16*time.Second), "the peer waits for its regular probe")
	})
}

func TestHangupArrivesInTimeIfTheRegularProbeIsLostToo(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the hang-up is late", func(t *testing.T) {
		network, alice, bob := startUndisturbedPair(t)
		call := network.Connect(alice, bob)
		network.Run(time.Second)
		loseFrames := func(duration time.Duration) {
			network.Schedule(duration, network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInCall, func(message *simnet.Message) bool {
				return message.From.Group == bob.Identity.Group
			}).Remove)
		}
		loseFrames(6 * time.Second)
		network.Schedule(timing.CallProbeInterval-5*time.Second, func() { loseFrames(timing.HangupTimeout - timing.CallProbeInterval + 5*time.Second) })
		require.NoError(t, call.Hangup(phone.SideCaller))
		hasEnded := network.RunUntil(call.HasEnded, timing.HangupTimeout)
		bob.PowerOff() // The checker would report the same.
		require.True(t, hasEnded, "the hang-up is late")
	})
}

// The callee probes timing.CallProbeInterval after the caller's last record, which is the ACK here.
func TestLostHangupJustAfterTheCallersLastRecordArrivesWithinTheHangupTimeout(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	for _, portal := range bob.GetPortals() {
		network.Schedule(6*time.Second, network.Drop(simnet.To(portal), isInCall).Remove)
	}
	require.NoError(t, call.Hangup(phone.SideCaller))
	hasEndedInTime := network.RunUntil(call.HasEnded, timing.HangupTimeout)
	require.True(t, network.RunUntil(call.HasEnded, time.Second), "the callee's probe has not ended the call")
	require.True(t, hasEndedInTime, "the callee is still connected after timing.HangupTimeout")
}

func TestHangupArrivesAfterACloseWithoutANetwork(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the peer stays connected", func(t *testing.T) {
		network, alice, bob := startPair(t)
		call := network.Connect(alice, bob)
		network.Run(time.Second)
		network.Isolate(alice)
		alice.Close()
		require.True(t, network.RunUntil(call.HasEnded, 2*timing.CallProbeInterval), "the peer stays connected")
	})
}

func TestRejectionDuringTheCallersOutageKeepsItsReasonAfterClose(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := advanceTo(t, network, alice, bob, stageRinging)
	network.Schedule(10*time.Second, network.Isolate(alice).Heal)
	require.NoError(t, call.Reject())
	network.WaitUntil(bob.IsIdle)
	bob.Close()
	network.WaitUntil(call.HasEnded)
	requireOutcome(t, call, phone.OutcomeRejected, phone.ReasonDeclined)
}
