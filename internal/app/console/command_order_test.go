package console_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestLoginDirectlyAfterALogoutTakesEffectWhileUnreachable(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the logout has overtaken the later login", func(t *testing.T) {
		t.Helper()
		const roundCount = 5000 // Each round races once, and the first wrong order ends the test.
		network := clustertest.Start(t, cluster.Options{})
		alice := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Alice"))
		network.Kill(network.ListRouters(topology.Portal)...)
		alice.run("roam", nil)
		alice.WaitForLine(`"reason":"unreachable"`)
		for round := range roundCount {
			alice.WriteLine(fmt.Sprintf("{\"command\":\"logout\",\"id\":%d}\n{\"command\":\"login\",\"id\":%[1]d}", round))
			// No portal runs, so only the command that the other one has interrupted gets a reply.
			reply := alice.WaitForLine(fmt.Sprintf(`"id":%d[,}]`, round))[0]
			require.NotContains(t, reply, `"command":"login"`, "the logout has overtaken the later login in round %d", round)
		}
	})
}
