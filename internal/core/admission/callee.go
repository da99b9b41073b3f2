package admission

import (
	"cmp"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// CalleeLimit is the number of invite frames that a lighthouse passes to one callee per
	// timing.QuotaWindow, and also the burst after an idle window. It exceeds what one caller can send
	// through the three members of its group, so one member cannot keep another unreachable.
	CalleeLimit = 240
	// calleeReserve is the further burst for attempts that have begun, so that a flood does not separate the
	// fragments of an invite. It holds two of the largest.
	calleeReserve = 48
	// priorityReserve is the further burst for callers who call seldom. The others cannot use it, however many they are.
	priorityReserve = CalleeLimit / 2

	calleeInterval = timing.QuotaWindow / CalleeLimit
)

// CalleePacer is a leaky bucket for each callee. Under a flood it admits one frame per calleeInterval, so
// a callee that becomes free gets the next call at once. Its size is fixed, and it erases a bucket soon
// after the bucket has drained.
type CalleePacer struct {
	// sets is a set-associative table. An ordinary callee's bucket drains within milliseconds, and a new
	// callee replaces the emptiest bucket of its set.
	sets [1024][4]calleeBucket
	// sweepTime is zero while all buckets are erased.
	sweepTime clock.Time
}

type calleeBucket struct {
	key       uint64
	drainTime clock.Time
}

// Admit decides on one invite frame for the callee with the uniformly distributed key. isFurtherFragment is set if
// another fragment of the same invite was admitted.
func (p *CalleePacer) Admit(now clock.Time, key uint64, isLowPriority, isFurtherFragment bool) bool {
	bucket, capacity := p.claimBucket(key), timing.QuotaWindow
	if !isLowPriority {
		capacity += priorityReserve * calleeInterval
	}
	if isFurtherFragment {
		capacity += calleeReserve * calleeInterval
	}
	drainTime := max(bucket.drainTime, now).Add(calleeInterval)
	if drainTime.Sub(now) > capacity {
		return false
	}
	bucket.drainTime, p.sweepTime = drainTime, cmp.Or(p.sweepTime, now.Add(timing.QuotaWindow))
	return true
}

func (p *CalleePacer) claimBucket(key uint64) *calleeBucket {
	set := &p.sets[key%uint64(len(p.sets))]
	emptiest := &set[0]
	for index := range set {
		if set[index].key == key {
			return &set[index]
		}
		if set[index].drainTime < emptiest.drainTime {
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
				if bucket.drainTime > now {
					p.sweepTime = now.Add(timing.QuotaWindow)
				} else {
					p.sets[setIndex][index] = calleeBucket{}
				}
			}
		}
	}
	return cmp.Or(p.sweepTime, clock.Never)
}
