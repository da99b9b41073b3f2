package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestUnknownDestinationIsReachedOnlyThroughASiblingWithEveryUpdate(t *testing.T) {
	spine, sibling := newSpineWithSibling(t)
	region, lighthouses := node.NewGroupDestination(topology.Relay, testGroup+1), node.NewGroupDestination(topology.Lighthouse, testGroup)
	for _, destination := range []node.Destination{region, lighthouses} {
		sibling.receivedCosts = codec.Append(sibling.receivedCosts, (&costEntry{destination, time.Second, time.Second}).transcode)
	}
	for _, isCurrent := range []bool{true, false} {
		spine.SetRolloutState(false, func(topology.RouterID) bool { return isCurrent })
		route, isFound := spine.SelectRoute(region, node.SelectNearest)
		require.Equal(t, isCurrent, isFound)
		require.Equal(t, isCurrent, route.IsDetour && route.Neighbor == sibling.router.ID)
		for _, destination := range []node.Destination{lighthouses, node.NewGroupDestination(topology.Relay, testGroup+2)} {
			_, isFound = spine.SelectRoute(destination, node.SelectNearest)
			require.False(t, isFound)
		}
	}
}
