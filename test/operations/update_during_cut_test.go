package operations

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// fetchDirectoryAcrossCut runs the phone of profile in region, where it cannot register, until it has saved the directory with version.
func (n *cutNetwork) fetchDirectoryAcrossCut(profile *client.Profile, region string, version uint64) {
	phone := localphonetest.StartPhone(n.t, profile, client.Options{Region: region})
	result := make(chan error)
	go func() { result <- phone.Resume(n.t.Context()) }()
	authorities := n.readAuthorities()
	require.Eventually(n.t, func() bool {
		cache, err := topology.ParseDirectoryCache(readFile(n.t, profile.GetDirectory(), client.DirectoryRecord), authorities)
		return err == nil && cache.Directory.Version == version
	}, timeout, pollInterval)
	require.NoError(n.t, phone.Close())
	require.Error(n.t, <-result)
}

// requirePromptLogin allows many times the duration of a login, which is far less than the tests' usual timeout.
func (n *cutNetwork) requirePromptLogin(profile *client.Profile) localphonetest.Member {
	ctx, cancel := context.WithTimeout(n.t.Context(), 10*time.Second)
	defer cancel()
	phone := localphonetest.StartPhone(n.t, profile, client.Options{Region: n.home})
	require.NoError(n.t, phone.Resume(ctx), "the member is locked out")
	return localphonetest.Member{Phone: phone, Profile: profile}
}

func (n *cutNetwork) readAuthorities() []ed25519.PublicKey {
	signer, err := n.ReadAuthority()
	require.NoError(n.t, err)
	return signer.GetNetwork().Authorities
}

func (n *cutNetwork) listPortalsAbroad() []*cluster.Router {
	return slices.DeleteFunc(slices.Clone(n.outside), func(router *cluster.Router) bool { return router.Level != topology.Portal })
}

// updateOutside publishes version 2, and returns once the portals outside the region serve its directory.
func (n *cutNetwork) updateOutside() {
	n.publishUpdate()
	n.submitUpdate(n.outside[0])
	n.waitForReports(n.listPortalsAbroad(), timing.MaxRolloutTime, func(report *status.Report) bool { return report.DirectoryVersion == 2 })
}

func TestNoPhoneThatKnowsOfARevocationLogsInAtTheRevokedHome(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startCutNetwork(t)
	_, abroad := n.getRegions()
	profiles := map[string]*client.Profile{}
	for _, name := range []string{"traveler", "resident", "uninformed"} {
		member := n.logIn(name, n.home, n.home)
		require.NoError(t, member.Close())
		profiles[name] = member.Profile
	}
	running := n.logIn("running", n.home, n.home)
	n.cutRegion()
	for _, router := range slices.Concat(n.listHomeRouters(topology.Spine), n.listHomeRouters(topology.Lighthouse)) {
		n.runAuthority("revoke-router", router.Name)
	}
	n.updateOutside()
	n.fetchDirectoryAcrossCut(profiles["traveler"], abroad, 2)
	require.NoError(t, profiles["resident"].InstallBootstrap(readFile(t, n.Path, authority.BootstrapFile)))

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	results := make(chan error, 2)
	for _, name := range []string{"traveler", "resident"} {
		phone := localphonetest.StartPhone(t, profiles[name], client.Options{Region: n.home})
		go func() { results <- phone.Resume(ctx) }()
	}
	uninformed := n.logInProfile(profiles["uninformed"], n.home)
	n.requireCalls(uninformed, running) // The revoked routers still serve.
	require.NoError(t, running.Phone.InstallBootstrap(readFile(t, n.Path, authority.BootstrapFile)))
	status, _ := running.GetStatus()
	require.Equal(t, client.StateLoggingIn, status.State)
	callContext, cancelCall := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancelCall()
	require.Error(t, completeCall(callContext, uninformed, running), "a running phone has taken a call through the revoked home")
	for range cap(results) {
		require.ErrorIs(t, <-results, context.DeadlineExceeded, "a phone has logged in at the revoked home")
	}
}

func TestUpdateInTheCoreLocksNoTravelerOutOfAHomeThatIsCutOff(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	for name, getGroup := range map[string]func(*cutNetwork) string{
		"all keys": func(*cutNetwork) string { return "--all" },
		"all keys and a revoked portal abroad": func(n *cutNetwork) string {
			revoked := n.listPortalsAbroad()[0]
			n.runAuthority("revoke-router", revoked.Name)
			n.Kill(revoked)
			n.outside = slices.DeleteFunc(n.outside, func(router *cluster.Router) bool { return router == revoked })
			return "--all"
		},
		"relay keys": func(n *cutNetwork) string { return "relay/" + n.home },
		"spine keys": func(n *cutNetwork) string { return "spine/" + n.listHomeRouters(topology.Spine)[0].GroupName },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startCutNetwork(t)
			_, abroad := n.getRegions()
			resident, traveler := n.logIn("resident", n.home, n.home), n.logIn("traveler", n.home, n.home)
			require.NoError(t, traveler.Close())
			n.cutRegion()
			n.runAuthority("rotate-keys", "add", getGroup(n))
			n.updateOutside()
			n.fetchDirectoryAcrossCut(traveler.Profile, abroad, 2)
			n.requireCalls(resident, n.requirePromptLogin(traveler.Profile))
		})
	}
}

func TestCurrentBootstrapFileLocksNoMemberOutOfAHomeThatIsCutOff(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startCutNetwork(t)
	member := n.logIn("member", n.home, n.home)
	require.NoError(t, member.Close())
	n.cutRegion()
	for _, elapsed := range []time.Duration{0, timing.MaxCutDuration} {
		authoritytest.Publish(t, n.Manifest, func(signer *authority.Authority, publication *authority.Publication) error {
			publication.Now, publication.IsDistributed = publication.Now.Add(elapsed), true
			return signer.RotateGroupKeys("relay/"+n.home, authority.StageAdd, publication.Now)
		})
	}
	require.NoError(t, member.Profile.InstallBootstrap(readFile(t, n.Path, authority.BootstrapFile)))
	n.requireCalls(n.requirePromptLogin(member.Profile), n.logIn("newcomer", n.home, n.home))
}

func TestRunningPhoneReturnsAfterTheFileOfARevocation(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startCutNetwork(t)
	member := n.logIn("member", n.home, n.home)
	revoked := n.listHomeRouters(topology.Spine)[0]
	n.runAuthority("revoke-router", revoked.Name)
	n.Kill(revoked)
	n.publishUpdate()
	require.NoError(t, member.Phone.InstallBootstrap(readFile(t, n.Path, authority.BootstrapFile)))
	status, _ := member.GetStatus()
	require.Equal(t, client.StateLoggingIn, status.State)
	n.submitUpdate(n.outside[0])
	n.waitUntilCallConnects(n.logIn("caller", n.home, n.home), member)
}
