package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
)

func TestWakeRateFollowsTheCapacity(t *testing.T) {
	const maxRate, capacity = 1000, 150
	now := clock.Time(time.Hour)
	pacer := newWakePacer(now, maxRate)
	countStarts := func(duration time.Duration, capacity float64) (count int) {
		for end := now.Add(duration); now < end; now = now.Add(time.Millisecond) {
			for ; pacer.mayStart(now); count++ {
				pacer.recordStart(now)
			}
			if pacer.getRate(now) > capacity {
				pacer.recordRefusal(now)
			}
		}
		return count
	}
	require.InDelta(t, maxRate, countStarts(time.Second, maxRate), 1)
	countStarts(10*time.Second, capacity)
	require.InDelta(t, 0.85*capacity, countStarts(time.Minute, capacity)/60, 0.05*capacity)
}
