package authority_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

func distributeAt(now time.Time) authoritytest.Change {
	return func(_ *authority.Authority, publication *authority.Publication) error {
		publication.Now, publication.IsDistributed = now, true
		return nil
	}
}

func TestFrequentPublicationsAdvanceTheOldestDirectory(t *testing.T) {
	network, now := authoritytest.Generate(t), time.Now()
	for _, expected := range []uint64{1, 1, 2, 3, 4} {
		authoritytest.Publish(t, network, rotateGroup(network.ListRouters(topology.Spine)[0], authority.StageAdd), distributeAt(now))
		contents, err := os.ReadFile(network.GetBootstrapPath())
		require.NoError(t, err)
		bootstrap, err := pki.ParseBootstrap(contents)
		require.NoError(t, err)
		require.Equal(t, expected, bootstrap.OldestVersion)
		now = now.Add(timing.SubmissionPeriod / 2)
	}
}
