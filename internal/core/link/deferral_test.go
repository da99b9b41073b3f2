package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestDeferrableFrameWaitsOnlyOnABusyLongLinkAndLeavesWithAnUrgentOne(t *testing.T) {
	const now = clock.Time(1000 * time.Second)
	getWait := func(roundTrip, idleTime time.Duration, routes ...node.Route) time.Duration {
		s := sender{recovery: newRecovery()}
		s.roundTrip, s.congestion.pacingTime = newRoundTripEstimator(roundTrip), now.Add(-idleTime)
		for index := range routes {
			s.enqueueFrame(new(pool), now, wire.ClassInCall, &routes[index], clock.Never, []byte("mist"), node.MaxSignalingPayload)
		}
		return max(s.flushTime.Sub(now), 0)
	}
	const longRoundTrip = 2 * timing.LinkLongRoundTrip
	deferrable := node.Route{IsDeferrable: true}
	require.Equal(t, timing.LinkDeferralPeriod, getWait(longRoundTrip, 0, deferrable))
	require.LessOrEqual(t, getWait(longRoundTrip, 0, deferrable, node.Route{}), timing.LinkFlushPeriod)
	require.LessOrEqual(t, getWait(longRoundTrip, time.Second, deferrable), timing.LinkFlushPeriod)
	require.Zero(t, getWait(time.Millisecond, 0, deferrable))
}
