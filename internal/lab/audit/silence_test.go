package audit_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/overlaytest"
)

const twoSpineGroups = `
[generate]
lighthouse_groups = 1
spine_groups = 2
spines_per_group = 2
regions = 1
relays_per_region = 2
portals_per_region = 2
`

// The audit's phones must have the planted defects too, so the audit runs in the planted executable.
func TestLeaksOfSilentPartiesAndRegistrationsAreFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	const planted = "github.com/vanterra/mist/internal/lab/audit/testdata/planted"
	executable := overlaytest.BuildBinary(t, []overlaytest.Patch{
		{Package: "audit", Function: "checkWakes", Statement: "return"}, // That check has tests of its own, and takes 2 minutes.
		{Package: "phone", Function: "handleEndReceipt", Statement: "return"},
		{Package: "phone", Function: "sealRequest", Statement: "g.login.isSpineGroupCommitted = false"},
		{Package: "phonenet", Function: "invalidateConnection", Statement: "return"},
		{Package: "erasable", Function: "Set", Statement: "planted.GetMap[Key, Value]()[key] = value", Import: planted},
		{Package: "erasable", Function: "deleteSlot", Statement: "delete(planted.GetMap[Key, Value](), m.slots[freeIndex].key)", Import: planted},
	})
	directory := t.TempDir()
	workloadPath, topologyPath := filepath.Join(directory, "workload.toml"), filepath.Join(directory, "topology.toml")
	require.NoError(t, os.WriteFile(workloadPath, []byte(testWorkload), 0o600))
	require.NoError(t, os.WriteFile(topologyPath, []byte(twoSpineGroups), 0o600))
	output, err := exec.CommandContext(t.Context(), executable, "sim", workloadPath, "--topology", topologyPath, "--audit").CombinedOutput()
	require.Error(t, err, "%s", output)
	for _, expected := range []string{
		`FINDING portal .* WebSocket callees that hung up on a silent caller`,
		`FINDING portal .* WebSocket callees that were called in an outage`,
		`FINDING lighthouse .* roams changed`,
		`FINDING lighthouse .* an identity as the deleted key`,
		`FINDING lighthouse .* row indexes as the deleted keys`,
	} {
		require.Regexp(t, expected, string(output))
	}
}
