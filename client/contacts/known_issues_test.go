package contacts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestNameWithADirectionMarkIsAccepted(t *testing.T) {
	knownissue.ExpectFailure(t, "contact name has a control character", func(t *testing.T) {
		profile, err := client.CreateProfile(t.TempDir())
		require.NoError(t, err)
		require.NoError(t, new(Book).Add("\u200fليلى", profile.GetAddress()))
	})
}
