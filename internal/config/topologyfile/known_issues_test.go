package topologyfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/moduletest"
)

func TestContactAtLocalhostIsRefusedForApplesPushService(t *testing.T) {
	knownissue.ExpectFailure(t, "the contact is accepted", func(t *testing.T) {
		spec, err := LoadSpec(moduletest.GetPath(t, "deploy/topology.toml"))
		require.NoError(t, err)
		spec.Push = newPushSpec("https://*.push.apple.com")
		require.NoError(t, spec.Validate())
		spec.Push.Contact = "mailto:root@localhost"
		require.ErrorContains(t, spec.Validate(), "push.contact", "the contact is accepted")
	})
}
