package operations

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

func TestSubmissionFailsIfTheLighthousesHaveAnotherListOfItsVersion(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	d := &deployment{t, n.Path, n.spec}
	backup := d.readFile(stateFile)
	n.revokeNewProfiles(1)
	n.distributeRevocations(1)
	d.writeFile(stateFile, backup)
	n.revokeNewProfiles(1)
	relay, lighthouse := n.ListRouters(topology.Relay)[0], n.ListRouters(topology.Lighthouse)[0]
	_, err := runMist(t, "router", "submit", "--admin", relay.AdminAddress, filepath.Join(n.Path, "revocations.update"))
	require.ErrorContains(t, err, "not every lighthouse group has committed the revocation list")

	routers := []*status.Router{{AdminAddress: relay.AdminAddress}, {AdminAddress: lighthouse.AdminAddress}}
	status.FetchNetwork(t.Context(), routers, time.Now())
	require.Contains(t, strings.Join(routers[0].Problems, "\n"), "its revocation list 1 differs from that of "+lighthouse.Name)
}
