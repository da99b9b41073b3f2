package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

func TestLossOfAnUnlistedPortalIsReportedOnlyWithinItsSet(t *testing.T) {
	view := &topology.View{Self: topology.Router{ID: 100, Level: topology.Relay}}
	for index, set := range []uint32{0, 0, 7, 7, 8, 8} {
		view.Neighbors = append(view.Neighbors, topology.Router{ID: topology.RouterID(index + 1), Level: topology.Portal, UnlistedSet: set})
	}
	for _, lost := range []topology.RouterID{1, 3, 5} {
		network, reporter, start := nodetest.NewNetwork(view.Self, view.Neighbors...), new(LostPortalReporter), clock.Time(1)
		network.Peers[lost] = node.Peer{}
		reporter.Send(start, network, view)
		reporter.Send(start.Add(timing.HealthDelay), network, view)
		require.Equal(t, lost+1, network.TakeOne(t).To)
	}
}
