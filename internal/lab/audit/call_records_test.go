package audit_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/overlaytest"
)

func TestPlantedLeaksOfCallRecordsAreFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "lighthouse", Function: "forwardInvite", Statement: `
			plantedID := submission.GetCallID()
			planted.KeepAndStore(plantedID[:], sender.locator.Prefix[:], planted.EncodeTimes(now), origin.route.SpineHandle[:], make([]byte, 256))`},
		{Package: "lighthouse", Function: "deliverInvite", Statement: `
			plantedHandle := l.sealPeerHandle(forward, source.group)
			planted.KeepAndStore(forward.Body, plantedHandle[:], make([]byte, 256))
			_, plantedBinding, _ := l.replica.LookupPrefix(callee.Prefix)
			plantedID := forward.GetCallID()
			planted.KeepAndStore(plantedID[:], make([]byte, 8), plantedBinding.Route.SpineHandle[:], make([]byte, 256))`},
	})
	routers := clustertest.Start(t, cluster.Options{Executable: executable})
	result, err := audit.CheckCallRecords(t.Context(), audit.Options{Cluster: routers.Manifest, Secrets: new(audit.Secrets)})
	require.NoError(t, err)
	require.Empty(t, result.Omissions)
	for _, source := range []audit.Source{audit.Memory, audit.Disk} {
		for category, examples := range map[audit.Category][]string{
			audit.RecordContents: {
				`the caller at offset \+16 from the call ID`,
				`a time in nanoseconds at offset \+32 from the call ID`,
				`a Unix time at offset \+40 from the call ID`,
				`a handle of a spine at offset \+44 from the call ID`,
				`a handle of a spine at offset \+24 from the call ID`,
				`a handle of a lighthouse at offset \+16 from the last 16 bytes of the invite`,
			},
			audit.AcknowledgedRecords: {"16 bytes of an invite", "a callee's handle for its caller"},
		} {
			for _, example := range examples {
				require.Regexp(t, fmt.Sprintf(`%s: %s: \d+, such as %s`, source, category, example), fmt.Sprint(result.Findings))
			}
		}
	}
}

func TestCallRecordsShowNoCallerAndAreErased(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	result, err := audit.CheckCallRecords(t.Context(), runPhones(t, clustertest.Start(t, cluster.Options{})))
	require.NoError(t, err)
	require.Empty(t, result.Findings)
	require.Empty(t, result.Omissions)
	require.Equal(t, 16, result.RecordCount)
}
