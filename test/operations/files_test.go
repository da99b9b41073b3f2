package operations

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/app/issuer"
	"github.com/vanterra/mist/internal/app/probe"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func readFile(t *testing.T, elements ...string) []byte {
	t.Helper()
	contents, err := os.ReadFile(filepath.Join(elements...))
	require.NoError(t, err)
	return contents
}

func TestFilesOfVersion1StillOpen(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/v1")))
	getPath := func(name string) string { return filepath.Join(directory, name) }
	runAuthority := func(arguments ...string) string {
		return mustRunMist(t, append([]string{"authority", "--dir", getPath("authority")}, arguments...)...)
	}
	checkRouters := func(expected string) {
		for _, name := range []string{"lighthouse-a-1", "spine-north-1", "relay-de-1", "portal-de-1"} {
			require.Contains(t, mustRunMist(t, "router", "check", "--config", getPath("routers/"+name+"/router.toml")), name+expected)
		}
	}
	checkRouters(": topology version 2,")
	bootstrap, err := pki.ParseBootstrap(readFile(t, directory, "bootstrap.pem"))
	require.NoError(t, err)
	cache, err := topology.ParseDirectoryCache(readFile(t, directory, "directory.cbor"), bootstrap.Authorities[:1])
	require.NoError(t, err)
	phoneDirectory := cache.Directory
	require.Equal(t, bootstrap, phoneDirectory.NewBootstrap(cache.SelectBootstrapPortals()))
	require.Equal(t, "192.0.2.1:7400", phoneDirectory.Regions[0].Portals[0].Addresses[0].String())
	certificate, err := membership.ParseCertificate(readFile(t, directory, "member.pem"))
	require.NoError(t, err)
	require.True(t, certificate.Verify(phoneDirectory.Authorities))
	require.Equal(t, "Зоя", certificate.GetDisplayName())

	require.Regexp(t, `(?s)revoked: relay-de-2.*revoked members: 1.*rotate activate.*activate relay/de.*activate spine/north`, runAuthority("show"))
	runAuthority("issue-member", getPath("member.request"))
	runAuthority("enroll", getPath("portal-de-1.request"))
	runAuthority("rotate", "activate")
	runAuthority("sign", getPath("topology.toml"), "--output", directory)
	checkRouters(": topology version 3,")
	next, err := topology.ParseDirectoryCache(readFile(t, directory, "directory.cbor"), bootstrap.Authorities)
	require.NoError(t, err)
	// The new signer encrypts the portals and the pass anew.
	next.Directory.Version, next.Directory.Key, next.Directory.MemberPass = phoneDirectory.Version, phoneDirectory.Key, phoneDirectory.MemberPass
	// The stored network does not tell when its router was revoked, so that revocation ends every earlier directory.
	phoneDirectory.Revocations = topology.Revocations{OldestVersion: 3}
	require.Equal(t, phoneDirectory, next.Directory, "the stored secrets must yield the same public keys")
}

func TestFilesOfVersion2StillOpen(t *testing.T) {
	d := copyDeployment(t, "v1", "v2")
	require.Len(t, d.loadBundle("spine-north-1").View.Lineage, 2)
	d.signTopology()
	require.NoError(t, d.checkRouter("spine-north-1"))
	d.spec.Routers = append(d.spec.Routers, topologyfile.RouterSpec{Name: "former", Level: topology.Relay, Group: "de", Address: "192.0.2.3:7400"})
	d.signTopology()
	neighbors := d.loadBundle("spine-north-1").View.Neighbors
	require.EqualValues(t, 10, neighbors[len(neighbors)-1].ID)
}

func TestFilesOfVersion4StillOpen(t *testing.T) {
	d := copyDeployment(t, "v4")
	for _, name := range []string{"portal-de-1", "lighthouse-a-1"} {
		running := d.loadBundle(name)
		update, err := document.Parse(readUpdate(t, d.path), running.View)
		require.NoError(t, err)
		_, err = running.InstallUpdate(update, time.Now())
		require.NoError(t, err)
	}
	view := d.loadBundle("lighthouse-a-1").View
	update, err := document.Parse(readFile(t, d.path, "revocations.update"), view)
	require.NoError(t, err)
	list, err := revocation.Open(update, view.Revocations.Key)
	require.NoError(t, err)
	revoked, err := identity.ParseID(d.readFile("revoked.txt"))
	require.NoError(t, err)
	require.True(t, list.Contains(revoked.Hash()))

	runIssuer := func(arguments ...string) (string, error) {
		return runMist(t, append([]string{"issuer", "--config", d.getPath("issuer.json"), "--database", d.getPath("issuer.db")}, arguments...)...)
	}
	roster, err := runIssuer("export-roster")
	require.NoError(t, err)
	require.Contains(t, d.mustRunAuthority("read-roster", d.writeFile("roster", roster)), "\tЗоя\tnorth\n")
	codes := strings.Fields(d.readFile("codes.txt"))
	_, err = runIssuer("cancel", codes[0])
	require.ErrorContains(t, err, "already redeemed")
	code, err := enrollment.ParseCode(codes[1])
	require.NoError(t, err)
	require.True(t, (&enrollment.Ticket{ID: code.Secret.GetID(), Tag: code.Tag}).Verify(view.Issuer.ChannelKey))
	require.NoError(t, issuer.Database(d.getPath("issuer.db")).CancelInvitations([]enrollment.Code{code}))

	serviceFiles := d.readFile("issuer.json") + d.readFile("push-gateway.json")
	d.signTopology()
	next := d.loadBundle("lighthouse-a-1").View
	require.Equal(t, []any{uint64(3), view.Issuer, view.Push}, []any{next.Version, next.Issuer, next.Push})
	require.Equal(t, serviceFiles, d.readFile("issuer.json")+d.readFile("push-gateway.json"))
}

func TestFilesOfVersion1TakeUpdatesAfterOneInstall(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/v1")))
	publishUpdate := func() string {
		return mustRunMist(t, "authority", "--dir", filepath.Join(directory, "authority"), "publish", filepath.Join(directory, "topology.toml"), "--output", directory)
	}
	loadBundle := func(name string) *bundle.Bundle {
		loaded, err := bundle.Load(filepath.Join(directory, "routers", name, bundle.ConfigFile), time.Now())
		require.NoError(t, err)
		require.NoError(t, loaded.RefusedUpdate)
		return loaded
	}
	installUpdate := func(running *bundle.Bundle) error {
		update, err := document.Parse(readUpdate(t, directory), running.View)
		require.NoError(t, err)
		_, err = running.InstallUpdate(update, time.Now())
		return err
	}
	portal, spine := loadBundle("portal-de-1"), loadBundle("spine-north-1")
	output := publishUpdate()
	require.Contains(t, output, "spine-north-1 needs its bundle installed by hand")
	require.NotContains(t, output, "portal-de-1 needs")
	require.NoError(t, installUpdate(portal))
	require.ErrorContains(t, installUpdate(spine), "by hand")
	spine = loadBundle("spine-north-1")
	require.NotContains(t, publishUpdate(), "by hand")
	require.NoError(t, installUpdate(spine))
}

func TestBadInputExitsWithItsCause(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	mustRunMist(t, "authority", "init", "--dir", directory)
	state := readFile(t, directory, "authority.json")
	for arguments, expected := range map[string]string{
		"init":                            "already holds an authority",
		"bogus":                           "unknown command",
		"sign ../../deploy/topology.toml": `router "lighthouse-a-1": is not enrolled`,
		"sign ../../deploy/topology.toml --days 0": "--days: is 0",
		"enroll testdata/v1/member.request":        `expected "CERTIFICATE REQUEST"`,
		"enroll testdata/v1/portal-de-1.request x": "x: no such file",
		"issue-member testdata/v1/member.pem":      "member.pem: block has type",
		"revoke-router nobody":                     "is not enrolled",
		"revoke-member mist1abc":                   "address has 8 characters",
		"rotate-keys add":                          "or else pass --all",
		"rotate retire":                            "the next stage is add",
	} {
		_, err := runMist(t, append([]string{"authority", "--dir", directory}, strings.Fields(arguments)...)...)
		require.ErrorContains(t, err, expected)
		exit, _ := errors.AsType[*exec.ExitError](err)
		require.Equal(t, 2, exit.ExitCode(), arguments)
		require.Equal(t, state, readFile(t, directory, "authority.json"), arguments)
	}
}

func TestDeployFilesNameRealMetrics(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegionsWithHome, topologyfile.DefaultHandleEpoch)
	exported := map[string]bool{"mist_refusals_total": true, "mist_drops_total": true, "mist_not_ready": true, "mist_service_failure": true} // They appear with their first event.
	exported["mist_unlisted"] = true                                                                                                         // Only an unlisted portal has it, which test/blocking checks.
	probeDescriptions := make(chan *prometheus.Desc)
	go func() { new(probe.Prober).Describe(probeDescriptions); close(probeDescriptions) }()
	for description := range probeDescriptions {
		exported[regexp.MustCompile(`mist_\w+`).FindString(description.String())] = true
	}
	for _, router := range n.Routers {
		report, err := router.FetchStatus(t.Context())
		require.NoError(t, err)
		for key := range report.Metrics {
			name, _, _ := strings.Cut(key, "{")
			exported[name] = true
		}
	}
	dashboard := readFile(t, "../../deploy/grafana-dashboard.json")
	require.True(t, json.Valid(dashboard))
	names := regexp.MustCompile(`\b(mist|process)_[a-z_]+`).FindAllString(string(dashboard)+string(readFile(t, "../../deploy/alerts.yml")), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Contains(t, exported, name)
	}
}
