package topologyfile

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func newNetwork(tb testing.TB, preset string, signer topology.Signer) *Network {
	tb.Helper()
	network, err := Resolve(newSpec(tb, preset), nil)
	require.NoError(tb, err)
	network.Authorities, network.DirectoryVersion, network.RevokedMembers = []ed25519.PublicKey{signer.GetPublicKey()}, 1, [][32]byte{{1}}
	for index := range network.Nodes {
		network.Nodes[index].PublicKey[0], network.Nodes[index].StaticKey[0] = 1, 1
	}
	return network
}

func TestViewHoldsOnlyNeighbors(t *testing.T) {
	signer := topology.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	network := newNetwork(t, "small", signer)
	expectedCounts := map[topology.Level]map[topology.Level]int{
		topology.Portal: {topology.Relay: 2}, topology.Relay: {topology.Portal: 3, topology.Relay: 1, topology.Spine: 4},
		topology.Spine: {topology.Relay: 8, topology.Spine: 1, topology.Lighthouse: 6}, topology.Lighthouse: {topology.Spine: 4, topology.Lighthouse: 5},
	}
	for _, node := range network.Nodes {
		signed, err := signer.SignView(network.GetView(&node))
		require.NoError(t, err)
		view, err := topology.VerifyView(signed, network.Authorities)
		require.NoError(t, err)
		require.Equal(t, network.GetView(&node), view)
		require.Equal(t, node.Level == topology.Lighthouse, view.Slots != nil || view.RevokedMembers != nil)
		counts := map[topology.Level]int{}
		for _, neighbor := range view.Neighbors {
			counts[neighbor.Level]++
		}
		require.Equal(t, expectedCounts[node.Level], counts)
		for _, other := range network.Nodes {
			isVisible := other.ID == node.ID || slices.Contains(view.Neighbors, other.Router)
			require.Equal(t, isVisible, bytes.Contains(signed, []byte(other.Name)), "%s in the view of %s", other.Name, node.Name)
			require.Equal(t, other.Spec.Group == node.Spec.Group, bytes.Contains(signed, []byte(other.Spec.Group)), "group %s in the view of %s", other.Spec.Group, node.Name)
		}
	}
}

func TestDirectoryIsCompactAndHidesUpperLevels(t *testing.T) {
	signer := topology.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	network := newNetwork(t, "full", signer)
	cache, err := network.SignDirectory(signer, nil, nil)
	require.NoError(t, err)
	signed, directory, expected := cache.GetSigned(), cache.Directory, network.GetDirectory()
	expected.Key, expected.MemberPass = network.DirectoryKey, topology.DeriveMemberPass(signer.PrivateKey)
	require.Equal(t, expected, directory)
	for _, node := range network.Nodes {
		require.False(t, bytes.Contains(signed, []byte(node.Name)))
		require.False(t, node.Level != topology.Portal && bytes.Contains(signed, []byte(node.Address)))
	}
	file, err := signer.SignBootstrap(directory.NewBootstrap(cache.SelectBootstrapPortals()))
	require.NoError(t, err)
	bootstrap, err := pki.ParseBootstrap(bytes.ReplaceAll(append([]byte("\ufeff"), file...), []byte("\n"), []byte("\r\n")))
	require.NoError(t, err)
	require.Equal(t, directory.NewBootstrap(cache.SelectBootstrapPortals()), bootstrap)
	t.Logf("directory: %d bytes; bootstrap file: %d bytes", len(signed), len(file))
	require.Less(t, len(signed), 96_000)
	require.Less(t, len(file), 1500)
}
