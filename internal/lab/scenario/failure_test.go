package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestKeepalivesHoldTheNATOpenAndStopAtThePortal(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	forwarded := network.Copy(simnet.AtHop(simnet.PortalToRelay), func(m *simnet.Message) bool { return m.Origin != nil })
	network.Run(mappingSearchDuration)
	keepalives := network.Copy(simnet.From(bob))
	network.Run(10 * timing.KeepaliveInterval)

	require.Len(t, forwarded.Messages, len(network.Phones), "expected only one refresh of each binding")
	var origins []*simnet.Phone
	for _, message := range forwarded.Messages {
		require.True(t, isRegistration(message))
		origins = append(origins, message.Origin)
	}
	for _, phone := range network.Phones {
		require.True(t, slices.Contains(origins, phone), "a phone sent no refresh")
	}
	roundCount := len(slices.CompactFunc(slices.Clone(keepalives.Messages), func(first, second *simnet.Message) bool { return first.Time == second.Time }))
	require.Contains(t, []int{10, 11}, roundCount)                  // Jitter only shortens an interval.
	require.InDelta(t, roundCount*8/3, len(keepalives.Messages), 1) // Every third round has the two packets of a check of the NAT.
	requireRing(t, network, alice, bob)
}

func TestLostKeepalivesAreRepeatedBeforeTheNATForgets(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Run(timing.KeepaliveInterval)
	version := bob.Version
	lost := network.Drop(simnet.From(bob)).Limit(6)
	network.WaitUntil(lost.HasMatched)
	network.Run(network.Conditions.NATTimeout - timing.KeepaliveInterval + 2*time.Second)

	requireRing(t, network, alice, bob)
	require.Equal(t, version, bob.Version)
}

func TestNATRebindingHealsWithinOneKeepaliveInterval(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	version := bob.Version
	bob.RebindNAT()
	network.Run(timing.KeepaliveInterval)
	requireRing(t, network, alice, bob)
	require.Equal(t, version, bob.Version)
}

func TestCallerRingsAtOnceAfterItsNATRebinds(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(4) {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			alice.RebindNAT()
			requireRing(t, network, alice, bob)
		})
	}
}

func TestHangupArrivesAfterARouterOnThePathCrashes(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, hop := range simnet.CallPath[:len(simnet.CallPath)-1] {
		for _, side := range sides {
			runCase(fmt.Sprintf("receiver of %s, %s hangs up", hop, sideNames[side]), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				path := network.Copy(simnet.SentBy(alice), simnet.AtHop(hop))
				call := network.Connect(alice, bob)
				for _, router := range network.Routers {
					if &router.Machine == path.Messages[0].To {
						router.CutPower()
					}
				}
				network.Run(100 * time.Millisecond)
				requireHangup(t, network, call, side)
			})
		}
	}
}

// selectRouters returns one router of each level that may carry the calls of target.
func selectRouters(network *simnet.Network, target *simnet.Phone, choice uint64) []*simnet.Router {
	return []*simnet.Router{
		target.GetPortals()[choice%2],
		network.GetGroup(topology.Relay, target.Region)[choice/2%2],
		network.GetLevel(topology.Spine)[choice/2%4],
		network.GetLeader(target.Identity.Group),
	}
}

// No other traffic reveals the failure, so the attempt's own transmissions must.
func TestCallRingsInTimeRightAfterASilentFailure(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for levelIndex, level := range []string{"portal", "relay", "spine", "lighthouse"} {
		for seed := range uint64(8) {
			runCase(fmt.Sprintf("%s, seed %d", level, seed), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSeededPair(t, seed)
				selectRouters(network, network.Phones[seed%2], seed/2)[levelIndex].Pause()
				requireRing(t, network, alice, bob)
			})
		}
	}
}

func TestCallRingsInTimeRightAfterASilentFailureAtEveryLevel(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(16) {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			for _, router := range selectRouters(network, network.Phones[seed%2], seed/2) {
				router.Pause()
			}
			requireRing(t, network, alice, bob)
		})
	}
}

func TestKilledPhoneRingsAgainAndItsPeerLearnsGone(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, target := range stages {
		for _, side := range sides {
			runCase(fmt.Sprintf("%s killed while %s", sideNames[side], target), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				call := advanceTo(t, network, alice, bob, target)
				killed, peer := call.GetPhone(side), call.GetPhone(1-side)
				killed.Reboot()
				network.WaitUntil(call.HasEnded, killed.IsRegistered, peer.IsIdle)

				require.Equal(t, phone.ReasonGone, peer.Events[len(peer.Events)-1].Reason)
				require.Len(t, call.Rings, 1)
				requireRing(t, network, peer, killed)
			})
		}
	}
}

func TestCallTablesAreEmptyAfterALossySoak(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	phones := []*simnet.Phone{alice, bob, network.AddPhone("carol"), network.AddPhone("dave")}
	network.Register(phones[2:]...)
	network.Conditions.Loss, network.Conditions.Duplication, network.Conditions.AccessJitter = 0.2, 0.1, 200*time.Millisecond
	for _, p := range phones {
		p.HandleEvent = func(event *simnet.Event) {
			if event.Kind == phone.EventRing && event.Call.Number%3 != 0 {
				require.NoError(t, event.Call.Answer())
			}
		}
	}
	for round := range 120 {
		caller := phones[round%len(phones)]
		if round%17 == 0 {
			caller.Reboot()
		} else if call, err := caller.StartCall(phones[round/len(phones)%len(phones)].Identity, simnet.CallOptions{}); err == nil {
			network.Schedule(time.Duration(round%8)*400*time.Millisecond, func() {
				if call.IsActive(phone.SideCaller) {
					require.NoError(t, call.Hangup(phone.SideCaller))
				}
			})
		}
		network.Run(1500 * time.Millisecond)
	}
	network.Run(timing.MaxAttempt)

	require.True(t, slices.ContainsFunc(network.Calls, func(call *simnet.Call) bool { return call.Outcome == phone.OutcomeConnected }))
	for _, p := range phones {
		require.True(t, p.IsIdle(), "%s has a call", p)
	}
}

// Both portals fail while a login awaits its fence. Until the phone has a new one, every request names only
// the silent portal that the binding keeps.
func TestLoginMovesToANewPortalWhenItsOwnAreSilent(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(16) {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			requireRing(t, network, alice, bob)
			bob.Reboot()
			network.Run(time.Second)
			require.False(t, bob.IsRegistered())
			silent := bob.GetPortals()
			for _, portal := range silent {
				portal.Pause()
			}
			network.WaitUntil(func() bool {
				return slices.ContainsFunc(bob.GetPortals(), func(portal *simnet.Router) bool { return !slices.Contains(silent, portal) })
			})
			require.True(t, network.RunUntil(bob.IsRegistered, slices.Max(timing.RegistrationSchedule)*5/4+time.Second), "the next transmission did not use the new portal")
		})
	}
}

func TestPhoneRingsAtOnceAfterItsPortalRestarts(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		t.Run(fmt.Sprint("attachment ", index), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			portal, version := bob.GetPortals()[index], bob.Version
			portal.Restart()
			network.WaitUntil(portal.IsReady)
			call := alice.Call(bob)
			require.True(t, network.RunUntil(call.HasRung, timing.InviteSchedule[0]/2), "the first transmission did not ring")
			require.Equal(t, version, bob.Version)
			network.WaitUntil(hasReplaced(bob, portal))
		})
	}
}

// A replacement has a random delay, so every seed must meet the bound of the design, and their mean the usual delay.
func TestPhoneReplacesAFailedPortal(t *testing.T) {
	t.Parallel()
	const seedCount, exchangeTime = 7, 200 * time.Millisecond
	for name, test := range map[string]struct {
		fail                 func(*simnet.Network, *simnet.Router)
		usualDelay, maxDelay time.Duration
	}{
		"dead": {func(_ *simnet.Network, portal *simnet.Router) { portal.CutPower() }, 2 * timing.KeepaliveInterval, 2*timing.KeepaliveInterval + 7*time.Second + timing.ReplacementDelayPerPortal + exchangeTime},
		"draining": {func(network *simnet.Network, portal *simnet.Router) {
			// The time of the notice depends on the attachment's random index in the portal's table.
			notice := network.Copy(simnet.From(portal), simnet.To(network.Phones[1]))
			portal.Drain()
			network.RunUntil(notice.HasMatched, timing.NoticePeriod)
		}, 3 * timing.ReplacementJitter, timing.ReplacementJitter + timing.ReplacementDelayPerPortal + exchangeTime},
		"isolated": {func(network *simnet.Network, portal *simnet.Router) {
			network.Separate(simnet.ToNodes(portal), simnet.ToNodes(network.GetLevel(topology.Relay)...))
		}, 3 * timing.KeepaliveInterval, 3 * timing.KeepaliveInterval},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var totalDelay time.Duration
			for seed := range uint64(seedCount) {
				network, alice, bob := startSeededPair(t, seed)
				failed, survivor := bob.GetPortals()[0], bob.GetPortals()[1]
				test.fail(network, failed)
				t.Cleanup(failed.Restart)
				startTime := network.GetTime()
				require.True(t, network.RunUntil(hasReplaced(bob, failed), test.maxDelay), "seed %d", seed)
				totalDelay += network.GetTime() - startTime

				// The replacement alone now keeps the phone reachable.
				survivor.CutPower()
				requireRing(t, network, alice, bob)
			}
			require.LessOrEqual(t, totalDelay/seedCount, test.usualDelay)
		})
	}
}

func TestPhoneStaysReachableWhileBothItsPortalsDrain(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	draining := bob.GetPortals()
	handshakes := network.Drop(simnet.From(bob), func(m *simnet.Message) bool {
		return m.To != &draining[0].Machine && m.To != &draining[1].Machine
	})
	drain(t, draining[0])
	drain(t, draining[1])
	network.Run(5 * timing.ReplacementJitter)
	requireRing(t, network, alice, bob)

	handshakes.Remove()
	network.WaitUntil(func() bool { return len(bob.GetPortals()) == 1 && !slices.Contains(draining, bob.GetPortals()[0]) })
	requireRing(t, network, alice, bob)
}

// An overloaded portal loses keepalives and handshakes in its socket buffer, and still delivers.
func TestPhoneStaysReachableWhileItsPortalsDropKeepalives(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	// A lease has a random length, and only a keepalive renews it once the visit's first leases have passed.
	network.Run(timing.KeepaliveInterval)
	network.WaitUntil(func() bool {
		return !slices.ContainsFunc(bob.GetPortals(), func(portal *simnet.Router) bool {
			return time.Duration(portal.GetLease(bob).Seconds)*time.Second < 4*timing.KeepaliveInterval
		})
	})
	network.Drop(simnet.From(bob), simnet.OfClass(wire.ClassControl))
	network.Conditions.NATTimeout = time.Hour
	requireRing(t, network, alice, bob)
	requireRing(t, network, bob, alice)
	for range 3 {
		network.Run(timing.KeepaliveInterval)
		requireRing(t, network, alice, bob)
	}
	require.Len(t, bob.GetPortals(), 1)
}

func TestPhoneReplacesBothPortalsIfBothDie(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	dead := bob.GetPortals()
	for _, portal := range dead {
		portal.CutPower()
	}
	version := bob.Version
	require.True(t, network.RunUntil(func() bool { return bob.Version > version }, 2*timing.KeepaliveInterval))
	requireRing(t, network, alice, bob)
	network.WaitUntil(func() bool { return len(bob.GetPortals()) == 1 && !slices.Contains(dead, bob.GetPortals()[0]) })
}

func TestPhoneReportsAnUnreachableRegionAndRecovers(t *testing.T) {
	t.Parallel()
	const seedCount = 8 // The intervals have jitter.
	packetCount := 0
	for seed := range uint64(seedCount) {
		network, alice, bob := startSeededPair(t, seed)
		outage := network.Isolate(bob)
		network.WaitUntil(hasEvent(bob, phone.EventUnreachable))
		packets := network.Copy(simnet.From(bob), simnet.OfClass(wire.ClassControl))
		network.Run(2 * time.Minute)
		packetCount += len(packets.Messages)
		network.Run(time.Minute) // The longest lease expires too, so that the phone must register.

		outage.Heal()
		version := bob.Version
		network.WaitUntil(func() bool { return bob.Version > version })
		requireRing(t, network, alice, bob)
	}
	t.Logf("%.1f packets on average", float64(packetCount)/seedCount)
	require.Less(t, packetCount, 34*seedCount, "the handshakes did not back off")
}

func TestCallerLeavesADeadSpineGroup(t *testing.T) {
	t.Parallel()
	network, alice, _ := startPair(t)
	registrations := network.Copy(simnet.SentBy(alice), simnet.AtHop(simnet.RelayToSpine))
	alice.Roam(1)
	network.WaitUntil(alice.IsRegistered)
	for _, spine := range network.GetLevel(topology.Spine) {
		if &spine.Machine == registrations.Messages[0].To {
			for _, member := range network.GetGroup(topology.Spine, spine.Group) {
				member.Crash()
			}
		}
	}
	carol := network.AddPhone("carol")
	network.Register(carol)
	network.Run(time.Second)
	network.WaitUntil(alice.Call(carol).HasRingback)
}

// A phone reads no wall clock, and every machine's monotonic clock has a random origin and drift. What
// remains of a clock step is a suspend, after which all timers and clock bounds are stale at once.
func TestCallSurvivesALongSuspend(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	bob.Pause()
	network.Run(20 * time.Minute)
	version := bob.Version
	bob.Resume()
	require.True(t, network.RunUntil(func() bool { return bob.Version > version }, ringTarget))
	requireHangup(t, network, call, phone.SideCaller)
	requireRing(t, network, alice, bob)
}
