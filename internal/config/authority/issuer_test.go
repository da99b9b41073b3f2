package authority_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

func TestRevokedIssuerKeyNeverReturns(t *testing.T) {
	network := authoritytest.Generate(t)
	spec, err := topologyfile.LoadSpec(network.GetTopologyPath())
	require.NoError(t, err)
	publishGenerations := func(oldest, newest uint8) (*topology.View, error) {
		spec.Issuer = &topologyfile.IssuerSpec{Address: netip.MustParseAddrPort("192.0.2.9:7400"), OldestKeyGeneration: oldest, KeyGeneration: newest}
		err := readAuthority(t, network).Publish(authority.Publication{Spec: spec, OutputDirectory: network.Path, Now: time.Now(), CertificateLifetime: day, IsStaged: true})
		return loadBundle(t, network.Routers[0]).View, err
	}
	before, err := publishGenerations(0, 1)
	require.NoError(t, err)
	after, err := publishGenerations(1, 1)
	require.NoError(t, err)
	require.Equal(t, before.Issuer.SigningKeys[1:], after.Issuer.SigningKeys)
	require.Contains(t, readAuthority(t, network).FormatSummary(), "rotate-keys activate lighthouse/")
	_, err = publishGenerations(0, 1)
	require.ErrorContains(t, err, "expected at least the published 1 and 1")
	_, err = publishGenerations(2, 1)
	require.ErrorContains(t, err, "issuer.oldest_key_generation")
	for _, router := range network.Routers {
		view := loadBundle(t, router).View
		require.Equal(t, router.Level == topology.Lighthouse, view.Issuer != nil || view.Revocations != topology.RevocationView{})
	}
}

func TestIssuerSharesNoHostWithARouter(t *testing.T) {
	spec, err := topologyfile.LoadSpec("../../../deploy/topology.toml")
	require.NoError(t, err)
	spec.Issuer = &topologyfile.IssuerSpec{Address: netip.MustParseAddrPort(spec.Routers[0].Address)}
	require.ErrorContains(t, spec.Validate(), "issuer: shares host")
}
