package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestBootstrapFileKeepsTheDirectoryOfASideThatLacksItsUpdate(t *testing.T) {
	knownissue.ExpectFailure(t, "the file has discarded the working directory", func(t *testing.T) {
		t.Helper()
		profile, network := copyFixture(t), newTestAuthority(t)
		network.installBootstrap(profile)
		network.serveDirectory(profile)
		network.addKey(true)
		network.installBootstrap(profile)
		require.True(t, openTestStore(t, profile).isComplete(), "the file has discarded the working directory")
	})
}
