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
	"github.com/vanterra/mist/internal/testutil/knownissue"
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

func (n *cutNetwork) readAuthorities() []ed25519.PublicKey {
	signer, err := n.ReadAuthority()
	require.NoError(n.t, err)
	return signer.GetNetwork().Authorities
}

// requirePromptLogin allows many times the duration of a login, which is far less than the tests' usual timeout.
func (n *cutNetwork) requirePromptLogin(profile *client.Profile) {
	ctx, cancel := context.WithTimeout(n.t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(n.t, localphonetest.StartPhone(n.t, profile, client.Options{Region: n.home}).Resume(ctx), "the member is locked out")
}

func TestUpdateInTheCoreLocksNoTravelerOutOfAHomeThatIsCutOff(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the member is locked out", func(t *testing.T) {
		t.Helper()
		n := startCutNetwork(t)
		_, abroad := n.getRegions()
		traveler := n.logIn("traveler", n.home, n.home)
		require.NoError(t, traveler.Close())
		n.cutRegion()
		n.runAuthority("rotate-keys", "add", "--all")
		n.publishUpdate()
		n.submitUpdate(n.outside[0])
		portals := slices.DeleteFunc(slices.Clone(n.outside), func(router *cluster.Router) bool { return router.Level != topology.Portal })
		n.waitForReports(portals, timing.MaxRolloutTime, func(report *status.Report) bool { return report.DirectoryVersion == 2 })
		n.fetchDirectoryAcrossCut(traveler.Profile, abroad, 2)
		n.requirePromptLogin(traveler.Profile)
	})
}

func TestCurrentBootstrapFileLocksNoMemberOutOfAHomeThatIsCutOff(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the member is locked out", func(t *testing.T) {
		t.Helper()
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
		n.requirePromptLogin(member.Profile)
	})
}
