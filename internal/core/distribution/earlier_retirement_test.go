package distribution

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestLaterUpdateNeitherDelaysNorHastensTheErasureOfKeys(t *testing.T) {
	n := newNetwork(t, 1)
	spine := n.listRouters(topology.Spine)[0]
	isErasureDue := func() bool { _, isKnown := spine.distributor.GetOldestNeededGeneration(); return isKnown }
	spine.StoreDocument(n.signDocument(topology.KindTopology, 2))
	n.runUntilAll(time.Minute, func(r *router) bool { return r != spine || r.distributor.rollout.round == announcedRound })
	n.runFor(timing.KeyRetirementDelay / 2)
	spine.StoreDocument(n.signDocument(topology.KindTopology, 3))
	n.runFor(timing.KeyRetirementDelay/2 - time.Second)
	require.False(t, isErasureDue())
	n.runFor(time.Second + 2*timing.DistributionPollInterval)
	require.True(t, isErasureDue())
	require.Equal(t, topology.StageActive, spine.stage)
}
