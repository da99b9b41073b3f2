package operations

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestLossOfANewGroupAfterItsFirstMoveRaisesAnAlert(t *testing.T) {
	promtool := localphonetest.RequireProgram(t, "promtool", "prometheus")
	knownissue.ExpectFailure(t, `(?s)alertname: MistBindingsLost.*got:\s*\[\]`, func(t *testing.T) {
		output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "testdata/new_group_alert_test.yml").CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}
