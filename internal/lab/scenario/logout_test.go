package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestLogoutDuringALoginLeavesNoRouteToTheDevice(t *testing.T) {
	t.Parallel()
	t.Run("after a restart", func(t *testing.T) {
		t.Parallel()
		network, _, bob := startPair(t)
		lost := network.Drop(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay), isRegistration).Limit(1)
		bob.Reboot()
		network.WaitUntil(lost.HasMatched)
		require.NoError(t, bob.Logout())
		network.WaitUntil(hasEvent(bob, phone.EventLoggedOut))
		binding, _ := network.GetLeader(bob.Identity.Group).GetReplica().Lookup(&bob.Identity.ID)
		require.Zero(t, binding.Route)
	})
	t.Run("before a delayed takeover", func(t *testing.T) {
		t.Parallel()
		network, _, bob := startPair(t)
		tablet := bob.AddDevice()
		tablet.LoginWithoutTakeover()
		network.WaitUntil(tablet.IsOffline)
		held := network.Hold(simnet.SentBy(tablet), simnet.AtHop(simnet.PortalToRelay), isRegistration).Limit(1)
		tablet.Login()
		network.WaitUntil(held.HasMatched)
		require.NoError(t, tablet.Logout())
		network.Run(time.Second)
		held.Release()
		network.Run(time.Minute)
		require.Equal(t, 1, tablet.CountEvents(phone.EventLoggedOut))
		binding, _ := network.GetLeader(bob.Identity.Group).GetReplica().Lookup(&bob.Identity.ID)
		require.Zero(t, binding.Route)
	})
}

func TestNoCallRingsUnderATenureThatAnAbandonedLogoutEnds(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	logout := network.Hold(simnet.SentBy(bob), isPastPortal, isRegistration)
	require.NoError(t, bob.Logout())
	network.WaitUntil(logout.HasMatched)
	bob.Login()
	call := alice.Call(bob)
	network.Run(time.Second)
	logout.Release()
	network.WaitUntil(bob.IsRegistered)
	require.NotEqual(t, phone.ReasonSuperseded, call.EndReasons[phone.SideCallee], "no other device has logged in")
	require.NoError(t, call.Hangup(phone.SideCaller))
	requireRing(t, network, alice, bob)
}

func TestLogoutTellsThePeerOfItsCall(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, disturb := range map[string]func(*simnet.Network, *simnet.Phone){
		"during a roam": func(_ *simnet.Network, bob *simnet.Phone) { bob.Roam(2) },
		"during a roam without coverage": func(network *simnet.Network, bob *simnet.Phone) {
			network.Schedule(10*time.Second, network.Isolate(bob).Heal)
			bob.Roam(2)
		},
		"during a roam and a resume": func(_ *simnet.Network, bob *simnet.Phone) { bob.Roam(2); bob.LoginWithoutTakeover() },
		"during a roam and a login":  func(_ *simnet.Network, bob *simnet.Phone) { bob.Roam(2); bob.Login() },
		"during an outage": func(network *simnet.Network, bob *simnet.Phone) {
			network.Schedule(6*time.Second, network.Isolate(bob).Heal)
		},
		"during a long outage": func(network *simnet.Network, bob *simnet.Phone) {
			network.Schedule(20*time.Second, network.Isolate(bob).Heal)
		},
		"after a lost hang-up": func(network *simnet.Network, bob *simnet.Phone) {
			network.Drop(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay), simnet.OfClass(wire.ClassInCall)).Limit(1)
		},
	} {
		runCase(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			call := advanceTo(t, network, alice, bob, stageConnected)
			disturb(network, bob)
			require.NoError(t, bob.Logout())
			require.Equal(t, phone.StateLoggingOut, bob.GetState())
			network.WaitUntil(bob.IsOffline)
			require.True(t, call.HasEnded())
			require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCaller])
		})
	}
}

func TestLogoutDoesNotRingWhileItWaitsForASilentPeer(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	carol := network.AddPhone("carol")
	network.Register(carol)
	advanceTo(t, network, alice, bob, stageConnected)
	alice.PowerOff()
	require.NoError(t, bob.Logout())
	call := carol.Call(bob)
	require.True(t, network.RunUntil(bob.IsOffline, timing.SuspendCloseTimeout+2*timing.CoreLifetime))
	require.Empty(t, call.Rings)
}

func TestLogoutDuringAResumePlacesNoCallWhileItWaitsForThePeer(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	advanceTo(t, network, alice, bob, stageConnected)
	bob.LoginWithoutTakeover()
	require.NoError(t, bob.Logout())
	_, err := bob.StartCall(alice.Identity, simnet.CallOptions{})
	require.ErrorIs(t, err, phone.ErrNotRegistered)
	network.WaitUntil(hasEvent(bob, phone.EventLoggedOut))
	binding, _ := network.GetLeader(bob.Identity.Group).GetReplica().Lookup(&bob.Identity.ID)
	require.Zero(t, binding.Route)
}
