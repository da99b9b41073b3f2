package topology

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func listPublicKeys(signers ...Signer) (keys []ed25519.PublicKey) {
	for _, signer := range signers {
		keys = append(keys, signer.GetPublicKey())
	}
	return keys
}

func newNetwork(tb testing.TB, preset string, signer Signer) *Network {
	tb.Helper()
	network, err := Resolve(newSpec(tb, preset), nil)
	require.NoError(tb, err)
	network.Authorities, network.DirectoryVersion, network.RevokedMembers = listPublicKeys(signer), 1, [][32]byte{{1}}
	for index := range network.Nodes {
		network.Nodes[index].PublicKey[0], network.Nodes[index].StaticKey[0] = 1, 1
	}
	return network
}

func TestViewHoldsOnlyNeighbors(t *testing.T) {
	signer := NewSigner(newKey(1))
	network := newNetwork(t, "small", signer)
	expectedCounts := map[Level]map[Level]int{
		Portal: {Relay: 2}, Relay: {Portal: 3, Spine: 4}, Spine: {Relay: 8, Lighthouse: 6}, Lighthouse: {Spine: 4, Lighthouse: 5},
	}
	for _, node := range network.Nodes {
		signed, err := signer.SignView(network.GetView(&node))
		require.NoError(t, err)
		view, err := VerifyView(signed, network.Authorities)
		require.NoError(t, err)
		require.Equal(t, network.GetView(&node), view)
		require.Equal(t, node.Level == Lighthouse, view.Slots != nil || view.RevokedMembers != nil)
		counts := map[Level]int{}
		for _, neighbor := range view.Neighbors {
			counts[neighbor.Level]++
		}
		require.Equal(t, expectedCounts[node.Level], counts)
		for _, other := range network.Nodes {
			isVisible := other.ID == node.ID || slices.Contains(view.Neighbors, other.Router)
			require.Equal(t, isVisible, bytes.Contains(signed, []byte(other.Name)), "%s in the view of %s", other.Name, node.Name)
			require.NotContains(t, string(signed), other.Spec.Group)
		}
	}
}

func TestDirectoryIsCompactAndHidesUpperLevels(t *testing.T) {
	signer := NewSigner(newKey(1))
	network := newNetwork(t, "full", signer)
	signed, err := signer.SignDirectory(network.GetDirectory())
	require.NoError(t, err)
	directory, err := VerifyDirectory(signed, network.Authorities)
	require.NoError(t, err)
	require.Equal(t, network.GetDirectory(), directory)
	for _, node := range network.Nodes {
		require.False(t, bytes.Contains(signed, []byte(node.Name)))
		require.False(t, node.Level != Portal && bytes.Contains(signed, []byte(node.Address)))
	}
	file, err := signer.SignBootstrap(directory.GetBootstrap())
	require.NoError(t, err)
	bootstrap, err := ParseBootstrap(bytes.ReplaceAll(append([]byte("\ufeff"), file...), []byte("\n"), []byte("\r\n")))
	require.NoError(t, err)
	require.Equal(t, directory.GetBootstrap(), bootstrap)
	t.Logf("directory: %d bytes; bootstrap file: %d bytes", len(signed), len(file))
	require.Less(t, len(signed), 80_000)
	require.Less(t, len(file), 1500)
}

func TestAuthoritySuccession(t *testing.T) {
	first := NewSigner(newKey(1))
	second := first.Endorse(newKey(2))
	third := second.Endorse(newKey(3))
	outsider := NewSigner(newKey(4))
	forged := outsider.Endorse(newKey(5))
	forged.History[0] = first.History[0]
	directory := newNetwork(t, "minimal", third).GetDirectory()
	for name, test := range map[string]struct {
		signer, trusted Signer
		expected        error
	}{
		"current key":                    {third, third, nil},
		"reader missed two rotations":    {third, first, nil},
		"retired key":                    {second, third, ErrUntrusted},
		"retired key endorses another":   {second.Endorse(newKey(6)), third, ErrUntrusted},
		"other network":                  {outsider, first, ErrUntrusted},
		"forged endorsement":             {forged, first, ErrUntrusted},
		"history without the last's key": {Signer{newKey(7), third.History}, third, ErrUntrusted},
	} {
		signed, err := test.signer.SignDirectory(directory)
		require.NoError(t, err)
		_, err = VerifyDirectory(signed, listPublicKeys(test.trusted))
		require.Equal(t, test.expected, err, name)
	}
}

func TestChangedOrMislabeledDocumentIsRefused(t *testing.T) {
	signer := NewSigner(newKey(1))
	network := newNetwork(t, "minimal", signer)
	signed, err := signer.SignDirectory(network.GetDirectory())
	require.NoError(t, err)
	for index := range signed {
		changed := slices.Clone(signed)
		changed[index] ^= 1
		_, err := VerifyDirectory(changed, network.Authorities)
		require.Error(t, err, "byte %d", index)
	}
	_, err = VerifyView(signed, network.Authorities)
	require.ErrorIs(t, err, ErrUntrusted)
}

// FuzzDocuments passes its input both as a document and, validly signed, as the payload of one.
func FuzzDocuments(f *testing.F) {
	signer := NewSigner(newKey(1))
	network := newNetwork(f, "minimal", signer)
	for _, document := range []any{network.GetDirectory(), network.GetView(&network.Nodes[0])} {
		signed, err := signer.signDocument(viewLabel, document)
		require.NoError(f, err)
		decoded, err := decodeEnvelope(signed)
		require.NoError(f, err)
		f.Add(signed)
		f.Add(decoded.Payload)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = ParseView(input)
		_, _ = ParseBootstrap(input)
		if signed, err := signer.signDocument(viewLabel, cbor.RawMessage(input)); err == nil {
			_, _ = ParseView(signed)
		}
		if signed, err := signer.signDocument(directoryLabel, cbor.RawMessage(input)); err == nil {
			if directory, err := VerifyDirectory(signed, network.Authorities); err == nil {
				require.Len(t, directory.Slots, SlotCount)
				require.NoError(t, directory.GetBootstrap().validate())
			}
		}
	})
}
