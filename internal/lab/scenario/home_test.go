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
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// The regions of startHomes. The first two have a home.
const (
	homeRegion topology.GroupID = iota + 1
	otherHomeRegion
	plainRegion
)

// newHomesConfig has the global lighthouse groups 1 to 3, the groups 4 and 5 in homeRegion, and group 6 in otherHomeRegion.
func newHomesConfig() simnet.Config {
	shape := simnet.DefaultShape
	shape.LighthouseGroups, shape.Regions = 3, 3
	return simnet.Config{Shape: shape, Homes: []simnet.HomeShape{{Region: homeRegion, LighthouseGroups: 2}, {Region: otherHomeRegion}}}
}

func startHomes(t *testing.T, config simnet.Config) *simnet.Network {
	t.Helper()
	network := simnet.Start(t, config)
	oracle.Attach(network)
	return network
}

// member describes a phone by its home, which is a region or zero, and the region that it visits.
type member struct{ home, region topology.GroupID }

var (
	atHome         = member{homeRegion, homeRegion}
	abroad         = member{homeRegion, plainRegion}
	atOtherHome    = member{otherHomeRegion, otherHomeRegion}
	globalOutside  = member{0, plainRegion}
	globalInside   = member{0, homeRegion}
	crossHomePairs = [][2]member{{atHome, globalOutside}, {globalOutside, atHome}, {abroad, globalInside}, {atHome, atOtherHome}}
	homePairs      = append([][2]member{{atHome, atHome}, {abroad, atHome}, {atHome, abroad}}, crossHomePairs...)
)

func (m member) String() string { return fmt.Sprintf("home %d in region %d", m.home, m.region) }

func (m member) register(network *simnet.Network, name string) (p *simnet.Phone) {
	name = fmt.Sprint(name, "-", len(network.Identities)) // A push subscription is derived from it.
	if m.home == 0 {
		p = network.AddPhone(name)
	} else {
		p = network.AddRegionalPhone(name, m.home)
	}
	p.Region = m.region
	network.Register(p)
	return p
}

// runForPairs runs test in parallel for a registered caller and callee of each of pairs.
func runForPairs(t *testing.T, pairs [][2]member, test func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone)) {
	t.Helper()
	for _, pair := range pairs {
		t.Run(fmt.Sprint(pair[0], " calls ", pair[1]), func(t *testing.T) {
			t.Parallel()
			network := startHomes(t, newHomesConfig())
			alice, bob := pair[0].register(network, "alice"), pair[1].register(network, "bob")
			network.Run(time.Second)
			test(t, network, alice, bob)
		})
	}
}

// findTransitGroups returns the global groups that messages have reached, other than those of parties.
func findTransitGroups(messages []*simnet.Message, parties ...*simnet.Phone) (groups []topology.GroupID) {
	for _, message := range messages {
		isParty := slices.ContainsFunc(parties, func(p *simnet.Phone) bool { return p.Identity.Group == message.To.Group })
		if message.To.Level == topology.Lighthouse && !message.To.Home.IsRegional() && !isParty && !slices.Contains(groups, message.To.Group) {
			groups = append(groups, message.To.Group)
		}
	}
	return groups
}

// connectThroughTransit returns a connected call and the members of its transit group.
func connectThroughTransit(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) (*simnet.Call, []*simnet.Router) {
	t.Helper()
	frames := network.Copy(simnet.IsSignaling)
	defer frames.Remove()
	call := network.Connect(alice, bob)
	groups := findTransitGroups(frames.Messages, alice, bob)
	require.Len(t, groups, 1)
	return call, network.GetGroup(topology.Lighthouse, groups[0])
}

func TestCallsWorkWithinAndBetweenHomes(t *testing.T) {
	t.Parallel()
	runForPairs(t, homePairs, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		call := network.Connect(alice, bob)
		requireMessagesBothWays(t, network, call)
		for _, region := range []topology.GroupID{otherHomeRegion, homeRegion} {
			for _, p := range []*simnet.Phone{alice, bob} {
				p.Roam(region)
				network.WaitUntil(p.IsRegistered)
				requireMessagesBothWays(t, network, call)
			}
		}
		requireHangup(t, network, call, phone.SideCallee)

		call = startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: true, DescriptionSize: 6000})
		require.True(t, network.RunUntil(isRinging(call), ringTarget))
		require.NoError(t, call.Reject())
		network.WaitUntil(call.HasEnded)
		requireOutcome(t, call, phone.OutcomeRejected, phone.ReasonDeclined)

		call = network.Connect(alice, bob)
		bob.Reboot()
		network.WaitUntil(call.HasEnded)
		require.Equal(t, phone.ReasonGone, call.EndReasons[phone.SideCaller])
	})
}

func TestSleepingPhonesRingWithinAndBetweenHomes(t *testing.T) {
	t.Parallel()
	runForPairs(t, homePairs, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		suspendPhone(t, network, alice)
		suspendPhone(t, network, bob)
		network.Run(10 * time.Second)
		alice.WakeToCall()
		requireRing(t, network, alice, bob)
		gateways := network.GetPushGateways(bob.Identity.Home)
		require.Equal(t, 1, gateways[0].RequestCount+gateways[1].RequestCount)

		bob.IgnoresPush = true
		network.WaitUntil(bob.IsIdle)
		suspendPhone(t, network, bob)
		call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 20 * time.Second})
		network.WaitUntil(call.HasOutcome)
		requireOutcome(t, call, phone.OutcomeTimedOut, phone.ReasonTimeout)
		network.Run(15 * time.Second)
		bob.Wake()
		requireMissedOnce(t, network, call)
	})
}

func TestEndRecordIsStoredBetweenHomes(t *testing.T) {
	t.Parallel()
	runForPairs(t, crossHomePairs, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		call := network.Connect(alice, bob)
		outage := network.Isolate(bob)
		require.NoError(t, call.Hangup(phone.SideCaller))
		require.True(t, network.RunUntil(alice.IsIdle, 3*timing.ClosingPeriod), "the hang-up has no receipt")
		alice.PowerOff()
		network.Run(30 * time.Second)
		outage.Heal()
		network.WaitUntil(call.HasEnded)
		require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCallee])
	})
}

func TestDomesticCallSendsNothingAcrossTheBorder(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	crossing := network.Copy(simnet.CrossesBorderOf(homeRegion), simnet.IsSignaling)
	alice, bob := atHome.register(network, "alice"), atHome.register(network, "bob")
	require.NotEqual(t, alice.Identity.Group, bob.Identity.Group)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	require.Empty(t, crossing.Messages)

	crossing = network.Copy(simnet.CrossesBorderOf(homeRegion))
	call := network.Connect(alice, bob)
	alice.Roam(homeRegion)
	network.Run(2 * timing.CallProbeInterval)
	requireHangup(t, network, call, phone.SideCaller)
	require.Empty(t, crossing.Messages, "control frames count too")
}

func TestDomesticRingbackIsMuchFasterThanAGlobalOne(t *testing.T) {
	t.Parallel()
	config := newHomesConfig()
	config.Shape.SpinesPerGroup = 3
	network := startHomes(t, config)
	addWideAreaDelays(network)
	network.Run(10 * time.Second)
	measureRingback := func(kind member, sleeps bool) time.Duration {
		var delays []time.Duration
		alice, bob := kind.register(network, "alice"), kind.register(network, "bob")
		for range 7 {
			if sleeps {
				suspendPhone(t, network, alice)
				suspendPhone(t, network, bob)
				network.Run(15 * time.Second)
				alice.WakeToCall()
			}
			call := alice.Call(bob)
			network.WaitUntil(call.HasRingback)
			delays = append(delays, network.GetTime()-call.StartTime)
			require.NoError(t, call.Cancel())
			network.WaitUntil(call.HasEnded, alice.IsIdle, bob.IsIdle, alice.IsRegistered, bob.IsRegistered)
		}
		slices.Sort(delays)
		return delays[len(delays)/2]
	}
	for _, sleeps := range []bool{false, true} {
		domestic, global := measureRingback(atHome, sleeps), measureRingback(globalInside, sleeps)
		t.Logf("median ringback with sleeping phones %t: domestic %s, global %s", sleeps, domestic, global)
		require.LessOrEqual(t, float64(domestic)/float64(global), 0.6)
	}
}

// A phone at home measures only a short path, and must not take that for the path to another home.
func TestCallThatLeavesAHomeIsNotRepeatedBeforeItsResponse(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	network.SetUplinkDelay(homeRegion, 120*time.Millisecond)
	network.SetUplinkDelay(plainRegion, 120*time.Millisecond)
	network.Run(10 * time.Second)
	alice, bob := atHome.register(network, "alice"), globalOutside.register(network, "bob")
	network.Run(time.Second)
	invites := network.Copy(isInvite, simnet.AtHop(simnet.PortalToRelay))
	network.Connect(alice, bob)
	require.Len(t, invites.Messages, 1)
}

// What a global member's lighthouse receives and sends has the same sizes and lifetimes, whatever the home of the peer.
func TestGlobalLighthouseSeesAnOrdinaryCall(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	addWideAreaDelays(network)
	network.SetUplinkDelay(homeRegion, 120*time.Millisecond)
	network.Run(10 * time.Second)
	target := globalOutside.register(network, "target")
	observeCalls := func(kind member, peerDelay, targetDelay time.Duration) (frames, retransmissions []string) {
		peer := kind.register(network, "peer")
		if peer.Identity.Group == target.Identity.Group {
			peer = kind.register(network, "peer")
		}
		network.Run(timing.CallerWindow)
		rule := network.Copy(simnet.AtHop(simnet.LighthouseToLighthouse), simnet.IsSignaling)
		defer rule.Remove()
		defer network.Delay(peerDelay, simnet.To(peer), simnet.IsSignaling).Remove()
		defer network.Delay(targetDelay, simnet.To(target), simnet.IsSignaling).Remove()
		requireHangup(t, network, network.Connect(peer, target), phone.SideCaller)
		requireHangup(t, network, network.Connect(target, peer), phone.SideCaller)
		for _, message := range rule.Messages {
			if isInbound := message.To.Group == target.Identity.Group; isInbound != (message.From.Group == target.Identity.Group) {
				require.False(t, message.From.Home.IsRegional() || message.To.Home.IsRegional(), "%s", message)
				if peerDelay+targetDelay == 0 {
					require.InDelta(t, timing.ForwardLifetime, message.Deadline-message.Time, float64(3*time.Millisecond), "%s", message)
				}
				frame := fmt.Sprint(isInbound, signaling.Kind(message.Data[0]), len(message.Data))
				if wire.Flags(message.Data[1]).Has(wire.FlagRetransmission) {
					retransmissions = append(retransmissions, frame)
				} else {
					frames = append(frames, frame)
				}
			}
		}
		slices.Sort(frames)
		return slices.Compact(frames), retransmissions
	}
	expected, _ := observeCalls(globalInside, 0, 0)
	require.NotEmpty(t, expected)
	// A long path adds retransmissions, whatever the home.
	_, slowPeerRetransmissions := observeCalls(globalInside, 800*time.Millisecond, 0)
	_, slowTargetRetransmissions := observeCalls(globalInside, 0, 800*time.Millisecond)
	for _, kind := range []member{atHome, abroad, atOtherHome} {
		frames, retransmissions := observeCalls(kind, 0, 0)
		require.Equal(t, expected, frames, "%s", kind)
		require.Subset(t, slices.Concat(slowPeerRetransmissions, slowTargetRetransmissions), retransmissions, "%s", kind)
	}
}

func TestTransitGroupIsDrawnAmongTheOtherGlobalGroups(t *testing.T) {
	t.Parallel()
	runForPairs(t, crossHomePairs, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		frames := network.Copy(simnet.AtHop(simnet.LighthouseToLighthouse), simnet.IsSignaling)
		for range 8 {
			requireRing(t, network, alice, bob)
			network.Run(time.Second)
		}
		require.Len(t, findTransitGroups(frames.Messages, alice, bob), 1, "the calls with one peer must use one group, as with a global peer")
		for range 16 {
			if bob.Identity.Home.IsRegional() {
				requireRing(t, network, alice, member{bob.Identity.Home.GetRegion(), bob.Region}.register(network, "callee"))
			} else {
				requireRing(t, network, member{alice.Identity.Home.GetRegion(), alice.Region}.register(network, "caller"), bob)
			}
			network.Run(time.Second)
		}
		expectedCount := 2
		if alice.Identity.Home.IsRegional() && bob.Identity.Home.IsRegional() {
			expectedCount = 3
		}
		require.Len(t, findTransitGroups(frames.Messages, alice, bob), expectedCount)
		for _, message := range frames.Messages {
			require.False(t, message.From.Group == alice.Identity.Group && message.To.Group == bob.Identity.Group, "%s", message)
		}
	})
}

func TestTransitNeedsNoStateAndNoLeader(t *testing.T) {
	t.Parallel()
	runForPairs(t, crossHomePairs, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		call, transit := connectThroughTransit(t, network, alice, bob)
		applyToAll(transit, (*simnet.Router).Crash)
		transit[2].Restart()
		network.Run(5 * time.Second)
		frames := network.Copy(simnet.IsSignaling)
		requireMessagesBothWays(t, network, call)
		requireHangup(t, network, call, phone.SideCallee)
		require.Equal(t, []topology.GroupID{transit[0].Group}, findTransitGroups(frames.Messages, alice, bob))
	})
}

func TestCallOutlivesItsTransitGroup(t *testing.T) {
	t.Parallel()
	for name, isWithheld := range map[string]bool{"caller ID": false, "withheld": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForPairs(t, crossHomePairs, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
				frames := network.Copy(simnet.IsSignaling)
				call := startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: isWithheld})
				network.WaitUntil(isRinging(call))
				require.NoError(t, call.Answer())
				network.WaitUntil(call.IsConnected)
				applyToAll(network.GetGroup(topology.Lighthouse, findTransitGroups(frames.Messages, alice, bob)[0]), (*simnet.Router).CutPower)

				require.NoError(t, call.SendMessage(phone.SideCallee, []byte("text")))
				network.Run(timing.CallProbeInterval + timing.SilenceTimeout + 6*timing.SilentProbeInterval)
				require.Len(t, call.TakeMessages(phone.SideCaller), 1)
				requireMessagesBothWays(t, network, call)
				requireHangup(t, network, call, phone.SideCallee)
			})
		})
	}
}

func TestHangupAndNewCallsAvoidATransitGroupThatIsDown(t *testing.T) {
	t.Parallel()
	runForPairs(t, crossHomePairs, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		call, transit := connectThroughTransit(t, network, alice, bob)
		applyToAll(transit, (*simnet.Router).CutPower)
		require.NoError(t, call.Hangup(phone.SideCallee))
		require.True(t, network.RunUntil(call.HasEnded, 20*time.Second))
		require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCaller])
		for range 8 {
			call = alice.Call(bob)
			require.True(t, network.RunUntil(isRinging(call), timing.RouteTimeout+ringTarget))
			require.NoError(t, call.Cancel())
			network.WaitUntil(call.HasEnded, alice.IsIdle)
		}
	})
}

// The caller's lighthouse would otherwise recognize a regional callee by a change of the group.
func TestCallBetweenGlobalMembersChangesItsRouteToo(t *testing.T) {
	t.Parallel()
	runForPairs(t, [][2]member{{globalInside, globalOutside}}, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		network.Separate(simnet.ToNodes(getLighthouses(network, alice)...), simnet.ToNodes(getLighthouses(network, bob)...))
		call, _ := connectThroughTransit(t, network, alice, bob)
		requireHangup(t, network, call, phone.SideCallee)
	})
}

func TestCallBetweenHomesSurvivesKeyRotations(t *testing.T) {
	t.Parallel()
	config := newHomesConfig()
	config.DistributesUpdates = true
	network := startHomes(t, config)
	alice, bob := atHome.register(network, "alice"), globalInside.register(network, "bob")
	call, transit := connectThroughTransit(t, network, alice, bob)
	const regionalSpineGroup = 3
	for _, group := range []*simnet.Router{transit[0], getLighthouses(network, alice)[0], network.GetGroup(topology.Spine, regionalSpineGroup)[0]} {
		network.ReplaceGroupKey(group.Level, group.Group)
		network.Routers[0].Submit()
		network.WaitUntil(network.HasCompletedUpdates)
		requireMessagesBothWays(t, network, call)
		// A portal would otherwise see which of its phones have the region's home.
		require.Equal(t, countVersions(alice, alice.Version), countVersions(bob, bob.Version))
	}
	requireHangup(t, network, call, phone.SideCaller)
	requireRing(t, network, bob, alice)
}

func TestCallBetweenHomesSurvivesMovesOfSlots(t *testing.T) {
	t.Parallel()
	runForPairs(t, crossHomePairs[:2], func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		call, transit := connectThroughTransit(t, network, alice, bob)
		for _, p := range []*simnet.Phone{alice, bob} {
			target := transit[0].Group
			if p.Identity.Home.IsRegional() {
				target = 4 + 5 - p.Identity.Group
			}
			network.MoveIdentities(target, p.Identity)
			reloadLevels(network, topology.Lighthouse)
			network.WaitUntil(network.HasFinishedMoves)
			network.Run(time.Second)
			requireMessagesBothWays(t, network, call)
		}
		reloadLevels(network, topology.Portal)
		network.Run(refreshTime)
		requireMessagesBothWays(t, network, call)
		requireHangup(t, network, call, phone.SideCaller)
		requireRing(t, network, alice, bob)
	})
}

func TestRegionalMemberUsesGlobalSpinesOnlyWhileItsOwnAreDown(t *testing.T) {
	t.Parallel()
	runForPairs(t, [][2]member{{atHome, atHome}}, func(t *testing.T, network *simnet.Network, alice, bob *simnet.Phone) {
		group := getBinding(network, bob).Route.SpineGroup
		spines := network.GetGroup(topology.Spine, group)
		require.True(t, spines[0].Home.IsRegional())
		applyToAll(spines, (*simnet.Router).CutPower)
		network.Run(20 * time.Second)
		requireRing(t, network, alice, bob)
		applyToAll(spines, (*simnet.Router).Restart)
		network.Run(20 * time.Second)
		require.Equal(t, group, getBinding(network, bob).Route.SpineGroup)
		requireRing(t, network, alice, bob)
	})
}
