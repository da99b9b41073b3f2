package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestEndedAttemptDoesNotRingAtALaterWake(t *testing.T) {
	for _, descriptionSize := range []int{64, 3000} {
		t.Run(fmt.Sprint(descriptionSize), func(t *testing.T) {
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

func TestStaleInviteRingsIfItsCallerStillWaits(t *testing.T) {
	for _, descriptionSize := range []int{64, 3000, phone.MaxDescriptionSize} {
		for delay := 10 * time.Second; delay < 18*time.Second; delay += 2 * time.Second {
			t.Run(fmt.Sprint(descriptionSize, " bytes after ", delay), func(t *testing.T) {
				network, bob, call := startHeldAttempt(t, descriptionSize)
				network.Run(delay)
				bob.Wake()
				require.True(t, network.RunUntil(call.HasRingback, time.Second))
			})
		}
	}
}

func TestStaleInviteRingsIfItsCallerHasASlowLink(t *testing.T) {
	for delay := 10 * time.Second; delay < 26*time.Second; delay += 500 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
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
	for name, screening := range map[string]phone.Screening{"missed": phone.ScreeningRing, "ignored": phone.ScreeningIgnore} {
		t.Run(name, func(t *testing.T) {
			network, bob, _ := startCancelledAttempt(t)
			bob.ScreenCaller = func(phone.Caller) phone.Screening { return screening }
			bob.Wake()
			network.Run(time.Second)
			invites := network.Copy(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
			network.Run(10 * time.Second)
			bob.Roam(2)
			network.Run(10 * time.Second)
			require.Empty(t, invites.Messages)
		})
	}
}

func TestStaleInviteRingsAfterAnOutageOfItsCaller(t *testing.T) {
	for _, descriptionSize := range []int{64, 3000} {
		for outageTime := 4 * time.Second; outageTime <= 10*time.Second; outageTime += 2 * time.Second {
			t.Run(fmt.Sprint(descriptionSize, " bytes for ", outageTime), func(t *testing.T) {
				network, bob, call := startHeldAttempt(t, descriptionSize)
				network.Run(10 * time.Second)
				network.Schedule(5*time.Second+outageTime, network.Isolate(call.Caller).Heal)
				network.Run(5 * time.Second)
				bob.Wake()
				require.True(t, network.RunUntil(call.HasRingback, timing.SilenceTimeout))
			})
		}
	}
}

func TestHeldInviteThatExpiresOnItsWayIsNotLost(t *testing.T) {
	for delay := 6 * time.Second; delay < 14*time.Second; delay += 250 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			network, bob, call := startHeldAttempt(t, 64)
			network.Delay(1200*time.Millisecond, simnet.AtHop(simnet.RelayToPortal), isInvite)
			network.Run(delay)
			bob.Wake()
			require.True(t, network.RunUntil(call.HasRung, 3*time.Second))
		})
	}
}

func TestLateWakeOfAKilledPhoneShowsTheCallBeforeASecondKill(t *testing.T) {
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

func killPhoneDuringCallerQuery(t *testing.T, descriptionSize int, wakeDelay time.Duration) (*simnet.Phone, *simnet.Call) {
	t.Helper()
	network, bob, call, outage := startCallerQuery(t, descriptionSize, wakeDelay)
	bob.PowerOff()
	outage.Heal()
	network.Run(timing.InviteHoldTime)
	bob.Wake()
	network.Run(timing.SilenceTimeout)
	require.Equal(t, 1, len(call.Rings)+len(call.Misses), "the call has neither rung nor been shown as missed")
	return bob, call
}

func TestPhoneKilledWhileItQueriesTheCallerShowsTheCall(t *testing.T) {
	for _, descriptionSize := range []int{64, 3000, phone.MaxDescriptionSize} {
		t.Run(fmt.Sprint(descriptionSize), func(t *testing.T) {
			bob, call := killPhoneDuringCallerQuery(t, descriptionSize, 10*time.Second)
			require.Empty(t, getRingNames(call))
			require.Equal(t, 2, bob.PushCount)
		})
	}
}

func TestPhoneKilledDuringAQueryAtTheEndOfTheHoldTimeShowsTheCall(t *testing.T) {
	for _, remainingTime := range []time.Duration{timing.VerdictTimeout, 15 * time.Second, 6 * time.Second} {
		for _, descriptionSize := range []int{64, 3000} {
			t.Run(fmt.Sprint(descriptionSize, " bytes with ", remainingTime), func(t *testing.T) {
				killPhoneDuringCallerQuery(t, descriptionSize, timing.InviteHoldTime-remainingTime)
			})
		}
	}
}

func TestSecondPushSurvivesTheCrashOfAnyMember(t *testing.T) {
	for memberIndex := range 3 {
		t.Run(fmt.Sprint(memberIndex), func(t *testing.T) {
			network, bob, call := startHeldAttempt(t, 64)
			call.Caller.PowerOff()
			network.Run(timing.InviteHoldTime - 10*time.Second)
			bob.IgnoresPush = false
			bob.Wake()
			network.WaitUntil(bob.IsRegistered)
			network.Run(200 * time.Millisecond) // Only one member has received a query.
			bob.PowerOff()
			getLighthouses(network, bob)[memberIndex].Crash()
			network.Run(timing.VerdictTimeout)
			requireMissedOnce(t, network, call)
		})
	}
}

func TestCallThatRangAfterALateQueryIsNotMissedAfterTheHoldTime(t *testing.T) {
	network, bob, call, outage := startCallerQuery(t, 64, timing.InviteHoldTime-timing.VerdictTimeout)
	outage.Heal()
	network.WaitUntil(call.HasRung)
	bob.PowerOff()
	network.Schedule(timing.FrameLifetime, network.Drop(simnet.AtHop(simnet.SpineToLighthouse)).Remove) // The verdict is lost.
	network.Run(timing.DeferredHoldTime)
	require.Equal(t, 2, bob.PushCount)
	require.Len(t, call.Rings, 1)
	require.Empty(t, call.Misses)
}

func TestPhoneThatCompletesItsQueryGetsNoSecondPush(t *testing.T) {
	for name, finishQuery := range map[string]func(*testing.T, *simnet.Phone, *simnet.Partition){
		"caller is gone": func(*testing.T, *simnet.Phone, *simnet.Partition) {},
		"caller replies": func(_ *testing.T, _ *simnet.Phone, outage *simnet.Partition) { outage.Heal() },
		"suspension": func(t *testing.T, bob *simnet.Phone, _ *simnet.Partition) {
			t.Helper()
			require.NoError(t, bob.StartSuspension())
		},
		"restart": func(_ *testing.T, bob *simnet.Phone, _ *simnet.Partition) { bob.Wake() },
	} {
		t.Run(name, func(t *testing.T) {
			network, bob, call, outage := startCallerQuery(t, 64, 10*time.Second)
			finishQuery(t, bob, outage)
			network.Run(2 * timing.VerdictTimeout)
			require.Equal(t, 1, len(call.Rings)+len(call.Misses))
			require.Equal(t, 1, bob.PushCount)
		})
	}
}

func TestKilledPhoneShowsACancelledLongInviteAsMissed(t *testing.T) {
	for _, descriptionSize := range []int{1800, 4000, phone.MaxDescriptionSize} {
		t.Run(fmt.Sprint(descriptionSize), func(t *testing.T) {
			network, alice, bob := startSubscribedPair(t)
			bob.IgnoresPush = true
			bob.PowerOff()
			call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: descriptionSize})
			network.Run(5 * time.Second)
			require.NoError(t, call.Cancel())
			network.Run(2 * time.Second)
			require.Equal(t, 1, bob.PushCount)
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

func TestInterruptedWakeShowsTheMissedCall(t *testing.T) {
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
		t.Run(name, func(t *testing.T) {
			network, bob, call := startCancelledAttempt(t)
			releases := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite).Limit(1)
			bob.Wake()
			network.WaitUntil(releases.HasMatched, bob.IsRegistered)
			interrupt(t, network, bob)
			requireMissedOnce(t, network, call)
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

// The attempt gets no second push, so the phone would otherwise sleep until the invite has expired.
func TestSuspensionWaitsForAHeldInviteThatWasLost(t *testing.T) {
	for name, test := range map[string]struct {
		endAttempt    func(*simnet.Call)
		expectedRings int
	}{
		"cancelled":       {func(call *simnet.Call) { require.NoError(t, call.Cancel()) }, 0},
		"caller vanished": {func(call *simnet.Call) { call.Caller.PowerOff() }, 0},
		"caller waits":    {func(*simnet.Call) {}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			network, bob, call := startHeldAttempt(t, 64)
			test.endAttempt(call)
			network.Run(15 * time.Second)
			releases := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
			bob.Wake()
			network.WaitUntil(releases.HasMatched, bob.IsRegistered)
			require.NoError(t, bob.StartSuspension())
			network.Run(2 * timing.ReleaseRepeatDelay)
			releases.Remove()
			network.Run(15 * time.Second)
			require.Len(t, call.Rings, test.expectedRings)
			require.Len(t, call.Misses, 1-test.expectedRings)
			require.Equal(t, test.expectedRings == 0, bob.IsSuspended())
		})
	}
}

func TestInvitesOfAnIgnoredCallerDoNotPreventASuspension(t *testing.T) {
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
	if losesResponses {
		dropResponses(network, bob)
	}
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Reject())
	network.Run(10 * time.Second)
	bob.Record = backup
	bob.Wake()
	network.Run(30 * time.Second)
	return call
}

func TestRestoredBackupDoesNotShowACallThatRangAsMissed(t *testing.T) {
	require.Empty(t, ringAndRestoreBackup(t, false).Misses)
}

func TestRestoredBackupDoesNotShowAnUnconfirmedRingAsMissed(t *testing.T) {
	knownissue.ExpectFailure(t, "shown as missed after its ring", func(t *testing.T) {
		t.Helper()
		require.Empty(t, ringAndRestoreBackup(t, true).Misses, "the call was shown as missed after its ring")
	})
}

func TestHeldInviteFollowsItsSlot(t *testing.T) {
	network, bob, call := startCancelledAttempt(t)
	startMove(network, bob)
	network.WaitUntil(network.HasFinishedMoves)
	bob.Wake()
	requireMissedOnce(t, network, call)
}

func TestFollowerReleasesAnInviteThatTheLeaderLacks(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	leader := network.GetLeader(bob.Identity.Group)
	network.Drop(isInvite, func(message *simnet.Message) bool { return message.To == &leader.Machine })
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 10 * time.Second})
	network.WaitUntil(call.HasOutcome)
	require.Equal(t, 1, bob.PushCount)
	bob.Wake()
	requireMissedOnce(t, network, call)
}

func TestHeldInviteSurvivesARollingRestart(t *testing.T) {
	for _, level := range []topology.Level{topology.Lighthouse, topology.Spine} {
		t.Run(level.String(), func(t *testing.T) {
			network, bob, call := startCancelledAttempt(t)
			for _, router := range network.GetLevel(level) {
				router.Crash()
				router.Restart()
				network.WaitUntil(network.IsReady)
				network.Run(time.Second)
			}
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

// The link to a neighbor that is silent cannot show that the clock has stood still.
func TestStoppedClockDoesNotLowerTheAgeOfACopiedInvite(t *testing.T) {
	network, bob, call := startCancelledAttempt(t)
	members := network.GetGroup(topology.Lighthouse, bob.Identity.Group)
	network.GetGroup(topology.Lighthouse, call.Caller.Identity.Group)[0].Pause()
	applyToAll(members[1:], (*simnet.Router).Crash)
	network.Run(100 * time.Millisecond)
	members[0].StopClock()
	network.Run(20 * time.Second)
	applyToAll(members[1:], (*simnet.Router).Restart)
	members[0].Resume()
	network.Run(5 * time.Second)
	bob.Wake()
	network.Run(15 * time.Second)
	require.Empty(t, network.GetViolations())
}

func TestNeighborsThatStopTogetherDoNotConfirmTheAgeOfAHeldInvite(t *testing.T) {
	network, bob, _ := startCancelledAttempt(t)
	members := network.GetGroup(topology.Lighthouse, bob.Identity.Group)
	applyToAll(members, (*simnet.Router).StopClock)
	network.Run(20 * time.Second)
	for _, neighbor := range members[0].ListNeighbors() {
		if !slices.Contains(members, neighbor) {
			neighbor.CutPower() // Its next link cannot show the stop.
			neighbor.Restart()
		}
	}
	applyToAll(members, (*simnet.Router).Resume)
	network.Run(15 * time.Second)
	bob.Wake()
	network.Run(15 * time.Second)
	require.Empty(t, network.GetViolations())
}

func TestCancelBeforeTheHeldInviteLeavesAMissedCall(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.PushDelay = 8 * time.Second
	invites := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
	call := alice.Call(bob)
	network.Run(5 * time.Second)
	invites.Remove()
	require.NoError(t, call.Cancel())
	requireMissedOnce(t, network, call)
}

func TestAbandonedLongInviteIsMissedAndPermitsASuspension(t *testing.T) {
	network, bob, call := startHeldAttempt(t, phone.MaxDescriptionSize)
	call.Caller.PowerOff()
	network.Run(5 * time.Second)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	network.Run(500 * time.Millisecond)
	require.NoError(t, bob.StartSuspension())
	require.True(t, network.RunUntil(bob.IsSuspended, 5*time.Second))
	requireMissedOnce(t, network, call)
}

func TestCallThatRangBeforeALogoutIsNotMissedAfterARestart(t *testing.T) {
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
	network, alice, bob := startSubscribedPair(t)
	bob.LoginWithoutTakeover()
	requireRing(t, network, bob, alice)
}

// A restarted member can get its copy before it has a link to any spine.
func TestHeldInviteSurvivesARollingRestartWithLateSpineLinks(t *testing.T) {
	for _, linkDelay := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		t.Run(linkDelay.String(), func(t *testing.T) {
			network, bob, call := startCancelledAttempt(t)
			var spines []simnet.Node
			for _, spine := range network.GetLevel(topology.Spine) {
				spines = append(spines, spine)
			}
			for _, member := range network.GetGroup(topology.Lighthouse, bob.Identity.Group) {
				member.Crash()
				network.Schedule(linkDelay, network.Block(spines, []simnet.Node{member}).Heal)
				member.Restart()
				network.WaitUntil(network.IsReady)
			}
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

// interruptAllHolders applies stop to the callee's lighthouses and start 20 s later, and requires the missed call.
func interruptAllHolders(t *testing.T, stop, start func(*simnet.Router)) {
	t.Helper()
	network, bob, call := startCancelledAttempt(t)
	members := network.GetGroup(topology.Lighthouse, bob.Identity.Group)
	applyToAll(members, stop)
	network.Run(20 * time.Second)
	applyToAll(members, start)
	network.WaitUntil(network.IsReady)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	network.Run(timing.SilenceTimeout)
	require.Len(t, call.Misses, 1, "the call has not been shown as missed")
}

func TestHeldInviteSurvivesAClockStopOfAllItsHolders(t *testing.T) {
	interruptAllHolders(t, (*simnet.Router).StopClock, (*simnet.Router).Resume)
}

func TestHeldInviteSurvivesTheLossOfAllItsHolders(t *testing.T) {
	knownissue.ExpectFailure(t, "has not been shown as missed", func(t *testing.T) {
		t.Helper()
		interruptAllHolders(t, (*simnet.Router).Crash, (*simnet.Router).Restart)
	})
}

func TestWaitingCallerRingsAfterTheLossOfAllHolders(t *testing.T) {
	network, bob, call := startHeldAttempt(t, 64)
	applyToAll(getLighthouses(network, bob), (*simnet.Router).Crash)
	network.Run(20 * time.Second)
	applyToAll(getLighthouses(network, bob), (*simnet.Router).Restart)
	network.Run(timing.SilenceTimeout)
	bob.Wake()
	require.True(t, network.RunUntil(call.HasRingback, time.Second))
}
