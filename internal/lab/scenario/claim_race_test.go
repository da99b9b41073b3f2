package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// startLongCall starts an attempt that outlasts every fence and election.
func startLongCall(t *testing.T, caller, callee *simnet.Phone) *simnet.Call {
	t.Helper()
	return startCall(t, caller, callee, simnet.CallOptions{Timeout: time.Minute})
}

func TestPhoneKilledBetweenItsClaimAndItsRingReportsTheCallAsUnconfirmed(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	dropResponses(network, bob)
	grants := network.Drop(simnet.IsGrant)
	call := startLongCall(t, alice, bob)
	network.WaitUntil(grants.HasMatched)
	bob.PowerOff()
	grants.Remove()
	bob.Wake()
	network.WaitUntil(call.IsReported, call.HasOutcome, hasEmptyInbox(network, bob))
	require.Empty(t, call.Rings)
	require.Equal(t, []string{"unconfirmed"}, getReportStates(call))
}

func TestLostGrantIsRepeated(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	grants := network.Drop(simnet.IsGrant, simnet.AtHop(simnet.LighthouseToSpine)).Limit(1)
	call := alice.Call(bob)
	require.True(t, network.RunUntil(call.HasRung, ringTarget))
	require.True(t, grants.HasMatched())
}

func TestCallerWithARingbackGetsItsRingOnceGrantsArriveAgain(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	grants := network.Drop(simnet.IsGrant)
	call := startLongCall(t, alice, bob)
	network.WaitUntil(call.HasRingback)
	require.False(t, network.RunUntil(call.HasOutcome, 2*timing.MaxFrameLifetime))
	grants.Remove()
	require.True(t, network.RunUntil(call.HasRung, timing.RingbackCheckInterval+ringTarget))
}

func TestAttemptThatNeverGetsItsGrantTimesOutAndIsMissed(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Drop(simnet.IsGrant)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRingback, call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeTimedOut, phone.ReasonTimeout)
	require.True(t, network.RunUntil(call.IsReported, ringTarget))
	require.Empty(t, call.Rings)
	require.Equal(t, []string{"missed"}, getReportStates(call))
}

func TestCancelBetweenClaimAndGrantIsReportedAsMissed(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	grants := network.Hold(simnet.IsGrant)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRingback)
	require.NoError(t, call.Cancel())
	network.Run(time.Second)
	grants.Release()
	requireMissedOnce(t, network, call)
}

func TestTakeoverWaitsForADelayedGrant(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Run(timing.MaxFrameLifetime)
	claims := network.Hold(simnet.SentBy(bob), simnet.AtHop(simnet.PhoneToPortal))
	call := startLongCall(t, alice, bob)
	network.Run(1700 * time.Millisecond)
	grants := network.Hold(simnet.IsGrant, simnet.AtHop(simnet.PortalToPhone))
	claims.Release()
	network.WaitUntil(grants.HasMatched)
	network.Drop(simnet.To(bob), isInCall)
	network.Register(bob.AddDevice())
	grants.Release()
	network.WaitUntil(call.HasOutcome)
	require.Empty(t, call.Rings)
}

func TestCallRingsIfTheLeaderFailsBeforeTheClaimCommits(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	claims := network.Copy(simnet.SentBy(bob), simnet.AtHop(simnet.SpineToLighthouse))
	leader := network.GetLeader(bob.Identity.Group)
	call := startLongCall(t, alice, bob)
	network.WaitUntil(claims.HasMatched)
	leader.CutPower()
	require.True(t, network.RunUntil(call.HasRung, timing.MaxFrameLifetime))
	network.WaitUntil(call.HasRingback)
}

func TestCallRingsIfTheLeaderFailsBetweenTheCommitAndTheGrant(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	leader := network.GetLeader(bob.Identity.Group)
	call := startLongCall(t, alice, bob)
	network.WaitUntil(network.Copy(simnet.SentBy(bob)).HasMatched)
	network.Drop(simnet.From(leader), isInCall)
	network.WaitUntil(hasRecordState(network, call, signaling.RecordClaimed))
	leader.Crash()
	require.True(t, network.RunUntil(call.HasRung, timing.MaxFrameLifetime))
	network.WaitUntil(call.HasRingback)
}

// The caller hears nothing, so it repeats the attempt to a process that does not know of the ring.
func TestAttemptThatHasRungDoesNotRingInTheNextProcess(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, disturb := range map[string]func(*testing.T, *simnet.Network, *simnet.Phone){
		"no fault":   func(*testing.T, *simnet.Network, *simnet.Phone) {},
		"new leader": func(_ *testing.T, network *simnet.Network, p *simnet.Phone) { crashLeader(network, p) },
		"restart of the group": func(_ *testing.T, network *simnet.Network, p *simnet.Phone) {
			network.Run(45 * time.Second) // The log gets a checkpoint.
			applyToAll(getLighthouses(network, p), (*simnet.Router).CutPower)
			applyToAll(getLighthouses(network, p), (*simnet.Router).Restart)
		},
		"copies of the table": func(_ *testing.T, network *simnet.Network, p *simnet.Phone) {
			for _, member := range getLighthouses(network, p) {
				member.WipeDisk()
				member.Restart()
				network.WaitUntil(network.IsReady)
			}
		},
		"move": func(_ *testing.T, network *simnet.Network, p *simnet.Phone) {
			startMove(network, p)
			network.WaitUntil(network.HasFinishedMoves)
		},
		"flood": func(t *testing.T, network *simnet.Network, p *simnet.Phone) {
			t.Helper()
			p.PowerOff()
			floodInbox(t, network, p)
		},
	} {
		for suffix, isDeferred := range map[string]bool{"acknowledged": false, "claimed": true} {
			runCase(name+"/"+suffix, func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				bob.DefersAcknowledgments, bob.IgnoresPush = isDeferred, true
				network.Drop(simnet.IsResponseTo(alice))
				call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt})
				network.WaitUntil(call.HasRung)
				if !isDeferred {
					require.NoError(t, call.Ignore())
					network.WaitUntil(hasEmptyInbox(network, bob))
				}
				disturb(t, network, bob)
				bob.Wake()
				network.WaitUntil(bob.IsRegistered)
				require.False(t, call.HasOutcome())
				network.WaitUntil(call.HasOutcome)
				require.Len(t, call.Rings, 1)
				require.NotContains(t, getReportStates(call), "missed")
			})
		}
	}
}

// floodInbox sends callee more short attempts than an inbox holds, from callers that are within their quotas.
func floodInbox(t *testing.T, network *simnet.Network, callee *simnet.Phone) (calls []*simnet.Call) {
	t.Helper()
	for _, caller := range addPhones(network, "flood", 20) {
		for range 2 {
			call := caller.Call(callee)
			network.Run(400 * time.Millisecond)
			require.NoError(t, call.Cancel())
			calls = append(calls, call)
		}
	}
	return calls
}

func TestFullInboxPreventsNoRingAndCountsWhatItDrops(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	call := startLongCall(t, alice, bob)
	calls := floodInbox(t, network, bob)
	bob.Wake()
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Reject())
	network.WaitUntil(hasEmptyInbox(network, bob))
	require.Positive(t, bob.Identity.DroppedReportCount)
	require.GreaterOrEqual(t, bob.Identity.DroppedReportCount+bob.CountEvents(phone.EventCallReport), len(calls))
}

func TestAttemptThatRangBeforeALossOfAllDisksIsNeitherRungNorMissed(t *testing.T) {
	t.Parallel()
	for name, isCancelled := range map[string]bool{"waiting": false, "cancelled": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startUncheckedPair(t)
			network.Run(time.Second)
			network.Drop(simnet.IsResponseTo(alice))
			call := startLongCall(t, alice, bob)
			network.WaitUntil(call.HasRung)
			bob.PowerOff()
			wipeGroupOf(network, bob)
			bob.Reboot()
			network.WaitUntil(bob.IsRegistered)
			require.False(t, call.HasOutcome())
			if isCancelled {
				require.NoError(t, call.Cancel())
			}
			network.WaitUntil(call.HasOutcome)
			require.Len(t, call.Rings, 1)
			require.NotContains(t, getReportStates(call), "missed")
		})
	}
}

// The retained ID has expired before the caller's last CANCEL.
func TestLateCancelDoesNotMakeARungAttemptMissed(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	network.Drop(simnet.IsResponseTo(alice))
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt})
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Ignore())
	network.Run(timing.MaxAttempt - 2*time.Second)
	cancels := network.Drop(simnet.SentBy(alice), simnet.AtHop(simnet.PortalToRelay))
	require.NoError(t, call.Cancel())
	bob.Wake()
	network.Run(30 * time.Second)
	cancels.Remove()
	network.Run(time.Minute)
	require.Empty(t, call.Reports)
}

func TestWakeDuringAnUnacknowledgedTakeoverRingsOnlyAfterItsAcknowledgment(t *testing.T) {
	t.Parallel()
	for name, restoresBackup := range map[string]bool{"latest profile": false, "backup": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			backup, tablet := bob.Record, bob.AddDevice()
			network.Register(tablet)
			requireRing(t, network, alice, tablet) // Its fence delays the acknowledgment.
			bob.Login()
			network.WaitUntil(func() bool { return getBinding(network, bob).Version > tablet.Version })
			network.Run(500 * time.Millisecond)
			if bob.PowerOff(); restoresBackup {
				bob.Record = backup
			}
			call := startLongCall(t, alice, bob)
			network.Run(2 * time.Second)
			bob.Wake()
			network.WaitUntil(call.HasRung)
			require.True(t, bob.IsRegistered())
		})
	}
}

func TestSuspensionAfterALostInviteDoesNotLoseTheRing(t *testing.T) {
	t.Parallel()
	network, bob, call := startHeldAttempt(t, 64)
	invites := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	require.NoError(t, bob.StartSuspension())
	network.Run(2 * time.Second)
	invites.Remove()
	bob.IgnoresPush = false
	require.True(t, network.RunUntil(call.HasRung, timing.MaxFrameLifetime))
}

func TestReportIsRepeatedUntilTheApplicationAcknowledgesIt(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
	bob.DefersAcknowledgments = true
	for reportCount := 1; reportCount <= 3; reportCount++ {
		bob.Wake()
		network.Run(time.Minute)
		require.Len(t, call.Reports, reportCount)
	}
	bob.AcknowledgeCalls()
	suspendPhone(t, network, bob)
	bob.Wake()
	network.Run(time.Minute)
	require.Equal(t, []string{"missed", "missed", "missed"}, getReportStates(call))
}

func TestAbsentPhoneGetsItsReportAfterRestartsARotationAndAMove(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
	call.Caller.PowerOff()
	applyToAll(network.GetLevel(topology.Lighthouse), (*simnet.Router).Restart)
	network.WaitUntil(network.IsReady)
	network.ReplaceGroupKey(topology.Lighthouse, bob.Identity.Group)
	reloadLevels(network, topology.Levels[:]...)
	network.Run(5 * time.Minute)
	startMove(network, bob)
	reloadLevels(network, topology.Levels[:]...)
	network.WaitUntil(network.HasFinishedMoves)
	network.Run(5 * time.Minute)
	bob.Wake()
	network.WaitUntil(call.IsReported, hasEmptyInbox(network, bob))
	require.Equal(t, []string{"missed"}, getReportStates(call))
}

func TestCallRingsDespiteTwoLostPushes(t *testing.T) {
	t.Parallel()
	for name, isKilled := range map[string]bool{"suspended": false, "killed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			if bob.PushLossCount = 2; isKilled {
				bob.PowerOff()
			} else {
				suspendPhone(t, network, bob)
			}
			require.True(t, network.RunUntil(startLongCall(t, alice, bob).HasRung, 15*time.Second))
		})
	}
}

// A slow caller's frame may have used most of timing.MaxFrameLifetime on its way up, so its attempt gets no extension.
func TestSlowCallersAttemptDoesNotRingAtALateWake(t *testing.T) {
	t.Parallel()
	network, _, bob := startSubscribedPair(t)
	caller := network.AddPhone("carol")
	caller.ExtraDelay, bob.IgnoresPush = timing.SlowRoundTrip*3/4, true
	network.Register(caller)
	suspendPhone(t, network, bob)
	network.Run(timing.MaxFrameLifetime)
	network.Delay(3*time.Second, simnet.SentBy(caller), simnet.AtHop(simnet.PortalToRelay))
	call := startLongCall(t, caller, bob)
	network.Run(200 * time.Millisecond)
	caller.PowerOff()
	network.Run(8 * time.Second)
	bob.Wake()
	network.Run(timing.MaxFrameLifetime)
	require.Empty(t, call.Rings, "the attempt rang too late")
	network.WaitUntil(call.IsReported)
}

// The inbox drops as many records again as the acknowledgment names, before that is repeated.
func TestRepeatedAcknowledgmentDoesNotEraseLaterDrops(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"retransmission": 0, "next request": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, _, bob := startSubscribedPair(t)
			callers := addPhones(network, "caller", inbox.MaxRecordCount+2)
			cancelCall := func(caller *simnet.Phone) {
				call := caller.Call(bob)
				network.Run(200 * time.Millisecond)
				require.NoError(t, call.Cancel())
				network.Run(200 * time.Millisecond)
			}
			bob.DefersAcknowledgments, bob.IgnoresPush = true, true
			bob.PowerOff()
			for _, caller := range callers[1:] {
				cancelCall(caller)
			}
			bob.Wake()
			network.Run(15 * time.Second)
			require.Equal(t, 1, bob.Identity.DroppedReportCount)

			responses := network.Drop(simnet.To(bob), simnet.IsSignaling)
			bob.AcknowledgeDrops()
			network.Run(100 * time.Millisecond)
			cancelCall(callers[0])
			network.Run(2*time.Second + delay)
			responses.Remove()
			bob.Roam(bob.Region)
			network.Run(15 * time.Second)
			require.Equal(t, 2, bob.Identity.DroppedReportCount)
		})
	}
}
