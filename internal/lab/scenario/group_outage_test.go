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

const (
	// outageReportTime is the time from the failure of a group until the portals' status has it.
	outageReportTime = timing.HealthDelay + 4*timing.HealthInterval
	// returnNoticeTime is the time from the return of a group until every phone has had the notice, and a round trip.
	returnNoticeTime = 3*timing.HealthInterval + timing.NoticePeriod + time.Second
)

func restartGroup(network *simnet.Network, members []*simnet.Router) {
	applyToAll(members, (*simnet.Router).Restart)
	network.WaitUntil(func() bool { return network.GetLeader(members[0].Group) != nil })
}

func TestRoamDuringAnOutageOfItsGroupWaitsForTheNotice(t *testing.T) {
	t.Parallel()
	for _, crashCount := range []int{2, 3} {
		t.Run(fmt.Sprint(crashCount, " members down"), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			members := getLighthouses(network, bob)[:crashCount]
			applyToAll(members, (*simnet.Router).Crash)
			network.Run(timing.ReadLease + outageReportTime)
			requests := network.Copy(simnet.From(bob), isRegistration, simnet.AtHop(simnet.PhoneToPortal))
			bob.Roam(1)
			network.Run(time.Second)
			count := len(requests.Messages)
			network.Run(5 * time.Minute)
			require.Len(t, requests.Messages, count)

			restartGroup(network, members)
			require.True(t, network.RunUntil(bob.IsCallable, returnNoticeTime))
			requireRing(t, network, alice, bob)
		})
	}
}

func TestLostNoticeOfAReturnDelaysTheRegistrationUntilAKeepalive(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	members := getLighthouses(network, bob)
	applyToAll(members, (*simnet.Router).Crash)
	bob.Roam(1)
	network.Run(time.Minute)
	restartGroup(network, members)
	network.Schedule(returnNoticeTime, network.Drop(simnet.To(bob), simnet.OfClass(wire.ClassControl)).Remove)
	require.True(t, network.RunUntil(bob.IsCallable, returnNoticeTime+timing.MaxKeepaliveInterval))
}

func TestOutageOfAnotherGroupDelaysNoRegistration(t *testing.T) {
	t.Parallel()
	shape := simnet.DefaultShape
	shape.LighthouseGroups = 3
	// A phone that has not paused can be refused by a spine that has not seen the return yet, and then waits for its longest interval.
	maxDelay := timing.LinkRefreshInterval + slices.Max(timing.RegistrationSchedule)*5/4
	runCase := newSweep(t)
	for seed := range uint64(30) {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{Shape: shape, Seed: seed})
			bob := network.AddPhoneInGroup("bob", 1)
			network.Register(bob)
			applyToAll(network.GetGroup(topology.Lighthouse, 3), (*simnet.Router).Crash)
			members, fail := getLighthouses(network, bob), []func(*simnet.Router){(*simnet.Router).Crash, (*simnet.Router).CutPower}[seed%2]
			for _, seconds := range []int{1, 4, 5, 6, 9, 10, 11, 12, 14, 60} {
				network.Run(2 * outageReportTime)
				applyToAll(members, fail)
				bob.Roam(1)
				network.Run(time.Duration(seconds) * time.Second)
				restartGroup(network, members)
				require.True(t, network.RunUntil(bob.IsCallable, maxDelay), "after a downtime of %d s", seconds)
			}
		})
	}
}

func TestEndOfACallWaitsForThePeersProbeWhileAGroupIsDown(t *testing.T) {
	t.Parallel()
	for _, downSide := range sides {
		for _, downtime := range []time.Duration{15 * time.Second, timing.CallLinger + 5*time.Second} {
			t.Run(fmt.Sprintf("group of the %s down for %s", sideNames[downSide], downtime), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				call := network.Connect(alice, bob)
				members := getLighthouses(network, call.GetPhone(downSide))
				applyToAll(members, (*simnet.Router).Crash)
				network.Run(outageReportTime)
				require.NoError(t, call.Hangup(phone.SideCallee))
				network.Run(timing.ClosingPeriod + time.Second)
				sent := network.Copy(simnet.SentBy(bob), isInCall)
				network.Run(downtime)
				require.False(t, sent.HasMatched(), "repetitions mark the phone")

				restartGroup(network, members)
				require.True(t, network.RunUntil(call.HasEnded, returnNoticeTime))
				require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCaller])
			})
		}
	}
}

func TestReturnOfAGroupDrawsNoEndForASilentPeer(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	members := getLighthouses(network, alice)
	applyToAll(members, (*simnet.Router).Crash)
	alice.PowerOff()
	require.NoError(t, call.Hangup(phone.SideCallee))
	network.Run(outageReportTime + 2*time.Second)
	sent := network.Copy(simnet.SentBy(bob), isInCall)
	network.Run(time.Minute)
	restartGroup(network, members)
	network.Run(time.Minute)
	require.False(t, sent.HasMatched())
}

func TestAllPhonesUploadTheirTokensAlikeAfterOneGroupsDataLoss(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUncheckedPair(t)
	require.NoError(t, alice.SetSubscription())
	require.NoError(t, bob.SetSubscription())
	network.Run(10 * time.Second)
	wipeGroupOf(network, bob)
	requests := network.Copy(simnet.AtHop(simnet.PortalToRelay), isRegistration)
	network.Run(timing.BindingRecoveryTime)
	sizes := map[*simnet.Phone]map[int]bool{alice: {}, bob: {}}
	for _, request := range requests.Messages {
		sizes[request.Origin][len(request.Data)] = true
	}
	require.Len(t, sizes[bob], 2, "a refresh and a part of a token")
	require.Equal(t, sizes[bob], sizes[alice])

	network.Run(time.Second)
	version := alice.Version
	network.Run(2 * timing.BindingRecoveryTime)
	require.Equal(t, version, alice.Version, "the uploads continue")
}

func TestLoginOfAnExpiredMemberIsDeniedAtOnceDespiteASlowPhoneClock(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	for _, router := range network.Routers {
		router.WallClockOffset = simnet.MembershipLifetime + time.Hour
		t.Cleanup(func() { router.WallClockOffset = 0 })
	}
	bob.Reboot()
	require.True(t, network.RunUntil(hasEvent(bob, phone.EventDenied), time.Second))
}

func TestLossOfTheOnlyPortalThatReportedAnOutageEndsTheWait(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	members := getLighthouses(network, bob)
	applyToAll(members, (*simnet.Router).Crash)
	bob.Roam(1)
	network.Run(time.Second)
	portals := bob.GetPortals()
	network.Drop(simnet.To(portals[0]), simnet.AtHop(simnet.RelayToPortal), simnet.OfClass(wire.ClassControl))
	network.Run(time.Minute)

	network.Drop(simnet.From(portals[1]), simnet.To(bob))
	restartGroup(network, members)
	require.True(t, network.RunUntil(bob.IsCallable, 3*timing.MaxKeepaliveInterval))
}

func TestReturnOfAGroupIsNoticedAlthoughAnotherFailsOrReturnsWithIt(t *testing.T) {
	t.Parallel()
	shape := simnet.DefaultShape
	shape.LighthouseGroups = 4
	runCase := newSweep(t)
	// Groups 1 to downCount are down at first, and group 1 is the phone's. Each change leaves the count odd.
	changes := map[string]struct {
		downCount int
		apply     func(*simnet.Network)
	}{
		"fails":   {1, func(n *simnet.Network) { applyToAll(n.GetGroup(topology.Lighthouse, 2), (*simnet.Router).Crash) }},
		"returns": {3, func(n *simnet.Network) { applyToAll(n.GetGroup(topology.Lighthouse, 2), (*simnet.Router).Restart) }},
	}
	for name, change := range changes {
		for seed := range uint64(14) {
			// A failure is counted after timing.HealthDelay, so the leads cover both orders.
			lead := time.Duration(seed) * 500 * time.Millisecond
			runCase(fmt.Sprintf("group 2 %s %s before", name, lead), func(t *testing.T) {
				t.Parallel()
				network := simnet.Start(t, simnet.Config{Shape: shape, Seed: seed})
				bob := network.AddPhoneInGroup("bob", 1)
				network.Register(bob)
				for index := range change.downCount {
					applyToAll(network.GetGroup(topology.Lighthouse, topology.GroupID(index+1)), (*simnet.Router).Crash)
				}
				network.Run(outageReportTime)
				bob.Roam(1)
				network.Run(time.Minute)

				change.apply(network)
				network.Run(lead)
				restartGroup(network, getLighthouses(network, bob))
				require.True(t, network.RunUntil(bob.IsCallable, returnNoticeTime+timing.NoticePeriod))
			})
		}
	}
}
