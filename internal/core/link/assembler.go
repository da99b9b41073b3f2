package link

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// maxFragmentCount is the number of fragments of the longest control frame.
	maxFragmentCount = node.MaxPayload/maxFragmentSize + 1
	// maxUnpairedParts covers the loss of a quarter of the largest window.
	maxUnpairedParts = maxWindow / MaxPacketSize / 4
)

// assembler joins the fragments that arrive on one link.
type assembler struct {
	// early holds the control fragments after expectedSequence in order, and partial the start of a frame.
	early, partial   queue
	expectedSequence uint32
	// unpaired holds, oldest first, the parts of signaling frames whose other part has not arrived.
	unpaired queue
}

// addFragment takes b, and moves the frames that it completes to input. The first transmission of b was in
// packet original. It returns false if the neighbor has exceeded a bound.
func (a *assembler) addFragment(buffers *pool, input *inbox, b *buffer, original packetNumber) bool {
	switch {
	case b.class == wire.ClassControl:
		return a.addControlFragment(buffers, input, b)
	case b.isFirst && b.isLast:
		input.pushFrame(buffers, &queue{b, b, 1})
		return true
	case b.isFirst:
		b.original = original
	default:
		b.original = original - 1
	}
	return a.addPart(buffers, input, b)
}

// addPart takes one part of a signaling frame. In both parts, original is the number of the first one's packet.
func (a *assembler) addPart(buffers *pool, input *inbox, b *buffer) bool {
	var previous *buffer
	other := a.unpaired.head
	for other != nil && (other.original != b.original || other.isFirst == b.isFirst) {
		previous, other = other, other.next
	}
	if other == nil {
		a.unpaired.push(b)
		if a.unpaired.length > maxUnpairedParts {
			buffers.drop(a.unpaired.pop(), "link_incomplete")
		}
		return true
	}
	first, second, now := a.unpaired.removeAfter(previous), b, b.queueTime
	if b.isFirst {
		first, second = second, first
	}
	isValid := len(first.payload)+len(second.payload) <= cap(first.payload)
	if isValid {
		first.payload = append(first.payload, second.payload...)
	}
	first.isLast, first.queueTime, first.deadline = true, now, min(first.deadline, second.deadline)
	buffers.release(second)
	if isValid {
		input.pushFrame(buffers, &queue{first, first, 1})
	} else {
		buffers.release(first)
	}
	return isValid
}

// dropOldParts drops the parts that have waited for a refresh interval. The sender has given up the other part.
func (a *assembler) dropOldParts(buffers *pool, now clock.Time) {
	for a.unpaired.head != nil && now.Sub(a.unpaired.head.queueTime) >= timing.LinkRefreshInterval {
		buffers.drop(a.unpaired.pop(), "link_incomplete")
	}
}

func (a *assembler) hasControlFragment(sequence uint32) bool {
	if int32(sequence-a.expectedSequence) < 0 {
		return true
	}
	b := a.early.head
	for b != nil && int32(b.sequence-sequence) < 0 {
		b = b.next
	}
	return b != nil && b.sequence == sequence
}

func (a *assembler) addControlFragment(buffers *pool, input *inbox, b *buffer) bool {
	getOffset := func(b *buffer) uint32 { return b.sequence - a.expectedSequence }
	previous, now := a.early.tail, b.queueTime
	if previous != nil && getOffset(previous) > getOffset(b) {
		previous = nil
		for next := a.early.head; getOffset(next) < getOffset(b); next = next.next {
			previous = next
		}
	}
	a.early.insertAfter(previous, b)
	for ; a.early.head != nil && getOffset(a.early.head) == 0; a.expectedSequence++ {
		b = a.early.pop()
		if b.isFirst {
			buffers.releaseAll(&a.partial) // The rest of that frame expired before it was sent.
		}
		a.partial.push(b)
		if a.partial.length > maxFragmentCount || !a.partial.head.isFirst {
			return false
		}
		if b.isLast {
			a.partial.head.queueTime = now
			input.pushFrame(buffers, &a.partial)
		}
	}
	return a.early.length <= classLimits[wire.ClassControl].inboundLength
}

func (a *assembler) releaseFragments(buffers *pool) {
	buffers.releaseAll(&a.early)
	buffers.releaseAll(&a.partial)
	buffers.releaseAll(&a.unpaired)
}
