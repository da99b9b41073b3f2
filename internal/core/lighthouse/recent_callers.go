package lighthouse

import (
	"cmp"
	"slices"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxPriorityAttempts in each of two windows at each of three members stay below inbox.MaxRecordCount.
	maxPriorityAttempts = 2
	// maxPriorityFrames covers that many attempts of timing.MaxAttempt. Their retransmissions could otherwise carry a flood.
	maxPriorityFrames = 128
	frameCountStep    = 16
)

// recentCallers lets a caller's lighthouse mark the attempts that the callee's serves last, without a label that
// would link them. It holds no callee and no time of a call, and is erased after each timing.CallerWindow.
type recentCallers struct {
	byKey erasable.Map[uint64, priorityAttempts]
	// erasureTime is zero while byKey is empty, and otherwise a multiple of timing.CallerWindow, so that it dates no call.
	erasureTime clock.Time
}

// priorityAttempts holds the tags of a caller's first attempts in the window.
type priorityAttempts struct {
	tags  [maxPriorityAttempts]uint32
	count uint8
	// frameCount rises by frameCountStep, for one in that many frames at random. An exact count would show the caller's round trip.
	frameCount uint8
}

// recordFrame reports whether the frame with tag is beyond the share of priority of the caller with key.
func (r *recentCallers) recordFrame(now clock.Time, key uint64, tag uint32, isCounted bool) (isLowPriority bool) {
	r.erasureTime = cmp.Or(r.erasureTime, clock.Time(now.Sub(0).Truncate(timing.CallerWindow)+timing.CallerWindow))
	attempts := r.byKey.Get(key)
	isKnown := slices.Contains(attempts.tags[:attempts.count], tag)
	if attempts.frameCount >= maxPriorityFrames || !isKnown && attempts.count == maxPriorityAttempts {
		return true
	}
	if !isKnown {
		attempts.tags[attempts.count] = tag
		attempts.count++
	}
	if isCounted {
		attempts.frameCount += frameCountStep
	}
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
