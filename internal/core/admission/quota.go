package admission

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// SenderLimits is the number of frames of each class that one attachment, and one identity, may send
// to a router per timing.QuotaWindow. The invite limit covers three transmissions of the largest
// description. ClassControl stands for a phone's messages to its portal.
var SenderLimits = [wire.ClassCount]int{
	wire.ClassControl:  600,
	wire.ClassInCall:   300,
	wire.ClassRegister: 24,
	wire.ClassInvite:   72,
}

// QuotaRefusal is the reply to a frame with the verdict Refuse.
var QuotaRefusal = wire.Refusal{Reason: wire.ReasonOverload, RetryAfter: timing.QuotaWindow}

// minQuotaSlots is a power of two, like every size of a Quota's table.
const minQuotaSlots = 64

// Quota counts frames by key and class, and erases all counts after timing.QuotaWindow. A dump
// therefore holds no history of who was busy, and memory is bounded by the router's throughput.
type Quota struct {
	// slots is a hash table with linear probing, at most half full. A map would leave its keys in freed
	// memory as it grows.
	slots     []quotaSlot
	usedCount int
	windowEnd clock.Time
}

// quotaSlot is free if count is zero.
type quotaSlot struct {
	key   uint64
	count int
}

// countersPerKey is one counter for each traffic class, and one for CountRequest.
const countersPerKey = uint64(wire.ClassCount) + 1

// CountRequest records one request that has no traffic class, such as a handshake, and returns the number for key in
// the current window. Keys are random, or hashes that a sender cannot choose.
func (q *Quota) CountRequest(now clock.Time, key uint64) int {
	return q.incrementCounter(now, key*countersPerKey+uint64(wire.ClassCount))
}

// RefundRequest reverts one CountRequest of key. The count stays positive, which keeps its slot in use.
func (q *Quota) RefundRequest(key uint64) {
	if q.usedCount > 0 {
		if slot := q.findSlot(key*countersPerKey + uint64(wire.ClassCount)); slot.count > 1 {
			slot.count--
		}
	}
}

func (q *Quota) incrementCounter(now clock.Time, key uint64) int {
	if q.Advance(now) == clock.Never {
		q.windowEnd = now.Add(timing.QuotaWindow)
	}
	if 2*q.usedCount >= len(q.slots) {
		q.growTable()
	}
	slot := q.findSlot(key)
	if slot.count == 0 {
		slot.key = key
		q.usedCount++
	}
	slot.count++
	return slot.count
}

// Advance erases the counts of a window that has ended, and returns when to call it again.
func (q *Quota) Advance(now clock.Time) clock.Time {
	if now < q.windowEnd {
		return q.windowEnd
	}
	clear(q.slots)
	*q = Quota{}
	return clock.Never
}

// findSlot returns the slot of key, or the free one in which it belongs.
func (q *Quota) findSlot(key uint64) *quotaSlot {
	const fibonacciMultiplier = 0x9E3779B97F4A7C15
	for index := key * fibonacciMultiplier >> 32; ; index++ {
		if slot := &q.slots[index&uint64(len(q.slots)-1)]; slot.count == 0 || slot.key == key {
			return slot
		}
	}
}

func (q *Quota) growTable() {
	previous := q.slots
	q.slots = make([]quotaSlot, max(2*len(previous), minQuotaSlots))
	for _, slot := range previous {
		if slot.count > 0 {
			*q.findSlot(slot.key) = slot
		}
	}
	clear(previous)
}

// QuotaDecision is what a router does with a sender's frame.
type QuotaDecision uint8

// The verdicts.
const (
	Accept QuotaDecision = iota
	// Refuse answers a new invite or registration over the limit.
	Refuse
	// Drop applies to other classes, and to a sender that ignores refusals, since they cost CPU too.
	Drop
)

// Check counts one frame against SenderLimits.
func (q *Quota) Check(now clock.Time, key uint64, class wire.Class) QuotaDecision {
	return GetVerdict(class, q.incrementCounter(now, key*countersPerKey+uint64(class))-SenderLimits[class])
}

// GetVerdict decides on a frame of class that takes its sender excessCount frames beyond its quota.
func GetVerdict(class wire.Class, excessCount int) QuotaDecision {
	switch {
	case excessCount <= 0:
		return Accept
	case excessCount <= SenderLimits[class] && class >= wire.ClassRegister:
		return Refuse
	default:
		return Drop
	}
}
