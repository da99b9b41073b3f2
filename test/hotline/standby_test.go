package hotline

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// movePortals gives the portals other ports, one at a time, once profiles have each new directory.
func (f *fixture) movePortals(profiles ...*client.Profile) {
	addresses := map[string]netip.AddrPort{}
	for _, portal := range f.network.ListRouters(topology.Portal) {
		address := netip.AddrPortFrom(portal.Address.Addr(), portal.Address.Port()+100)
		addresses[portal.Name] = address
		f.network.Kill(portal)
		localphonetest.Publish(f.tb, f.network, f.network.Path, func(spec *topologyfile.RouterSpec) {
			if address, isMoved := addresses[spec.Name]; isMoved {
				spec.UDP, spec.WebSocketURL = []netip.AddrPort{address}, "wss://"+address.String()+"/"
			}
		})
		for _, router := range f.network.Routers {
			if router != portal {
				require.NoError(f.tb, status.RequestReload(f.tb.Context(), router.AdminAddress))
			}
		}
		config, err := bundle.ReadConfig(portal.GetConfigPath())
		require.NoError(f.tb, err)
		config.Listen.UDP, config.Listen.WebSocket = []netip.AddrPort{address}, address
		require.NoError(f.tb, tomlfile.Write(portal.GetConfigPath(), &config))
		require.NoError(f.tb, f.network.Restart(portal))
		require.NoError(f.tb, f.network.WaitUntilReady(localphonetest.NewContext(f.tb)))
		_, expected, err := f.network.ReadDirectory()
		require.NoError(f.tb, err)
		for _, profile := range profiles {
			waitUntil(f.tb, "the new directory", func() bool {
				cached, _ := profile.GetStorage().Read(client.DirectoryRecord)
				return bytes.Equal(expected, cached)
			})
		}
	}
}

// startStandby returns an instance that has exchanged its table with active.
func (f *fixture) startStandby(active *instance, profile, standbyProfile *client.Profile) *instance {
	standby := f.startInstance(profile, "--standby-profile", standbyProfile.GetDirectory())
	active.waitForStatus(func(s hotline.Status) bool { return s.ReplicaCount == 1 })
	return standby
}

func (f *fixture) newStandbyProfile() *client.Profile {
	return localphonetest.NewProfile(f.tb, f.network, "Standby")
}

func TestInstancesSwitchRolesAfterAllPortalsHaveMoved(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	f.addOperators(1)
	active, standbyProfile := f.serve("--standby-profile", f.newStandbyProfile().GetDirectory()), f.newStandbyProfile()
	standby := f.startStandby(active, f.importProfile(), standbyProfile)
	f.movePortals(f.profile, standbyProfile)
	active.Kill()
	standby.WaitForLine("Hotline ready")
	active.start()
	standby.waitForStatus(func(s hotline.Status) bool { return s.ReplicaCount == 1 })
}

func (f *fixture) setMembershipExpiry(profile *client.Profile, expiry time.Time) {
	authority, err := f.network.ReadAuthority()
	require.NoError(f.tb, err)
	address, err := identity.ParseAddress(profile.GetAddress().String())
	require.NoError(f.tb, err)
	certificate, err := authority.IssueMembershipForAddress(address, "Renamed", expiry)
	require.NoError(f.tb, err)
	require.NoError(f.tb, profile.InstallMembership(membership.EncodeCertificate(&certificate)))
}

func TestEachInstanceRenewsItsOfflineProfile(t *testing.T) {
	f := startFixture(t, cluster.Options{HasIssuer: true})
	f.addOperators(1)
	imported, standbyProfile, expiry := f.importProfile(), f.newStandbyProfile(), time.Now().Add(72*time.Hour)
	f.setMembershipExpiry(imported, expiry)
	f.setMembershipExpiry(standbyProfile, expiry)
	f.startStandby(f.serve("--standby-profile", standbyProfile.GetDirectory()), imported, f.newStandbyProfile())
	for _, profile := range []*client.Profile{imported, standbyProfile} {
		waitUntil(t, "the renewal", func() bool {
			renewed, err := profile.ReadMembership()
			return err == nil && renewed.Expiry.After(expiry.Add(72*time.Hour))
		})
	}
}

func TestStandbyReportsAnExpiredMembership(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	f.addOperators(1)
	f.serve()
	imported := f.importProfile()
	standby := f.runEmbedded(hotline.Config{Profile: imported, StandbyProfile: f.newStandbyProfile()})
	waitUntilHealthy(t, standby, hotline.RoleStandby)
	f.setMembershipExpiry(imported, time.Now().Add(-time.Hour))
	waitUntil(t, "the problem", func() bool {
		return new(standby.GetStatus()).FindProblem() == "the standby cannot take over: the membership has expired"
	})
}

func TestDistantStandbyTakesOver(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	f.addOperators(1)
	active := f.serve()
	standby := f.runEmbedded(hotline.Config{Profile: f.importProfile(), StandbyProfile: f.newStandbyProfile(), Options: getDelayedOptions(1200 * time.Millisecond)})
	waitUntilHealthy(t, standby, hotline.RoleStandby)
	active.Kill()
	waitUntilHealthy(t, standby, hotline.RoleActive)
}

func TestDisplacedInstanceWaitsForTheFenceOfItsSuccessor(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	f.addOperators(1)
	displaced := f.serve("--standby-profile", f.newStandbyProfile().GetDirectory())
	// Like a fenced phone, the successor defers the standby's call for the longest duration of a fence.
	var fenceEndTime time.Time
	successor := localphonetest.StartPhone(t, f.importProfile(), client.Options{ServesHotline: true, ScreenCall: func(client.Peer) client.Verdict {
		if fenceEndTime.IsZero() {
			fenceEndTime = time.Now().Add(timing.NewInstanceDelay)
		}
		if time.Now().Before(fenceEndTime) {
			return client.VerdictDefer
		}
		return client.VerdictRing
	}})
	require.NoError(t, successor.Login(localphonetest.NewContext(t)))
	localphonetest.Receive(t, successor.Incoming())
	require.NotContains(t, displaced.GetOutput(), "takes over")
}

func TestWipeOfEitherProfileStopsTheStandby(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	f.addOperators(1)
	active := f.serve()
	for index := range 2 {
		profiles := []*client.Profile{f.importProfile(), f.newStandbyProfile()}
		active.waitForStatus(func(s hotline.Status) bool { return s.ReplicaCount == 0 })
		standby := f.startStandby(active, profiles[0], profiles[1])
		require.ErrorIs(t, client.WipeProfile(client.ProfileOptions{Directory: profiles[index].GetDirectory()}), client.ErrProfileInUse)
		require.Equal(t, 1, standby.Wait(20*time.Second))
	}
}

func TestStandbyKeepsTheMissedCallsOfItsProfile(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	f.addOperators(1)
	caller, standbyProfile := f.logIn("Caller"), f.newStandbyProfile()
	standby := f.startStandby(f.serve(), f.importProfile(), standbyProfile)
	call, err := caller.Dial(t.Context(), standbyProfile.GetAddress(), nil, client.DialOptions{Timeout: 3 * time.Second})
	require.NoError(t, err)
	requireResult(t, call, client.OutcomeTimedOut, client.ReasonTimeout)
	require.Zero(t, standby.Stop())
	phone := localphonetest.StartPhone(t, standbyProfile, client.Options{})
	require.NoError(t, phone.Login(localphonetest.NewContext(t)))
	require.Equal(t, caller.GetAddress(), localphonetest.Receive(t, phone.MissedCalls()).Address)
}
