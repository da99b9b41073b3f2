package explorer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestOnlyACompletePartitionOfALighthouseGroupIsAnOutage(t *testing.T) {
	for openSpineCount, expected := range []time.Duration{timing.HangupTimeout, 0} {
		network := simnet.New(simnet.Config{Shape: NewScenario(1).Shape})
		alice := network.AddPhone("alice")
		alice.Login()
		require.True(t, network.RunUntil(alice.IsRegistered, time.Minute))
		members := simnet.ToNodes(network.GetGroup(topology.Lighthouse, alice.Identity.Group)...)
		openSpines := simnet.ToNodes(network.GetLevel(topology.Spine)[:openSpineCount]...)
		network.Block(members, network.GetOtherNodes(append(openSpines, members...)...))
		require.Equal(t, expected, (&run{network: network}).getOutageLimit(alice), "%d reachable spines", openSpineCount)
	}
}
