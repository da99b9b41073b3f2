package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// rejectCallAndKillCallee lets callee reject call, suspend and exit. The caller receives the rejection.
func rejectCallAndKillCallee(t *testing.T, network *simnet.Network, callee *simnet.Phone, call *simnet.Call) {
	t.Helper()
	require.NoError(t, call.Reject())
	network.WaitUntil(call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeRejected, phone.ReasonDeclined)
	network.Run(300 * time.Millisecond)
	suspendPhone(t, network, callee)
	callee.IgnoresPush = true
	callee.PowerOff()
}

func TestRestoredBackupDoesNotShowARejectedCallAfterAPauseOfTheLeader(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	backup, leader := bob.Record, network.GetLeader(bob.Identity.Group)
	leader.Pause()
	network.Run(5100 * time.Millisecond)
	leader.Resume()
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	network.Run(4 * time.Second)
	rejectCallAndKillCallee(t, network, bob, call)
	network.Run(25 * time.Second)
	bob.Record = backup
	bob.Wake()
	network.Run(30 * time.Second)
	require.Empty(t, call.Misses, "the call was shown as missed after its ring")
}

func TestRestoredBackupDoesNotShowACallThatRangWhileAMemberWasCutOff(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	backup := bob.Record
	bob.IgnoresPush = true
	call := alice.Call(bob)
	network.Run(300 * time.Millisecond)
	outage := network.Isolate(getLighthouses(network, bob)[0])
	bob.Wake()
	network.WaitUntil(call.HasRung)
	rejectCallAndKillCallee(t, network, bob, call)
	network.Run(20 * time.Second)
	outage.Heal()
	network.Run(2 * time.Second)
	bob.Record = backup
	bob.Wake()
	network.Run(30 * time.Second)
	require.Empty(t, call.Misses, "the call was shown as missed after its ring")
}

func TestEndedAttemptDoesNotRingAtALaterWake(t *testing.T) {
	t.Parallel()
	for _, descriptionSize := range []int{64, 3000} {
		t.Run(fmt.Sprint(descriptionSize), func(t *testing.T) {
			t.Parallel()
			network, bob, ended := startHeldAttempt(t, descriptionSize)
			ended.Caller.PowerOff()
			carol := network.AddPhone("carol")
			network.Register(carol)
			network.Run(20 * time.Second)
			bob.IgnoresPush = false
			requireRing(t, network, carol, bob)
			network.Run(timing.SilenceTimeout)
			requireMissedOnce(t, network, ended)
		})
	}
}

func TestLateWakeRingsIfItsCallerStillWaits(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, descriptionSize := range []int{64, 3000, phone.MaxDescriptionSize} {
		for delay := 10 * time.Second; delay < 18*time.Second; delay += 2 * time.Second {
			runCase(fmt.Sprint(descriptionSize, " bytes after ", delay), func(t *testing.T) {
				t.Parallel()
				network, bob, call := startHeldAttempt(t, descriptionSize)
				network.Run(delay)
				bob.Wake()
				require.True(t, network.RunUntil(call.HasRingback, time.Second))
			})
		}
	}
}

func TestLateWakeRingsIfItsCallerHasASlowLink(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for delay := 10 * time.Second; delay < 26*time.Second; delay += 500 * time.Millisecond {
		runCase(delay.String(), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startHeldAttempt(t, 64)
			call.Caller.ExtraDelay = 1700 * time.Millisecond
			network.Run(delay)
			bob.Wake()
			network.WaitUntil(func() bool { return call.HasRung() || len(call.Misses) > 0 })
			require.Empty(t, call.Misses)
		})
	}
}

func TestShownInvitePassesNoPortalAgain(t *testing.T) {
	t.Parallel()
	for name, screening := range map[string]phone.Screening{"missed": phone.ScreeningRing, "ignored": phone.ScreeningIgnore} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, bob, _ := startCancelledAttempt(t)
			bob.ScreenCaller = func(phone.Caller) phone.Screening { return screening }
			bob.Wake()
			network.Run(time.Second)
			invites := network.Copy(simnet.AtHop(simnet.LighthouseToSpine), carriesInvite)
			network.Run(10 * time.Second)
			bob.Roam(2)
			network.Run(10 * time.Second)
			require.Empty(t, invites.Messages)
		})
	}
}

// The outage starts 5 s before the wake. After a long one the phone has reported the call, which then cannot ring.
func TestLateWakeRingsAfterAnOutageOfItsCaller(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, descriptionSize := range []int{64, 3000} {
		for outageTime := 5 * time.Second; outageTime <= 15*time.Second; outageTime += 2 * time.Second {
			runCase(fmt.Sprint(descriptionSize, " bytes for ", outageTime), func(t *testing.T) {
				t.Parallel()
				network, bob, call := startHeldAttempt(t, descriptionSize)
				network.Run(10 * time.Second)
				network.Schedule(outageTime, network.Isolate(call.Caller).Heal)
				network.Run(5 * time.Second)
				bob.Wake()
				network.Run(timing.SilenceTimeout)
				if outageTime <= 7*time.Second {
					require.True(t, call.HasRingback())
				} else if !call.HasRingback() {
					require.Equal(t, []string{"missed"}, getReportStates(call))
					require.True(t, call.HasOutcome(), "the caller waits for a call that cannot ring")
				}
			})
		}
	}
}

func TestInviteThatExpiresOnItsWayToAWokenPhoneIsNotLost(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for delay := 6 * time.Second; delay < 14*time.Second; delay += 250 * time.Millisecond {
		runCase(delay.String(), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startHeldAttempt(t, 64)
			network.Delay(1200*time.Millisecond, simnet.AtHop(simnet.RelayToPortal), isInvite)
			network.Run(delay)
			bob.Wake()
			require.True(t, network.RunUntil(call.HasRung, 3*time.Second))
		})
	}
}

func TestLateWakeOfAKilledPhoneShowsTheCallBeforeASecondKill(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 45 * time.Second})
	network.Run(4 * time.Second)
	network.Drop(isUplink, isInvite)
	network.Run(12 * time.Second) // The last transmission has expired, so the login needs no fence.
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	network.Run(time.Second)
	bob.PowerOff()
	requireMissedOnce(t, network, call)
}

func TestPhoneKilledDuringAnOutageOfItsCallerShowsTheCall(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, wakeDelay := range []time.Duration{2 * time.Second, 10 * time.Second, 95 * time.Second, 105 * time.Second, 114 * time.Second} {
		for _, descriptionSize := range []int{64, 3000, phone.MaxDescriptionSize} {
			runCase(fmt.Sprint(descriptionSize, " bytes after ", wakeDelay), func(t *testing.T) {
				t.Parallel()
				network, bob, call, outage := startCallerQuery(t, descriptionSize, wakeDelay)
				bob.PowerOff()
				outage.Heal()
				network.Run(timing.MaxAttempt)
				bob.Wake()
				network.Run(timing.SilenceTimeout)
				require.True(t, call.HasRung() || call.IsReported(), "the call has neither rung nor been reported")
				require.LessOrEqual(t, len(call.Rings), 1)
			})
		}
	}
}

func TestWakeDuringAnOutageOfTheCallerEndsThePushes(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, continueWake := range map[string]func(*testing.T, *simnet.Phone, *simnet.Partition){
		"caller is gone": func(*testing.T, *simnet.Phone, *simnet.Partition) {},
		"caller replies": func(_ *testing.T, _ *simnet.Phone, outage *simnet.Partition) { outage.Heal() },
		"suspension": func(t *testing.T, bob *simnet.Phone, _ *simnet.Partition) {
			t.Helper()
			require.NoError(t, bob.StartSuspension())
		},
		"restart": func(_ *testing.T, bob *simnet.Phone, _ *simnet.Partition) { bob.Wake() },
	} {
		runCase(name, func(t *testing.T) {
			t.Parallel()
			network, bob, call, outage := startCallerQuery(t, 64, 10*time.Second)
			pushCount := bob.PushCount
			continueWake(t, bob, outage)
			network.Run(time.Minute)
			require.Equal(t, 1, len(call.Rings)+len(call.Misses))
			require.Equal(t, pushCount, bob.PushCount)
		})
	}
}

func TestKilledPhoneShowsACancelledLongInviteAsMissed(t *testing.T) {
	t.Parallel()
	for _, descriptionSize := range []int{1800, 4000, phone.MaxDescriptionSize} {
		t.Run(fmt.Sprint(descriptionSize), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			bob.IgnoresPush = true
			bob.PowerOff()
			call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: descriptionSize})
			network.Run(timing.PushSchedule[0])
			require.NoError(t, call.Cancel())
			network.Run(2 * time.Second)
			require.Equal(t, 1, bob.PushCount)
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

// carriesInvite matches a lighthouse's frame with an invite, or with a record that holds one. A RINGING is shorter.
func carriesInvite(message *simnet.Message) bool {
	var down wire.Down
	return isInvite(message) || isInCall(message) && down.Parse(message.Data, topology.Spine) && down.Kind == wire.DownlinkDelivery && len(down.Payload) > 200
}

func TestInterruptedWakeShowsTheMissedCall(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, interrupt := range map[string]func(*testing.T, *simnet.Network, *simnet.Phone){
		"lost frame": func(*testing.T, *simnet.Network, *simnet.Phone) {},
		"roam":       func(_ *testing.T, _ *simnet.Network, bob *simnet.Phone) { bob.Roam(1) },
		"kill":       func(_ *testing.T, _ *simnet.Network, bob *simnet.Phone) { bob.Wake() },
		"suspension": func(t *testing.T, network *simnet.Network, bob *simnet.Phone) {
			t.Helper()
			suspendPhone(t, network, bob)
			network.Run(time.Minute)
			bob.Wake()
		},
	} {
		runCase(name, func(t *testing.T) {
			t.Parallel()
			network, bob, call := startCancelledAttempt(t)
			releases := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), carriesInvite).Limit(1)
			bob.Wake()
			network.WaitUntil(releases.HasMatched, bob.IsRegistered)
			interrupt(t, network, bob)
			requireMissedOnce(t, network, call)
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

func TestSuspensionWaitsForAnInviteOrRecordThatWasLost(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		endAttempt    func(*simnet.Call)
		expectedRings int
	}{
		"cancelled":       {func(call *simnet.Call) { require.NoError(t, call.Cancel()) }, 0},
		"caller vanished": {func(call *simnet.Call) { call.Caller.PowerOff() }, 0},
		"caller waits":    {func(*simnet.Call) {}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, bob, call := startHeldAttempt(t, 64)
			test.endAttempt(call)
			network.Run(15 * time.Second)
			releases := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), carriesInvite)
			bob.Wake()
			network.WaitUntil(releases.HasMatched, bob.IsRegistered)
			require.NoError(t, bob.StartSuspension())
			network.Run(2 * timing.CoreLifetime)
			releases.Remove()
			network.Run(15 * time.Second)
			require.Len(t, call.Rings, test.expectedRings)
			require.Len(t, call.Misses, 1-test.expectedRings)
			require.Equal(t, test.expectedRings == 0, bob.IsSuspended())
		})
	}
}

func TestInvitesOfAnIgnoredCallerDoNotPreventASuspension(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush, bob.ScreenCaller = true, func(phone.Caller) phone.Screening { return phone.ScreeningIgnore }
	suspendPhone(t, network, bob)
	placeCalls := func() {
		for range 2 * inbox.MaxRecordCount {
			network.WaitUntil(startCall(t, alice, bob, simnet.CallOptions{Timeout: 200 * time.Millisecond}).HasOutcome)
		}
	}
	placeCalls()
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	placeCalls()
	require.NoError(t, bob.StartSuspension())
	require.True(t, network.RunUntil(bob.IsSuspended, 3*time.Second))
}

// ringAndRestoreBackup rejects the call that wakes bob, and then restores his profile from before that call.
func ringAndRestoreBackup(t *testing.T, losesResponses bool) *simnet.Call {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	backup := bob.Record
	responses := network.Drop(simnet.SentBy(bob), isInCall)
	if !losesResponses {
		responses.Remove()
	}
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Reject())
	network.Run(10 * time.Second)
	responses.Remove()
	bob.Record = backup
	bob.Wake()
	network.Run(30 * time.Second)
	return call
}

func TestRestoredBackupDoesNotShowACallThatRangAsMissed(t *testing.T) {
	t.Parallel()
	require.Empty(t, ringAndRestoreBackup(t, false).Misses)
}

func TestRestoredBackupReportsARingWithoutAnAcknowledgmentAsUnconfirmed(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{"unconfirmed"}, getReportStates(ringAndRestoreBackup(t, true)))
}

func TestCancelAfterLostDeliveriesLeavesAMissedCall(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.PushDelay = 8 * time.Second
	invites := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
	call := alice.Call(bob)
	network.Run(5 * time.Second)
	invites.Remove()
	require.NoError(t, call.Cancel())
	requireMissedOnce(t, network, call)
}

// The leader rounds the time of the caller's last transmission to timing.RetainedTimeStep, so a wake between the two delays can take either path.
func TestAbandonedLongInviteIsMissedAndPermitsASuspension(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		wakeDelay, suspensionTimeout time.Duration
		isDelivered                  bool
	}{
		"delivered": {4 * time.Second, timing.CallerSilenceTimeout, true},
		// The leader answers the first fetch after it has erased the attempt. The phone repeats it at least every 2.5 s until then.
		"only fetched": {7 * time.Second, timing.AttemptRetention - 7500*time.Millisecond + 2500*time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, bob, call := startHeldAttempt(t, phone.MaxDescriptionSize)
			call.Caller.PowerOff()
			network.Run(test.wakeDelay)
			invites := network.Copy(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
			bob.Wake()
			network.WaitUntil(bob.IsRegistered)
			network.Run(500 * time.Millisecond)
			require.Equal(t, test.isDelivered, len(invites.Messages) > 0)
			require.NoError(t, bob.StartSuspension())
			require.True(t, network.RunUntil(bob.IsSuspended, test.suspensionTimeout))
			requireMissedOnce(t, network, call)
		})
	}
}

func TestCallThatRangBeforeALogoutIsNotMissedAfterARestart(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	dropResponses(network, bob)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	require.NoError(t, bob.Logout())
	network.WaitUntil(bob.IsOffline)
	bob.Reboot()
	network.WaitUntil(bob.IsRegistered, call.HasOutcome)
	require.Zero(t, bob.CountEvents(phone.EventCallReport))
}

func TestRegisteredPhoneCallsWhileItLogsInAgain(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.LoginWithoutTakeover()
	requireRing(t, network, bob, alice)
}

func TestMissedCallSurvivesAFloodFromAnotherCaller(t *testing.T) {
	t.Parallel()
	for _, crashesLeader := range []bool{false, true} {
		t.Run(fmt.Sprintf("leader crashes %t", crashesLeader), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			flooder := network.AddPhone("flooder")
			network.Register(flooder)
			bob.IgnoresPush = true
			suspendPhone(t, network, bob)
			placeCall := func(caller *simnet.Phone) *simnet.Call {
				call := startCall(t, caller, bob, simnet.CallOptions{Timeout: 200 * time.Millisecond})
				network.WaitUntil(call.HasOutcome)
				return call
			}
			flood := func() {
				for range 2 * inbox.MaxRecordCount {
					placeCall(flooder)
				}
			}
			flood()
			call := placeCall(alice)
			flood()
			if crashesLeader {
				network.GetLeader(bob.Identity.Group).Crash()
			}
			network.Run(10 * time.Second)
			bob.Wake()
			network.Run(20 * time.Second)
			require.Len(t, call.Misses, 1)
		})
	}
}

// The only transmission waits at the caller's paused group and then at the callee's, and uses up most of timing.CoreLifetime.
func TestInviteThatArrivesJustBeforeItsDeadlineIsShownAfterTheWake(t *testing.T) {
	t.Parallel()
	for _, secondPause := range []time.Duration{1500 * time.Millisecond, 1900 * time.Millisecond, 2100 * time.Millisecond} {
		t.Run(fmt.Sprint(secondPause), func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{})
			alice, bob := network.AddPhoneInGroup("alice", 1), network.AddPhoneInGroup("bob", 2)
			network.Register(alice, bob)
			suspendPhone(t, network, bob)
			network.Run(10 * time.Second)
			bob.IgnoresPush = true

			callerGroup, calleeGroup := network.GetGroup(topology.Lighthouse, 1), network.GetGroup(topology.Lighthouse, 2)
			applyToAll(callerGroup, (*simnet.Router).Pause)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 100 * time.Millisecond})
			network.Run(2200 * time.Millisecond)
			applyToAll(calleeGroup, (*simnet.Router).Pause)
			applyToAll(callerGroup, (*simnet.Router).Resume)
			network.Run(secondPause)
			applyToAll(calleeGroup, (*simnet.Router).Resume)
			network.Run(10 * time.Second)
			require.Equal(t, 1, bob.PushCount)

			bob.Wake()
			network.WaitUntil(bob.IsRegistered)
			require.NoError(t, bob.StartSuspension())
			network.Run(10 * time.Second)
			require.Empty(t, call.Rings)
			require.Len(t, call.Misses, 1)
			require.True(t, bob.IsSuspended())
		})
	}
}

// interruptInviteTransfer calls stopPhone after the callee has acknowledged only the first fragment, and waits for the push.
func interruptInviteTransfer(t *testing.T, descriptionSize int, stopPhone func(*simnet.Phone)) (*simnet.Network, *simnet.Phone, *simnet.Call) {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	network.Run(10 * time.Second)
	bob.IgnoresPush = true
	fragmentCount := 0
	laterFragments := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite, func(*simnet.Message) bool {
		fragmentCount++
		return fragmentCount > 1
	})
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: descriptionSize})
	network.Run(time.Second)
	require.False(t, call.HasRung())
	stopPhone(bob)
	laterFragments.Remove()
	require.True(t, network.RunUntil(func() bool { return bob.PushCount > 0 }, 10*time.Second), "the attempt has caused no push")
	return network, bob, call
}

func TestPhoneStoppedDuringALongInviteGetsAPush(t *testing.T) {
	t.Parallel()
	for _, descriptionSize := range []int{1800, 3000, 8000, phone.MaxDescriptionSize} {
		t.Run(fmt.Sprint("killed ", descriptionSize), func(t *testing.T) {
			t.Parallel()
			network, bob, call := interruptInviteTransfer(t, descriptionSize, (*simnet.Phone).PowerOff)
			bob.Wake()
			require.True(t, network.RunUntil(call.HasRingback, 15*time.Second))
		})
		t.Run(fmt.Sprint("paused ", descriptionSize), func(t *testing.T) {
			t.Parallel()
			network, bob, call := interruptInviteTransfer(t, descriptionSize, (*simnet.Phone).Pause)
			bob.Resume()
			require.True(t, network.RunUntil(call.HasRingback, 15*time.Second))
		})
	}
}

// A caller seals the callee's identity again when its directory names another key or group for it.
func TestAttemptRingsOnceAcrossANewDirectory(t *testing.T) {
	t.Parallel()
	for name, changeDirectory := range map[string]func(*simnet.Network, *simnet.Phone){
		"move": func(network *simnet.Network, callee *simnet.Phone) {
			startMove(network, callee)
			reloadLevels(network, topology.Levels[:]...)
		},
		"key rotation": func(network *simnet.Network, callee *simnet.Phone) {
			network.ReplaceGroupKey(topology.Lighthouse, callee.Identity.Group)
			applyToAll(network.Routers, (*simnet.Router).Install)
			applyToAll(network.Routers, func(router *simnet.Router) { router.ApplyStage(topology.StageActive) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			suspendPhone(t, network, bob)
			bob.IgnoresPush = true
			call := alice.Call(bob)
			network.Run(time.Second)
			require.Equal(t, 1, bob.PushCount)
			changeDirectory(network, bob)
			network.Run(20 * time.Second)
			bob.Wake()
			require.True(t, network.RunUntil(call.HasRingback, ringTarget))
			pushCount := bob.PushCount
			require.LessOrEqual(t, pushCount, 1+countScheduledPushes(20*time.Second), "only the new group's leader may start the schedule again")
			network.Run(timing.MaxAttempt)
			require.Equal(t, pushCount, bob.PushCount)
			require.Len(t, call.Rings, 1)
			require.Empty(t, call.Reports)
		})
	}
}
