package audit_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/overlaytest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

// checkWakes starts a region of six portals whose issuer is down, and returns the findings. An empty executable selects the production routers.
func checkWakes(t *testing.T, executable string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, os.WriteFile(path, []byte(`
[generate]
lighthouse_groups = 1
spine_groups = 1
spines_per_group = 2
regions = 1
relays_per_region = 2
portals_per_region = 6
`), 0o600))
	routers := clustertest.Start(t, cluster.Options{Topology: path, Executable: executable, PushServices: []string{pushtest.Start(t).URL}, HasIssuer: true})
	pidText, err := os.ReadFile(filepath.Join(routers.Path, "issuer", "issuer.pid"))
	require.NoError(t, err)
	issuerPID, err := strconv.Atoi(strings.TrimSpace(string(pidText)))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(issuerPID, syscall.SIGKILL))
	findings, err := audit.CheckWakes(t.Context(), audit.Options{Cluster: routers.Manifest, Secrets: new(audit.Secrets)})
	var text strings.Builder
	for _, finding := range findings {
		fmt.Fprintln(&text, finding.Example)
	}
	require.NoError(t, err, &text)
	return text.String()
}

func TestWakesOnSlowAndCellularLinksLeaveNoTrace(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	require.Empty(t, checkWakes(t, ""))
}

func TestAbandonedAttachmentsAndANewFieldAreFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "portal", Function: "completeHandshake", Statement: `planted.CountPacket(0, from.IP)`},
		{Package: "portal", Function: "forwardUp", Statement: `if request.Class == wire.ClassInCall { planted.CountPacket(0x5a5a, entry.endpoint.IP) }`},
		{Package: "portal", Function: "insertEntry", Statement: `planted.Keep(nil); entry.remainingSweeps = 99`},
	})
	findings := checkWakes(t, executable)
	for _, conditions := range []string{"a cellular radio", "a radio that starts in 3.5 s", "a slow link and a lost packet", "a wrong clock"} {
		require.Contains(t, findings, "among phones with "+conditions+" that are awake, the number of copies of its address")
	}
	require.Contains(t, findings, "among phones with any link that are asleep again, the number of copies of its address")
	// These phones abandon no handshake, so only the constant in the planted record shows their calls.
	require.Contains(t, findings, "among phones with a due renewal that are awake, the byte at offset")
}
