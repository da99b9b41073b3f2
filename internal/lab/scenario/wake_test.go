package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestMedianRingbackFollowsThePushWithinItsLimit(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	const limit, callCount = 1400 * time.Millisecond, 8
	for _, descriptionSize := range []int{64, 3000, 6144} {
		for _, pushDelay := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second, 7 * time.Second, 25 * time.Second} {
			runCase(fmt.Sprint(descriptionSize, " bytes after ", pushDelay), func(t *testing.T) {
				t.Parallel()
				shape := simnet.DefaultShape
				shape.SpinesPerGroup, shape.SpineGroups = 3, 1
				network := simnet.Start(t, simnet.Config{Shape: shape, Seed: uint64(pushDelay) + uint64(descriptionSize)})
				oracle.Attach(network)
				addWideAreaDelays(network)
				network.Run(10 * time.Second)
				alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
				network.Register(alice, bob)
				bob.PushDelay = pushDelay
				var delays []time.Duration
				for range callCount {
					suspendPhone(t, network, bob)
					network.Run(3 * time.Second)
					call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: descriptionSize})
					network.WaitUntil(isRinging(call))
					delays = append(delays, network.GetTime()-call.StartTime-pushDelay)
					require.NoError(t, call.Cancel())
					network.WaitUntil(call.HasEnded, alice.IsIdle)
					network.Run(pushDelay + timing.MaxAttempt) // The repeated pushes arrive, and the callee's budget of pushes recovers.
				}
				slices.Sort(delays)
				t.Logf("dial to ringback, less the push's delay: median %s, maximum %s", delays[callCount/2], slices.Max(delays))
				require.Less(t, delays[callCount/2], limit)
				if pushDelay <= time.Second { // A later wake may follow the second push.
					require.Equal(t, callCount, bob.PushCount)
				}
			})
		}
	}
}

func TestCycleOfSleepAndWakeTakesOneRegistration(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	version := getBinding(network, bob).Version
	initiations, requests := network.Copy(simnet.SentBy(bob), isUplink, isRegistration), network.Copy(simnet.AtHop(simnet.RelayToSpine), isRegistration)
	for cycle := range 3 {
		suspendPhone(t, network, bob)
		network.Run(2 * timing.RedeliveryWindow)
		require.Len(t, requests.Messages, cycle)
		requireRing(t, network, alice, bob)
	}
	require.Equal(t, version+3, getBinding(network, bob).Version)
	require.Len(t, requests.Messages, 3)
	require.Len(t, initiations.Messages, 6, "each wake has a standby copy")
	var initiation access.Packet
	require.True(t, initiation.Parse(initiations.Messages[4].Data) && initiation.Kind == access.PacketInitiation)
	require.Less(t, len(initiation.EarlyFrame), 512, "a wake must not repeat the token")
}

func TestSuspensionNeedsNoLeader(t *testing.T) {
	t.Parallel()
	network, _, bob := startSubscribedPair(t)
	applyToAll(network.GetGroup(topology.Lighthouse, bob.Identity.Group), func(member *simnet.Router) { member.StallDisk(time.Minute) })
	require.NoError(t, bob.StartSuspension())
	require.True(t, network.RunUntil(bob.IsSuspended, time.Second))
}

func TestEveryMemberPushesAtOnceAfterARestart(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	for _, member := range network.GetGroup(topology.Lighthouse, bob.Identity.Group) {
		member.Crash()
		member.Restart()
		network.WaitUntil(network.IsReady)
	}
	network.Run(time.Second)
	require.True(t, network.RunUntil(alice.Call(bob).HasRingback, timing.AwakePushDelay/2))
}

func TestAwakePhoneThatRespondsGetsNoPush(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	requireHangup(t, network, network.Connect(alice, bob), phone.SideCaller)
	require.Zero(t, bob.PushCount)
}

func TestKilledPhoneRingsOrShowsOneMissedCall(t *testing.T) {
	t.Parallel()
	for pushDelay, rings := range map[time.Duration]bool{0: true, 5 * time.Second: true, simnet.DefaultCallTimeout + 10*time.Second: false} {
		t.Run(pushDelay.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			suspendPhone(t, network, bob)
			requireRing(t, network, alice, bob)
			bob.PowerOff()
			bob.PushDelay = pushDelay
			call := alice.Call(bob)
			network.WaitUntil(bob.IsRegistered, call.HasEnded)
			network.Run(3 * time.Second)
			require.Equal(t, rings, call.HasRung())
			require.Equal(t, 1, len(call.Rings)+len(call.Misses))
			requireRing(t, network, alice, bob)
		})
	}
}

func TestKilledPhoneCallsBeforeItsFenceHasPassed(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	requireRing(t, network, alice, bob)
	bob.PowerOff()
	bob.Wake()
	network.WaitUntil(hasEvent(bob, phone.EventCommitted))
	call := network.Connect(bob, alice)
	require.False(t, bob.IsRegistered())
	network.WaitUntil(bob.IsRegistered)
	requireHangup(t, network, call, phone.SideCallee)
}

func TestRenewedTenureDoesNotSupersedeItsOwnPhone(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	call := network.Connect(alice, bob)
	network.Run(2 * timing.RedeliveryWindow)
	hangups := network.Hold(simnet.SentBy(bob), simnet.AtHop(simnet.RelayToSpine), isInCall).Limit(1)
	require.NoError(t, call.Hangup(phone.SideCallee))
	replies := network.Hold(simnet.AtHop(simnet.SpineToRelay), isInCall).Limit(1)
	tenure := getBinding(network, bob).Tenure
	require.NoError(t, bob.StartSuspension())
	require.NoError(t, bob.StopAwaitingReceipts())
	network.WaitUntil(replies.HasMatched)
	require.Greater(t, getBinding(network, bob).Tenure, tenure)
	hangups.Release()
	network.WaitUntil(bob.IsOffline)
	require.Zero(t, bob.CountEvents(phone.EventSuperseded))
	require.True(t, bob.IsSuspended())
}

func TestPushMakesAPhoneThatLostItsRouteRing(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.RebindNAT()
	require.True(t, network.RunUntil(alice.Call(bob).HasRingback, timing.AwakePushDelay+time.Second))
}

func TestInviteThatCrossesTheSuspensionRings(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, renewsTenure := range []bool{false, true} {
		for delay := -40 * time.Millisecond; delay <= 30*time.Millisecond; delay += 5 * time.Millisecond {
			runCase(fmt.Sprint(delay, " after the dial, renewal ", renewsTenure), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				if renewsTenure {
					leaveUnstoredEnd(t, network, bob)
				}
				var call *simnet.Call
				network.Schedule(time.Second, func() { call = alice.Call(bob); network.Drop(isUplink, isInvite) })
				network.Schedule(time.Second+delay, func() { require.NoError(t, bob.StartSuspension()) })
				network.Run(time.Second + timing.AwakePushDelay/2)
				require.True(t, call.HasRingback())
				require.LessOrEqual(t, bob.PushCount, 1)
			})
		}
	}
}

// The invite is sent to the old tenure, and its repetition to the new one is lost.
func TestInviteThatCrossesARenewalIsHeldUntilTheWake(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(6) {
		runCase(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			require.NoError(t, bob.SetSubscription())
			leaveUnstoredEnd(t, network, bob)
			bob.PushDelay = 3 * time.Second
			invites := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
			call := alice.Call(bob)
			network.Drop(isUplink, isInvite)
			network.WaitUntil(invites.HasMatched)
			require.NoError(t, bob.StartSuspension())
			if !network.RunUntil(bob.IsSuspended, bob.PushDelay) {
				require.NoError(t, bob.StopAwaitingReceipts()) // The push would end a suspension that still waits for the lost end.
			}
			network.WaitUntil(bob.IsSuspended)
			invites.Remove()
			require.True(t, network.RunUntil(call.HasRingback, bob.PushDelay+time.Second))
		})
	}
}

func TestInviteAbandonsASuspensionThatHasNotArrived(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	network.Drop(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay)).Limit(1)
	bob.IgnoresPush = true
	require.NoError(t, bob.StartSuspension())
	call := alice.Call(bob)
	require.True(t, network.RunUntil(call.HasRingback, 100*time.Millisecond))
	require.NoError(t, call.Answer())
	network.WaitUntil(call.IsConnected, bob.IsRegistered)
}

func TestIgnoredAttemptCausesOnePush(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningIgnore }
	suspendPhone(t, network, bob)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(bob.IsRegistered)
	suspendPhone(t, network, bob)
	for index := range network.PushGateways {
		network.PushGateways[index].Crash()
		network.PushGateways[index].Restart()
	}
	network.WaitUntil(call.HasOutcome)
	require.Equal(t, 1, bob.PushCount)
}

func TestAttemptGetsOnePushDespiteAFault(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, injectFault := range map[string]func(gateways []simnet.PushGateway, index int){
		"lost requests":  func(gateways []simnet.PushGateway, index int) { gateways[index].LostRequestCount = 2 },
		"lost replies":   func(gateways []simnet.PushGateway, index int) { gateways[index].LostReplyCount = 2 },
		"failed service": func(gateways []simnet.PushGateway, index int) { gateways[index].FailureCount = 100 },
		"dead gateway":   func(gateways []simnet.PushGateway, index int) { gateways[index].Crash() },
	} {
		for index := range len(simnet.Network{}.PushGateways) {
			runCase(fmt.Sprint(name, " at gateway ", index), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				bob.PushDelay = time.Second
				suspendPhone(t, network, bob)
				injectFault(network.PushGateways[:], index)
				requireRing(t, network, alice, bob)
				network.Run(5 * time.Second)
				require.Equal(t, 1, bob.PushCount)
			})
		}
	}
}

func TestGatewayIsUsedAgainAfterItsRestart(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	gateway := &network.PushGateways[0]
	placeCalls := func() (requestCount int) {
		gateway.RequestCount = 0
		for range 16 {
			suspendPhone(t, network, bob)
			requireRing(t, network, alice, bob)
			network.Run(timing.PushRefillInterval)
		}
		return gateway.RequestCount
	}
	gateway.Crash()
	require.LessOrEqual(t, placeCalls(), 3*topology.LighthouseGroupSize, "each member gives up after three requests")
	gateway.Restart()
	require.Positive(t, placeCalls())
}

func TestAttemptThatEndsBeforeTheWakeIsMissedOnce(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, endAttempt := range map[string]func(*simnet.Call) error{"cancelled": (*simnet.Call).Cancel, "timed out": func(*simnet.Call) error { return nil }} {
		for _, descriptionSize := range []int{64, 3000} {
			runCase(fmt.Sprint(name, " with ", descriptionSize, " bytes"), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				timeout := map[string]time.Duration{"cancelled": timing.MaxAttempt, "timed out": 10 * time.Second}[name]
				bob.PushDelay = 15 * time.Second
				suspendPhone(t, network, bob)
				call := startCall(t, alice, bob, simnet.CallOptions{Timeout: timeout, DescriptionSize: descriptionSize})
				network.Run(4 * time.Second)
				require.NoError(t, endAttempt(call))
				network.WaitUntil(bob.IsRegistered)
				network.Run(time.Second)
				require.Empty(t, call.Rings)
				require.Len(t, call.Misses, 1)
			})
		}
	}
}

func TestHeldInviteSurvivesTheCrashOfAnyMember(t *testing.T) {
	t.Parallel()
	for index := range topology.LighthouseGroupSize {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			bob.PushDelay = 3 * time.Second
			suspendPhone(t, network, bob)
			call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 3000})
			network.Run(100 * time.Millisecond)
			network.Drop(isUplink, isInvite)
			network.GetGroup(topology.Lighthouse, bob.Identity.Group)[index].Crash()
			releases := network.Copy(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
			require.True(t, network.RunUntil(call.HasRingback, bob.PushDelay+time.Second))
			network.Run(time.Second)
			require.Len(t, releases.Messages, 4, "one member must deliver each fragment once")
		})
	}
}

func TestLargestInviteFinishesAfterTheWake(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.PushDelay = 4 * time.Second
	suspendPhone(t, network, bob)
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: phone.MaxDescriptionSize})
	require.True(t, network.RunUntil(call.HasRingback, bob.PushDelay+time.Second))
}

func TestLateAndDuplicatePushesDisturbNoCall(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.PushDelay, bob.DuplicatePushDelay = 5*time.Second, 10*time.Second
	suspendPhone(t, network, bob)
	call := alice.Call(bob)
	network.Run(time.Second)
	bob.Wake()
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Answer())
	network.Run(time.Minute)
	requireHangup(t, network, call, phone.SideCallee)
	require.Len(t, call.Rings, 1)
}

func TestWaitingAttemptRingsANewDeviceOnlyAfterItsAcknowledgment(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	bob.PowerOff()
	call := alice.Call(bob)
	network.Run(2 * time.Second)
	other := bob.AddDevice()
	other.Login()
	network.WaitUntil(call.HasRung)
	require.True(t, other.IsRegistered())
	require.Equal(t, []*simnet.Phone{other}, call.Rings)
}

func TestLogoutRemovesThePushToken(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	require.NoError(t, bob.Logout())
	network.WaitUntil(bob.IsOffline, alice.Call(bob).HasOutcome)
	require.Zero(t, bob.PushCount)
	require.Nil(t, getBinding(network, bob).PushToken)
}

func TestPhoneIsToldThatItsSubscriptionIsGone(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	bob.SubscriptionIndex++
	for range 3 {
		network.WaitUntil(alice.Call(bob).HasOutcome)
	}
	require.Equal(t, 1, network.PushGateways[0].RequestCount+network.PushGateways[1].RequestCount)
	applyToAll(network.GetGroup(topology.Lighthouse, bob.Identity.Group), (*simnet.Router).CutPower)
	network.Heal()
	network.WaitUntil(network.IsReady)

	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	require.Equal(t, 1, bob.CountEvents(phone.EventSubscriptionGone))
	bob.SubscriptionIndex--
	require.ErrorIs(t, bob.StartSuspension(), phone.ErrSubscriptionGone)
	bob.SubscriptionIndex++
	suspendPhone(t, network, bob)
	requireRing(t, network, alice, bob)
}

func TestSuspensionUploadsATokenThatTheGroupHasLost(t *testing.T) {
	t.Parallel()
	network := simnet.Start(t, simnet.Config{})
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	require.NoError(t, bob.SetSubscription())
	network.Register(alice, bob)
	wipeGroupOf(network, bob)
	network.Run(timing.BindingRecoveryTime)
	suspendPhone(t, network, bob)
	requireRing(t, network, alice, bob)
}
