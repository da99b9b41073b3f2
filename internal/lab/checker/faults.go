package checker

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// actionReshard is the only fault without a recovery.
const actionReshard = "reshard"

var (
	// After one of immediateActions, the members that remain commit the records at once. After any other fault, the only member that
	// has a record may be unreachable until the recovery.
	immediateActions = []string{"kill", "power_cut", "wipe", "restore", actionReshard, history.ActionRecover}
	// otherRouterPrefixes start the generated names of the routers and gateways that hold no record. Any other name may be a lighthouse's.
	otherRouterPrefixes = []string{"portal-", "unlisted-", "relay-", "spine-", "push-gateway-"}
)

// faults holds the fault events of the history.
type faults struct {
	// activeCount is the number of faults that have not been recovered from.
	activeCount int
	// activeRouterCount is the number of routers in those faults. One that names none counts as two.
	activeRouterCount int
	// times holds the time of each start and each recovery, in order.
	times []time.Duration
	// groupEvents holds those that may concern a lighthouse, in order. Each may replace a leader.
	groupEvents []groupEvent
}

type groupEvent struct {
	time time.Duration
	// change is the number of lighthouses that fail, which is negative in a recovery, and activeCount the sum of the changes so far.
	change, activeCount int
	isImmediate         bool
}

// countLighthouses returns how many of routers may be lighthouses. A fault that names none counts as one.
func countLighthouses(routers []string) (count int) {
	for _, name := range routers {
		if !slices.ContainsFunc(otherRouterPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			count++
		}
	}
	if len(routers) == 0 {
		return 1
	}
	return count
}

func (f *faults) observeFault(event *history.Event, note *history.Note) {
	f.times = append(f.times, event.Time)
	sign := 1
	if note.Name == history.ActionRecover {
		sign = -1
	}
	f.activeCount += sign
	if note.Name == actionReshard {
		sign = 0
	}
	f.activeRouterCount += sign * cmp.Or(len(note.Routers), 2)
	if count := countLighthouses(note.Routers); count > 0 {
		activeCount := f.countFailedLighthouses(len(f.groupEvents)) + sign*count
		f.groupEvents = append(f.groupEvents, groupEvent{event.Time, sign * count, activeCount, slices.Contains(immediateActions, note.Name)})
	}
}

// countFailedLighthouses returns the number before the element of groupEvents at index.
func (f *faults) countFailedLighthouses(index int) int {
	if index == 0 {
		return 0
	}
	return f.groupEvents[index-1].activeCount
}

// wasActiveSince reports whether a fault was in progress at any time from since until now.
func (f *faults) wasActiveSince(since time.Duration) bool {
	return f.activeCount > 0 || f.hasEventBetween(since, replay.Never)
}

// hasEventBetween reports whether a fault started or ended from start to end.
func (f *faults) hasEventBetween(start, end time.Duration) bool {
	index, _ := slices.BinarySearch(f.times, start)
	return index < len(f.times) && f.times[index] <= end
}

// findGroupEvents returns the range of the groupEvents from start to end.
func (f *faults) findGroupEvents(start, end time.Duration) (firstIndex, endIndex int) {
	firstIndex, _ = slices.BinarySearchFunc(f.groupEvents, start, func(event groupEvent, start time.Duration) int { return cmp.Compare(event.time, start) })
	endIndex = firstIndex
	for endIndex < len(f.groupEvents) && f.groupEvents[endIndex].time <= end {
		endIndex++
	}
	return firstIndex, endIndex
}

// mayHaveChangedLeader reports whether a fault of a lighthouse may have started or ended from start to end.
func (f *faults) mayHaveChangedLeader(start, end time.Duration) bool {
	firstIndex, endIndex := f.findGroupEvents(start, end)
	return firstIndex < endIndex
}

// getCommitTime returns the time by which a group has committed the record of an attempt from attemptStart, if the faults from start to end have discarded its first
// proposal. That is math.MinInt64 without such a fault. It is replay.Never if two lighthouses have failed or the fault has outlasted
// timing.UncommittedLifetime, because members keep such a record only in memory and for that long.
func (f *faults) getCommitTime(attemptStart, start, end time.Duration) time.Duration {
	firstIndex, endIndex := f.findGroupEvents(start, end)
	if firstIndex == endIndex {
		return math.MinInt64
	}
	lastIndex := endIndex - 1
	if slices.ContainsFunc(f.groupEvents[firstIndex:endIndex], func(event groupEvent) bool { return !event.isImmediate }) {
		offset := slices.IndexFunc(f.groupEvents[lastIndex:], func(event groupEvent) bool { return event.activeCount <= 0 })
		if offset < 0 {
			return replay.Never
		}
		lastIndex += offset
	}
	commitTime, failedCount := f.groupEvents[lastIndex].time+leaderChangeTime+timing.AttemptRetention, f.countFailedLighthouses(firstIndex)
	_, endIndex = f.findGroupEvents(start, commitTime)
	for _, event := range f.groupEvents[firstIndex:endIndex] {
		failedCount += max(event.change, 0)
	}
	if failedCount > 1 || commitTime-attemptStart > timing.UncommittedLifetime {
		return replay.Never
	}
	return commitTime
}
