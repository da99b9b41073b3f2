package operations

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

var (
	groupMembers = []string{"lighthouse-a-1", "spine-north-1", "relay-de-1"}
	revokeMember = "revoke-member " + identity.ID{1}.String()
	spineSeizure = []string{"revoke-router spine-north-2", "rotate-keys activate spine/north", "rotate-keys retire spine/north"}
)

// restoreAndSign restores backup, runs commands, and signs until the version exceeds the routers'.
func (d *deployment) restoreAndSign(backup string, commands ...string) {
	d.writeFile(stateFile, backup)
	for _, command := range commands {
		d.mustRunAuthority(strings.Fields(command)...)
		d.signTopology()
	}
	for range 6 {
		d.signTopology()
	}
}

func TestSigningAnOldTopologyDoesNoHarm(t *testing.T) {
	d := newDeployment(t)
	old := d.spec.Routers
	d.addRegion("fr")
	d.publishTopology()
	current, expected := d.spec.Routers, d.loadBundle("relay-fr-1").View
	for _, isInstalled := range []bool{false, true} {
		d.spec.Routers = old
		d.signTopology()
		if isInstalled {
			d.installBundles()
		}
		d.spec.Routers = current
		d.signTopology()
		require.NoError(t, d.checkRouter("relay-fr-1"))
		d.installBundles()
		actual := d.loadBundle("relay-fr-1").View
		require.Len(t, actual.Neighbors, len(expected.Neighbors))
		for index, neighbor := range actual.Neighbors {
			neighbor.AddedVersion = expected.Neighbors[index].AddedVersion // The last signature has added the region again.
			require.Equal(t, expected.Neighbors[index], neighbor)
		}
		require.Equal(t, expected.KeyGeneration, actual.KeyGeneration)
	}
}

func TestGroupReturnsWithNewKeysAfterARevocation(t *testing.T) {
	d := newDeployment(t)
	old := d.spec.Routers
	d.addRegion("fr")
	d.publishTopology()
	current := d.spec.Routers
	d.spec.Routers = old
	d.publishTopology()
	d.spec.Routers = current
	d.publishChanges("revoke-router relay-fr-2")
	require.EqualValues(t, 2, d.loadBundle("relay-fr-1").View.KeyGeneration)
}

func TestSignPrintsItsChanges(t *testing.T) {
	d := newDeployment(t)
	old := d.spec.Routers
	d.addRegion("fr")
	require.Contains(t, d.signTopology(), "add portal portal-fr-1 to group fr")
	d.installBundles()
	d.spec.Routers = old
	d.spec.Routers[0].Address = "198.51.100.9:7400"
	d.mustRunAuthority("revoke-router", "spine-north-2")
	d.mustRunAuthority(strings.Fields(revokeMember)...)
	require.Regexp(t, "(?s)spine-north-2, but routers accept it.*not signed yet: revoke members: 1", d.mustRunAuthority("show"))
	const expected = `Changes:
  remove group relay/fr
  remove relay relay-fr-1
  remove relay relay-fr-2
  remove portal portal-fr-1, which is not retiring and may have phones
  remove portal portal-fr-2, which is not retiring and may have phones
  change lighthouse lighthouse-a-1: address from 198.51.100.1:7400 to 198.51.100.9:7400
  revoke spine spine-north-2
  stage add of the keys of spine/north
  revoke members: 1
  every phone fetches the directory again
  certify every router until `
	state := d.readFile(stateFile)
	require.Contains(t, d.signTopology("--dry-run"), expected)
	require.Equal(t, state, d.readFile(stateFile))
	require.NoFileExists(t, d.getPath("routers/relay-de-1", bundle.UpdateFile))
	require.Contains(t, d.signTopology(), expected)
	require.Contains(t, d.signTopology(), "Changes:\n  certify")
}

func TestRoutersRefuseARestoredAuthority(t *testing.T) {
	t.Parallel()
	for expected, test := range map[string]struct {
		router                                  string
		beforeBackup, afterBackup, afterRestore []string
	}{
		"returns from key generation 2 to 1":           {"spine-north-1", nil, spineSeizure, nil},
		"redefines key generation 2":                   {"spine-north-1", nil, spineSeizure, spineSeizure},
		"restores the retired key generation 1":        {"spine-north-1", spineSeizure[:2], spineSeizure[2:], nil},
		"lacks key generation 2":                       {"spine-north-1", nil, spineSeizure[:1], nil},
		"with another key of generation 1":             {"portal-de-1", nil, spineSeizure, nil},
		"with another key of generation 2":             {"portal-de-1", nil, spineSeizure, spineSeizure},
		"admits a revoked member again":                {"lighthouse-a-1", nil, []string{revokeMember}, nil},
		"trusts a retired authority key again":         {"relay-de-1", []string{"rotate add", "rotate activate"}, []string{"rotate retire"}, nil},
		"admits a revoked router again":                {"relay-de-1", nil, []string{"revoke-router portal-de-2"}, nil},
		"lacks the changes of the installed version 2": {"relay-de-1", nil, []string{"show"}, nil},
	} {
		t.Run(expected, func(t *testing.T) {
			d := newDeployment(t)
			d.publishChanges(test.beforeBackup...)
			backup := d.readFile(stateFile)
			d.publishChanges(test.afterBackup...)
			before := d.loadBundle(test.router).View
			d.restoreAndSign(backup, test.afterRestore...)
			require.ErrorContains(t, d.checkRouter(test.router), expected+": the authority was restored from an older backup; run `mist authority recover`")

			d.mustRunAuthority(d.getRecoveryArguments(groupMembers...)...)
			require.Contains(t, d.mustRunAuthority(d.getRecoveryArguments(groupMembers...)...), "already includes everything")
			d.publishTopology()
			after := d.loadBundle(test.router).View
			require.Equal(t, []any{before.Neighbors, before.Authorities, before.KeyGeneration, before.RevokedMembers},
				[]any{after.Neighbors, after.Authorities, after.KeyGeneration, after.RevokedMembers})
		})
	}
}

func TestRecoveryKeepsIDs(t *testing.T) {
	d := newDeployment(t)
	backup, old := d.readFile(stateFile), d.spec.Routers
	d.addRegion("fr")
	d.publishTopology()
	expected := d.loadBundle("relay-fr-1").View
	// The restored authority gives the IDs of region fr to another region.
	d.writeFile(stateFile, backup)
	addedRouters := d.spec.Routers[len(old):]
	d.spec.Routers = old
	d.addRegion("it")
	d.signTopology()
	d.requireRefusal(`lacks relay "relay-fr-1"`, d.getRecoveryArguments(groupMembers...)...)
	d.spec.Routers = append(d.spec.Routers, addedRouters...)
	d.requireRefusal("each of these groups: relay/fr", d.getRecoveryArguments(groupMembers...)...)
	require.Contains(t, d.mustRunAuthority(d.getRecoveryArguments(append(groupMembers, "relay-fr-2")...)...), "portal-fr-1 has a newer key: enroll")
	for _, router := range d.spec.Routers[len(old):] {
		d.enrollRouter(router.Level, router.Name)
	}
	d.publishTopology()
	actual, other := d.loadBundle("relay-fr-1").View, d.loadBundle("relay-it-1").View.Self
	require.Equal(t, expected.Self, actual.Self)
	require.Equal(t, expected.Neighbors, actual.Neighbors)
	require.Greater(t, other.ID, d.loadBundle("portal-fr-2").View.Self.ID)
	require.NotEqual(t, expected.Self.Group, other.Group)
}

func TestRecoveryKeepsALaterRevocation(t *testing.T) {
	d := newDeployment(t)
	backup := d.readFile(stateFile)
	d.publishChanges("rotate-keys add spine/north", "rotate-keys activate spine/north")
	d.writeFile(stateFile, backup)
	d.mustRunAuthority("revoke-router", "spine-north-2")
	d.requireRefusal("its key is revoked", d.getRecoveryArguments("lighthouse-a-1", "spine-north-2", "relay-de-1")...)
	d.mustRunAuthority(d.getRecoveryArguments(groupMembers...)...)
	d.publishTopology()
	d.publishChanges("rotate-keys activate spine/north")
	require.EqualValues(t, 3, d.loadBundle("spine-north-1").View.KeyGeneration, "the revoked spine holds generation 2")
}

func TestRecoveryDoesNotReadmitARemovedRouter(t *testing.T) {
	d := newDeployment(t)
	remaining := d.spec.Routers
	d.addRegion("fr")
	d.publishTopology()
	backup, old := d.readFile(stateFile), d.spec.Routers
	d.spec.Routers = remaining
	d.publishChanges("revoke-router relay-fr-1")
	d.writeFile(stateFile, backup)
	d.spec.Routers = old
	d.requireRefusal("its key is revoked or removed", d.getRecoveryArguments(append(groupMembers, "relay-fr-1")...)...)
	require.Contains(t, d.mustRunAuthority(d.getRecoveryArguments(groupMembers...)...), "portal-fr-2 is not in the network")
	d.requireRefusal(`"relay-fr-1": is not enrolled`, "sign", d.writeTopology(), "--output", d.path)
}

// The authority was lost while only one router had installed its last version.
func TestRecoveryContinuesWithTheBundleOfARefusingRouter(t *testing.T) {
	d := newDeployment(t)
	backup := d.readFile(stateFile)
	d.publishChanges(revokeMember)
	d.mustRunAuthority("revoke-router", "relay-de-2")
	d.signTopology()
	expected := d.loadBundle("portal-de-1").View.Neighbors
	d.writeFile(stateFile, backup)
	d.mustRunAuthority(d.getRecoveryArguments(groupMembers...)...)
	d.signTopology()
	require.ErrorContains(t, d.checkRouter("portal-de-1"), "mist authority recover")
	require.Contains(t, d.mustRunAuthority(d.getRecoveryArguments("relay-de-1", "portal-de-1")...), "relay-de-2 was revoked")
	d.publishTopology()
	require.Equal(t, expected, d.loadBundle("portal-de-1").View.Neighbors)
	d.publishChanges("rotate-keys activate relay/de")
	require.EqualValues(t, 2, d.loadBundle("relay-de-1").View.KeyGeneration)
}

func TestRecoveryFromBeforeAnAuthorityRotation(t *testing.T) {
	d := newDeployment(t)
	backup := d.readFile(stateFile)
	d.publishChanges("rotate add", "rotate activate")
	trusted := d.loadBundle("lighthouse-a-1").View.Authorities
	d.writeFile(stateFile, backup)
	d.mustRunAuthority(d.getRecoveryArguments(groupMembers...)...)
	d.publishTopology()
	require.Equal(t, trusted, d.loadBundle("lighthouse-a-1").View.Authorities, "memberships of the lost key stay valid")
	d.publishChanges("rotate add", "rotate activate", "rotate retire")
	require.Len(t, d.loadBundle("lighthouse-a-1").View.Authorities, 1)

	d.writeFile(stateFile, backup)
	d.requireRefusal("routers have retired every authority key in this backup", d.getRecoveryArguments(groupMembers...)...)
}

func TestRecoveryOfVersion1Files(t *testing.T) {
	d := copyDeployment(t, "v1")
	for _, name := range groupMembers {
		d.writeFile("routers/"+name+"/"+bundle.InstalledFile, string(readFile(t, "testdata/v1-later", name+".bundle")))
		require.EqualValues(t, 4, d.loadBundle(name).View.Version)
	}
	d.restoreAndSign(d.readFile(stateFile))
	require.ErrorContains(t, d.checkRouter("spine-north-1"), "returns from key generation 2 to 1")
	d.mustRunAuthority(d.getRecoveryArguments(groupMembers...)...)
	d.signTopology()
	for _, name := range append(groupMembers, "portal-de-1") {
		require.NoError(t, d.checkRouter(name))
	}
}

func TestRestartRefusesAnOverwrittenBundle(t *testing.T) {
	d := newDeployment(t)
	const installedFile = "routers/spine-north-1/" + bundle.InstalledFile
	seized := d.readFile(installedFile)
	d.publishChanges(spineSeizure...)
	d.writeFile(installedFile, seized)
	require.ErrorContains(t, d.checkRouter("spine-north-1"), "rollback refused")
	_, err := bundle.Load(d.getPath("routers/spine-north-1", bundle.ConfigFile), time.Now())
	require.ErrorContains(t, err, "rollback refused")
	d.publishTopology()
	require.NoError(t, d.checkRouter("spine-north-1"))
}

func TestRestoringTheAuthorityKeepsCalls(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	d := &deployment{t, n.Path, n.spec}
	backup, revoked := d.readFile(stateFile), localphonetest.NewProfile(t, n.Cluster, "revoked")
	n.runWithCalls(func(n *network) {
		n.runAuthority("revoke-member", revoked.GetAddress().String())
		n.replaceGroupKeys()
		d.restoreAndSign(backup, "rotate-keys add --all", "rotate-keys activate --all")
		members := map[string]string{}
		for _, router := range n.Routers {
			require.ErrorContains(t, status.RequestReload(t.Context(), router.AdminAddress), "run `mist authority recover`")
			if router.Level != topology.Portal {
				members[router.GroupName] = router.Name
			}
		}
		spine := n.ListRouters(topology.Spine)[0]
		n.Drain(spine)
		require.NoError(t, n.Restart(spine))
		require.NoError(t, n.WaitUntilReady(localphonetest.NewContext(t)))
		_, err := runMist(t, "status", "--topology", n.GetTopologyPath())
		require.Regexp(t, spine.Name+": refused a reload: .*redefines key generation 2", err)

		d.mustRunAuthority(d.getRecoveryArguments(slices.Collect(maps.Values(members))...)...)
		n.signTopology()
		n.installBundles()
		n.waitForPhones()
	})
	require.ErrorIs(t, localphonetest.StartPhone(t, revoked, client.Options{}).Login(localphonetest.NewContext(t)), client.ErrDenied)
}
