package link

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// classLimits holds the bounds and the share of each class.
var classLimits = [wire.ClassCount]struct {
	// inboundLength bounds the buffers in the router's one input queue, and outboundLength those in each
	// neighbor's output queue.
	inboundLength, outboundLength int
	// quota is the share of a round: frames for input, and units of quotaBytes for output. Rounds serve
	// the classes in order, so a lower class waits for the higher ones but keeps its share.
	quota int
	// maxWait is how long a frame may wait for a saturated link.
	maxWait time.Duration
	// fullReason is the drop reason for a full queue.
	fullReason string
}{
	wire.ClassControl:  {24 << 10, 8 << 10, 256, timing.MaxFrameLifetime, "link_queue_full_control"},
	wire.ClassInCall:   {8 << 10, 2 << 10, 48, timing.LinkMaxWait, "link_queue_full_in_call"},
	wire.ClassRegister: {8 << 10, 2 << 10, 8, timing.LinkMaxWait, "link_queue_full_register"},
	wire.ClassInvite:   {8 << 10, 2 << 10, 8, timing.LinkMaxInviteWait, "link_queue_full_invite"},
}

// quotaBytes is about the size of a typical frame.
const quotaBytes = 256

// selectQueue returns the class of the output queue for a frame of class with node.Route.IsAdmitted.
func selectQueue(class wire.Class, isAdmitted bool) wire.Class {
	if isAdmitted && class != wire.ClassControl {
		return wire.ClassInCall
	}
	return class
}

// hasExpired is the only test of a frame's deadline on a link.
func hasExpired(deadline, now clock.Time) bool { return deadline <= now }

// queue is a linked list of buffers. An empty one is the zero value.
type queue struct {
	head, tail *buffer
	length     int
}

func (q *queue) push(b *buffer) { q.insertAfter(q.tail, b) }

// insertAfter inserts b at the head if previous is nil.
func (q *queue) insertAfter(previous, b *buffer) {
	pointer := &q.head
	if previous != nil {
		pointer = &previous.next
	}
	b.next, *pointer = *pointer, b
	if b.next == nil {
		q.tail = b
	}
	q.length++
}

// pop removes the head of a queue that is not empty.
func (q *queue) pop() *buffer { return q.removeAfter(nil) }

// removeAfter removes the head if previous is nil.
func (q *queue) removeAfter(previous *buffer) *buffer {
	pointer := &q.head
	if previous != nil {
		pointer = &previous.next
	}
	b := *pointer
	*pointer, b.next = b.next, nil
	if q.tail == b {
		q.tail = previous
	}
	q.length--
	return b
}

// takeAll moves the buffers of source to the end of q.
func (q *queue) takeAll(source *queue) {
	for source.head != nil {
		q.push(source.pop())
	}
}

// classQueues holds one queue for each class.
type classQueues [wire.ClassCount]queue

// getOldestWait returns how long the oldest frame has waited.
func (c *classQueues) getOldestWait(now clock.Time) (wait time.Duration) {
	for class := range c {
		if head := c[class].head; head != nil {
			wait = max(wait, now.Sub(head.queueTime))
		}
	}
	return wait
}
