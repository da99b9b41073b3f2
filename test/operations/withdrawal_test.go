package operations

import (
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

func newIssuerSpec(generation uint8) *topologyfile.IssuerSpec {
	return &topologyfile.IssuerSpec{Address: netip.MustParseAddrPort("192.0.2.8:7400"), KeyGeneration: generation, OldestKeyGeneration: generation}
}

func newPushSpec(generation uint8) *topologyfile.PushSpec {
	return &topologyfile.PushSpec{
		Services: []string{"https://push.example.org"}, Contact: "mailto:operator@example.org", KeyGeneration: generation,
		Gateways: []topologyfile.PushGatewaySpec{{Address: netip.MustParseAddrPort("192.0.2.9:7400")}},
	}
}

func (d *deployment) restoreAndRecover(backup string) string {
	d.t.Helper()
	d.writeFile(stateFile, backup)
	return d.mustRunAuthority(d.getRecoveryArguments(groupMembers...)...)
}

func TestRecoveryKeepsTheIssuerKey(t *testing.T) {
	d := newDeployment(t)
	d.spec.Issuer = newIssuerSpec(0)
	d.publishTopology()
	backup := d.readFile(stateFile)
	d.spec.Issuer = newIssuerSpec(1)
	d.publishTopology()
	expected := d.readFile(servicefile.IssuerName)

	d.spec.Issuer = newIssuerSpec(0)
	d.restoreAndRecover(backup)
	d.requireRefusal("expected at least the published 1 and 1", "sign", d.writeTopology(), "--output", d.path)
	d.spec.Issuer = newIssuerSpec(1)
	require.NotContains(t, d.signTopology(), "issuer key")
	d.installBundles()
	require.Equal(t, expected, d.readFile(servicefile.IssuerName))

	d.spec.Issuer = nil
	d.publishTopology()
	d.spec.Issuer = newIssuerSpec(1)
	d.restoreAndRecover(backup)
	d.requireRefusal("expected at least the published 2 and 2", "sign", d.writeTopology(), "--output", d.path)
}

func TestRecoveryKeepsThePushKey(t *testing.T) {
	d := newDeployment(t)
	d.spec.Push = newPushSpec(0)
	d.publishTopology()
	backup := d.readFile(stateFile)
	d.spec.Push = newPushSpec(1)
	d.publishTopology()
	expected := d.readFile(servicefile.PushGatewayName)

	d.spec.Push = newPushSpec(0)
	d.restoreAndRecover(backup)
	d.requireRefusal("push.key_generation: is 0, expected at least the published 1", "sign", d.writeTopology(), "--output", d.path)
	d.spec.Push = newPushSpec(1)
	d.publishTopology()
	require.Equal(t, expected, d.readFile(servicefile.PushGatewayName))
}

func TestRecoveryKeepsOldDirectoriesInvalid(t *testing.T) {
	d := newDeployment(t)
	backup := d.readFile(stateFile)
	d.publishChanges("revoke-router portal-de-2")
	expected := d.loadBundle("portal-de-1").DirectoryVersion
	d.restoreAndRecover(backup)
	d.publishTopology()
	bootstrap, err := pki.ParseBootstrap([]byte(d.readFile(authority.BootstrapFile)))
	require.NoError(t, err)
	require.Equal(t, expected, bootstrap.OldestVersion)
}

func TestRecoveryKeepsTheRevocationOfARemovedRouter(t *testing.T) {
	d := newDeployment(t)
	remaining := d.spec.Routers
	d.addRegion("fr")
	d.publishTopology()
	backup, all := d.readFile(stateFile), d.spec.Routers
	d.spec.Routers = remaining
	d.publishChanges("revoke-router relay-fr-1")
	d.restoreAndRecover(backup)
	d.requireRefusal("its key is revoked", "enroll", d.getPath("relay-fr-1.request"))

	d.mustRunAuthority("revoke-router", "portal-fr-1")
	d.requireRefusal("its key is revoked", "enroll", d.getPath("portal-fr-1.request"))

	d.spec.Routers = all
	d.spec.Routers[len(remaining)].Name = "relay-fr-3"
	d.enrollRouter(topology.Relay, "relay-fr-3")
	d.mustRunAuthority("enroll", d.getPath("relay-fr-2.request"), d.getPath("portal-fr-2.request"))
	d.signTopology()
	require.EqualValues(t, 2, d.loadBundle("relay-fr-2").View.KeyGeneration, "relay-fr-1 holds generation 1")
}

func TestRetiringAnAuthorityKeyReplacesTheLighthouseKeys(t *testing.T) {
	d := newDeployment(t)
	for index, stage := range []string{"add", "activate", "retire"} {
		d.mustRunAuthority("rotate", stage)
		d.mustRunAuthority("publish", d.writeTopology(), "--output", d.path)
		cache, err := topology.ParseDirectoryCache([]byte(d.readFile(authority.DirectoryFile)), d.loadBundle("portal-de-1").View.Authorities)
		require.NoError(t, err)
		require.EqualValues(t, []int{1, 1, 2}[index], cache.Directory.Lighthouses[0].Generation, stage)
	}
}

func TestRepeatedPublicationWritesTheOutputsOfTheFailedOne(t *testing.T) {
	for _, failedCommand := range []string{"publish", "sign", "publish-revocations"} {
		t.Run(failedCommand, func(t *testing.T) {
			d := newDeployment(t)
			var addresses []string
			for index := range 1001 {
				addresses = append(addresses, identity.ID{1, byte(index), byte(index >> 8)}.String())
			}
			d.mustRunAuthority("revoke-member", "--file", d.writeFile("revoked.txt", strings.Join(addresses, "\n")))
			d.mustRunAuthority("rotate-keys", "add", "relay/de")
			d.spec.Routers = append(d.spec.Routers, topologyfile.RouterSpec{Name: "relay-de-9", Level: topology.Relay, Group: "de", Address: "192.0.2.7:7400"})
			d.enrollRouter(topology.Relay, "relay-de-9")

			// A file cannot replace a directory.
			require.NoError(t, os.MkdirAll(d.getPath("failed/revocations.update"), 0o700))
			arguments := []string{failedCommand, "--output", d.getPath("failed")}
			if failedCommand != "publish-revocations" {
				arguments = append(arguments, d.writeTopology())
			}
			_, err := runMist(t, append([]string{"authority", "--dir", d.getPath("authority")}, arguments...)...)
			require.ErrorContains(t, err, "revocations.update")

			output := d.mustRunAuthority("publish", d.writeTopology(), "--output", d.getPath("repeated"))
			require.FileExists(t, d.getPath("repeated/revocations.update"))
			require.Contains(t, output, "add relay relay-de-9")
			require.Equal(t, 1, strings.Count(output, "submit revocations.update too"))
			contents, err := bundle.DecodeContents([]byte(d.readFile("repeated/routers/relay-de-9/" + bundle.UpdateFile)))
			require.NoError(t, err)
			require.EqualValues(t, 1, contents.Previous.KeyGeneration, "the running relays use generation 1")
			require.Len(t, contents.ListSecrets(), 2)

			require.Contains(t, d.mustRunAuthority("publish", d.writeTopology(), "--output", d.getPath("next")), "Changes:\n  certify")
			require.NoDirExists(t, d.getPath("next/routers"))
		})
	}
}

func TestRecoveryNamesChangedServers(t *testing.T) {
	d := newDeployment(t)
	seized, replacement := topologyfile.TURNServerSpec{URLs: []string{"turn:192.0.2.20"}}, topologyfile.TURNServerSpec{URLs: []string{"turn:192.0.2.21"}}
	d.spec.Push, d.spec.TURNServers = newPushSpec(0), []topologyfile.TURNServerSpec{seized}
	d.publishTopology()
	backup := d.readFile(stateFile)
	d.spec.TURNServers, d.spec.Push.Services = []topologyfile.TURNServerSpec{replacement}, []string{"https://other.example.org"}
	d.spec.Push.Gateways[0].Address = netip.MustParseAddrPort("192.0.2.10:7400")
	d.publishTopology()
	currentPush := d.spec.Push

	d.spec.Push, d.spec.TURNServers = newPushSpec(0), []topologyfile.TURNServerSpec{seized}
	findings := d.restoreAndRecover(backup)
	require.Contains(t, findings, "remove TURN server [turn:192.0.2.20]")
	require.Contains(t, findings, "[push] needs the gateways [192.0.2.10:7400] and the services [https://other.example.org]")
	changes := d.signTopology("--dry-run")
	require.Contains(t, changes, "add TURN server [turn:192.0.2.20]")
	require.Contains(t, changes, "push gateways [192.0.2.9:7400] need")

	d.spec.Push, d.spec.TURNServers = currentPush, []topologyfile.TURNServerSpec{replacement}
	require.NotRegexp(t, "TURN server|push gateways", d.signTopology("--dry-run"))
}

func TestRemovedIssuerNeedsANewKey(t *testing.T) {
	d := newDeployment(t)
	for _, spec := range []*topologyfile.IssuerSpec{newIssuerSpec(0), nil, nil} {
		d.spec.Issuer = spec
		d.publishTopology()
	}
	d.spec.Issuer = newIssuerSpec(0)
	d.requireRefusal("expected at least the published 1 and 1", "sign", d.writeTopology(), "--output", d.path)
}

func TestRecoveryKeepsTheActiveAuthorityKey(t *testing.T) {
	d := newDeployment(t)
	d.publishChanges("rotate add")
	backup := d.readFile(stateFile)
	d.publishChanges("rotate activate")
	require.Contains(t, d.restoreAndRecover(backup), "a newer authority key was activated")
	require.Contains(t, d.signTopology(), "unfinished: mist authority rotate retire")
}

func TestPublicationAfterAMergeHasTheRefusedRevocations(t *testing.T) {
	d := newDeployment(t)
	backup, listName := d.readFile(stateFile), "revocations.update"
	publishRevocation := func(id identity.ID) {
		d.mustRunAuthority("revoke-member", id.String())
		d.mustRunAuthority("publish-revocations", "--output", d.path)
	}
	publishRevocation(identity.ID{1})
	d.writeFile("installed.update", d.readFile(listName))
	d.writeFile(stateFile, backup)
	publishRevocation(identity.ID{2})
	d.mustRunAuthority(append(d.getRecoveryArguments(groupMembers...), d.getPath("installed.update"))...)
	require.Contains(t, d.signTopology(), "new revocation list")
}

func TestDryRunAfterARecoveryNamesThePortalsThatWouldReturn(t *testing.T) {
	d := newDeployment(t)
	d.addRegion("fr")
	d.publishTopology()
	backup := d.readFile(stateFile)
	setRetiring := func(isRetiring bool) {
		for index := range d.spec.Routers {
			d.spec.Routers[index].Retiring = isRetiring && strings.HasPrefix(d.spec.Routers[index].Name, "portal-fr-")
		}
	}
	setRetiring(true)
	d.publishTopology()
	setRetiring(false)
	d.writeFile(stateFile, backup)
	d.mustRunAuthority(d.getRecoveryArguments(append([]string{"relay-fr-1"}, groupMembers...)...)...)
	require.Contains(t, d.signTopology("--dry-run"), "change portal portal-fr-1: retiring from true to false")
}

func TestNothingIsPublishedIfItsChangesCannotBePrinted(t *testing.T) {
	d := newDeployment(t)
	d.spec.Issuer = newIssuerSpec(0)
	output, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer output.Close()
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "authority", "--dir", d.getPath("authority"), "publish", d.writeTopology(), "--output", d.path)
	command.Stdout = output
	require.Error(t, command.Run())
	require.Contains(t, d.signTopology(), "needs the new "+servicefile.IssuerName)
}

func TestSignFinishesTheRotationOfARevocation(t *testing.T) {
	d := newDeployment(t)
	d.mustRunAuthority("revoke-router", "spine-north-2")
	output := d.mustRunAuthority("sign", d.writeTopology(), "--output", d.path)
	require.Contains(t, output, "submit topology.update too")
	require.NotContains(t, output, "unfinished")
	installed := d.loadBundle("spine-north-1")
	require.Equal(t, topology.StageInstalled, installed.Stage)
	require.Equal(t, installed.KeyGeneration+1, installed.View.KeyGeneration)
}
