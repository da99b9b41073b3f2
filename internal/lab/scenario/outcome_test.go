package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// isPastPortal selects a hop at which the access link cannot repair a loss.
var isPastPortal = simnet.AtHop(simnet.PortalToRelay)

func TestAnswerReachesACallerThatWasUnreachable(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := advanceTo(t, network, alice, bob, stageRinging)
	outage := network.Isolate(alice)
	require.NoError(t, call.Answer())
	network.Run(25 * time.Second)
	outage.Heal()
	network.WaitUntil(call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeConnected, phone.ReasonNone)
	network.WaitUntil(call.IsConnected)
}

func TestAnswerThatNeverArrivesEndsAtTheCallersTimeout(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRingback)
	network.Drop(simnet.SentBy(bob), isPastPortal, isInCall)
	require.NoError(t, call.Answer())
	require.True(t, network.RunUntil(call.HasEnded, simnet.DefaultCallTimeout+time.Second))
	requireOutcome(t, call, phone.OutcomeTimedOut, phone.ReasonTimeout)
	require.Equal(t, phone.ReasonTimeout, call.EndReasons[phone.SideCallee])
}

func TestSilenceAfterTheAnswerDoesNotEndTheCall(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := advanceTo(t, network, alice, bob, stageRinging)
	acknowledgments := network.Drop(simnet.SentBy(alice), isPastPortal, isInCall)
	require.NoError(t, call.Answer())
	network.Run(15 * time.Minute)
	require.True(t, call.IsActive(phone.SideCaller) && call.IsActive(phone.SideCallee))
	acknowledgments.Remove()
	network.WaitUntil(call.IsConnected)
}

func TestHangupThatOvertakesTheAnswerIsNotDeclined(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := advanceTo(t, network, alice, bob, stageRinging)
	answer := network.Drop(simnet.SentBy(bob), isPastPortal).Limit(1)
	require.NoError(t, call.Answer())
	network.WaitUntil(answer.HasMatched)
	require.NoError(t, call.Hangup(phone.SideCallee))
	network.WaitUntil(call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeRejected, phone.ReasonPeerHangup)
}

func TestLogoutWhileRingingIsNotDeclined(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := advanceTo(t, network, alice, bob, stageRinging)
	require.NoError(t, bob.Logout())
	require.True(t, network.RunUntil(call.HasOutcome, time.Second))
	requireOutcome(t, call, phone.OutcomeTimedOut, phone.ReasonGone)
	require.Equal(t, phone.ReasonLoggedOut, call.EndReasons[phone.SideCallee])
}

func TestAttemptEndsWithItsOwnPhone(t *testing.T) {
	t.Parallel()
	for reason, test := range map[phone.Reason]struct {
		end     func(*simnet.Phone)
		outcome phone.Outcome
	}{
		phone.ReasonLoggedOut:  {func(p *simnet.Phone) { _ = p.Logout() }, phone.OutcomeRejected},
		phone.ReasonPowerOff:   {(*simnet.Phone).PowerOff, phone.OutcomeTimedOut},
		phone.ReasonSuperseded: {func(p *simnet.Phone) { p.AddDevice().Login() }, phone.OutcomeTimedOut},
	} {
		t.Run(reason.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := advanceTo(t, network, alice, bob, stageRinging)
			test.end(alice)
			network.WaitUntil(call.HasOutcome)
			requireOutcome(t, call, test.outcome, reason)
		})
	}
}

func TestCallAfterLoginConnectsOnceWhileThePeerIsStillDialing(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(8) {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			bob.PowerOff()
			winner := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
			network.Run(10 * time.Second)
			bob.Reboot()
			network.WaitUntil(bob.IsRegistered)
			loser := bob.Call(alice)
			network.Run(ringTarget)
			if loser.HasRingback() {
				winner, loser = loser, winner
			}
			requireOutcome(t, loser, phone.OutcomeBusy, phone.ReasonCrossed)
			require.NoError(t, winner.Answer())
			network.WaitUntil(winner.IsConnected)
		})
	}
}

func TestCrossedCallRingsIfTheOtherInviteNeverArrives(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(6) {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			network.Drop(simnet.SentBy(alice), isPastPortal, isInvite)
			lost, call := alice.Call(bob), bob.Call(alice)
			network.WaitUntil(call.HasRingback)
			requireOutcome(t, lost, phone.OutcomeBusy, phone.ReasonCrossed)
		})
	}
}

func TestCopyOfAnAcknowledgedInviteDoesNotRingAfterItsTimeout(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	fragments := network.Hold(simnet.AtHop(simnet.SpineToRelay), isInvite)
	acknowledgments := network.Copy(simnet.SentBy(bob), simnet.To(alice))
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 1500, Timeout: 2 * time.Second})
	network.WaitUntil(fragments.HasMatched)
	fragments.Messages[0].Send()
	network.Run(2200 * time.Millisecond)
	require.True(t, acknowledgments.HasMatched())
	// The callee removes the expired fragment at its next timer.
	network.WaitUntil(startCall(t, bob, network.AddPhone("carol"), simnet.CallOptions{Timeout: 100 * time.Millisecond}).HasOutcome)

	fragments.Release()
	require.False(t, network.RunUntil(call.HasRung, 5*time.Second))
}

func TestWithheldCallsDoNotCross(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	for _, call := range []*simnet.Call{startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: true}), bob.Call(alice)} {
		network.WaitUntil(call.HasOutcome)
		requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonCalleeBusy)
	}
}

func TestPeerThatRestartedCanCallBack(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, target := range []stage{stageRinging, stageConnected} {
		for _, side := range sides {
			runCase(fmt.Sprint(target, " ", sideNames[side]), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				call := advanceTo(t, network, alice, bob, target)
				restarted := call.GetPhone(side)
				restarted.Reboot()
				network.WaitUntil(restarted.IsRegistered)
				requireRing(t, network, restarted, call.GetPhone(1-side))
				require.Contains(t, []phone.Reason{call.Reason, call.EndReasons[1-side]}, phone.ReasonGone)
			})
		}
	}
}

func TestSecondCallOfAConnectedPeerIsBusy(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	carol := network.AddPhone("carol")
	carol.MaxCalls = 2
	network.Register(carol)
	first := network.Connect(carol, bob)
	network.Run(10 * time.Second)
	second := carol.Call(bob)
	require.True(t, network.RunUntil(second.HasOutcome, ringTarget))
	requireOutcome(t, second, phone.OutcomeBusy, phone.ReasonCalleeBusy)
	require.True(t, first.IsConnected())
}

func TestCallWithADeadPeerDoesNotKeepThePhoneBusy(t *testing.T) {
	t.Parallel()
	for _, side := range sides {
		t.Run(sideNames[side], func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			carol := network.AddPhone("carol")
			network.Register(carol)
			call := network.Connect(alice, bob)
			call.GetPhone(1 - side).PowerOff()
			network.Run(81 * time.Second)
			requireRing(t, network, carol, call.GetPhone(side))
			require.True(t, network.RunUntil(call.GetPhone(side).Call(carol).HasRingback, ringTarget))
			require.True(t, call.IsActive(side))
		})
	}
}

func TestCallersOfferWinsAlthoughItIsLost(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	network.Drop(simnet.SentBy(alice), isPastPortal).Limit(1)
	// The callee offers again as soon as its offer has failed.
	bob.HandleEvent = func(event *simnet.Event) {
		if event.Kind == phone.EventUpdateFailed {
			_ = call.OfferUpdate(phone.SideCallee)
		}
	}
	require.NoError(t, call.OfferUpdate(phone.SideCaller))
	require.NoError(t, call.OfferUpdate(phone.SideCallee))
	network.WaitUntil(hasEvent(bob, phone.EventUpdateOffered))
	requireUpdateFailure(t, network, bob, phone.ReasonCrossed)
	require.NoError(t, call.AnswerUpdate(phone.SideCallee))
	network.WaitUntil(hasEvent(alice, phone.EventUpdateAnswered))
}

func TestNewerOfferReplacesOneThatTimedOut(t *testing.T) {
	t.Parallel()
	for _, side := range sides {
		t.Run(sideNames[side], func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := network.Connect(alice, bob)
			require.NoError(t, call.OfferUpdate(side))
			requireUpdateFailure(t, network, call.GetPhone(side), phone.ReasonTimeout)
			require.NoError(t, call.OfferUpdate(side))
			network.Run(time.Second)
			require.Equal(t, 2, call.GetPhone(1-side).CountEvents(phone.EventUpdateOffered))
			require.NoError(t, call.AnswerUpdate(1-side))
			network.WaitUntil(hasEvent(call.GetPhone(side), phone.EventUpdateAnswered))
		})
	}
}

func TestHangupOrOfferReplacesALostAck(t *testing.T) {
	t.Parallel()
	for name, act := range map[string]func(*simnet.Call, phone.Side) error{"hangup": (*simnet.Call).Hangup, "offer": (*simnet.Call).OfferUpdate} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := advanceTo(t, network, alice, bob, stageRinging)
			require.NoError(t, call.Answer())
			network.WaitUntil(network.Drop(simnet.SentBy(alice), isPastPortal).Limit(1).HasMatched)
			require.NoError(t, act(call, phone.SideCaller))
			require.True(t, network.RunUntil(hasEvent(bob, phone.EventCalleeConnected), 200*time.Millisecond))
		})
	}
}

func TestRingbackEndsSoonAfterTheCalleeIsGone(t *testing.T) {
	t.Parallel()
	for name, endTenure := range map[string]func(*simnet.Phone){
		"restart":  (*simnet.Phone).Reboot,
		"takeover": func(p *simnet.Phone) { p.AddDevice().Login() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := advanceTo(t, network, alice, bob, stageRinging)
			endTenure(bob)
			require.True(t, network.RunUntil(call.HasOutcome, 11*time.Second))
			requireOutcome(t, call, phone.OutcomeTimedOut, phone.ReasonGone)
		})
	}
}

func TestRingEndsSoonAfterTheCallerIsGone(t *testing.T) {
	t.Parallel()
	for name, endTenure := range map[string]func(*simnet.Phone){
		"restart":  (*simnet.Phone).Reboot,
		"takeover": func(p *simnet.Phone) { p.AddDevice().Login() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := advanceTo(t, network, alice, bob, stageRinging)
			endTenure(alice)
			require.True(t, network.RunUntil(func() bool { return !call.IsActive(phone.SideCallee) }, 14*time.Second))
			require.Equal(t, phone.ReasonGone, call.EndReasons[phone.SideCallee])
		})
	}
}

func TestRingingCalleeChecksOnlyASilentCaller(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUndisturbedPair(t)
	call := advanceTo(t, network, alice, bob, stageRinging)
	network.Run(time.Second)
	checks := network.Copy(simnet.SentBy(bob), isPastPortal, isInCall)
	network.Run(21 * time.Second)
	require.False(t, checks.HasMatched())

	network.Drop(simnet.SentBy(alice), isPastPortal, isInCall)
	network.Run(15 * time.Second)
	require.True(t, checks.HasMatched())
	require.True(t, call.IsActive(phone.SideCallee), "silence does not end a ring")
}
