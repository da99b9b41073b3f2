package operations

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

var revocationCount = flag.Int("revocations", 130_000, "the number of members that TestLongRevocationList revokes")

func (n *network) submitRevocations() error {
	_, err := runMist(n.t, "router", "submit", "--admin", n.Routers[0].AdminAddress, filepath.Join(n.Path, "revocations.update"))
	return err
}

// offerRevocations gives the list to a spine, and does not wait for its commit.
func (n *network) offerRevocations() {
	require.NoError(n.t, status.SubmitUpdate(n.t.Context(), n.ListRouters(topology.Spine)[0].AdminAddress, readFile(n.t, n.Path, "revocations.update")))
}

func (n *network) distributeRevocations(version uint64) {
	n.t.Helper()
	require.NoError(n.t, n.submitRevocations())
	n.waitForReports(n.ListRouters(topology.Lighthouse), 4*timeout, func(report *status.Report) bool {
		return report.Updates["revocations"] == version && report.UpdateError == ""
	})
}

func (n *network) requireDenial(profile *client.Profile) {
	n.t.Helper()
	phone := localphonetest.StartPhone(n.t, profile, client.Options{})
	require.ErrorIs(n.t, phone.Login(localphonetest.NewContext(n.t)), client.ErrDenied)
	require.NoError(n.t, phone.Close())
}

func (n *network) logLighthouseMemory() {
	for _, router := range n.ListRouters(topology.Lighthouse) {
		pid, err := router.ReadPID()
		require.NoError(n.t, err)
		n.t.Logf("%s: %s", router.Name, regexp.MustCompile(`Vm(HWM|RSS):.*`).FindAll(readFile(n.t, "/proc", fmt.Sprint(pid), "status"), -1))
	}
}

func logDuration(t *testing.T, name string, operation func()) {
	startTime := time.Now()
	operation()
	t.Logf("%s: %s", name, time.Since(startTime).Round(time.Millisecond))
}

func TestLongRevocationList(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	revoked := localphonetest.NewProfile(t, n.Cluster, "revoked")
	var addresses strings.Builder
	fmt.Fprintln(&addresses, revoked.GetAddress()) // It is too old for the views.
	for index := range *revocationCount - 1 {
		fmt.Fprintln(&addresses, identity.ID{byte(index), byte(index >> 8), byte(index >> 16)})
	}
	path := writeTemporaryFile(t, addresses.String())
	n.logLighthouseMemory()
	logDuration(t, "revoke-member", func() { n.runAuthority("revoke-member", "--file", path) })
	logDuration(t, "publish-revocations", func() { n.runAuthority("publish-revocations", "--output", n.Path) })
	logDuration(t, "publish", n.publishUpdate)
	t.Logf("list: %d bytes, topology: %d bytes", len(readFile(t, n.Path, "revocations.update")), len(readUpdate(t, n.Path)))
	n.submitUpdate(n.Routers[0])
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Contains(t, n.getStatusOutput(), "submit the newest revocations.update")
	}, timeout, pollInterval)
	logDuration(t, "transfer", func() { n.distributeRevocations(1) })
	n.requireDenial(revoked)
	n.logLighthouseMemory()

	lighthouses := n.ListRouters(topology.Lighthouse)
	n.Kill(lighthouses...)
	require.NoError(t, n.Restart(lighthouses...))
	n.requireDenial(revoked)
	require.NoError(t, completeCall(t.Context(), localphonetest.LogIn(t, n.Cluster, "caller", client.Options{}), localphonetest.LogIn(t, n.Cluster, "callee", client.Options{})))
	n.logLighthouseMemory()
}

func TestRestoredAuthorityCannotUndoListedRevocations(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	d := &deployment{t, n.Path, n.spec}
	backup, first, second := d.readFile(stateFile), localphonetest.NewProfile(t, n.Cluster, "first"), localphonetest.NewProfile(t, n.Cluster, "second")
	d.requireRefusal("line 2: address has 8 characters", "revoke-member", "--file", writeTemporaryFile(t, first.GetAddress().String()+"\nmist1abc\n"))
	n.runAuthority("revoke-member", first.GetAddress().String())
	n.runAuthority("publish-revocations", "--output", n.Path)
	n.distributeRevocations(1)

	d.writeFile(stateFile, backup)
	n.runAuthority("revoke-member", second.GetAddress().String())
	for _, expected := range []string{"rollback refused", "admits 1 revoked members again"} {
		n.runAuthority("publish-revocations", "--output", n.Path)
		require.ErrorContains(t, n.submitRevocations(), expected)
	}
	n.runAuthority("publish-revocations", "--output", n.Path, "--merge", filepath.Join(n.Routers[1].Directory, "revocations.update"))
	n.distributeRevocations(3)
	n.requireDenial(first)
	n.requireDenial(second)
}

func TestRevocationAfterARecoveryOutlastsAnUnrecordedMembership(t *testing.T) {
	d := newDeployment(t)
	backup := d.readFile(stateFile)
	certificate, err := membership.ParseCertificate([]byte(d.mustRunAuthority("issue-member", "testdata/v1/member.request", "--days", "3650")))
	require.NoError(t, err)
	id := certificate.GetID()
	d.writeFile(stateFile, backup)
	require.Contains(t, d.mustRunAuthority(d.getRecoveryArguments(groupMembers...)...), "--earlier-days")
	d.publishChanges("revoke-member " + id.String())

	signer, err := authority.Read(d.getPath("authority"))
	require.NoError(t, err)
	for _, dayCount := range []int{400, 401, 3650} {
		require.NoError(t, signer.Publish(authority.Publication{Spec: d.spec, OutputDirectory: d.path, Now: time.Now().AddDate(0, 0, dayCount), CertificateLifetime: time.Hour}))
		require.Contains(t, signer.GetNetwork().RevokedMembers, id.Hash())
	}
}

func TestRecoveryIncludesRevocationsThatOnlyTheListHas(t *testing.T) {
	d := newDeployment(t)
	backup := d.readFile(stateFile)
	d.mustRunAuthority(strings.Fields(revokeMember)...)
	d.mustRunAuthority("publish-revocations", "--output", d.path)
	d.writeFile(stateFile, backup)
	arguments := d.getRecoveryArguments(groupMembers...)
	require.Contains(t, d.mustRunAuthority(arguments...), "No revocations.update was passed")
	require.NotContains(t, d.mustRunAuthority(append(arguments, d.getPath("revocations.update"))...), "No revocations.update was passed")
	require.Contains(t, d.mustRunAuthority("show"), "revoked members: 1\n")
}

func TestRecoveryRefusesAnOutdatedRevocationList(t *testing.T) {
	d := newDeployment(t)
	backup := d.readFile(stateFile)
	d.mustRunAuthority("publish-revocations", "--output", d.getPath("outdated"))
	d.publishChanges(revokeMember)
	d.writeFile(stateFile, backup)
	arguments := d.getRecoveryArguments(groupMembers...)
	d.requireRefusal("revocation list has version 1, expected at least 2", append(arguments, d.getPath("outdated/revocations.update"))...)
	d.mustRunAuthority(append(arguments, d.getPath("outdated/revocations.update"), d.getPath("revocations.update"))...)
}

func TestRecoveryRestoresTheMemberSeed(t *testing.T) {
	d := newDeployment(t)
	backup, expected := d.readFile(stateFile), d.loadBundle("lighthouse-a-1").View.Revocations.Key
	d.publishTopology()
	otherSeed := regexp.MustCompile(`"Members":\{"Seed":\[[^]]*`).ReplaceAllString(backup, `"Members":{"Seed":[1`)
	require.NotEqual(t, backup, otherSeed)
	d.writeFile(stateFile, otherSeed)
	d.mustRunAuthority(d.getRecoveryArguments(groupMembers...)...)
	d.publishTopology()
	require.Equal(t, expected, d.loadBundle("lighthouse-a-1").View.Revocations.Key)
}

func TestRecoveryNeverRestoresTheServiceKeysOfARevokedLighthouse(t *testing.T) {
	d := newDeployment(t)
	backup := d.readFile(stateFile)
	d.publishTopology()
	staleBundle := d.writeFile("stale.bundle", d.readFile("routers/lighthouse-a-1/router.bundle"))
	d.publishChanges("revoke-router lighthouse-a-3")
	for _, arguments := range [][]string{d.getRecoveryArguments(groupMembers...), append(d.getRecoveryArguments("spine-north-1", "relay-de-1"), staleBundle)} {
		d.writeFile(stateFile, backup)
		d.mustRunAuthority(arguments...)
		d.signTopology()
		signer, err := authority.Read(d.getPath("authority"))
		require.NoError(t, err)
		require.EqualValues(t, 1, signer.GetNetwork().ChannelGeneration)
	}
}

func TestRefusedListDoesNotDelayTheRejoinOfALighthouse(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	d := &deployment{t, n.Path, n.spec}
	backup := d.readFile(stateFile)
	n.runAuthority("revoke-member", identity.ID{1}.String())
	n.runAuthority("publish-revocations", "--output", n.Path)
	n.distributeRevocations(1)
	d.writeFile(stateFile, backup)
	for range 2 {
		n.runAuthority("publish-revocations", "--output", n.Path)
	}
	n.offerRevocations()
	lighthouses := n.ListRouters(topology.Lighthouse)
	n.waitForReports(lighthouses, 4*timeout, func(report *status.Report) bool {
		return strings.Contains(report.UpdateError, "admits 1 revoked members again")
	})

	remaining, others := lighthouses[:1], lighthouses[1:]
	n.Kill(others...)
	n.waitForReports(remaining, timeout, func(report *status.Report) bool { return !report.Ready })
	time.Sleep(4 * time.Second) // The lease and the links expire after 3 s.
	require.NoError(t, n.Restart(others...))
	isReady := func(report *status.Report) bool { return report.Ready }
	n.waitForReports(others, 4*timeout, isReady)
	n.waitForReports(remaining, 7*time.Second, isReady) // A wait for the refused list would last 15 s.
}

func TestEveryPublicationThatOmitsRevocationsNamesTheListFirst(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	for batch, memberCount := range []int{600, 600, 0} {
		var addresses strings.Builder
		for index := range memberCount {
			fmt.Fprintln(&addresses, identity.ID{byte(index), byte(index >> 8), byte(batch)})
		}
		if memberCount > 0 {
			n.runAuthority("revoke-member", "--file", writeTemporaryFile(t, addresses.String()))
		}
		output := n.runAuthority("publish", n.GetTopologyPath(), "--output", n.Path)
		require.Equal(t, batch > 0, strings.Contains(output, "without version 1 of the list"), output)
		require.Equal(t, batch > 0, regexp.MustCompile(`(?s)mist router submit revocations.update.*mist router submit topology.update`).MatchString(output), output)
	}
}
