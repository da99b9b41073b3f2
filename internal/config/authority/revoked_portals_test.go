package authority_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func (h *history) readBootstrap() *topology.Bootstrap {
	bootstrap, err := pki.ParseBootstrap(h.readFile(authority.BootstrapFile))
	require.NoError(h.t, err)
	return bootstrap
}

func (h *history) requireRevokedPortal(name string) {
	h.t.Helper()
	require.Contains(h.t, h.readBootstrap().Revocations.Portals, topology.HashPortalKey(h.requests[name].StaticKey), name)
}

func TestPortalThatIsRevokedAfterARecoveryEndsNoDirectory(t *testing.T) {
	h := newHistory(t, 0)
	backup := h.readFile(authority.StateFile)
	h.addRouter(topology.Portal, "")
	h.publish()
	names := []string{h.spec.Routers[0].Name, h.spec.Routers[len(h.spec.Routers)-1].Name}
	h = h.recoverBackup(backup)
	for _, name := range names {
		h.revokeRouter(name)
	}
	h.publish()
	h.requireOldestVersions(1, 1)
	for _, name := range names {
		h.requireRevokedPortal(name)
	}
}

func TestBootstrapFileNamesRevokedPortalsThatAreUnlistedOrRemoved(t *testing.T) {
	h := newHistory(t, 0)
	removed, unlisted := h.spec.Routers[0].Name, h.spec.Routers[len(h.spec.Routers)-1].Name
	h.spec.Routers = slices.DeleteFunc(h.spec.Routers, func(router topologyfile.RouterSpec) bool { return router.Name == removed })
	h.publish()
	h.revokeRouter(removed)
	h.revokeRouter(unlisted)
	for range 2 {
		h.publish()
		h.requireRevokedPortal(removed)
		h.requireRevokedPortal(unlisted)
	}
}

func TestBootstrapFileStatesTheLastRecovery(t *testing.T) {
	h := newHistory(t, 0)
	backup := h.readFile(authority.StateFile)
	require.Zero(t, h.readBootstrap().Recovery)
	h.publish()
	var previous topology.Recovery
	for version := uint64(2); version <= 3; version++ { // The second recovery learns nothing from the bundles.
		recovered := h.recoverBackup(backup)
		recovered.publish()
		recovery := recovered.readBootstrap().Recovery
		require.Equal(t, version, recovery.Version)
		require.Greater(t, recovery.Sequence, previous.Sequence)
		previous, backup = recovery, recovered.readFile(authority.StateFile)
	}
}
