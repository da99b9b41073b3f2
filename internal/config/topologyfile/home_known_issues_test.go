package topologyfile

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestRegionalLighthouseLacksTheDirectoryKeyOfTheNetwork(t *testing.T) {
	knownissue.ExpectFailure(t, "the view has the network's directory key", func(t *testing.T) {
		network := resolveSpec(t, newSpecWithHomes("ke"), nil)
		key := pki.GenerateKey()
		network.Authorities = []ed25519.PublicKey{topology.NewSigner(key).GetPublicKey()}
		cache, err := network.SignDirectory(topology.NewSigner(key), []ed25519.PrivateKey{key}, nil)
		require.NoError(t, err)
		require.NotZero(t, cache.Directory.Key)
		view := network.GetView(network.FindNode("lighthouse-ke-1"))
		require.NotEqual(t, cache.Directory.Key, view.DirectoryKey, "the view has the network's directory key")
	})
}
