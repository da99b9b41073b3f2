package checker

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

// faults holds the fault events of the history.
type faults struct {
	// activeCount is the number of faults that have not been recovered from.
	activeCount int
	// times holds the time of each start and each recovery, in order. Either may replace a leader.
	times []time.Duration
	// cuts is in order of their start.
	cuts []cut
}

// cut is a fault with history.ActionCut. Its endTime is replay.Never until the repair.
type cut struct {
	routers            []string
	startTime, endTime time.Duration
}

func (f *faults) observeFault(event *history.Event, note history.Note) {
	f.times = append(f.times, event.Time)
	switch note.Name {
	case history.ActionRecover:
		f.activeCount--
		if index := slices.IndexFunc(f.cuts, func(c cut) bool { return c.endTime == replay.Never && slices.Equal(c.routers, note.Routers) }); index >= 0 {
			f.cuts[index].endTime = event.Time
		}
		return
	case history.ActionCut:
		f.cuts = append(f.cuts, cut{note.Routers, event.Time, replay.Never})
	}
	f.activeCount++
}

// skipCuts returns the first time from start on that timeout follows without a cut. A cut that has not ended lasts until lastTime.
func (f *faults) skipCuts(start, timeout, lastTime time.Duration) time.Duration {
	for _, c := range f.cuts {
		if c.endTime == replay.Never {
			c.endTime = lastTime
		}
		if c.startTime <= start+timeout {
			start = max(start, c.endTime)
		}
	}
	return start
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
