package audit_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func TestUnlistedPortalsKeepNoTraceAndKnowNoOther(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	routers := clustertest.Start(t, cluster.Options{UnlistedSetCount: 1, PushServices: []string{pushtest.Start(t).URL}})
	options := runPhones(t, routers)
	options.PlaceCalls, options.UsesUnlistedPortals = true, true
	result := runAudit(t, options)
	require.Empty(t, result.Findings)
	require.Positive(t, result.CallCount, result.Omissions)
	require.Positive(t, result.ArrivalCount, result.Omissions)
	var summary strings.Builder
	result.Print(&summary)
	require.Contains(t, summary.String(), "CHECKED 16 calls with a silent caller")

	secretPath := topology.DeriveSecretPath(routers.ListPortalLinks()[0].Portals[0].PublicKey)
	for _, level := range []topology.Level{topology.Portal, topology.Relay} {
		require.NoError(t, os.WriteFile(filepath.Join(routers.ListRouters(level)[0].Directory, "planted"), []byte(secretPath), 0o600))
	}
	options.PlaceCalls = false
	require.Equal(t, []string{"portal disk: other unlisted portals", "relay disk: other unlisted portals"}, listFindings(runAudit(t, options)))
}
