package queue

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A probe is the hotline's own attempt to an operator, which never rings. It shows whether the operator's lighthouses work, for which
// the hotline cannot take a caller's word. It also wakes a sleeping phone, which then sends any report that the hotline has missed.

// ProbeResult is how a probe has ended.
type ProbeResult uint8

// The results.
const (
	// ProbeInconclusive says nothing about the operator.
	ProbeInconclusive ProbeResult = iota
	ProbeDelivered
	// ProbeGroupDown is a failure while the hotline's own lighthouses work, and ProbeOwnGroupDown one while they do not.
	ProbeGroupDown
	ProbeOwnGroupDown
)

// probeState is the part of an operator that schedules its probes.
type probeState struct {
	// probeTime is zero unless a probe is scheduled.
	probeTime time.Time
	isProbing bool
	// failureCount is the number of consecutive probes that had to be repeated.
	failureCount int
	// isSuspected is set from a referral that has failed early to the next probe that leaves the hotline's group. isGroupDown is set by its result.
	isSuspected, isGroupDown bool
}

// suspectOperator follows a referral of r to o that has failed before its ring timeout. The fault may have ended, so r avoids o only after
// a repetition, which shows that it concerns this caller alone.
func (q *Queue) suspectOperator(now time.Time, r *request, o *operator) {
	o.isSuspected, o.probeTime = true, now
	if r.failureCounts == nil {
		r.failureCounts = map[string]int{}
	}
	if count := r.failureCounts[o.Address]; count > 0 {
		r.avoidOperator(o, now.Add(timing.OperatorRetryDelay<<min(count-1, unreachableMissCount)))
	}
	r.failureCounts[o.Address]++
}

// startProbe starts at most one per timing.OperatorProbeInterval, first those on whose result a referral waits.
func (q *Queue) startProbe(now time.Time) {
	if now.Before(q.nextProbeTime) {
		return
	}
	var next *operator
	for _, o := range q.operators {
		if o.Presence == hotline.PresenceSignedOut {
			o.probeState = probeState{isProbing: o.isProbing}
		}
		if !o.probeTime.IsZero() && !now.Before(o.probeTime) && !o.isProbing && (next == nil || o.isProbedBefore(next)) {
			next = o
		}
	}
	if next != nil {
		next.isProbing, next.probeTime, q.nextProbeTime = true, time.Time{}, now.Add(timing.OperatorProbeInterval)
		q.effects = append(q.effects, Effect{Kind: EffectProbe, Address: next.Address})
	}
}

func (o *operator) isProbedBefore(other *operator) bool {
	if o.isSuspected != other.isSuspected {
		return o.isSuspected
	}
	return o.probeTime.Before(other.probeTime)
}

// HandleProbeResult follows each EffectProbe.
func (q *Queue) HandleProbeResult(now time.Time, address string, result ProbeResult) {
	o := q.operators[address]
	if o == nil {
		return
	}
	o.isProbing, o.isSuspected = false, result == ProbeOwnGroupDown && (o.isSuspected || o.isGroupDown)
	if result != ProbeInconclusive {
		o.isGroupDown = result == ProbeGroupDown
	}
	if o.isGroupDown || o.isSuspected || result != ProbeDelivered && now.Before(o.busyTime) {
		o.probeTime = now.Add(timing.GetProbeRetryDelay(o.failureCount))
		o.failureCount++
	} else {
		o.failureCount = 0
	}
	q.dispatchRequests(now)
}

// scheduleBusyProbe makes a probe follow after delay if the operator is then still in a call.
func (o *operator) scheduleBusyProbe(now time.Time, delay time.Duration) {
	if o.isSuspected || o.isGroupDown {
		return
	}
	if o.probeTime = (time.Time{}); o.IsBusy && now.Add(delay).Before(o.busyTime) {
		o.probeTime = now.Add(delay)
	}
}
