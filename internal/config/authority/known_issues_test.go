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
