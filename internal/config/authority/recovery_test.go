package authority_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// history is an authority, its topology file and its routers' requests.
type history struct {
	t        *testing.T
	random   *rand.Rand
	path     string
	signer   *authority.Authority
	spec     *topologyfile.Spec
	requests map[string]pki.Request
	// removedNames holds the unlisted portals that have left the topology without a revocation.
	removedNames []string
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), path: t.TempDir(), requests: map[string]pki.Request{}}
	var err error
	h.signer, err = authority.Create(h.path)
	require.NoError(t, err)
	h.spec = &topologyfile.Spec{TestNetwork: true, Issuer: &topologyfile.IssuerSpec{Address: netip.MustParseAddrPort("192.0.2.8:7400")}}
	h.spec.HandleEpoch.Duration = topologyfile.DefaultHandleEpoch
	h.spec.TURNServers = []topologyfile.TURNServerSpec{{URLs: []string{"turn:192.0.2.1"}}}
	h.spec.Push = &topologyfile.PushSpec{
		Services: []string{"https://push.example.org"}, Contact: "mailto:operator@example.org",
		Gateways: []topologyfile.PushGatewaySpec{{Address: netip.MustParseAddrPort("192.0.2.9:7400")}},
	}
	for _, level := range topology.Levels {
		for range topology.LighthouseGroupSize {
			h.addRouter(level, "")
		}
	}
	h.addUnlistedSet()
	h.publish()
	return h
}

func (h *history) addRouter(level topology.Level, set string) {
	endpoint := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(len(h.requests) + 1)}), 7400)
	router := topologyfile.RouterSpec{Name: fmt.Sprint(level, "-", len(h.requests)), Level: level, Group: "a", UnlistedSet: set}
	switch {
	case set != "":
		router.WebSocketURL = fmt.Sprintf("wss://%s/", endpoint.Addr())
	case level == topology.Portal:
		router.UDP = []netip.AddrPort{endpoint}
	default:
		router.Address = endpoint.String()
	}
	h.spec.Routers = append(h.spec.Routers, router)
	h.enrollNewKey(router.Name)
}

func (h *history) enrollNewKey(name string) {
	encoded, err := pki.CreateRequest(name, pki.GenerateKey())
	require.NoError(h.t, err)
	h.requests[name], err = pki.ParseRequest(encoded)
	require.NoError(h.t, err)
	require.NoError(h.t, h.signer.EnrollRouter(h.requests[name]))
}

func (h *history) addUnlistedSet() {
	set := fmt.Sprint("set-", len(h.requests))
	for range 3 {
		h.addRouter(topology.Portal, set)
	}
}

func (h *history) revokeRouter(name string) {
	_, err := h.signer.RevokeRouter(name, time.Now())
	require.NoError(h.t, err)
}

// removeUnlistedSet removes the newest set, if any, and revokes one of its portals.
func (h *history) removeUnlistedSet() {
	for _, last := range slices.Backward(h.spec.Routers) {
		if last.IsUnlisted() {
			h.revokeRouter(last.Name)
			h.spec.Routers = slices.DeleteFunc(h.spec.Routers, func(router topologyfile.RouterSpec) bool {
				if router.UnlistedSet == last.UnlistedSet && router.Name != last.Name {
					h.removedNames = append(h.removedNames, router.Name)
				}
				return router.UnlistedSet == last.UnlistedSet
			})
			return
		}
	}
}

func (h *history) revokeRemovedPortals() {
	for _, name := range h.removedNames {
		if _, err := h.signer.RevokeRouter(name, time.Now()); err != nil { // It was added and removed after the backup.
			require.NoError(h.t, h.signer.EnrollRouter(h.requests[name]))
			h.revokeRouter(name)
		}
	}
}

func (h *history) publishRandomChange() {
	issuer := h.spec.Issuer
	changes := []func(){
		h.addUnlistedSet,
		h.removeUnlistedSet,
		func() { h.addRouter(topology.Levels[h.random.IntN(3)], "") },
		func() {
			name := h.spec.Routers[h.random.IntN(len(h.spec.Routers))].Name
			h.revokeRouter(name)
			h.enrollNewKey(name)
		},
		func() {
			require.NoError(h.t, h.signer.RevokeMembers(identity.ID{byte(h.random.Uint32()), byte(h.random.Uint32())}))
		},
		func() {
			groups := h.signer.ListGroups()
			require.NoError(h.t, h.signer.RotateGroupKeys(groups[h.random.IntN(len(groups))], authority.StageAdd, time.Now()))
		},
		func() { issuer.HasRoster = !issuer.HasRoster },
		func() { issuer.MembershipLifetime.Duration = time.Duration(30+h.random.IntN(300)) * day },
		func() {
			issuer.OldestKeyGeneration, issuer.KeyGeneration = issuer.KeyGeneration, issuer.KeyGeneration+1
		},
		func() { h.spec.Push.KeyGeneration++ },
		func() { h.spec.TURNSecretGeneration++ },
	}
	changes[h.random.IntN(len(changes))]()
	h.publish()
}

func (h *history) publish() {
	require.NoError(h.t, h.signer.Publish(authority.Publication{
		Spec: h.spec, OutputDirectory: h.path, Now: time.Now(), CertificateLifetime: authority.DefaultCertificateLifetime,
		IsDistributed: true, // Every router gets a bundle nevertheless, because its first one stays in the output directory.
	}))
}

func (h *history) readFile(name ...string) []byte {
	contents, err := os.ReadFile(filepath.Join(h.path, filepath.Join(name...)))
	require.NoError(h.t, err)
	return contents
}

// recoverBackup returns a copy of h whose authority is recovered from backup and one bundle of each group.
func (h *history) recoverBackup(backup []byte) *history {
	recovered := *h
	recovered.path = h.t.TempDir()
	require.NoError(h.t, os.WriteFile(filepath.Join(recovered.path, authority.StateFile), backup, 0o600))
	var err error
	recovered.signer, err = authority.Read(recovered.path)
	require.NoError(h.t, err)
	var bundles []authority.InstalledBundle
	for _, level := range topology.Levels[1:] {
		router := h.spec.Routers[slices.IndexFunc(h.spec.Routers, func(router topologyfile.RouterSpec) bool { return router.Level == level })]
		installed, err := recovered.signer.ParseBundle(h.readFile(authority.RoutersDirectory, router.Name, bundle.UpdateFile))
		require.NoError(h.t, err)
		bundles = append(bundles, installed)
	}
	_, err = recovered.signer.Recover(h.spec, bundles, time.Now())
	require.NoError(h.t, err)
	return &recovered
}

// listFields returns what the last publication tells routers, phones and services, except for what identifies the publication itself.
func (h *history) listFields() map[string]any {
	network := h.signer.GetNetwork()
	directory := network.GetDirectory()
	directory.Version = 0
	fields := map[string]any{"directory": directory}
	for index := range network.Nodes {
		view := network.GetView(&network.Nodes[index])
		view.Lineage, view.DirectoryKey = view.Lineage[:len(view.Lineage)-1], topology.DirectoryKey{}
		fields["view of "+view.Self.Name] = view
	}
	for name, link := range network.PortalLinks {
		fields["link of "+name] = link.Portals
	}
	for _, name := range []string{servicefile.IssuerName, servicefile.PushGatewayName, authority.TURNSecretFile} {
		fields[name] = string(h.readFile(name))
	}
	return fields
}

func TestRecoveredAuthorityEqualsTheCurrentOne(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			current := newHistory(t, seed)
			for range current.random.IntN(3) {
				current.publishRandomChange()
			}
			backup := current.readFile(authority.StateFile)
			for range 8 {
				current.publishRandomChange()
			}
			recovered := current.recoverBackup(backup)
			// These decide what a publication with an outdated topology file reports as a change.
			require.Equal(t, current.signer.GetNetwork().Issuer, recovered.signer.GetNetwork().Issuer)

			// A seized portal is revoked without its request.
			seizedIndex := slices.IndexFunc(current.spec.Routers, func(router topologyfile.RouterSpec) bool { return router.IsUnlisted() })
			for index, router := range current.spec.Routers {
				if index != seizedIndex {
					require.NoError(t, recovered.signer.EnrollRouter(current.requests[router.Name]))
				}
			}
			for _, h := range []*history{current, recovered} {
				if seizedIndex >= 0 {
					h.revokeRouter(h.spec.Routers[seizedIndex].Name)
				}
				h.revokeRemovedPortals()
				h.publish()
			}
			expected, actual := current.listFields(), recovered.listFields()
			require.Len(t, actual, len(expected))
			for name := range expected {
				require.Equal(t, expected[name], actual[name], name)
			}
		})
	}
}
