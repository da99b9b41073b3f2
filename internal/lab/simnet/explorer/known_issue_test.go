package explorer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet/explorer"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestStopOfTwoLighthousesAndASpineBesideRebootsDoesNotExtendADeadline(t *testing.T) {
	knownissue.ExpectFailure(t, "expired-invite", func(t *testing.T) {
		require.Empty(t, explorer.NewScenario(13006269).Run(nil).Violations)
	})
}
