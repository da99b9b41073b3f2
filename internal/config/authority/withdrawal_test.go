package authority_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

func TestSignAfterARevocationReplacesTheGroupKeys(t *testing.T) {
	network := authoritytest.Generate(t)
	spines := network.ListRouters(topology.Spine)
	seized := loadBundle(t, spines[0])
	authoritytest.Publish(t, network, revokeRouter(spines[0]), finishExposedKeys)
	installed := loadBundle(t, spines[1])
	require.True(t, canOpen(t, installed, seized), "the handles in use must open until the routers have completed the stages")
	completed, err := installed.ApplyStage(topology.StageComplete)
	require.NoError(t, err)
	require.False(t, canOpen(t, seized, completed), "the seized key opens new handles")
	require.False(t, canOpen(t, completed, seized), "the seized key is still accepted")
	require.NotContains(t, readAuthority(t, network).FormatSummary(), "unfinished")
}

func TestRollbackIsRefusedBeyondTheLineage(t *testing.T) {
	network := authoritytest.Generate(t)
	relay, portal := network.ListRouters(topology.Relay)[0], network.ListRouters(topology.Portal)[0]
	statePath := filepath.Join(network.GetAuthorityPath(), authority.StateFile)
	backup, err := os.ReadFile(statePath)
	require.NoError(t, err)
	authoritytest.Publish(t, network, revokeRouter(portal))
	var installed [][]byte
	for _, router := range network.Routers {
		if router.Level != topology.Portal {
			loadBundle(t, router)
			encoded, err := os.ReadFile(filepath.Join(router.Directory, bundle.InstalledFile))
			require.NoError(t, err)
			installed = append(installed, encoded)
		}
	}
	require.NoError(t, os.WriteFile(statePath, backup, 0o600))
	authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error {
		signer.GetNetwork().Version += topology.LineageLength // The effect of that many refused publications.
		return nil
	})
	loaded, err := bundle.Load(relay.GetConfigPath(), time.Now())
	require.NoError(t, err)
	require.ErrorContains(t, loaded.RefusedUpdate, "admits a revoked router again")

	authoritytest.Publish(t, network, func(signer *authority.Authority, publication *authority.Publication) error {
		var bundles []authority.InstalledBundle
		for _, encoded := range installed {
			parsed, err := signer.ParseBundle(encoded)
			require.NoError(t, err)
			bundles = append(bundles, parsed)
		}
		findings, err := signer.Recover(publication.Spec, bundles, time.Now())
		require.Contains(t, findings, portal.Name+" was revoked")
		return err
	})
	require.Greater(t, loadBundle(t, relay).View.Version, uint64(topology.LineageLength))
}

func TestRollbackOfAnyChangeIsRefusedBeyondTheLineage(t *testing.T) {
	network := authoritytest.Generate(t)
	relay := network.ListRouters(topology.Relay)[0]
	statePath := filepath.Join(network.GetAuthorityPath(), authority.StateFile)
	backup, err := os.ReadFile(statePath)
	require.NoError(t, err)
	authoritytest.Publish(t, network)
	loadBundle(t, relay)
	require.NoError(t, os.WriteFile(statePath, backup, 0o600))
	authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error {
		state := signer.GetNetwork()
		for range topology.LineageLength + 1 { // The effect of that many refused publications.
			state.Version++
			for index := range state.Groups {
				state.Groups[index].Lineage = state.Groups[index].Lineage.Merge(topology.Revision{Version: state.Version})
			}
		}
		return nil
	})
	loaded, err := bundle.Load(relay.GetConfigPath(), time.Now())
	require.NoError(t, err)
	require.ErrorContains(t, loaded.RefusedUpdate, "lists no version as old as the installed version 2", "the relay accepted the rollback")

	// The error's advice for a router that has only been absent.
	require.NoError(t, os.Remove(filepath.Join(relay.Directory, bundle.InstalledFile)))
	require.NoError(t, os.Remove(filepath.Join(relay.Directory, bundle.AcceptedFile)))
	require.Greater(t, loadBundle(t, relay).View.Version, uint64(topology.LineageLength))
}

func TestSecondSignKeepsTheKeysOfAnUnsubmittedRollout(t *testing.T) {
	network := authoritytest.Generate(t)
	spines := network.ListRouters(topology.Spine)
	before := loadBundle(t, spines[1])
	authoritytest.Publish(t, network, revokeRouter(spines[0]), finishExposedKeys)
	loadBundle(t, spines[1])
	authoritytest.Publish(t, network, finishExposedKeys)
	installed := loadBundle(t, spines[1])
	require.Equal(t, before.KeyGeneration, installed.KeyGeneration)
	require.True(t, canOpen(t, installed, before))
	completed, err := installed.ApplyStage(topology.StageComplete)
	require.NoError(t, err)
	require.False(t, canOpen(t, completed, before))
}

// finishExposedKeys selects the default of `mist authority sign`.
func finishExposedKeys(_ *authority.Authority, publication *authority.Publication) error {
	publication.IsStaged = false
	return nil
}
