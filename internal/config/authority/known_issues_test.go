package authority_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestSignAfterARevocationReplacesTheGroupKeys(t *testing.T) {
	knownissue.ExpectFailure(t, "the seized key opens new handles", func(t *testing.T) {
		network := authoritytest.Generate(t)
		spines := network.ListRouters(topology.Spine)
		seized := loadBundle(t, spines[0])
		authoritytest.Publish(t, network, revokeRouter(spines[0]))
		completed, err := loadBundle(t, spines[1]).ApplyStage(topology.StageComplete)
		require.NoError(t, err)
		require.False(t, canOpen(t, seized, completed), "the seized key opens new handles")
	})
}

func TestRollbackIsRefusedBeyondTheLineage(t *testing.T) {
	knownissue.ExpectFailure(t, "the relay accepts the revoked portal again", func(t *testing.T) {
		network := authoritytest.Generate(t)
		relay, statePath := network.ListRouters(topology.Relay)[0], filepath.Join(network.GetAuthorityPath(), authority.StateFile)
		backup, err := os.ReadFile(statePath)
		require.NoError(t, err)
		authoritytest.Publish(t, network, revokeRouter(network.ListRouters(topology.Portal)[0]))
		loadBundle(t, relay)
		require.NoError(t, os.WriteFile(statePath, backup, 0o600))
		authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error {
			signer.GetNetwork().Version += topology.LineageLength // The effect of that many refused publications.
			return nil
		})
		loaded, err := bundle.Load(relay.GetConfigPath(), time.Now())
		require.NoError(t, err)
		require.Error(t, loaded.RefusedUpdate, "the relay accepts the revoked portal again")
	})
}

func TestRouterThatJoinsDuringARotationOpensHandlesInUse(t *testing.T) {
	knownissue.ExpectFailure(t, "the new spine lacks the outgoing key", func(t *testing.T) {
		network := authoritytest.Generate(t)
		joining, running := network.ListRouters(topology.Spine)[0], network.ListRouters(topology.Spine)[1]
		authoritytest.Publish(t, network, revokeRouter(joining))
		for _, stage := range stages[1:] {
			authoritytest.Publish(t, network, rotateGroup(running, stage))
		}
		before := loadBundle(t, running)
		authoritytest.Publish(t, network, rotateGroup(running, authority.StageAdd), distributeAt(time.Now()))
		require.NoError(t, os.Remove(filepath.Join(joining.Directory, bundle.KeyFile)))
		authoritytest.Publish(t, network, authoritytest.Enroll(joining), distributeAt(time.Now()))
		encoded, err := os.ReadFile(filepath.Join(network.Path, document.GetFileName(topology.KindTopology)))
		require.NoError(t, err)
		update, err := document.Parse(encoded, before.View)
		require.NoError(t, err)
		installed, err := before.InstallUpdate(update, time.Now())
		require.NoError(t, err)
		require.True(t, canOpen(t, loadBundle(t, joining), installed), "the new spine lacks the outgoing key")
	})
}
