package blocking

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestUnlistedPortalThatRefusesWebSocketsIsNotReady(t *testing.T) {
	clustertest.SkipIfShort(t)
	setpriv := localphonetest.RequireProgram(t, "setpriv", "util-linux")
	if isInside, _ := enterNamespace(t); !isInside {
		return
	}
	n := startNetwork(t, 0)
	portal := n.preparePortal("a")
	n.submitPortals(portal)
	localphonetest.StartProcess(t, setpriv, "--bounding-set", "-net_admin,-net_raw", n.binary, "router", "--config", n.getRouterPath(portal.Name, bundle.ConfigFile))
	ctx := t.Context()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		report, err := status.Fetch(ctx, portal.AdminAddress)
		require.NoError(t, err)
		require.Equal(t, report.NeighborCount, report.HealthyNeighborCount)
		require.Equal(t, "websockets_refused", report.Cause)
		require.Zero(t, report.Metrics["mist_ready"])
	}, localphonetest.Timeout, 200*time.Millisecond)
}
