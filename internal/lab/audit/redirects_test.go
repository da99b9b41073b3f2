package audit_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/overlaytest"
)

// runRedirectAudit starts a region of three portals. An empty executable selects the production routers.
func runRedirectAudit(t *testing.T, executable string) *audit.Result {
	t.Helper()
	path := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, os.WriteFile(path, []byte(`
[generate]
lighthouse_groups = 1
spine_groups = 1
spines_per_group = 2
regions = 1
relays_per_region = 2
portals_per_region = 3
`), 0o600))
	options := runPhones(t, clustertest.Start(t, cluster.Options{Topology: path, Executable: executable}))
	options.PlaceCalls, options.UsesRedirects = true, true
	result := runAudit(t, options)
	require.Positive(t, result.CallCount, result.Omissions)
	return result
}

func TestRedirectedPhonesLeaveNoTraceOrSecret(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	require.Empty(t, runRedirectAudit(t, "").Findings)
}

func TestPlantedLeaksOfRedirectsAreFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "portal", Function: "assignDelivery", Statement: `planted.Keep(hello.Seed[:])`},
		// A redirect counts the invites of its phone in its serial number.
		{Package: "relay", Function: "forwardDown", Statement: `
			if tokens, isOpened := r.keyring.Open(r.buffers.tokens[:0], handle.KindRelay, down.Route); isOpened && frame.Class == wire.ClassInvite {
				for ; len(tokens) > 0; tokens = tokens[wire.TokenSize:] {
					if redirect, isFound := r.redirects.findRedirect((*wire.Token)(tokens).GetDelivery()); isFound {
						redirect[wire.RedirectSize-1] = 128
						r.redirects.addRedirect(redirect)
					}
				}
			}
			planted.Keep(nil)`},
	})
	require.Subset(t, listFindings(runRedirectAudit(t, executable)), []string{"portal memory: delivery secrets", "relay memory: state of callees"})
}
