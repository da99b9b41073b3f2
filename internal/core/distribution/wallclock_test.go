package distribution

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestIdleNeighborLearnsOfAClockStep(t *testing.T) {
	n := newNetwork(t, 1)
	sender, receiver := n.listRouters(topology.Spine)[0], n.listRouters(topology.Lighthouse)[0]
	senderTime, recordedTimes := time.Unix(2_000_000_000, 0), map[topology.RouterID]time.Time{}
	sender.distributor.ExchangeClocks(func() time.Time { return senderTime }, func(topology.RouterID, time.Time) {})
	receiver.distributor.ExchangeClocks(time.Now, func(id topology.RouterID, neighborTime time.Time) { recordedTimes[id] = neighborTime })
	for range 2 {
		senderTime = senderTime.Add(-72 * time.Hour)
		n.runFor(timing.WallClockCheckInterval + time.Second)
		require.Equal(t, map[topology.RouterID]time.Time{sender.ID: senderTime}, recordedTimes)
	}
}
