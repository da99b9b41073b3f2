package simnet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestEqualClockStopsCancelOutDespiteDrift(t *testing.T) {
	network := Start(t, Config{})
	for _, router := range network.Routers {
		router.StopClock()
	}
	network.Run(25 * time.Second)
	for _, portal := range network.GetLevel(topology.Portal) {
		require.NotEmpty(t, portal.process.links)
		for id, end := range portal.process.links {
			require.Less(t, portal.process.getDeadlineReduction(id, end.openTime), time.Microsecond)
		}
	}
}

// A lighthouse passes on a caller's frame with that frame's deadline, however old its own lease is.
func TestStopBeforeAFrameShortensOnlyTheFramesThatALeaseCovers(t *testing.T) {
	const stopDuration = 25 * time.Second
	network := Start(t, Config{})
	for _, router := range network.Routers {
		router.StopClock()
	}
	network.Run(stopDuration)
	for _, router := range network.Routers {
		router.Resume()
	}
	for _, lighthouse := range network.GetLevel(topology.Lighthouse) {
		require.NotEmpty(t, lighthouse.process.links)
		for id, end := range lighthouse.process.links {
			reduction := lighthouse.process.getDeadlineReduction(id, end.openTime)
			require.Equal(t, network.GetRouter(id).Level == topology.Spine, reduction > stopDuration/2, "frame from %s to router %d", lighthouse, id)
		}
	}
}
