package authority_test

import (
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

func TestDirectoryListsTheRetiredSigners(t *testing.T) {
	network := authoritytest.Generate(t)
	spec, err := topologyfile.LoadSpec(network.GetTopologyPath())
	require.NoError(t, err)
	publishGeneration := func(generation uint8) *topology.Directory {
		spec.Issuer = &topologyfile.IssuerSpec{Address: netip.MustParseAddrPort("192.0.2.9:7400"), OldestKeyGeneration: generation, KeyGeneration: generation}
		require.NoError(t, readAuthority(t, network).Publish(authority.Publication{Spec: spec, OutputDirectory: network.Path, Now: time.Now(), CertificateLifetime: day, IsStaged: true}))
		for _, router := range network.Routers {
			if loaded := loadBundle(t, router); router.Level == topology.Portal {
				directory, err := topology.VerifyDirectory(loaded.Directory, loaded.View.Authorities)
				require.NoError(t, err)
				return directory
			}
		}
		return nil
	}
	first := publishGeneration(0)
	require.Empty(t, first.RetiredSigners)
	require.Equal(t, []ed25519.PublicKey{first.Issuer.SigningKeys[0][:]}, publishGeneration(1).RetiredSigners)
}
