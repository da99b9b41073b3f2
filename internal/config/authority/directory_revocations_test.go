package authority_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// regionalHome is the home of the only region of a history.
const regionalHome topology.Home = 1

// newRegionalHistory returns a history at version 2, which has added regionalHome.
func newRegionalHistory(t *testing.T) *history {
	h := newHistory(t, 0)
	for _, group := range []topologyfile.RouterSpec{
		{Level: topology.Lighthouse, Group: "b"}, {Level: topology.Lighthouse, Group: "home", Home: "a"}, {Level: topology.Spine, Group: "home", Home: "a"},
	} {
		for range topology.LighthouseGroupSize {
			h.addRouter(group.Level, "")
			router := &h.spec.Routers[len(h.spec.Routers)-1]
			router.Group, router.Home = group.Group, group.Home
		}
	}
	h.publish()
	return h
}

func (h *history) findRouter(level topology.Level, group string) string {
	return h.spec.Routers[slices.IndexFunc(h.spec.Routers, func(router topologyfile.RouterSpec) bool { return router.Level == level && router.Group == group })].Name
}

// readRevocations returns those of the last publication, which its directory and all bootstrap files must share.
func (h *history) readRevocations() topology.Revocations {
	cache, err := topology.ParseDirectoryCache(h.readFile(authority.DirectoryFile), h.signer.GetNetwork().Authorities)
	require.NoError(h.t, err)
	issued, _, err := h.signer.IssueBootstrap(nil, nil)
	require.NoError(h.t, err)
	for _, contents := range [][]byte{h.readFile(authority.BootstrapFile), issued} {
		bootstrap, err := pki.ParseBootstrap(contents)
		require.NoError(h.t, err)
		require.Equal(h.t, cache.Directory.ListRevocations(), bootstrap.Revocations)
	}
	return cache.Directory.Revocations
}

func (h *history) requireOldestVersions(global, regional uint64) {
	h.t.Helper()
	revocations := h.readRevocations()
	require.Equal(h.t, [2]uint64{global, regional}, [2]uint64{revocations.GetOldestVersion(topology.GlobalHome), revocations.GetOldestVersion(regionalHome)})
}

func (h *history) signStage() {
	require.NoError(h.t, h.signer.Publish(authority.Publication{
		Spec: h.spec, OutputDirectory: h.path, Now: time.Now(), CertificateLifetime: authority.DefaultCertificateLifetime, IsStaged: true,
	}))
}

func TestEachRevocationEndsTheOlderDirectoriesOfTheMembersThatItConcerns(t *testing.T) {
	revoke := func(level topology.Level, group string) func(*history) {
		return func(h *history) { h.revokeRouter(h.findRouter(level, group)) }
	}
	for name, testCase := range map[string]struct {
		change           func(*history)
		global, regional uint64
	}{
		"routine keys": {func(h *history) {
			for _, group := range h.signer.ListGroups() {
				require.NoError(h.t, h.signer.RotateGroupKeys(group, authority.StageAdd, time.Now()))
			}
			require.NoError(h.t, h.signer.RotateAuthorityKey(authority.StageAdd))
		}, 1, 1},
		"portal":                          {revoke(topology.Portal, "a"), 1, 1},
		"relay":                           {revoke(topology.Relay, "a"), 1, 3},
		"regional spine":                  {revoke(topology.Spine, "home"), 1, 3},
		"regional lighthouse":             {revoke(topology.Lighthouse, "home"), 1, 3},
		"global spine":                    {revoke(topology.Spine, "a"), 3, 1},
		"global lighthouse":               {revoke(topology.Lighthouse, "b"), 3, 1},
		"TURN secret":                     {func(h *history) { h.spec.TURNSecretGeneration++ }, 3, 1},
		"push key":                        {func(h *history) { h.spec.Push.KeyGeneration++ }, 3, 1},
		"last TURN server and gateway":    {func(h *history) { h.spec.TURNServers, h.spec.Push = nil, nil }, 1, 1},
		"last TURN server and its secret": {func(h *history) { h.spec.TURNServers, h.spec.TURNSecretGeneration = nil, 1 }, 3, 1},
		"issuer key":                      {func(h *history) { h.spec.Issuer.OldestKeyGeneration, h.spec.Issuer.KeyGeneration = 1, 1 }, 3, 3},
		"removed home": {func(h *history) {
			h.spec.Routers = slices.DeleteFunc(h.spec.Routers, func(router topologyfile.RouterSpec) bool { return router.Home != "" })
			h.spec.Homes = map[string]topologyfile.RegionalHomeSpec{"a": {IsRemoved: true}}
		}, 1, 3},
		"authority key": {func(h *history) {
			for _, stage := range []authority.Stage{authority.StageAdd, authority.StageActivate} {
				require.NoError(h.t, h.signer.RotateAuthorityKey(stage))
				h.publish()
			}
			require.NoError(h.t, h.signer.RotateAuthorityKey(authority.StageRetire))
		}, 5, 5},
		"removed portal": {func(h *history) {
			name := h.spec.Routers[0].Name
			h.spec.Routers = h.spec.Routers[1:]
			h.publish()
			h.requireOldestVersions(1, 1)
			h.revokeRouter(name)
		}, 4, 4},
		"staged keys": {func(h *history) {
			revoke(topology.Lighthouse, "home")(h)
			h.signStage()
			require.NoError(h.t, h.signer.RotateGroupKeys("lighthouse/home", authority.StageActivate, time.Now()))
		}, 1, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newRegionalHistory(t)
			testCase.change(h)
			for range 2 {
				h.publish()
				h.requireOldestVersions(testCase.global, testCase.regional)
			}
		})
	}
}

func TestRevokedPortalsAreListedOrCoveredByTheOldestVersion(t *testing.T) {
	h := newHistory(t, 0)
	firstIndex := len(h.spec.Routers)
	for range 65 {
		h.addRouter(topology.Portal, "")
	}
	h.publish()
	portals := h.spec.Routers[firstIndex:]
	for _, portal := range portals[1:] {
		h.revokeRouter(portal.Name)
	}
	h.publish()
	for _, portal := range portals[1:] {
		require.Contains(t, h.readRevocations().Portals, topology.HashPortalKey(h.requests[portal.Name].StaticKey))
	}
	h.requireOldestVersions(1, 1)
	h.revokeRouter(portals[0].Name)
	h.publish()
	h.requireOldestVersions(4, 4)
}

func TestStateOfAnEarlierReleaseEndsAllButItsLastDirectory(t *testing.T) {
	h := newRegionalHistory(t)
	h.loadAsEarlierRelease()
	h.publish()
	h.requireOldestVersions(2, 2)
	require.EqualValues(t, 1, h.readRevocations().GetOldestPortalVersion(), "that release has revoked no router")
}
