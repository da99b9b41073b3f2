package authority_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestOnlyARevocationOfUnknownScopeEndsThePortalsOfOlderDirectories(t *testing.T) {
	h := newHistory(t, 0)
	requireVersions := func(oldest, oldestPortal uint64) {
		t.Helper()
		revocations := h.readBootstrap().Revocations
		require.Equal(t, [2]uint64{oldest, oldestPortal}, [2]uint64{revocations.OldestVersion, revocations.GetOldestPortalVersion()})
	}
	var spines []string
	for range 2 {
		h.addRouter(topology.Spine, "")
		spines = append(spines, h.spec.Routers[len(h.spec.Routers)-1].Name)
	}
	h.publish()
	backup := h.readFile(authority.StateFile)
	h.revokeRouter(spines[0])
	h.spec.Routers = slices.DeleteFunc(h.spec.Routers, func(router topologyfile.RouterSpec) bool { return slices.Contains(spines, router.Name) })
	h.publish()
	requireVersions(3, 1)
	recovered := h.recoverBackup(backup)
	recovered.publish()
	require.EqualValues(t, 1, recovered.readBootstrap().Revocations.GetOldestPortalVersion())
	h.revokeRouter(spines[1]) // It has left the topology.
	h.publish()
	requireVersions(4, 1)
	for _, stage := range []authority.Stage{authority.StageAdd, authority.StageActivate} {
		require.NoError(t, h.signer.RotateAuthorityKey(stage))
		h.signStage()
	}
	require.NoError(t, h.signer.RotateAuthorityKey(authority.StageRetire))
	h.publish()
	version := h.readBootstrap().Version
	requireVersions(version, version)
}
