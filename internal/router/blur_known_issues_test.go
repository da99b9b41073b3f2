package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestCountsOfRedirectsAndTombstonesAreBlurred(t *testing.T) {
	knownissue.ExpectFailure(t, "the count of redirect_granted is exact", func(t *testing.T) {
		for _, event := range []string{"redirect_granted", "tombstones_received"} {
			const eventCount = 20
			set, readValues := newBlurredSet(t)
			for range eventCount {
				set.GetEventCounter(event).Inc()
			}
			require.NotEqualValues(t, eventCount, readValues()[`mist_events_total{event="`+event+`"}`], "the count of %s is exact", event)
		}
	})
}
