package authority_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

const day = 24 * time.Hour

func readRevocations(t *testing.T, network *cluster.Manifest) (list revocation.List, version uint64) {
	t.Helper()
	view := loadBundle(t, network.Routers[0]).View
	encoded, err := os.ReadFile(filepath.Join(network.Path, "revocations.update"))
	require.NoError(t, err)
	verified, err := document.Parse(encoded, view)
	require.NoError(t, err)
	list, err = revocation.Open(verified, view.Revocations.Key)
	require.NoError(t, err)
	return list, verified.Version
}

func TestRevocationOutlastsEveryCertificateAndThenExpires(t *testing.T) {
	network, now := authoritytest.Generate(t), time.Now()
	signer := readAuthority(t, network)
	countEntries := func(elapsed time.Duration) int {
		_, err := signer.PublishRevocations(network.Path, now.Add(elapsed))
		require.NoError(t, err)
		list, _ := readRevocations(t, network)
		return list.Len()
	}
	require.NoError(t, signer.RevokeMembers(identity.ID{1}))
	require.Equal(t, 1, countEntries(0))
	signer.RecordLifetime(1000 * day)
	require.NoError(t, signer.RevokeMembers(identity.ID{2}))
	require.Equal(t, 2, countEntries(395*day))
	require.Equal(t, 2, countEntries(9000*day), "one publication with a wrong clock drops nothing")
	for _, step := range []struct{ dayCount, expected int }{{395, 2}, {396, 1}, {395 + 1030, 1}, {395 + 1031, 0}} {
		countEntries(time.Duration(step.dayCount) * day)
		require.Equal(t, step.expected, countEntries(time.Duration(step.dayCount)*day))
	}
}

func TestRevocationsAreKeptWhileLifetimesAreUnknown(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("../../../test/operations/testdata/v1")))
	signer, err := authority.Read(filepath.Join(directory, "authority"))
	require.NoError(t, err)
	spec, err := topologyfile.LoadSpec(filepath.Join(directory, "topology.toml"))
	require.NoError(t, err)
	require.NoError(t, signer.RevokeMembers(identity.ID{8}))
	require.NoError(t, signer.Publish(authority.Publication{Spec: spec, OutputDirectory: directory, Now: time.Now(), CertificateLifetime: day}))
	signer.DeclareEarlierLifetime(day)
	require.NoError(t, signer.RevokeMembers(identity.ID{9}))
	for index, expected := range []string{"revoked members: 3\n", "revoked members: 3\n", "revoked members: 2\n"} {
		_, err = signer.PublishRevocations(directory, time.Now().AddDate(50*index, 0, 0))
		require.NoError(t, err)
		require.Contains(t, signer.FormatSummary(), expected)
	}
}

func TestViewsRepeatOnlyTheNewestRevocations(t *testing.T) {
	network := authoritytest.Generate(t)
	require.NoFileExists(t, filepath.Join(network.Path, "revocations.update"))
	for batch := range byte(2) {
		ids := make([]identity.ID, 1500)
		for index := range ids {
			ids[index] = identity.ID{batch, byte(index), byte(index >> 8)}
		}
		authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error { return signer.RevokeMembers(ids...) })
		loaded := loadBundle(t, network.Routers[0])
		require.NoError(t, loaded.RefusedUpdate)
		require.Len(t, loaded.View.RevokedMembers, 1000)
		require.Equal(t, ids[1499].Hash(), loaded.View.RevokedMembers[999])
	}
	for _, stage := range []authority.Stage{authority.StageAdd, authority.StageActivate, authority.StageRetire} {
		authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error {
			return signer.RotateAuthorityKey(stage)
		})
		list, version := readRevocations(t, network)
		require.Equal(t, 3000, list.Len())
		require.EqualValues(t, 3, version, "only the new authority key needs a new list")
	}
}

func TestTopologyAfterAMergeNeedsAListWithTheMergedRevocations(t *testing.T) {
	network := authoritytest.Generate(t)
	authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error {
		return signer.RevokeMembers(identity.ID{1})
	})
	restored, current := readAuthority(t, network), readAuthority(t, network)
	require.NoError(t, current.RevokeMembers(identity.ID{2}))
	path, err := current.PublishRevocations(network.Path, time.Now())
	require.NoError(t, err)
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	spec, err := topologyfile.LoadSpec(network.GetTopologyPath())
	require.NoError(t, err)

	for range 2 {
		require.NoError(t, restored.MergeRevocations(encoded))
		require.NoError(t, restored.Publish(authority.Publication{Spec: spec, OutputDirectory: network.Path, Now: time.Now(), CertificateLifetime: day}))
		require.True(t, restored.NeedsRevocationList())
		require.EqualValues(t, 2, restored.GetNetwork().Revocations.OmittedCount)
		require.Empty(t, restored.GetNetwork().RevokedMembers, "a list from before the backup would suffice")
	}
}
