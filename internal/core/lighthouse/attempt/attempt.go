// Package attempt is each member's volatile table of the attempts whose callers have recently transmitted. It knows no
// binding and no record: an unknown callee has entries like any other, and only a caller's transmissions keep one.
package attempt

import (
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// MaxFragments is the number that a caller sends before any response. It covers a description of 6 KiB.
const MaxFragments = 8

// Key names an attempt. Callee is the prefix of a signaling.Locator.
type Key struct {
	Callee [handle.PrefixSize]byte
	CallID signaling.CallID
}

// Transmission is one fragment, refresh or CANCEL of an attempt.
type Transmission struct {
	Callee  signaling.Locator
	Forward *signaling.Forward
	// From is the callee's handle for the caller.
	From handle.Peer
	// Deadline and ConfirmationTime are those of the frame.
	Deadline, ConfirmationTime clock.Time
	// IsBoxOpened is false if another group has opened Forward.Callee.
	IsBoxOpened bool
}

// Attempt is what a member knows of one attempt. Its times are multiples of timing.RetainedTimeStep.
type Attempt[State any] struct {
	timer.Timer
	Key
	// From is that of the latest transmission.
	From handle.Peer
	// StartTime is at most FrameLifetime minus CoreLifetime after the attempt's first transmission.
	StartTime clock.Time
	// ExpiryTime is the latest deadline of a message that permits a ring. Only a link that had started by ConfirmationTime may carry it.
	ExpiryTime, ConfirmationTime clock.Time
	// ArrivalTime is that of the latest transmission that is not provisional.
	ArrivalTime clock.Time
	// IsLowPriority is that of the first transmission.
	IsLowPriority, IsCancelled bool
	// IsProvisional is set while every transmission has been provisional. The attempt is not live then.
	IsProvisional bool
	// State belongs to the table's owner.
	State State

	fragments [MaxFragments][]byte
	// query is the body of the latest transmission that is a query.
	query []byte
	slot  uint16
	box   signaling.Box
	// erasureTime follows from the latest transmission, and ownerTime is that of Table.Schedule, or clock.Never.
	erasureTime, ownerTime clock.Time
	// element is in the callee's list for IsLowPriority.
	element *list.Element
}

// GetFirstFragment returns the fragment that names the caller, or nil. Without it a phone can neither ring nor report the call.
func (a *Attempt[State]) GetFirstFragment() []byte { return a.fragments[0] }

// GetFragments returns the fragments by index. A missing one is nil.
func (a *Attempt[State]) GetFragments() [][]byte { return a.fragments[:] }

// GetQuery returns the latest query, or nil if there is none or it can no longer arrive in time.
func (a *Attempt[State]) GetQuery(now clock.Time) []byte {
	if a.ExpiryTime.Sub(now) < timing.MinGrantLifetime {
		return nil
	}
	return a.query
}

// IsComplete reports whether the attempt has every fragment that the table can hold.
func (a *Attempt[State]) IsComplete() bool {
	if a.fragments[0] == nil {
		return false
	}
	_, count := signaling.GetFragmentPosition(a.fragments[0])
	return !slices.ContainsFunc(a.fragments[:min(count, MaxFragments)], func(fragment []byte) bool { return fragment == nil })
}

// LacksFragment reports whether body is a fragment that the attempt would store.
func (a *Attempt[State]) LacksFragment(body []byte) bool {
	if len(body) == 0 || signaling.IsCancelBody(body) {
		return false
	}
	index, count := signaling.GetFragmentPosition(body)
	return index < min(count, MaxFragments) && a.fragments[index] == nil && (index == 0 || !a.IsCancelled)
}

// IsLive reports whether the caller still waits, so that a grant can arrive in time. It is false for nil.
func (a *Attempt[State]) IsLive(now clock.Time) bool {
	return a != nil && a.fragments[0] != nil && !a.IsCancelled && a.ExpiryTime.Sub(now) >= timing.MinGrantLifetime
}

// IsConfirmed reports whether the attempt has had a transmission that is not provisional. It is false for nil.
func (a *Attempt[State]) IsConfirmed() bool { return a != nil && !a.IsProvisional }

// IsScheduled reports whether the timer of Table.Schedule runs.
func (a *Attempt[State]) IsScheduled() bool { return a.ownerTime != clock.Never }

// GetAge returns an upper bound on the time since StartTime, on any clock.
func (a *Attempt[State]) GetAge(now clock.Time) time.Duration {
	return clock.Stretch(now.Sub(a.StartTime))
}

// recordTimes merges the times of transmission, which has passed its spine no earlier than CoreLifetime before its deadline.
func (a *Attempt[State]) recordTimes(now clock.Time, transmission *Transmission) {
	spineTime := transmission.Deadline.Add(-timing.CoreLifetime)
	if transmission.Forward.IsProvisional {
		a.IsProvisional, a.StartTime = true, timer.RoundDown(spineTime)
		a.erasureTime = max(a.erasureTime, timer.RoundDown(spineTime.Add(timing.ProvisionalRetention)))
		return
	}
	if a.IsProvisional {
		a.IsProvisional, a.StartTime = false, math.MinInt64 // No deadline has bounded the delay of those transmissions.
	}
	a.ArrivalTime, a.erasureTime = timer.RoundDown(now), max(a.erasureTime, timer.RoundDown(spineTime.Add(timing.AttemptRetention)))

	// The caller has sent the frame at most FrameLifetime, or else MaxFrameLifetime, before its deadline.
	const extension = timing.MaxFrameLifetime - timing.FrameLifetime
	age, expiryTime := transmission.Forward.Age, transmission.Deadline
	if transmission.Forward.IsLifetimeExtended {
		age += extension
	} else {
		expiryTime = expiryTime.Add(clock.Shrink(extension))
	}
	a.StartTime = max(a.StartTime, timer.RoundDown(spineTime.Add(-clock.Stretch(age))))
	if expiryTime = timer.RoundDown(expiryTime); expiryTime >= a.ExpiryTime {
		a.ExpiryTime, a.ConfirmationTime = expiryTime, min(transmission.ConfirmationTime, timer.RoundDown(now))
		a.From = transmission.From
	}
}
