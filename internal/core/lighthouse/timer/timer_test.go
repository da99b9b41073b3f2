package timer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
)

type testElement struct {
	Timer
	// expectedTime is zero while the timer is stopped.
	expectedTime clock.Time
}

func TestQueueYieldsEachElementAtItsLatestDueTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue[*testElement]
	elements := make([]testElement, 100)
	for now := clock.Time(1); now < 5000; now++ {
		if element := &elements[random.IntN(len(elements))]; random.IntN(4) == 0 {
			element.expectedTime = 0
			queue.Stop(element)
		} else {
			element.expectedTime = now + clock.Time(random.IntN(200))
			queue.Set(element, element.expectedTime)
		}
		for element := range queue.IterateDue(now) {
			require.Equal(t, element.expectedTime, now)
			element.expectedTime = 0
		}
		for index := range elements {
			require.True(t, elements[index].expectedTime == 0 || elements[index].expectedTime >= queue.GetNextTime())
		}
		require.Greater(t, queue.GetNextTime(), now)
	}
}

func TestGrowingQueueErasesItsPreviousArray(t *testing.T) {
	var queue Queue[*testElement]
	queue.Set(new(testElement), 1)
	previous := queue.elements
	for range cap(previous) {
		queue.Set(new(testElement), 2)
	}
	require.Zero(t, previous[0])
}
