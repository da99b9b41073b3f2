package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestLossFreeCallCostsSixMessages(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUndisturbedPair(t)
	sent := network.Copy(isUplink, simnet.IsSignaling)
	delivered := network.Copy(simnet.AtHop(simnet.PortalToPhone), simnet.IsSignaling)
	call := alice.Call(bob)
	network.Run(timing.RingbackCheckInterval - time.Second)
	require.NoError(t, call.Answer())
	network.Run(timing.CallProbeInterval * 9 / 10)
	requireHangup(t, network, call, phone.SideCaller)
	network.Run(time.Minute)
	require.Len(t, sent.Messages, 6)
	require.Len(t, delivered.Messages, 8, "those six, the invite's receipt and the grant")
}

func TestUnansweredCallEndsWithOneConfirmedMessage(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUndisturbedPair(t)
	sent := network.Copy(isUplink, simnet.IsSignaling)
	call := alice.Call(bob)
	require.True(t, network.RunUntil(call.HasEnded, simnet.DefaultCallTimeout+time.Second))
	requireOutcome(t, call, phone.OutcomeTimedOut, phone.ReasonTimeout)
	require.Len(t, sent.Messages, 6, "INVITE, the claim, the caller's checks after 10 and 20 s, TIMEOUT and its confirmation")
}

func TestCallCompletesAfterTheLossOfAnyMessage(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for lostIndex := range 6 {
		runCase(fmt.Sprint("message ", lostIndex), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			sentCount := 0
			lost := network.Drop(isUplink, simnet.IsSignaling, func(*simnet.Message) bool {
				sentCount++
				return sentCount == lostIndex+1
			})
			call := alice.Call(bob)
			require.True(t, network.RunUntil(call.HasRingback, 600*time.Millisecond))
			require.NoError(t, call.Answer())
			require.True(t, network.RunUntil(call.IsConnected, time.Second))
			require.NoError(t, call.Hangup(phone.SideCallee))
			require.True(t, network.RunUntil(bob.IsIdle, time.Second))
			require.True(t, lost.HasMatched())
			require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCaller])
		})
	}
}

func TestRejections(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		reject  func(*simnet.Call) error
		outcome phone.Outcome
		reason  phone.Reason
	}{
		"declined": {(*simnet.Call).Reject, phone.OutcomeRejected, phone.ReasonDeclined},
		"busy":     {(*simnet.Call).RejectBusy, phone.OutcomeBusy, phone.ReasonCalleeBusy},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := advanceTo(t, network, alice, bob, stageRinging)
			network.Drop(simnet.From(bob), isInCall).Limit(2)
			require.NoError(t, test.reject(call))
			network.WaitUntil(call.HasOutcome, bob.IsIdle)
			requireOutcome(t, call, test.outcome, test.reason)
		})
	}
}

func TestCancelOrTimeoutCrossesTheAnswer(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, hop := range simnet.CallPath {
		for _, isTimeout := range []bool{false, true} {
			runCase(fmt.Sprintf("%s, timeout %t", hop, isTimeout), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Second})
				network.WaitUntil(call.HasRingback)
				answers := network.Hold(simnet.SentBy(bob), simnet.AtHop(hop))
				require.NoError(t, call.Answer())
				network.WaitUntil(answers.HasMatched)

				outcome, reason := phone.OutcomeTimedOut, phone.ReasonTimeout
				if !isTimeout {
					outcome, reason = phone.OutcomeRejected, phone.ReasonCancelled
					require.NoError(t, call.Cancel())
				}
				network.WaitUntil(call.HasOutcome)
				answers.Release()

				require.True(t, network.RunUntil(func() bool { return alice.IsIdle() && bob.IsIdle() }, time.Second))
				requireOutcome(t, call, outcome, reason)
				require.Zero(t, bob.CountEvents(phone.EventCalleeConnected))
			})
		}
	}
}

func TestCancelOvertakesTheInvite(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	invite := network.Hold(simnet.SentBy(alice), simnet.AtHop(simnet.LighthouseToSpine)).Limit(1)
	call := alice.Call(bob)
	network.WaitUntil(invite.HasMatched)
	require.NoError(t, call.Cancel())
	network.Run(time.Second)

	invite.Release()
	network.WaitUntil(alice.IsIdle)
	require.False(t, call.HasRung())
	requireRing(t, network, alice, bob)
}

func TestCancelBeforeRingbackStopsTheRinging(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := advanceTo(t, network, alice, bob, stageInviting)
	require.NoError(t, call.Cancel())
	require.True(t, network.RunUntil(alice.IsIdle, 200*time.Millisecond))
	require.Equal(t, phone.ReasonCancelled, call.EndReasons[phone.SideCallee])
}

func TestExpiredInviteDoesNotRing(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, hop := range simnet.CallPath {
		for _, hasRestart := range []bool{false, true} {
			runCase(fmt.Sprintf("%s, restart %t", hop, hasRestart), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				invite := network.Hold(simnet.SentBy(alice), simnet.AtHop(hop))
				call := alice.Call(bob)
				network.WaitUntil(invite.HasMatched)
				alice.PowerOff()
				network.Run(timing.FrameLifetime)
				if hasRestart {
					bob.Reboot()
					network.WaitUntil(bob.IsRegistered)
				}

				invite.Release()
				network.Run(time.Second)
				require.False(t, call.HasRung())
			})
		}
	}
}

func TestRingingStopsIfEveryCancelIsLost(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRingback)
	network.Drop(simnet.From(alice), simnet.IsSignaling)
	require.NoError(t, call.Cancel())
	require.True(t, network.RunUntil(call.HasEnded, simnet.DefaultCallTimeout+time.Second))
	require.Equal(t, phone.ReasonTimeout, call.EndReasons[phone.SideCallee])
}

func TestCrossedCallsConnectOnce(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(4) {
		for lostIndex, name := range []string{"first invite lost", "second invite lost", "no loss"} {
			runCase(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSeededPair(t, seed)
				for index, p := range []*simnet.Phone{alice, bob} {
					if index == lostIndex {
						network.Drop(simnet.From(p), isInvite).Limit(1)
					}
				}
				winner, loser := alice.Call(bob), bob.Call(alice)
				network.Run(ringTarget)
				if loser.HasRingback() {
					winner, loser = loser, winner
				}

				require.False(t, loser.HasRung())
				requireOutcome(t, loser, phone.OutcomeBusy, phone.ReasonCrossed)
				require.NoError(t, winner.Answer())
				network.WaitUntil(winner.IsConnected)
				require.Empty(t, loser.Reports)
			})
		}
	}
}

func TestDuplicatedInviteRingsOnce(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*simnet.Network, *simnet.Call) error{
		"reject": func(_ *simnet.Network, call *simnet.Call) error { return call.Reject() },
		"answer and hang up": func(network *simnet.Network, call *simnet.Call) error {
			if err := call.Answer(); err != nil {
				return err
			}
			network.WaitUntil(call.IsConnected)
			network.Run(500 * time.Millisecond)
			return call.Hangup(phone.SideCaller)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			invite := network.Copy(simnet.SentBy(alice), simnet.AtHop(simnet.SpineToLighthouse)).Limit(1)
			delivered := network.Copy(simnet.To(bob), isInvite)
			call := alice.Call(bob)
			network.WaitUntil(invite.HasMatched)
			// The first copy travels with the original, and the others meet every later state of the call.
			for index := range 40 {
				network.Schedule(time.Duration(index)*100*time.Millisecond, invite.Messages[0].Send)
			}
			network.Run(time.Second)
			require.NoError(t, end(network, call))
			network.Run(timing.FrameLifetime)

			require.Len(t, delivered.Messages, 41)
			require.Len(t, call.Rings, 1)
			require.True(t, alice.IsIdle() && bob.IsIdle())
		})
	}
}

// The callee gives up long before the caller, which never gets a response.
func TestRetransmissionLongAfterTheCalleeGaveUpDoesNotRing(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt})
	network.Drop(simnet.IsResponseTo(alice))
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Answer())
	require.NoError(t, call.Hangup(phone.SideCallee))
	network.WaitUntil(call.HasOutcome)
	require.Len(t, call.Rings, 1)
}

func TestBusyVerdictIsFinal(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	carol := network.AddPhone("carol")
	network.Register(carol)
	established := network.Connect(carol, bob)
	busy := network.Drop(simnet.IsResponseTo(alice)).Limit(1)
	call := alice.Call(bob)
	network.WaitUntil(busy.HasMatched)
	requireHangup(t, network, established, phone.SideCallee)

	network.WaitUntil(call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonCalleeBusy)
	require.False(t, call.HasRung())
}

func TestCallingOneselfIsBusy(t *testing.T) {
	t.Parallel()
	_, alice, _ := startPair(t)
	requireOutcome(t, alice.Call(alice), phone.OutcomeBusy, phone.ReasonCalleeBusy)
}

func TestScreening(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		screening  phone.Screening
		isWithheld bool
		outcome    phone.Outcome
		reason     phone.Reason
	}{
		"blocked":          {phone.ScreeningRefuse, false, phone.OutcomeRejected, phone.ReasonDeclined},
		"withheld refused": {phone.ScreeningRefuse, true, phone.OutcomeRejected, phone.ReasonWithheldRefused},
		"ignored":          {phone.ScreeningIgnore, false, phone.OutcomeTimedOut, phone.ReasonTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			var screened []phone.Caller
			bob.ScreenCaller = func(caller phone.Caller) phone.Screening {
				screened = append(screened, caller)
				return test.screening
			}
			responses := network.Copy(simnet.IsResponseTo(alice))
			call := startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: test.isWithheld})
			network.WaitUntil(call.HasOutcome)

			requireOutcome(t, call, test.outcome, test.reason)
			require.False(t, call.HasRung() || call.HasRingback())
			require.Len(t, screened, 1)
			require.Equal(t, test.isWithheld, screened[0].Withheld)
			require.Equal(t, test.screening != phone.ScreeningIgnore, responses.HasMatched())
		})
	}
}

func TestWithheldCallConnects(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: true})
	network.WaitUntil(call.HasRingback)
	require.Equal(t, phone.Caller{Withheld: true}, bob.Events[len(bob.Events)-1].Caller)
	require.NoError(t, call.Answer())
	network.WaitUntil(call.IsConnected)
}

func TestSilenceDoesNotEndAConnectedCall(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	outage := network.Isolate(bob)
	network.Run(5 * time.Minute)
	outage.Heal()
	requireHangup(t, network, call, phone.SideCallee)
}

func TestHangupReachesAPeerThatReturnsWhileItIsRepeated(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	outage := network.Isolate(bob)
	require.NoError(t, call.Hangup(phone.SideCaller))
	network.Run(timing.HangupTimeout / 2)
	outage.Heal()
	network.WaitUntil(call.HasEnded)
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCallee])
}

// The history does not show a phone's outage, so the checker would report this hang-up as late. The
// network is therefore one that is not checked at the end.
func TestHangupReachesAPeerThatReturnsMinutesLater(t *testing.T) {
	t.Parallel()
	network := simnet.New(simnet.Config{})
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	alice.Login()
	bob.Login()
	network.Run(5 * time.Second)
	call := alice.Call(bob)
	network.Run(time.Second)
	require.NoError(t, call.Answer())
	require.True(t, network.RunUntil(call.IsConnected, time.Second))

	outage := network.Isolate(bob)
	require.NoError(t, call.Hangup(phone.SideCaller))
	network.Run(3 * timing.HangupTimeout)
	require.True(t, alice.IsIdle())
	outage.Heal()
	require.True(t, network.RunUntil(call.HasEnded, time.Minute))
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCallee])
}

func TestCancelToASwitchedOffCalleeIsSentFourTimes(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.PowerOff()
	call := alice.Call(bob)
	network.Run(100 * time.Millisecond)
	cancels := network.Copy(simnet.SentBy(alice), isPastPortal, isInvite)
	require.NoError(t, call.Cancel())
	network.Run(simnet.DefaultCallTimeout)
	require.Len(t, cancels.Messages, 4)
}
