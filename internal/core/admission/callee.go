package admission

import (
	"cmp"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// CalleeLimit is the number of invite frames of each priority that a lighthouse passes to one callee per
	// timing.QuotaWindow, and also the burst after an idle window. It exceeds what one caller can send
	// through the three members of its group, so one member cannot keep another unreachable.
	CalleeLimit = 240
	// calleeReserve is the further burst for attempts that have begun, so that a flood neither separates the
	// fragments of an invite nor refuses an end. It holds two of the largest invites.
	calleeReserve = 48
	// priorityReserve is the further burst that the repetitions of attempts of priority cannot use.
	priorityReserve = CalleeLimit / 2

	calleeInterval = timing.QuotaWindow / CalleeLimit
)

// CalleePacer is a leaky bucket for each callee and priority, so neither priority uses the other's budget.
// Under a flood it admits one frame per calleeInterval, so a callee that becomes free gets the next call at once. Its size is
// fixed, and it erases a bucket soon after the bucket has drained.
type CalleePacer struct {
	// sets is a set-associative table. An ordinary callee's bucket drains within milliseconds, and a new
	// callee replaces the emptiest bucket of its set.
	sets [1024][4]calleeBucket
	// sweepTime is zero while all buckets are erased.
	sweepTime clock.Time
}

type calleeBucket struct {
	key                                     uint64
	priorityDrainTime, lowPriorityDrainTime clock.Time
}

func (b *calleeBucket) getDrainTime() clock.Time {
	return max(b.priorityDrainTime, b.lowPriorityDrainTime)
}

// Admit decides on one invite frame for the callee with the uniformly distributed key. isContinuation is set for a further
// fragment of an admitted invite, and for the end of a call.
func (p *CalleePacer) Admit(now clock.Time, key uint64, isLowPriority, isContinuation bool) bool {
	bucket, burstSize := p.claimBucket(key), CalleeLimit
	if isContinuation {
		burstSize += calleeReserve
	}
	if isLowPriority {
		return p.chargeFrame(now, &bucket.lowPriorityDrainTime, burstSize)
	}
	return p.chargeFrame(now, &bucket.priorityDrainTime, burstSize+priorityReserve)
}

// AdmitRepetition decides on a frame that adds nothing to an attempt of priority. It uses no reserve.
func (p *CalleePacer) AdmitRepetition(now clock.Time, key uint64) bool {
	return p.chargeFrame(now, &p.claimBucket(key).priorityDrainTime, CalleeLimit)
}

// chargeFrame adds one frame to drainTime, unless that would exceed burstSize frames.
func (p *CalleePacer) chargeFrame(now clock.Time, drainTime *clock.Time, burstSize int) bool {
	nextDrainTime := max(*drainTime, now).Add(calleeInterval)
	if nextDrainTime.Sub(now) > time.Duration(burstSize)*calleeInterval {
		return false
	}
	*drainTime, p.sweepTime = nextDrainTime, cmp.Or(p.sweepTime, now.Add(timing.QuotaWindow))
	return true
}

func (p *CalleePacer) claimBucket(key uint64) *calleeBucket {
	set := &p.sets[key%uint64(len(p.sets))]
	emptiest := &set[0]
	for index := range set {
		if set[index].key == key {
			return &set[index]
		}
		if set[index].getDrainTime() < emptiest.getDrainTime() {
			emptiest = &set[index]
		}
	}
	*emptiest = calleeBucket{key: key}
	return emptiest
}

// Advance erases the drained buckets if that is due, and returns when to call it again.
func (p *CalleePacer) Advance(now clock.Time) clock.Time {
	if p.sweepTime != 0 && now >= p.sweepTime {
		p.sweepTime = 0
		for setIndex := range p.sets {
			for index, bucket := range p.sets[setIndex] {
				if bucket.getDrainTime() > now {
					p.sweepTime = now.Add(timing.QuotaWindow)
				} else {
					p.sets[setIndex][index] = calleeBucket{}
				}
			}
		}
	}
	return cmp.Or(p.sweepTime, clock.Never)
}
