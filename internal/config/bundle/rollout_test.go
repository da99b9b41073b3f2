package bundle_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

// publishUpdate returns the next update, as reader verifies it.
func publishUpdate(t *testing.T, network *cluster.Manifest, reader *bundle.Bundle, changes ...authoritytest.Change) *document.Document {
	t.Helper()
	authoritytest.Publish(t, network, append(changes, func(_ *authority.Authority, publication *authority.Publication) error {
		publication.IsDistributed = true
		return nil
	})...)
	encoded, err := os.ReadFile(filepath.Join(network.Path, document.GetFileName(topology.KindTopology)))
	require.NoError(t, err)
	update, err := document.Parse(encoded, reader.View)
	require.NoError(t, err)
	return update
}

func addGeneration(spine *cluster.Router) authoritytest.Change {
	return func(signer *authority.Authority, publication *authority.Publication) error {
		return signer.RotateGroupKeys("spine/"+spine.GroupName, authority.StageAdd, publication.Now)
	}
}

func readInstalled(t *testing.T, router *cluster.Router) *bundle.Contents {
	contents, err := bundle.DecodeContents(readFile(t, router, bundle.InstalledFile))
	require.NoError(t, err)
	return contents
}

func getGenerations(t *testing.T, loaded *bundle.Bundle) handle.Generations {
	var keyring handle.Keyring
	require.NoError(t, loaded.LoadKeyring(&keyring, time.Now()))
	return keyring.GetGenerations()
}

func TestStagesStartFromWhatTheRouterUses(t *testing.T) {
	network := authoritytest.Generate(t)
	spine, portal := network.ListRouters(topology.Spine)[0], network.ListRouters(topology.Portal)[0]
	publishUpdate(t, network, loadBundle(t, spine), addGeneration(spine)) // It is never submitted.
	update := publishUpdate(t, network, loadBundle(t, portal), addGeneration(spine))
	for stage, expected := range []struct {
		generations      handle.Generations
		directoryVersion uint64
	}{
		topology.StageInstalled: {handle.Generations{Oldest: 1, Active: 1, Newest: 3}, 1},
		topology.StageActive:    {handle.Generations{Oldest: 1, Active: 3, Newest: 3}, 3},
		topology.StageComplete:  {handle.Generations{Oldest: 3, Active: 3, Newest: 3}, 3},
	} {
		for _, router := range []*cluster.Router{spine, portal} {
			installed, err := loadBundle(t, router).InstallUpdate(update, time.Now())
			require.NoError(t, err)
			if stage > 0 {
				_, err = installed.ApplyStage(topology.Stage(stage))
				require.NoError(t, err)
			}
		}
		require.Equal(t, expected.generations, getGenerations(t, loadBundle(t, spine)))
		restarted := loadBundle(t, portal)
		directory, err := topology.VerifyDirectory(restarted.Directory, restarted.View.Authorities)
		require.NoError(t, err)
		require.Equal(t, [2]uint64{expected.directoryVersion, expected.directoryVersion}, [2]uint64{directory.Version, restarted.DirectoryVersion})
	}
}

func TestReplacementStartsWithTheKeysOfItsGroup(t *testing.T) {
	network := authoritytest.Generate(t)
	replaced, other := network.ListRouters(topology.Spine)[0], network.ListRouters(topology.Spine)[1]
	require.NoError(t, os.Remove(filepath.Join(replaced.Directory, bundle.KeyFile)))
	update := publishUpdate(t, network, loadBundle(t, other), func(signer *authority.Authority, publication *authority.Publication) error {
		_, err := signer.RevokeRouter(replaced.Name, publication.Now)
		return err
	}, authoritytest.Enroll(replaced))
	require.NoFileExists(t, filepath.Join(other.Directory, bundle.UpdateFile))
	installed, err := loadBundle(t, other).InstallUpdate(update, time.Now())
	require.NoError(t, err)
	require.Equal(t, getGenerations(t, installed), getGenerations(t, loadBundle(t, replaced)))
	require.Equal(t, readInstalled(t, other).ListSecrets(), readInstalled(t, replaced).ListSecrets())
}

func TestUpdateDoesNotUndoErasure(t *testing.T) {
	network := authoritytest.Generate(t)
	spine := network.ListRouters(topology.Spine)[0]
	running, later := loadBundle(t, spine), time.Now().Add(10*day)
	skipped, update := publishUpdate(t, network, running), publishUpdate(t, network, running)
	require.NoError(t, running.EraseRetiredKeys(later))
	expected := readInstalled(t, spine).Secrets
	require.True(t, running.CanOpenSecrets(skipped))
	installed, err := running.InstallUpdate(update, time.Now())
	require.NoError(t, err)
	require.Equal(t, expected, readInstalled(t, spine).Secrets, "the update was signed ten epochs ago")
	require.False(t, installed.CanOpenSecrets(update))
	require.False(t, installed.CanOpenSecrets(skipped))
	require.True(t, loadBundle(t, spine).CanOpenSecrets(publishUpdate(t, network, installed)))
}

func TestRouterReadsOnlyItsOwnBundleInAnUpdate(t *testing.T) {
	network := authoritytest.Generate(t)
	for _, router := range network.Routers {
		loadBundle(t, router) // A publication would replace a bundle that is not installed.
	}
	update := publishUpdate(t, network, loadBundle(t, network.Routers[0]))
	for _, router := range network.Routers {
		loaded := loadBundle(t, router)
		for _, text := range []string{router.Name, router.GroupName, router.Address.String(), string(loaded.View.Self.PublicKey[:])} {
			require.NotContains(t, string(update.Encode()), text)
		}
		require.Equal(t, 1, loaded.CountReadableParcels(update))
		installed, err := loaded.InstallUpdate(update, time.Now())
		require.NoError(t, err)
		require.Equal(t, router.Level <= topology.Relay, installed.Directory != nil)
	}
}

func TestRefusedUpdateChangesNothing(t *testing.T) {
	network := authoritytest.Generate(t)
	spine := network.ListRouters(topology.Spine)[0]
	statePath := filepath.Join(network.GetAuthorityPath(), authority.StateFile)
	backup, err := os.ReadFile(statePath)
	require.NoError(t, err)
	running := loadBundle(t, spine)
	older := publishUpdate(t, network, running)
	running, err = running.InstallUpdate(publishUpdate(t, network, running), time.Now())
	require.NoError(t, err)
	expected := readFile(t, spine, bundle.InstalledFile)
	requireRefusal := func(update *document.Document, cause string) {
		_, err := running.InstallUpdate(update, time.Now())
		require.ErrorContains(t, err, cause)
		require.Equal(t, expected, readFile(t, spine, bundle.InstalledFile))
	}
	requireRefusal(older, "version 3 is installed")
	requireRefusal(publishUpdate(t, network, running, authoritytest.SetValidity(time.Now().Add(-time.Hour), time.Now().Add(-time.Minute))), "expired at")
	require.NoError(t, os.WriteFile(statePath, backup, 0o600))
	publishUpdate(t, network, running)
	requireRefusal(publishUpdate(t, network, running), "both have topology version 3")
	requireRefusal(publishUpdate(t, network, running), "lacks the changes of the installed version 3")
}

func TestKeysOfAnEarlierUpdateAreErasedBeforeThoseOfTheInstalledOne(t *testing.T) {
	network := authoritytest.Generate(t)
	spine := network.ListRouters(topology.Spine)[0]
	installUpdate := func() *bundle.Bundle {
		installed, err := loadBundle(t, spine).InstallUpdate(publishUpdate(t, network, loadBundle(t, spine), addGeneration(spine)), time.Now())
		require.NoError(t, err)
		return installed
	}
	_, err := installUpdate().ApplyStage(topology.StageActive)
	require.NoError(t, err)
	_, err = installUpdate().RemoveOutgoingSecrets(3)
	require.NoError(t, err)
	require.Equal(t, handle.Generations{Oldest: 2, Active: 2, Newest: 3}, getGenerations(t, loadBundle(t, spine)))
}
