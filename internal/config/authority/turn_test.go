package authority_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

func TestTURNSecret(t *testing.T) {
	network := authoritytest.Generate(t)
	var spec *topologyfile.Spec
	publish := func(generation uint8) (secret string, changes []string) {
		authoritytest.Publish(t, network, func(signer *authority.Authority, publication *authority.Publication) (err error) {
			spec = publication.Spec
			spec.TURNServers, spec.TURNSecretGeneration = []topologyfile.TURNServerSpec{{URLs: []string{"turn:192.0.2.1"}}}, generation
			changes, err = signer.ListChanges(*publication)
			return err
		})
		secret, err := network.ReadTURNSecret()
		require.NoError(t, err)
		return secret, changes
	}
	first, changes := publish(0)
	require.Contains(t, changes, "add TURN server [turn:192.0.2.1] with relay addresses [192.0.2.1]")
	second, changes := publish(0)
	require.Equal(t, first, second)
	require.Empty(t, changes)

	backup := readAuthority(t, network)
	replacement, changes := publish(1)
	require.NotEqual(t, first, replacement)
	require.Contains(t, changes, "every TURN server needs the new turn.secret")
	var bundles []authority.InstalledBundle
	for _, router := range network.Routers {
		loaded := loadBundle(t, router)
		require.Equal(t, router.Level == topology.Lighthouse, loaded.View.TURNSecret.Text == replacement)
		require.NotContains(t, string(loaded.Directory), replacement)
		encoded, err := os.ReadFile(filepath.Join(router.Directory, bundle.InstalledFile))
		require.NoError(t, err)
		installed, err := backup.ParseBundle(encoded)
		require.NoError(t, err)
		bundles = append(bundles, installed)
	}
	_, err := backup.Recover(spec, bundles, time.Now())
	require.NoError(t, err)
	require.Equal(t, topology.TURNSecret{Generation: 1, Text: replacement}, backup.GetNetwork().TURNSecret)

	spec.TURNSecretGeneration = 0
	_, err = backup.ListChanges(authority.Publication{Spec: spec, Now: time.Now()})
	require.ErrorContains(t, err, "turn_secret_generation: is 0, expected at least the published 1")
}
