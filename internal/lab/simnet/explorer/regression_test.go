package explorer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet/explorer"
)

func TestStopOfTwoLighthousesAndASpineBesideRebootsDoesNotExtendADeadline(t *testing.T) {
	require.Empty(t, explorer.NewScenario(13006269).Run(nil).Violations)
}
