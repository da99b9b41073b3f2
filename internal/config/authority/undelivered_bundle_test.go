package authority_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

func TestPublicationReplacesAnUndeliveredBundle(t *testing.T) {
	network := authoritytest.Generate(t)
	for _, level := range topology.Levels {
		loadBundle(t, network.ListRouters(level)[0])
	}
	authoritytest.Publish(t, network, distributeAt(time.Now()))
	for _, level := range topology.Levels {
		require.NoFileExists(t, filepath.Join(network.ListRouters(level)[0].Directory, bundle.UpdateFile))
		require.EqualValues(t, 2, loadBundle(t, network.ListRouters(level)[1]).View.Version)
	}
}
