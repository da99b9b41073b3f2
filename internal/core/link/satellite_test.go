package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The links use a quarter of their fair share, or less. The downloads' slow start overflows the buffer for several round trips.
func TestSatelliteUplinkCarriesALoadBelowItsShareBesideDownloads(t *testing.T) {
	for _, flowCount := range []int{0, 1, 4, 16} {
		t.Run(fmt.Sprint(flowCount, " downloads"), func(t *testing.T) {

			t.Parallel()
			const linkCount, load, delayFactor, bufferDelay = 12, 3 * megabit / 2, 4, 400 * time.Millisecond
			u := newTestUplink(t, linkCount, 10*megabit)
			u.upward.maxDelay, u.frameSizes = bufferDelay, []int{150, 250, 300, 700}
			u.offerLoad(10*time.Second, load, false)
			u.updatePipes(func(pipe *testPipe) { pipe.delay *= delayFactor })
			for phase := range 6 {
				if phase == 1 {
					for range flowCount {
						u.flows = append(u.flows, &renoFlow{bottleneck: u.upward, roundTrip: 2 * delayFactor * siteDelays[0], window: 10})
					}
				}
				result := u.offerLoad(20*time.Second, load, true)
				assert.Greater(t, result.getDeliveredShare(), 0.995, "phase %d", phase)
			}
		})
	}
}
