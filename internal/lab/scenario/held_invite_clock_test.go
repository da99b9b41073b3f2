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

func TestStopThatOneNeighborShowsRaisesTheAgeOfAHeldInvite(t *testing.T) {
	for stopDuration, expectedMissCount := range map[time.Duration]int{20 * time.Second: 1, timing.InviteHoldTime + time.Minute: 0} {
		t.Run(fmt.Sprint(stopDuration), func(t *testing.T) {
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
			require.Len(t, call.Misses, expectedMissCount)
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

func TestHeldInviteSurvivesTheLossOfAllLinks(t *testing.T) {
	network, call := wakeAfterOutage(t, 2*timing.LinkQuarantineTime)
	requireMissedOnce(t, network, call)
}

func TestWakeJustAfterTheLossOfAllLinksShowsTheHeldInvite(t *testing.T) {
	for name, continueWake := range map[string]func(*testing.T, *simnet.Phone){
		"stays awake": func(*testing.T, *simnet.Phone) {},
		"is killed":   func(_ *testing.T, bob *simnet.Phone) { bob.Wake() },
		"suspends": func(t *testing.T, bob *simnet.Phone) {
			t.Helper()
			require.NoError(t, bob.StartSuspension())
		},
	} {
		t.Run(name, func(t *testing.T) {
			network, call := wakeAfterOutage(t, 0)
			bob := call.Callee.Phones[0]
			network.WaitUntil(bob.IsRegistered)
			continueWake(t, bob)
			network.Run(timing.ReleaseRepeatDelay)
			requireMissedOnce(t, network, call)
			require.Equal(t, name == "suspends", bob.IsSuspended())
		})
	}
}

func TestHeldInviteSurvivesARebootOfMostNeighbors(t *testing.T) {
	for _, wakeDelay := range []time.Duration{0, 3 * timing.LinkQuarantineTime} {
		for _, suspends := range []bool{false, true} {
			t.Run(fmt.Sprint(wakeDelay, " suspends ", suspends), func(t *testing.T) {
				network, bob, call := startCancelledAttempt(t)
				rebootNeighbors(getLighthouses(network, bob))
				network.Run(wakeDelay)
				bob.Wake()
				network.WaitUntil(bob.IsRegistered)
				if suspends {
					require.NoError(t, bob.StartSuspension())
				}
				network.Run(timing.ReleaseRepeatDelay)
				requireMissedOnce(t, network, call)
				require.Equal(t, suspends, bob.IsSuspended())
			})
		}
	}
}

func TestWaitingCallerRingsAfterARebootOfMostNeighbors(t *testing.T) {
	for wakeDelay := time.Duration(0); wakeDelay <= 20*time.Second; wakeDelay += 5 * time.Second {
		t.Run(wakeDelay.String(), func(t *testing.T) {
			network, bob, call := startHeldAttempt(t, 64)
			network.Run(15 * time.Second)
			rebootNeighbors(getLighthouses(network, bob))
			network.Run(wakeDelay)
			bob.Wake()
			require.True(t, network.RunUntil(call.HasRingback, timing.SilenceTimeout))
		})
	}
}

// The phone wakes after timing.CallIDRetention, and no router can know that the invite is that old.
func TestInviteWithoutAnAgeDoesNotRepeatAMissedCall(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt})
	network.Run(100 * time.Millisecond)
	loss := network.Drop(simnet.SentBy(alice), isInvite) // The lighthouses would keep the verdict on an invite that they hold.
	bob.Wake()
	network.WaitUntil(func() bool { return len(call.Misses) > 0 }, bob.IsRegistered)
	bob.IgnoresPush = true
	suspendPhone(t, network, bob)
	loss.Remove()
	network.Run(timing.MaxInviteInterval) // The lighthouses hold the next transmission.
	alice.PowerOff()
	members := getLighthouses(network, bob)
	resume := stopClocks(members...)
	rebootNeighbors(members)
	network.Run(3 * timing.CallIDRetention)
	resume()
	network.Run(3 * timing.LinkQuarantineTime)
	releases := network.Copy(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
	bob.Wake()
	requireMissedOnce(t, network, call)
	require.NotEmpty(t, releases.Messages)
}

func TestInviteForAKilledPhoneSurvivesARebootOfMostNeighbors(t *testing.T) {
	rebootNeighborsOfAKilledPhone(t, 0, 0)
}

func TestInviteForAKilledPhoneSurvivesRebootsBesideAWrongWallClock(t *testing.T) {
	rebootNeighborsOfAKilledPhone(t, 0, 3*time.Minute)
}

func TestKilledPhoneWithAWrongWallClockShowsItsCallAfterReboots(t *testing.T) {
	rebootNeighborsOfAKilledPhone(t, 3*time.Minute, 0)
}

func TestKilledPhoneWithAWrongWallClockShowsItsCallBesideAWrongRouterClock(t *testing.T) {
	knownissue.ExpectFailure(t, "the held call was not shown as missed", func(t *testing.T) {
		t.Helper()
		rebootNeighborsOfAKilledPhone(t, 3*time.Minute, 3*time.Minute)
	})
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
	require.Len(t, call.Misses, 1, "the held call was not shown as missed")
}

func TestStopThatSeveralNeighborsShowCountsOnce(t *testing.T) {
	for stopCount, expectedMissCount := range map[int]int{1: 1, 2: 0} {
		t.Run(fmt.Sprint(stopCount), func(t *testing.T) {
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
			require.Len(t, call.Misses, expectedMissCount)
		})
	}
}

// The holders have not heard a majority of their neighbors since their own restart, so a minority gives the startWallTime.
func TestInviteThatIsHeldJustAfterARestartSurvivesRebootsOfMostNeighbors(t *testing.T) {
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
	require.Len(t, call.Misses, 1, "the held call was not shown as missed")
}
