package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func requireNoNewVersions(t *testing.T, network *simnet.Network) {
	t.Helper()
	for _, p := range network.Phones {
		require.Equal(t, 1, countVersions(p, p.Version), "%s has registered again", p.Name)
		require.True(t, p.HasTwoBoundPortals(), p.Name)
	}
}

// A lighthouse's log lists the identities that have registered in the last minute.
func TestRecentRegistrationsDoNotSingleOutAStoppedPortal(t *testing.T) {
	t.Parallel()
	const phoneCount, roamCount = 400, 20
	network := startLargeRegion(t, phoneCount)
	drain(t, network.GetLevel(topology.Portal)[0])
	for _, p := range network.Phones[:roamCount] {
		p.Roam(1)
		network.Run(time.Minute / roamCount)
	}
	network.Run(timing.MaxReplacementDelay)
	for index, p := range network.Phones {
		require.Equal(t, index < roamCount, countVersions(p, p.Version) > 1, "the log marks %s", p.Name)
	}
}

func TestLossOfOnePortalSendsNothingToALighthouse(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*simnet.Network, *simnet.Router){
		"power loss": func(_ *simnet.Network, portal *simnet.Router) { portal.CutPower() },
		"restart":    func(_ *simnet.Network, portal *simnet.Router) { portal.Restart() },
		"block": func(network *simnet.Network, portal *simnet.Router) {
			network.Separate(simnet.ToNodes(portal), simnet.ToNodes(network.Phones...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startLargeRegion(t, 100)
			frames := network.Copy(simnet.AtHop(simnet.SpineToLighthouse), simnet.IsSignaling)
			fail(network, network.Phones[0].GetPortals()[0])
			network.Run(2 * timing.MaxReplacementDelay)
			require.Empty(t, frames.Messages)
			requireNoNewVersions(t, network)
			requireRing(t, network, network.Phones[1], network.Phones[0])
		})
	}
}

// startRedirectedPhone returns a callee that has replaced one portal, and the remaining one that its binding names.
func startRedirectedPhone(t *testing.T) (network *simnet.Network, caller, callee *simnet.Phone, named *simnet.Router) {
	t.Helper()
	network = startLargeRegion(t, 8)
	callee = network.Phones[0]
	lost, named := callee.GetPortals()[0], callee.GetPortals()[1]
	lost.CutPower()
	network.WaitUntil(hasReplaced(callee, lost))
	caller = network.Phones[slices.IndexFunc(network.Phones, func(p *simnet.Phone) bool {
		return !slices.Contains(p.GetPortals(), lost) && !slices.Contains(p.GetPortals(), named)
	})]
	return network, caller, callee, named
}

func TestRedirectOutlastsItsLifetimeAndRestartsOfTheRelays(t *testing.T) {
	t.Parallel()
	network, caller, callee, named := startRedirectedPhone(t)
	applyToAll(network.GetLevel(topology.Relay), (*simnet.Router).Restart)
	network.Run(3 * timing.RedirectLifetime)
	require.Equal(t, 1, countVersions(callee, callee.Version))
	named.CutPower()
	requireRing(t, network, caller, callee)
}

func TestRedirectSurvivesTheCrashOfARelayWithTheOtherPortal(t *testing.T) {
	t.Parallel()
	network, caller, callee, named := startRedirectedPhone(t)
	network.GetLevel(topology.Relay)[0].CutPower()
	named.CutPower()
	requireRing(t, network, caller, callee)
}

func TestRedirectSurvivesARollingRestartOfTheRelays(t *testing.T) {
	t.Parallel()
	network, caller, callee, named := startRedirectedPhone(t)
	for _, relay := range network.GetLevel(topology.Relay) {
		relay.Restart()
		network.WaitUntil(relay.IsReady)
		network.Run(time.Second)
	}
	network.Run(timing.LinkQuarantineTime)
	named.CutPower()
	requireRing(t, network, caller, callee)
}

func TestPhoneRenewsItsRedirectWhenItLosesTheOtherPortal(t *testing.T) {
	t.Parallel()
	network, caller, callee, named := startRedirectedPhone(t)
	applyToAll(network.GetLevel(topology.Relay), (*simnet.Router).Restart)
	network.Run(timing.LinkQuarantineTime + timing.NoticePeriod)
	named.CutPower()
	call := caller.Call(callee)
	require.True(t, network.RunUntil(call.HasRung, timing.KeepaliveInterval))
}

func TestPhoneRegistersIfBothNamedPortalsStayDown(t *testing.T) {
	t.Parallel()
	network, caller, callee, named := startRedirectedPhone(t)
	named.CutPower()
	require.True(t, network.RunUntil(hasReplaced(callee, named), timing.MaxReplacementDelay+timing.PortalReturnTimeout))
	require.Equal(t, 2, countVersions(callee, callee.Version))
	applyToAll(network.GetLevel(topology.Relay), (*simnet.Router).Restart)
	network.Run(timing.LinkQuarantineTime + timing.NoticePeriod)
	requireRing(t, network, caller, callee)
}

func TestSecondLastingLossOfAPortalCausesNoRegistration(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "has registered again", func(t *testing.T) {
		network, _, callee, named := startRedirectedPhone(t)
		named.CutPower()
		network.WaitUntil(hasReplaced(callee, named))
		network.Run(time.Second)
		requireNoNewVersions(t, network)
	})
}

// Calls can silence a portal on a thin link, so a redirect would show a relay the callee's portal.
func TestPhoneOnAThinLinkRegistersAfterASilenceThatNoPortalReports(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	bob.BitRate = 10_000
	bob.Roam(bob.Region) // A new visit measures the link.
	network.Run(5 * time.Minute)
	silent, version := bob.GetPortals()[0], bob.Version
	network.Separate(simnet.ToNodes(silent), simnet.ToNodes(bob))
	replies := network.Copy(simnet.AtHop(simnet.SpineToRelay), simnet.IsSignaling)
	network.WaitUntil(func() bool { return bob.Version > version })
	require.True(t, bob.HasTwoBoundPortals())
	require.Len(t, replies.Messages, 1, "a relay has had more than the reply to the registration")
}

func TestPhoneRegistersIfItsRedirectIsNotGranted(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	requests := network.Drop(simnet.From(bob), simnet.OfClass(wire.ClassInCall))
	lost, survivor := bob.GetPortals()[0], bob.GetPortals()[1]
	lost.CutPower()
	network.WaitUntil(hasReplaced(bob, lost))
	require.Equal(t, 2, countVersions(bob, bob.Version))
	requests.Remove()
	survivor.CutPower()
	requireRing(t, network, alice, bob)
}

// The refresh that restores the binding names the successor, with the same delivery ID.
func TestRedirectAppliesToARestoredBinding(t *testing.T) {
	t.Parallel()
	network, caller, callee, named := startRedirectedPhone(t)
	wipeGroupOf(network, callee)
	network.Run(timing.BindingRecoveryTime)
	successor := callee.GetPortals()[0]
	successor.CutPower()
	network.WaitUntil(hasReplaced(callee, successor))
	named.CutPower()
	requireRing(t, network, caller, callee)
}

// The resumed portal still has its boot ID, so a relay with an outdated table would send it every first transmission.
func TestRelayThatHasMissedARedirectLearnsItFromASibling(t *testing.T) {
	t.Parallel()
	for name, isolate := range map[string]func(*simnet.Network, *simnet.Router) (heal func()){
		"pause": func(_ *simnet.Network, relay *simnet.Router) func() { relay.Pause(); return relay.Resume },
		"no spine": func(network *simnet.Network, relay *simnet.Router) func() {
			return network.Separate(simnet.ToNodes(relay), simnet.ToNodes(network.GetLevel(topology.Spine)...)).Heal
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, _, callee, _ := startRedirectedPhone(t)
			caller, successor, relays := network.AddPhone("caller"), callee.GetPortals()[0], network.GetLevel(topology.Relay)
			heal := isolate(network, relays[0])
			successor.Pause()
			network.WaitUntil(hasReplaced(callee, successor))
			network.Run(timing.MaxFrameLifetime)
			heal()
			successor.Resume()
			network.Run(timing.LinkQuarantineTime)
			applyToAll(relays[1:], (*simnet.Router).Crash)
			network.Register(caller)
			network.Run(timing.NoticePeriod)
			call := caller.Call(callee)
			require.True(t, network.RunUntil(call.HasRung, timing.InviteSchedule[0]/2), "the first transmission did not ring")
		})
	}
}

func TestRedirectFollowsARegistrationThatNamesTheSuccessor(t *testing.T) {
	t.Parallel()
	network, _, callee, named := startRedirectedPhone(t)
	named.CutPower()
	network.WaitUntil(hasReplaced(callee, named))
	network.Run(timing.MaxFrameLifetime)
	version, successor := callee.Version, callee.GetPortals()[0]
	successor.CutPower()
	network.WaitUntil(hasReplaced(callee, successor))
	network.Run(timing.MaxFrameLifetime)
	require.Equal(t, version, callee.Version)
}
