package lighthouse

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// callerWindow exceeds the time for which an invite is in transit and held, so the invites that a
	// lighthouse holds at one time come from at most two windows of each member.
	callerWindow = timing.InviteHoldTime + 10*time.Second
	// maxPriorityAttempts in each of two windows at each of three members stay below maxHeldPerCallee.
	maxPriorityAttempts = 2
)

// recentCallers lets a caller's lighthouse mark the attempts that the callee's evicts first, without a label that
// would link them. It holds no callee and no time of a call, and is erased after each callerWindow.
type recentCallers struct {
	byKey erasable.Map[uint64, priorityAttempts]
	// erasureTime is zero while byKey is empty, and otherwise a multiple of callerWindow, so that it dates no call.
	erasureTime clock.Time
}

// priorityAttempts holds the tags of a caller's first attempts in the window.
type priorityAttempts struct {
	tags  [maxPriorityAttempts]uint32
	count uint8
}

// recordAttempt reports whether tag is beyond the first maxPriorityAttempts of the caller with key.
func (r *recentCallers) recordAttempt(now clock.Time, key uint64, tag uint32) (isLowPriority bool) {
	r.erasureTime = cmp.Or(r.erasureTime, clock.Time(now.Sub(0).Truncate(callerWindow)+callerWindow))
	attempts := r.byKey.Get(key)
	if slices.Contains(attempts.tags[:attempts.count], tag) {
		return false
	}
	if attempts.count == maxPriorityAttempts {
		return true
	}
	attempts.tags[attempts.count] = tag
	attempts.count++
	r.byKey.Set(key, attempts)
	return false
}

// erase removes all callers if that is due, and returns when it must run again.
func (r *recentCallers) erase(now clock.Time) clock.Time {
	if r.erasureTime != 0 && now >= r.erasureTime {
		r.byKey.DeleteFunc(func(uint64, priorityAttempts) bool { return true })
		*r = recentCallers{}
	}
	return cmp.Or(r.erasureTime, clock.Never)
}
