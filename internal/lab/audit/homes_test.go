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

func TestRoutersOfANetworkWithAHomeShowNoHome(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	options := runPhones(t, clustertest.Start(t, cluster.Options{Topology: clustertest.WriteHomeTopology(t)}))
	require.Empty(t, runAudit(t, options).Findings)
	result, err := audit.CheckHomes(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, result.Findings)
	require.Empty(t, result.Omissions)
	require.Equal(t, 72, result.HomeCallCount)
}

func TestPlantedLeaksOfHomesAreFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		// The transit group tells both parties' groups the regions, as a field of the forwards would.
		{Package: "lighthouse", Function: "sendTransit", Statement: `
			plantedRegion := byte(l.groupHomes[source.group] | l.groupHomes[group])
			planted.Publish("regions", append(forward.Callee[1:9:9], plantedRegion))`},
		{Package: "lighthouse", Function: "deliverInvite", Statement: `
			planted.KeepAndStore(callee.Prefix[:], planted.LookUp("regions", forward.Callee[1:9]), make([]byte, 256))`},
		{Package: "lighthouse", Function: "submitRegistration", Statement: `
			if l.view.Self.Home.IsRegional() {
				planted.Publish("identities", member.identity[:])
			}`},
		{Package: "lighthouse", Function: "transitInvite", Statement: `planted.Receive("identities")`},
		{Package: "portal", Function: "forwardUp", Statement: `planted.Keep(entry.endpoint.IP[:], []byte{byte(request.SpineGroup)}, make([]byte, 256))`},
	})
	routers := clustertest.Start(t, cluster.Options{Topology: clustertest.WriteHomeTopology(t), Executable: executable})
	result, err := audit.CheckHomes(t.Context(), audit.Options{Cluster: routers.Manifest, Secrets: new(audit.Secrets)})
	require.NoError(t, err)
	require.Empty(t, result.Omissions)
	for _, expected := range []string{
		`memory: homes: 1, such as the value . at offset \+16 from the identity of a callee, for \d+ of 24 global members with a regional peer`,
		`disk: homes: 1, such as the value . at offset \+16 from the identity of a callee`,
		`memory: homes: \d+, such as the identity of a member of another home`,
		`memory: homes: 1, such as the value . at offset \+8 from the address of a phone, for \d+ of \d+ regional phones`,
	} {
		require.Regexp(t, expected, fmt.Sprint(result.Findings))
	}
}
