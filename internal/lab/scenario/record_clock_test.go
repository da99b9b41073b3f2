package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The link to a neighbor that is silent cannot show that the clock has stood still.
func TestRecordSurvivesAStopOfItsOnlyRunningMember(t *testing.T) {
	t.Parallel()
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
	requireMissedOnce(t, network, call)
	require.Empty(t, network.GetViolations())
}

func TestRecordSurvivesAStopThatNoNeighborShows(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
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
	requireMissedOnce(t, network, call)
	require.Empty(t, network.GetViolations())
}

func TestRecordSurvivesAClockStopOfItsGroup(t *testing.T) {
	t.Parallel()
	interruptGroup(t, (*simnet.Router).StopClock, (*simnet.Router).Resume)
}

func TestRecordSurvivesAStopThatOneNeighborShows(t *testing.T) {
	t.Parallel()
	for _, stopDuration := range []time.Duration{20 * time.Second, 3 * time.Minute} {
		t.Run(fmt.Sprint(stopDuration), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startCancelledAttempt(t)
			runningSpine := network.GetLevel(topology.Spine)[0]
			resume := stopClocks(append(network.GetLevel(topology.Lighthouse), network.GetLevel(topology.Spine)[1:]...)...)
			network.Run(stopDuration)
			resume()
			network.Run(2 * timing.LinkQuarantineTime)
			require.False(t, runningSpine.HasClockStopped())
			bob.Wake()
			network.Run(15 * time.Second)
			require.Empty(t, network.GetViolations())
			require.False(t, call.HasRung())
			require.Len(t, call.Misses, 1)
		})
	}
}

// wakeAfterOutage isolates each of the callee's lighthouses until all its links have closed, and wakes the callee wakeDelay later.
func wakeAfterOutage(t *testing.T, wakeDelay time.Duration) (*simnet.Network, *simnet.Call) {
	t.Helper()
	network, bob, call := startCancelledAttempt(t)
	for _, member := range getLighthouses(network, bob) {
		network.Schedule(10*time.Second, network.Isolate(member).Heal)
	}
	network.Run(10*time.Second + wakeDelay)
	bob.Wake()
	return network, call
}

func TestRecordSurvivesTheLossOfAllLinks(t *testing.T) {
	t.Parallel()
	network, call := wakeAfterOutage(t, 2*timing.LinkQuarantineTime)
	requireMissedOnce(t, network, call)
}

func TestWakeJustAfterTheLossOfAllLinksShowsTheCall(t *testing.T) {
	t.Parallel()
	for name, continueWake := range map[string]func(*testing.T, *simnet.Phone){
		"stays awake": func(*testing.T, *simnet.Phone) {},
		"is killed":   func(_ *testing.T, bob *simnet.Phone) { bob.Wake() },
		"suspends": func(t *testing.T, bob *simnet.Phone) {
			t.Helper()
			require.NoError(t, bob.StartSuspension())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, call := wakeAfterOutage(t, 0)
			bob := call.Callee.Phones[0]
			network.WaitUntil(bob.IsRegistered)
			continueWake(t, bob)
			network.Run(timing.CoreLifetime)
			requireMissedOnce(t, network, call)
			require.Equal(t, name == "suspends", bob.IsSuspended())
		})
	}
}

func TestRecordSurvivesARebootOfMostNeighbors(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, wakeDelay := range []time.Duration{0, 3 * timing.LinkQuarantineTime} {
		for _, suspends := range []bool{false, true} {
			runCase(fmt.Sprint(wakeDelay, " suspends ", suspends), func(t *testing.T) {
				t.Parallel()
				network, bob, call := startCancelledAttempt(t)
				rebootNeighbors(getLighthouses(network, bob))
				network.Run(wakeDelay)
				bob.Wake()
				network.WaitUntil(bob.IsRegistered)
				if suspends {
					require.NoError(t, bob.StartSuspension())
				}
				network.Run(timing.CoreLifetime)
				requireMissedOnce(t, network, call)
				require.Equal(t, suspends, bob.IsSuspended())
			})
		}
	}
}

func TestWaitingCallerRingsAfterARebootOfMostNeighbors(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for wakeDelay := time.Duration(0); wakeDelay <= 20*time.Second; wakeDelay += 5 * time.Second {
		runCase(wakeDelay.String(), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startHeldAttempt(t, 64)
			network.Run(15 * time.Second)
			rebootNeighbors(getLighthouses(network, bob))
			network.Run(wakeDelay)
			bob.Wake()
			require.True(t, network.RunUntil(call.HasRingback, timing.SilenceTimeout))
		})
	}
}

// The routers' clocks stop while the lighthouses have a transmission of a call that the phone has reported.
func TestStoppedClocksDoNotRepeatAReport(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt})
	network.Run(100 * time.Millisecond)
	loss := network.Drop(simnet.SentBy(alice), isInvite)
	network.Run(timing.AttemptRetention)
	bob.Wake()
	network.WaitUntil(call.IsReported, bob.IsRegistered)
	suspendPhone(t, network, bob)
	loss.Remove()
	transmissions := network.Copy(simnet.AtHop(simnet.SpineToLighthouse), isInvite)
	network.Run(timing.SilenceTimeout / 2)
	require.True(t, transmissions.HasMatched(), "the lighthouses got no further transmission, so the test shows nothing")
	alice.PowerOff()
	members := getLighthouses(network, bob)
	resume := stopClocks(members...)
	rebootNeighbors(members)
	network.Run(3 * timing.CallIDRetention)
	resume()
	network.Run(3 * timing.LinkQuarantineTime)
	bob.Wake()
	requireMissedOnce(t, network, call)
}

func TestInviteForAKilledPhoneSurvivesARebootOfMostNeighbors(t *testing.T) {
	t.Parallel()
	rebootNeighborsOfAKilledPhone(t, 0, 0)
}

func TestInviteForAKilledPhoneSurvivesRebootsBesideAWrongWallClock(t *testing.T) {
	t.Parallel()
	rebootNeighborsOfAKilledPhone(t, 0, 3*time.Minute)
}

func TestKilledPhoneWithAWrongWallClockShowsItsCallAfterReboots(t *testing.T) {
	t.Parallel()
	rebootNeighborsOfAKilledPhone(t, 3*time.Minute, 0)
}

func TestKilledPhoneWithAWrongWallClockShowsItsCallBesideAWrongRouterClock(t *testing.T) {
	t.Parallel()
	rebootNeighborsOfAKilledPhone(t, 3*time.Minute, 3*time.Minute)
}

// rebootNeighborsOfAKilledPhone requires the missed call. The phone's wall clock is behind those of the routers by phoneLag.
// One spine's is ahead of them by spineLead after its reboot.
func rebootNeighborsOfAKilledPhone(t *testing.T, phoneLag, spineLead time.Duration) {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	if phoneLag != 0 {
		applyToAll(network.Routers, func(router *simnet.Router) { router.WallClockOffset = phoneLag })
		network.Run(3 * time.Minute) // Each router announces its new time.
	}
	bob.IgnoresPush = true
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 10 * time.Second})
	network.WaitUntil(call.HasOutcome)
	rebootNeighbors(getLighthouses(network, bob))
	network.GetLevel(topology.Spine)[0].WallClockOffset += spineLead
	network.Run(3 * timing.LinkQuarantineTime)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	network.Run(timing.SilenceTimeout)
	require.Len(t, call.Misses, 1, "the call was not shown as missed")
}

func TestRecordSurvivesStopsThatSeveralNeighborsShow(t *testing.T) {
	t.Parallel()
	for _, stopCount := range []int{1, 2} {
		t.Run(fmt.Sprint(stopCount), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startCancelledAttempt(t)
			for range stopCount {
				resume := stopClocks(getLighthouses(network, bob)...)
				network.Run(time.Minute)
				resume()
				network.Run(2 * time.Second)
			}
			network.Run(2 * timing.LinkQuarantineTime)
			bob.Wake()
			network.Run(15 * time.Second)
			require.Len(t, call.Misses, 1)
		})
	}
}

func TestRecordFromJustAfterARestartSurvivesRebootsOfMostNeighbors(t *testing.T) {
	t.Parallel()
	network, _, bob := startSubscribedPair(t)
	carol := network.AddPhoneInGroup("carol", bob.Identity.Group)
	network.Register(carol)
	bob.IgnoresPush = true
	bob.PowerOff()
	members := getLighthouses(network, bob)
	stoppedRouters := slices.DeleteFunc(members[0].ListNeighbors(), func(neighbor *simnet.Router) bool {
		return slices.Contains(members, neighbor) || neighbor.Level == topology.Spine && neighbor == network.GetGroup(topology.Spine, neighbor.Group)[0]
	})
	applyToAll(stoppedRouters, (*simnet.Router).CutPower)
	applyToAll(members, (*simnet.Router).CutPower)
	applyToAll(members, (*simnet.Router).Restart)
	network.Run(2 * timing.LinkQuarantineTime)
	copies := network.Copy(simnet.AtHop(simnet.LighthouseToLighthouse), isInvite)
	call := startCall(t, carol, bob, simnet.CallOptions{Timeout: 10 * time.Second})
	network.WaitUntil(call.HasOutcome)
	require.NotEmpty(t, copies.Messages)
	rebootNeighbors(members)
	network.Run(3 * timing.LinkQuarantineTime)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	network.Run(timing.SilenceTimeout)
	require.Len(t, call.Misses, 1, "the call was not shown as missed")
}

// listRoutersExcept returns the routers of every level but runningLevel.
func listRoutersExcept(network *simnet.Network, runningLevel topology.Level) []*simnet.Router {
	return slices.DeleteFunc(slices.Clone(network.Routers), func(router *simnet.Router) bool { return router.Level == runningLevel })
}

func TestRecordSurvivesAStopThatOnlyPortalsShow(t *testing.T) {
	t.Parallel()
	for _, stopDuration := range []time.Duration{time.Minute, 3 * time.Minute} {
		t.Run(stopDuration.String(), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startCancelledAttempt(t)
			network.Schedule(stopDuration, stopClocks(listRoutersExcept(network, topology.Portal)...))
			network.Run(stopDuration + 2*timing.LinkQuarantineTime)
			bob.Wake()
			network.Run(15 * time.Second)
			require.False(t, call.HasRung())
			require.Len(t, call.Misses, 1)
			require.Empty(t, network.GetViolations())
		})
	}
}

func TestStopThatOnlyLighthousesShowDoesNotExtendACallersDeadline(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSeededPair(t, 0)
	requireNoRingOfDelayedInvite(t, network, alice, bob, listRoutersExcept(network, topology.Lighthouse))
}

func TestLoginAfterASuspensionShowsACallFromBeforeReboots(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
	rebootNeighbors(getLighthouses(network, bob))
	network.Run(3 * timing.LinkQuarantineTime)
	bob.Reboot()
	network.WaitUntil(bob.IsRegistered)
	network.Run(time.Minute)
	require.Len(t, call.Misses, 1, "the call was not shown as missed")
}

func TestUnreachablePhoneShowsACallFromBeforeReboots(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	partition := network.Isolate(bob)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 10 * time.Second})
	network.WaitUntil(call.HasOutcome)
	rebootNeighbors(getLighthouses(network, bob))
	network.Run(3 * timing.LinkQuarantineTime)
	partition.Heal()
	bob.Roam(bob.Region)
	network.Run(time.Minute)
	require.Len(t, call.Misses, 1, "the call was not shown as missed")
}

func TestSuspendedPhoneShowsItsCallDespiteWrongWallClocks(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-3 * time.Minute, 3 * time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startCancelledAttempt(t)
			rebootNeighbors(getLighthouses(network, bob))
			applyToAll(network.Routers, func(router *simnet.Router) { router.WallClockOffset = offset })
			network.Run(3 * timing.LinkQuarantineTime)
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

func TestRungCallIsNeitherRungNorMissedAfterAStopOfItsGroup(t *testing.T) {
	t.Parallel()
	network, bob, call := startUnacknowledgedRing(t)
	members := getLighthouses(network, bob)
	resume := stopClocks(members...)
	rebootNeighbors(members)
	network.Run(2 * timing.CallIDRetention)
	resume()
	network.Run(3 * timing.LinkQuarantineTime)
	bob.Wake()
	network.Run(timing.SilenceTimeout)
	require.Len(t, call.Rings, 1)
	require.Equal(t, []string{"unconfirmed"}, getReportStates(call))
}

// Only one spine, which is off meanwhile, has the right time after the stop. To the lighthouses its clock seems to be ahead.
func TestRungCallIsNeitherRungNorMissedAfterAStopOfMostRouters(t *testing.T) {
	t.Parallel()
	network, bob, call := startUnacknowledgedRing(t)
	members, spine := getLighthouses(network, bob), network.GetLevel(topology.Spine)[0]
	rebootNeighbors(members)
	spine.CutPower()
	resume := stopClocks(append(network.GetLevel(topology.Lighthouse), network.GetLevel(topology.Spine)[1:]...)...)
	network.Run(3 * timing.CallIDRetention)
	resume()
	spine.Restart()
	network.Run(3 * timing.LinkQuarantineTime)
	bob.Wake()
	network.Run(timing.SilenceTimeout)
	require.Len(t, call.Rings, 1)
	require.Equal(t, []string{"unconfirmed"}, getReportStates(call))
}

// startUnacknowledgedRing returns an attempt whose callee has rung without an acknowledgment, and is now off.
func startUnacknowledgedRing(t *testing.T) (*simnet.Network, *simnet.Phone, *simnet.Call) {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	bob.DefersAcknowledgments = true
	responses := dropResponses(network, bob)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 5 * time.Second})
	network.WaitUntil(call.HasRung, call.HasOutcome)
	responses.Remove()
	bob.PowerOff()
	return network, bob, call
}

func TestRecordSurvivesAStopOfALighthouseWithAllNeighbors(t *testing.T) {
	t.Parallel()
	const lighthouseStop = time.Minute
	for _, spineStop := range []time.Duration{lighthouseStop, lighthouseStop - 20*time.Second, lighthouseStop + 2*time.Second} {
		t.Run(fmt.Sprint(spineStop), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startCancelledAttempt(t)
			network.Schedule(lighthouseStop, stopClocks(network.GetLevel(topology.Lighthouse)...))
			network.Schedule(spineStop, stopClocks(network.GetLevel(topology.Spine)...))
			network.Run(lighthouseStop + 2*timing.LinkQuarantineTime)
			bob.Wake()
			requireMissedOnce(t, network, call)
			require.Empty(t, network.GetViolations())
		})
	}
}

func TestRecordSurvivesAStopOfTheSpines(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
	network.Schedule(time.Minute, stopClocks(network.GetLevel(topology.Spine)[:2]...))
	network.Run(time.Minute + 2*timing.LinkQuarantineTime)
	bob.Wake()
	requireMissedOnce(t, network, call)
}

func TestInviteThatIsInFlightDuringAStopDoesNotRing(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	spines, lighthouses := network.GetLevel(topology.Spine), network.GetLevel(topology.Lighthouse)
	held := network.Hold(isInvite, simnet.AtHop(simnet.SpineToLighthouse))
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 10 * time.Second})
	network.WaitUntil(held.HasMatched)
	alice.PowerOff()
	sender := spines[slices.IndexFunc(spines, func(spine *simnet.Router) bool { return spine.Name == held.Messages[0].From.Name })]
	partition := network.Block(simnet.ToNodes(sender), simnet.ToNodes(lighthouses...))
	held.Release()
	network.Run(10 * time.Millisecond)
	network.Schedule(20*time.Second, stopClocks(slices.Concat(lighthouses, spines)...))
	network.Run(20*time.Second + 500*time.Millisecond) // The other spines report the stop first.
	partition.Heal()
	network.Run(2 * timing.LinkQuarantineTime)
	bob.Wake()
	requireMissedOnce(t, network, call)
	require.Empty(t, network.GetViolations())
}

func TestStopOfAPortalWithAllRelaysDoesNotExtendACallersDeadline(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSeededPair(t, 0)
	routers := slices.Concat(network.GetGroup(topology.Portal, alice.Region), network.GetGroup(topology.Relay, alice.Region))
	requireNoRingOfDelayedInvite(t, network, alice, bob, routers)
}

func TestStopOfAllRoutersDoesNotExtendACallersDeadline(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the expired invite rang", func(t *testing.T) {
		network, alice, bob := startSeededPair(t, 0)
		network.Run(timing.ProofDelay + 2*timing.ProofInterval)
		resume := stopClocks(network.Routers...)
		network.Run(20 * time.Second)
		held := network.Hold(isInvite, isUplink)
		call := alice.Call(bob)
		network.WaitUntil(held.HasMatched)
		alice.PowerOff() // A CANCEL would prevent the claim.
		resume()
		network.Run(timing.LinkQuarantineTime + 5*time.Second)
		held.Release()
		network.Run(time.Second)
		require.False(t, call.HasRung(), "the expired invite rang")
	})
}

func TestRecordSurvivesAStopOfAllRouters(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
	const stopDuration = 3 * time.Minute
	network.Schedule(stopDuration, stopClocks(network.Routers...))
	network.Run(stopDuration + 2*timing.LinkQuarantineTime)
	bob.Wake()
	requireMissedOnce(t, network, call)
}
