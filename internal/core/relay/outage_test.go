package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestOnlyAQueueWithoutABacklogEndsThePacing(t *testing.T) {
	for _, backlog := range []time.Duration{0, 2 * timing.UplinkAdmissionTarget} {
		load, spine := newUplinkLoad(t), newQueuedPeer(200*time.Millisecond)
		fixture := newRepairedPacer(time.Minute)
		load.now, load.relay.repairPacer, spine.SendDelay = fixture.now, fixture.repairPacer, backlog
		for range 2 * timing.StandingQueueTime / timing.HealthInterval {
			load.run(timing.HealthInterval, time.Second, true, spine)
			load.relay.repairPacer.recordHealth(load.now, true)
		}
		require.Equal(t, backlog > 0, load.relay.repairPacer.rate > 0, "with a backlog of %v", backlog)
	}
}
