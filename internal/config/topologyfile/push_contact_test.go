package topologyfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/moduletest"
)

func TestContactAtLocalhostIsRefusedForApplesPushService(t *testing.T) {
	spec, err := LoadSpec(moduletest.GetPath(t, "deploy/topology.toml"))
	require.NoError(t, err)
	spec.Push = newPushSpec("https://*.push.apple.com")
	require.NoError(t, spec.Validate())
	spec.Push.Contact = "mailto:localhost@localhost.example.org"
	require.NoError(t, spec.Validate())
	for _, contact := range []string{"mailto:root@localhost", "https://localhost", "https://mist.LOCALHOST:8443/contact"} {
		spec.Push.Contact = contact
		require.ErrorContains(t, spec.Validate(), "push.contact")
	}
	spec.Push.Services = []string{"https://ntfy.example.org"}
	require.NoError(t, spec.Validate())
}
