package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// cutNoticeTime lets the routers detect a cut, and every portal of the region announce it.
	cutNoticeTime = 20 * time.Second
	// repairTarget is the time after a repair at which every phone must be back.
	repairTarget = 20 * time.Second
)

func TestEachSideOfACutServesItsOwnMembersThroughout(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	pairs := [][2]*simnet.Phone{
		{atHome.register(network, "alice"), atHome.register(network, "bob")},
		{globalOutside.register(network, "carol"), atOtherHome.register(network, "dave")},
	}
	expected := [...]uint64{pairs[0][1].Version, pairs[1][0].Version}
	callEachSecond := func(duration time.Duration) {
		for end := network.GetTime() + duration; network.GetTime() < end; network.Run(time.Second) {
			for _, pair := range pairs {
				requireRing(t, network, pair[0], pair[1])
			}
		}
	}
	cut := network.CutRegion(homeRegion)
	callEachSecond(30 * time.Second)
	cut.Repair()
	callEachSecond(20 * time.Second)
	require.Equal(t, expected, [...]uint64{pairs[0][1].Version, pairs[1][0].Version}, "the cut must cause no registration")
}

func TestPhonesKnowWhomTheyReachDuringACut(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	expected := map[member][3]bool{
		atHome: {false, true, false}, globalInside: {}, abroad: {}, globalOutside: {true, false, true}, atOtherHome: {true, false, true},
	}
	kinds := []member{atHome, globalInside, abroad, globalOutside, atOtherHome}
	for _, kind := range kinds {
		kind.register(network, "phone")
	}
	getReach := func(p *simnet.Phone) [3]bool {
		return [3]bool{p.IsHomeReachable(topology.GlobalHome), p.IsHomeReachable(topology.Home(homeRegion)), p.IsHomeReachable(topology.Home(otherHomeRegion))}
	}
	cut := network.CutRegion(homeRegion)
	network.Run(cutNoticeTime)
	require.Equal(t, expected[atHome], getReach(network.Phones[0]))
	require.False(t, network.Phones[1].IsCallable())
	network.Run(timing.MaxKeepaliveInterval)
	for index, kind := range kinds {
		require.Equal(t, expected[kind], getReach(network.Phones[index]), "%s", kind)
		require.Equal(t, expected[kind] != [3]bool{}, network.Phones[index].IsCallable(), "%s", kind)
	}
	// A relay that restarts has not seen the cut begin.
	for _, relay := range network.GetGroup(topology.Relay, homeRegion) {
		relay.Restart()
		require.False(t, network.RunUntil(func() bool { return network.Phones[0].IsHomeReachable(topology.GlobalHome) }, 15*time.Second))
	}

	cut.Repair()
	network.Run(repairTarget)
	for index, kind := range kinds {
		require.True(t, network.Phones[index].IsHomeReachable(topology.GlobalHome), "%s", kind)
	}
	requireRing(t, network, network.Phones[3], network.Phones[0]) // PortalStatus that is out of date stops no call.
	network.Run(timing.MaxKeepaliveInterval)
	for index, kind := range kinds {
		require.Equal(t, [3]bool{true, true, true}, getReach(network.Phones[index]), "%s", kind)
	}
}

func TestCallAcrossACutFailsQuickly(t *testing.T) {
	t.Parallel()
	pairs := append([][2]member{{atHome, globalInside}, {globalInside, atHome}, {globalInside, globalOutside}, {abroad, atHome}, {atOtherHome, abroad}}, crossHomePairs...)
	runForPairs(t, pairs, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		requireQuickFailure := func() {
			call := alice.Call(bob)
			require.True(t, network.RunUntil(call.HasOutcome, timing.CutAttemptTimeout+time.Second))
			requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)
		}
		suspendPhone(t, network, alice)
		cut := network.CutRegion(homeRegion)
		network.Run(cutNoticeTime)
		alice.WakeToCall()
		for range 10 {
			requireQuickFailure()
			network.Run(7 * time.Second)
		}
		cut.Repair()
		network.Run(repairTarget)
		requireRing(t, network, alice, bob)
	})
}

func TestEveryoneIsBackSoonAfterARepair(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{6 * time.Second, 17 * time.Second, 95 * time.Second, 10 * time.Minute} {
		t.Run(duration.String(), func(t *testing.T) {
			t.Parallel()
			network := startHomes(t, newHomesConfig())
			caller := globalOutside.register(network, "caller")
			for index := range 24 {
				[]member{globalInside, globalInside, atHome, abroad}[index%4].register(network, "phone")
			}
			cut := network.CutRegion(homeRegion)
			for index, p := range network.Phones[1:] {
				if index%3 == 0 {
					network.Schedule(duration/2, p.Reboot)
				}
			}
			network.Run(duration)
			cut.Repair()
			repairTime := network.GetTime()
			network.WaitUntil(func() bool {
				for _, p := range network.Phones {
					if !p.IsRegistered() || !p.IsCallable() {
						return false
					}
				}
				return true
			})
			t.Logf("all phones are back after %s", network.GetTime()-repairTime)
			require.LessOrEqual(t, network.GetTime()-repairTime, repairTarget)
			network.Run(repairTime + repairTarget - network.GetTime())
			for _, p := range network.Phones[1:] {
				requireRing(t, network, caller, p)
			}
		})
	}
}

func TestHangupAcrossACutArrivesAfterTheRepair(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{30 * time.Second, 5 * time.Minute} {
		for _, side := range sides {
			t.Run(fmt.Sprint(sideNames[side], " during ", duration), func(t *testing.T) {
				t.Parallel()
				pairs := [][2]member{{atHome, globalOutside}, {atHome, globalInside}, {atHome, abroad}, {atOtherHome, atHome}}
				runForPairs(t, pairs, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
					call := network.Connect(alice, bob)
					cut := network.CutRegion(homeRegion)
					network.Run(5 * time.Second)
					require.NoError(t, call.Hangup(side))
					network.Run(duration)
					require.False(t, call.HasEnded())
					cut.Repair()
					require.True(t, network.RunUntil(call.HasEnded, time.Minute))
					require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[1-side])
				})
			})
		}
	}
}

func TestCallEndsAfterARepairAlthoughThePhoneThatHungUpSleeps(t *testing.T) {
	t.Parallel()
	runForPairs(t, crossHomePairs[:2], func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		call, cut := hangUpAndSleepDuringCut(t, network, alice, bob)
		network.Run(timing.GoneNoticePeriod - 3*time.Minute)
		cut.Repair()
		require.True(t, network.RunUntil(call.HasEnded, time.Minute))
	})
}

// Nothing answers the peer after timing.GoneNoticePeriod, so the saved end must last until the first wake after the repair.
func TestSavedHangupOutlastsTheWakesOfALongCut(t *testing.T) {
	t.Parallel()
	runForPairs(t, crossHomePairs[:2], func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		call, cut := hangUpAndSleepDuringCut(t, network, alice, bob)
		for range 20 {
			network.Run(time.Minute)
			alice.Wake()
			network.WaitUntil(alice.IsRegistered)
			suspendWithoutReceipts(t, network, alice)
		}
		alice.IgnoresPush = true // The peer's query would wake her.
		cut.Repair()
		network.Run(repairTarget)
		require.False(t, call.HasEnded())
		alice.Wake()
		require.True(t, network.RunUntil(call.HasEnded, ringTarget))
		require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCallee])
	})
}

func hangUpAndSleepDuringCut(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) (*simnet.Call, *simnet.Cut) {
	t.Helper()
	call := network.Connect(alice, bob)
	cut := network.CutRegion(homeRegion)
	require.NoError(t, call.Hangup(phone.SideCaller))
	suspendWithoutReceipts(t, network, alice)
	return call, cut
}

func suspendWithoutReceipts(t *testing.T, network *simnet.Network, p *simnet.Phone) {
	t.Helper()
	require.NoError(t, p.StartSuspension())
	if !network.RunUntil(p.IsSuspended, timing.ClosingPeriod) {
		require.NoError(t, p.StopAwaitingReceipts())
		network.WaitUntil(p.IsSuspended)
	}
}

// Only the routers' links fail, so phones still reach the portals of other regions.
func TestGlobalPhoneLeavesARegionWithoutAnUplinkAndARegionalOneStays(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	alice, bob := atHome.register(network, "alice"), atHome.register(network, "bob")
	carol, dave := globalInside.register(network, "carol"), globalOutside.register(network, "dave")
	network.Separate(simnet.ToNodes(network.ListRoutersIn(homeRegion)...), simnet.ToNodes(network.ListRoutersIn(0)...))
	network.Run(time.Minute)
	require.NotEqual(t, homeRegion, carol.GetPortals()[0].Group)
	requireRing(t, network, dave, carol)
	requireRing(t, network, alice, bob)
}

func TestCutRegionWorksThroughRestartsAndHandleEpochs(t *testing.T) {
	t.Parallel()
	// The cut lasts as many handle epochs as timing.MaxCutDuration does by default.
	const epochCount = 30
	config := newHomesConfig()
	config.HandleEpoch = 2 * time.Minute
	network := startHomes(t, config)
	alice, bob, sleeper := atHome.register(network, "alice"), atHome.register(network, "bob"), atHome.register(network, "sleeper")
	visitor, outsider := globalInside.register(network, "visitor"), globalOutside.register(network, "outsider")
	suspendPhone(t, network, sleeper)
	call := network.Connect(outsider, alice)
	cut := network.CutRegion(homeRegion)
	require.NoError(t, call.Hangup(phone.SideCallee))
	for epoch := range epochCount {
		if epoch%10 == 1 {
			applyToAll(network.ListRoutersIn(homeRegion), (*simnet.Router).CutPower)
			network.Run(5 * time.Second)
			applyToAll(network.ListRoutersIn(homeRegion), (*simnet.Router).Restart)
		}
		network.Run(config.HandleEpoch)
		requireRing(t, network, alice, bob)
		require.True(t, network.IsReady(), "the absence of the core must make no router unready")
	}
	newcomer := atHome.register(network, "newcomer")
	requireRing(t, network, newcomer, sleeper)

	cut.Repair()
	repairTime := network.GetTime()
	network.Run(repairTarget)
	requireRing(t, network, bob, visitor)
	require.True(t, network.RunUntil(call.HasEnded, repairTime+time.Minute-network.GetTime()))
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCaller])
}
