package link

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxReceivedRanges covers the gaps of several round trips at a loss rate that leaves a link usable.
	maxReceivedRanges = 128
	// ackRepeatCount is the number of acknowledgments that report a range after its last change.
	ackRepeatCount = 3
	// maxUnackedBytes is the input that is acknowledged at once, so that the delay of acknowledgments
	// never exhausts the initial window.
	maxUnackedBytes = initialWindow / 4
)

// acknowledger decides when the packets that arrive on one link are acknowledged.
type acknowledger struct {
	received receivedSet
	// newestArrival is when the packet with the highest number reached the socket.
	newestArrival clock.Time
	// unackedBytes counts the input that is owed an acknowledgment, which is due at ackTime.
	unackedBytes int
	ackTime      clock.Time
}

// scheduleAck records that packet number, of byteCount bytes, needs an acknowledgment.
func (a *acknowledger) scheduleAck(number packetNumber, arrival clock.Time, byteCount int, isProbe bool) {
	if a.unackedBytes == 0 {
		a.ackTime = roundUp(arrival.Add(timing.LinkAckDelay), timing.LinkTick)
	}
	a.unackedBytes += byteCount
	// The sender must learn of a gap at once.
	isAfterGap := number == a.received.ranges[0].first && number != getFirstNumber(number.getEpoch())
	if isProbe || isAfterGap || a.unackedBytes >= maxUnackedBytes {
		a.ackTime = 0
	}
}

// getAckTime returns when an acknowledgment is due, or clock.Never.
func (a *acknowledger) getAckTime() clock.Time {
	if a.unackedBytes == 0 {
		return clock.Never
	}
	return a.ackTime
}

// fillAck adds an acknowledgment to h if one is owed.
func (a *acknowledger) fillAck(now clock.Time, h *header) {
	if a.unackedBytes > 0 {
		h.flags |= flagAck
		h.ack = a.received.buildAck(now.Sub(a.newestArrival))
		a.unackedBytes, a.ackTime = 0, 0
	}
}

// packetRange is the packet numbers from first to last, inclusive.
type packetRange struct{ first, last packetNumber }

func (r packetRange) contains(number packetNumber) bool { return number-r.first <= r.last-r.first }

type receivedRange struct {
	packetRange
	pendingAckCount uint8
}

// receivedSet holds the numbers of the packets that have arrived. It rejects duplicates and supplies
// acknowledgments.
type receivedSet struct {
	// floor is the lowest number that can be added. Whether a lower one has arrived is forgotten.
	floor packetNumber
	// ranges is in descending order.
	ranges     [maxReceivedRanges]receivedRange
	rangeCount int
}

func (s *receivedSet) isNewest(number packetNumber) bool { return number == s.ranges[0].last }

// add reports whether number is new.
func (s *receivedSet) add(number packetNumber) bool {
	if s.rangeCount == len(s.ranges) {
		s.forgetBefore(s.ranges[s.rangeCount-1].last + 1)
	}
	if s.floor.isAfter(number) {
		return false
	}
	ranges, index := s.ranges[:s.rangeCount], 0
	for index < len(ranges) && ranges[index].first.isAfter(number) {
		index++
	}
	switch {
	case index < len(ranges) && ranges[index].contains(number):
		return false
	case index < len(ranges) && ranges[index].last+1 == number:
		ranges[index].last, ranges[index].pendingAckCount = number, ackRepeatCount
	default:
		ranges = slices.Insert(ranges, index, receivedRange{packetRange{number, number}, ackRepeatCount})
	}
	if index > 0 && ranges[index-1].first == number+1 {
		ranges[index].last = ranges[index-1].last
		ranges = slices.Delete(ranges, index-1, index)
	}
	s.rangeCount = len(ranges)
	return true
}

func (s *receivedSet) forgetBefore(floor packetNumber) {
	if !floor.isAfter(s.floor) {
		return
	}
	s.floor = floor
	s.rangeCount = len(slices.DeleteFunc(s.ranges[:s.rangeCount], func(r receivedRange) bool { return floor.isAfter(r.last) }))
}

// getAckSize returns the bytes that the next buildAck takes in a header.
func (s *receivedSet) getAckSize() int {
	rangeCount := 0
	for index := 0; index < s.rangeCount && rangeCount < maxAckRanges; index++ {
		if index == 0 || s.ranges[index].pendingAckCount > 0 {
			rangeCount++
		}
	}
	return 2 + 6*rangeCount
}

// buildAck returns the highest range, and those that have recently changed. A change that no acknowledgment has reported precedes the
// repetitions, the lowest first. Under reordering the high ranges change all the time, and would leave no room for a late packet.
func (s *receivedSet) buildAck(hold time.Duration) acknowledgment {
	indexes := append(make([]int, 0, maxAckRanges), 0)
	for index := s.rangeCount - 1; index > 0 && len(indexes) < maxAckRanges; index-- {
		if s.ranges[index].pendingAckCount == ackRepeatCount {
			indexes = append(indexes, index)
		}
	}
	for index := 1; index < s.rangeCount && len(indexes) < maxAckRanges; index++ {
		if count := s.ranges[index].pendingAckCount; count > 0 && count < ackRepeatCount {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	ack := acknowledgment{hold: hold, rangeCount: min(len(indexes), s.rangeCount)}
	for position, index := range indexes {
		r := &s.ranges[index]
		ack.ranges[position], r.pendingAckCount = r.packetRange, max(r.pendingAckCount, 1)-1
	}
	return ack
}
