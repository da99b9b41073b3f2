package operations

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

var twoRegionsWithHome = topologyfile.Shape{
	LighthouseGroups: 2, SpineGroups: 1, SpinesPerGroup: 2, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 2, RegionalSpineGroups: 1, RegionalLighthouseGroups: 1,
}

// addHome appends deploy/regional-home.toml to the topology, gives the core its services too, and publishes the result.
func (d *deployment) addHome() (changes string) {
	d.t.Helper()
	spec, err := topologyfile.LoadSpec(d.writeFile("joined.toml", string(readFile(d.t, "../../deploy/topology.toml"))+string(readFile(d.t, "../../deploy/regional-home.toml"))))
	require.NoError(d.t, err)
	for _, router := range spec.Routers[len(d.spec.Routers):] {
		d.enrollRouter(router.Level, router.Name)
	}
	d.spec, spec.Issuer, spec.Push = spec, newIssuerSpec(0), newPushSpec(0)
	changes = d.signTopology()
	d.installBundles()
	return changes
}

func (d *deployment) changeHome(change func(*topologyfile.HomeSpec)) {
	home := d.spec.GetHome("de")
	change(&home)
	d.spec.SetHome("de", home)
}

func TestHomeAndCoreShareNoServiceSecret(t *testing.T) {
	d := newDeployment(t)
	changes := d.addHome()
	for _, expected := range []string{"add home de", "needs the new homes/de/turn.secret", "need the new homes/de/push-gateway.json", "needs the new issuer.json"} {
		require.Contains(t, changes, expected)
	}
	global, regional := d.loadBundle("lighthouse-a-1").View, d.loadBundle("lighthouse-de-1").View
	signed := readSignedView(t, d.getPath("routers", "lighthouse-de-1"))
	for name, secret := range map[string][]byte{
		"TURN": []byte(global.TURNSecret.Text), "push": global.Push.RequestKey[:], "push salt": global.KeyHistory.PushSalt[:], "issuer": global.Issuer.ChannelKey[:],
	} {
		require.True(t, bytes.Contains(readSignedView(t, d.getPath("routers", "lighthouse-a-1")), secret), name)
		require.False(t, bytes.Contains(signed, secret), name)
	}
	require.Equal(t, global.ListMemberSigners(), regional.ListMemberSigners())
	require.Equal(t, regional.TURNSecret.Text+"\n", d.readFile("homes/de/turn.secret"))
	gateway, err := servicefile.ReadPushGateway(d.getPath("homes/de", servicefile.PushGatewayName))
	require.NoError(t, err)
	require.Equal(t, regional.Push.RequestKey, [16]byte(gateway.GetKeys().Request))

	coreFiles := d.readFile(servicefile.IssuerName) + d.readFile(servicefile.PushGatewayName) + d.readFile(authority.TURNSecretFile)
	d.mustRunAuthority("revoke-router", "lighthouse-de-2")
	require.NotContains(t, d.signTopology(), "invitation codes become invalid")
	require.Equal(t, coreFiles, d.readFile(servicefile.IssuerName)+d.readFile(servicefile.PushGatewayName)+d.readFile(authority.TURNSecretFile))
	require.NotEqual(t, regional.Push.RequestKey, d.loadBundle("lighthouse-de-1").View.Push.RequestKey)
}

func readSignedView(t *testing.T, routerDirectory string) []byte {
	contents, err := bundle.DecodeContents(readFile(t, routerDirectory, bundle.InstalledFile))
	require.NoError(t, err)
	return contents.View
}

func TestCertificatesOfARegionWithAHomeOutlastACut(t *testing.T) {
	d := newDeployment(t)
	d.addRegion("ke")
	d.publishTopology()
	region := d.spec.Routers[len(d.spec.Routers)-4:]
	d.spec.Routers = d.spec.Routers[:len(d.spec.Routers)-4]
	d.addHome()
	d.spec.Routers = append(d.spec.Routers, region...)
	d.publishTopology()
	coreExpiry := d.loadBundle("spine-north-1").Credentials.GetExpiry()
	for _, router := range d.spec.Routers {
		// Load is what a router does at its start.
		loaded, err := bundle.Load(d.getPath("routers", router.Name, bundle.ConfigFile), coreExpiry.Add(timing.MaxCutDuration-time.Minute))
		if err == nil {
			err = loaded.Credentials.CheckValidity(coreExpiry.Add(timing.MaxCutDuration - time.Minute))
		}
		require.Equal(t, router.Group == "de", err == nil, "%s: %v", router.Name, err)
	}
}

func TestRequestForAHomeIsCertifiedOnlyIfItExists(t *testing.T) {
	d := newDeployment(t)
	profile, err := client.CreateProfile(t.TempDir())
	require.NoError(t, err)
	request, err := profile.RequestMembershipInHome("Amara", "de")
	require.NoError(t, err)
	d.requireRefusal(`home "de" is not in the published topology`, "issue-member", d.writeFile("request", string(request)))
	d.addHome()
	require.NoError(t, profile.InstallBootstrap([]byte(d.readFile(authority.BootstrapFile))))
	for range 2 { // The request of a member keeps its home.
		require.NoError(t, profile.InstallMembership([]byte(d.mustRunAuthority("issue-member", d.writeFile("request", string(request))))))
		request, err = profile.RequestMembership("Amara")
		require.NoError(t, err)
	}
	require.Regexp(t, "^mist1r1_", profile.GetAddress().String())
	membership, err := profile.ReadMembership()
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(authority.DefaultCertificateLifetime+timing.MaxCutDuration), membership.Expiry, time.Hour)
	_, err = profile.RequestMembershipInHome("Amara", "ke")
	require.ErrorIs(t, err, client.ErrOtherHome)
	require.Contains(t, d.mustRunAuthority("revoke-member", profile.GetAddress().String()), profile.GetAddress().String())
	d.requireRefusal("is revoked", "issue-member", d.getPath("request"))
}

func TestRecoveryRestoresAHomeThatTheBackupLacks(t *testing.T) {
	d := newDeployment(t)
	backup := d.readFile(stateFile)
	d.addHome()
	d.changeHome(func(home *topologyfile.HomeSpec) { home.TURNSecretGeneration, home.Push.KeyGeneration = 2, 3 })
	d.publishTopology()
	expected := d.loadBundle("lighthouse-de-1").View
	serviceFiles := d.readFile("homes/de/turn.secret") + d.readFile("homes/de/push-gateway.json")

	d.writeFile(stateFile, backup)
	core := []string{"relay-de-1", "spine-north-1", "lighthouse-a-1", "lighthouse-b-1"}
	d.requireRefusal("lighthouse/de, spine/de", d.getRecoveryArguments(core...)...)
	require.Contains(t, d.mustRunAuthority(d.getRecoveryArguments(append(core, "spine-de-1", "lighthouse-de-1")...)...), "home de: the push keys were replaced")
	for _, router := range d.spec.Routers {
		d.enrollRouter(router.Level, router.Name)
	}
	require.NoError(t, os.RemoveAll(d.getPath(authority.HomesDirectory)))
	d.publishTopology()
	actual := d.loadBundle("lighthouse-de-1").View
	require.Equal(t, []any{expected.Self, expected.Slots, expected.Move, expected.KeyGeneration}, []any{actual.Self, actual.Slots, actual.Move, actual.KeyGeneration})
	require.Equal(t, serviceFiles, d.readFile("homes/de/turn.secret")+d.readFile("homes/de/push-gateway.json"))
}

func TestRemovalOfAHomeIsExplainedAndRetiresItsKeys(t *testing.T) {
	d := newDeployment(t)
	d.addHome()
	routers, homes := d.spec.Routers, d.spec.Homes
	d.spec.Routers = slices.DeleteFunc(slices.Clone(routers), func(router topologyfile.RouterSpec) bool { return router.Home != "" })
	for _, d.spec.Homes = range []map[string]topologyfile.RegionalHomeSpec{homes, nil} {
		d.requireRefusal("ends the memberships of all its members", "publish", d.writeTopology(), "--output", d.path)
	}
	d.spec.Homes = map[string]topologyfile.RegionalHomeSpec{"de": {IsRemoved: true}}
	require.Contains(t, d.signTopology(), "remove home de: its members can no longer call")
	d.installBundles()
	require.NotContains(t, d.readFile(servicefile.IssuerName), "homes")

	d.spec.Homes = homes
	for _, router := range routers {
		if router.Home != "" {
			router.Name, router.Group = "new-"+router.Name, "new"
			d.enrollRouter(router.Level, router.Name)
			d.spec.Routers = append(d.spec.Routers, router)
		}
	}
	d.requireRefusal("home.de.push.key_generation: is 0, expected at least the published 1", "publish", d.writeTopology(), "--output", d.path)
	d.changeHome(func(home *topologyfile.HomeSpec) { home.TURNSecretGeneration, home.Push.KeyGeneration = 1, 1 })
	d.publishTopology()
	require.Equal(t, topology.Home(1), d.loadBundle("new-lighthouse-de-1").View.Self.Home)
	require.FileExists(t, filepath.Join(d.path, authority.GetHomeFile("de", authority.TURNSecretFile)))
}
