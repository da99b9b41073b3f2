package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The stalled disks keep a relay and a portal from storing the update.
func TestRelayThatMissedAKeyRotationIsAvoidedBesideTwoFaultyNeighbors(t *testing.T) {
	t.Parallel()
	shape := simnet.DefaultShape
	shape.LighthouseGroups, shape.SpineGroups, shape.Regions, shape.PortalsPerRegion = 1, 1, 1, 2
	network := simnet.Start(t, simnet.Config{Shape: shape, DistributesUpdates: true})
	staleRelay, stalePortal := network.GetLevel(topology.Relay)[0], network.GetLevel(topology.Portal)[0]
	network.GetLevel(topology.Spine)[0].Crash()
	network.ReplaceGroupKey(topology.Relay, 1)
	staleRelay.StallDisk(4 * time.Minute)
	stalePortal.StallDisk(4 * time.Minute)
	network.GetLeader(1).Submit()
	network.Run(3 * time.Minute)
	require.GreaterOrEqual(t, network.GetLevel(topology.Relay)[1].GetStage(), topology.StageActive)
	require.False(t, staleRelay.IsReady(), "the relay with stale keys stays ready")
}
