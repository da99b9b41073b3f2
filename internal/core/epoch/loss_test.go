package epoch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestSpineTellsPhonesOfALossThatTheGroupAnnounces(t *testing.T) {
	const lossTime = time.Hour
	for _, age := range []time.Duration{0, 10 * time.Minute, timing.BindingRecoveryTime} {
		link := &testLink{}
		client := NewClient(link)
		client.GetLossTime = func(clock.Time) clock.Time { return clock.Time(lossTime) }
		link.exchangeEpochs(t, client, lossTime+age, 7, startTime)
		end := clock.Time(lossTime + timing.BindingRecoveryTime)
		require.Equal(t, age < timing.BindingRecoveryTime, link.keeper.IsLossRecent(max(end.Add(-time.Second), clock.Time(lossTime+age))))
		require.False(t, link.keeper.IsLossRecent(end.Add(time.Second)))
	}
}
