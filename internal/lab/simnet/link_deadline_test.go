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
