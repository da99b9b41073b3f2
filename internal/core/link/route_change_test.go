package link

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// pathConditions apply to both directions of a link. A zero bytesPerSecond means unlimited capacity.
type pathConditions struct {
	delay, jitter, duration time.Duration
	loss                    float64
	bytesPerSecond          int
}

// measureAfterChanges returns the frames that a link delivers in the 10 s after changes, under the last conditions.
func measureAfterChanges(t *testing.T, seed uint64, frameRate float64, changes ...pathConditions) int {
	n := newTestNetwork(t, changes[0].delay)
	n.random = rand.New(rand.NewPCG(seed, 0))
	rates := [wire.ClassCount]float64{wire.ClassInvite: frameRate}
	for _, change := range changes {
		for _, pipe := range []*testPipe{n.relay.outputs[1], n.relay.inputs[1]} {
			pipe.delay, pipe.jitter, pipe.loss, pipe.bottleneck = change.delay, change.jitter, change.loss, nil
			if change.bytesPerSecond > 0 {
				pipe.bottleneck = &testBottleneck{bytesPerSecond: change.bytesPerSecond, maxDelay: 200 * time.Millisecond}
			}
		}
		n.runLoad(change.duration, rates)
	}
	return len(n.runLoad(10*time.Second, rates)[wire.ClassInvite])
}

func TestRateDoesNotDependOnEarlierConditions(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	const ms, recoveryTime = time.Millisecond, 40 * time.Second
	initial := pathConditions{delay: 80 * ms, loss: 0.003, duration: 5 * time.Second}
	sequences := [][]pathConditions{
		{initial, {delay: 112 * ms, jitter: 10 * ms, loss: 0.4, duration: 5 * time.Second}, {delay: 112 * ms, jitter: 10 * ms, loss: 0.02, duration: recoveryTime}},
		{initial, {delay: 100 * ms, loss: 0.15, duration: recoveryTime}},
	}
	// In this one a slow link took jitter for a queue.
	lastSequence := []pathConditions{
		initial, {delay: 64 * ms, loss: 0.14, bytesPerSecond: 30_000, duration: 9 * time.Second}, {delay: 68 * ms, jitter: 10 * ms, duration: recoveryTime},
	}
	random := rand.New(rand.NewPCG(3, 4))
	drawConditions := func(maxLoss float64, duration time.Duration) pathConditions {
		return pathConditions{delay: time.Duration(40+random.IntN(120)) * ms, jitter: time.Duration(random.IntN(3)) * 5 * ms, loss: maxLoss * random.Float64(), duration: duration}
	}
	for range 30 {
		sequence := []pathConditions{initial}
		for range 1 + random.IntN(3) {
			change := drawConditions(0.4, time.Duration(2+random.IntN(8))*time.Second)
			change.bytesPerSecond = random.IntN(2) * (20_000 + random.IntN(100_000))
			sequence = append(sequence, change)
		}
		sequences = append(sequences, append(sequence, drawConditions(0.2, recoveryTime)))
	}
	for index, sequence := range append(sequences, lastSequence) {
		for _, frameRate := range []float64{200, 800} {
			t.Run(fmt.Sprintf("sequence %d at %v frames per second", index, frameRate), func(t *testing.T) {
				t.Parallel()
				freshCount := measureAfterChanges(t, uint64(index), frameRate, sequence[len(sequence)-1])
				require.InEpsilon(t, 10*frameRate, freshCount, 0.1, "%+v", sequence)
				require.Greater(t, measureAfterChanges(t, uint64(index), frameRate, sequence...), freshCount*9/10, "%+v", sequence)
			})
		}
	}
}
