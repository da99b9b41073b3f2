package router

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountsOfRedirectsAndTombstonesAreBlurred(t *testing.T) {
	for _, event := range []string{"redirect_granted", "tombstones_received", "any_new_event"} {
		const eventCount = 20
		set, readValues := newBlurredSet(t)
		for range eventCount {
			set.GetEventCounter(event).Inc()
		}
		require.NotEqualValues(t, eventCount, readValues()[`mist_events_total{event="`+event+`"}`], "the count of %s is exact", event)
	}
}

func TestCountOfRejectedPeersIsExact(t *testing.T) {
	set, readValues := newBlurredSet(t)
	set.GetEventCounter("link_peer_rejected").Inc()
	require.InDelta(t, 1, readValues()[`mist_events_total{event="link_peer_rejected"}`], 0)
}
