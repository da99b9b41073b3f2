package checker

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
)

// faults holds the fault events of the history.
type faults struct {
	// activeCount is the number of faults that have not been recovered from.
	activeCount int
	// times holds the time of each start and each recovery, in order. Either may replace a leader.
	times []time.Duration
}

func (f *faults) observeFault(event *history.Event, action string) {
	f.times = append(f.times, event.Time)
	if action == history.ActionRecover {
		f.activeCount--
	} else {
		f.activeCount++
	}
}

// wasActiveSince reports whether a fault was in progress at any time from since until now.
func (f *faults) wasActiveSince(since time.Duration) bool {
	return f.activeCount > 0 || len(f.times) > 0 && f.times[len(f.times)-1] >= since
}

// hasEventBetween reports whether a fault started or ended from start to end.
func (f *faults) hasEventBetween(start, end time.Duration) bool {
	index, _ := slices.BinarySearch(f.times, start)
	return index < len(f.times) && f.times[index] <= end
}
