package link

import (
	"github.com/vanterra/mist/internal/protocol/wire"
)

// inbox holds the complete frames of all links until the core handles them.
type inbox struct{ classQueues }

// pushFrame takes the fragments of one frame.
func (i *inbox) pushFrame(buffers *pool, fragments *queue) {
	class := fragments.head.class
	if i.classQueues[class].length+fragments.length <= classLimits[class].inboundLength {
		i.classQueues[class].takeAll(fragments)
	}
	for fragments.head != nil {
		buffers.drop(fragments.pop(), classLimits[class].fullReason)
	}
}

// popFrame removes the oldest frame of class, which must exist. It returns the frame's first buffer and its whole
// payload. The caller must erase both.
func (i *inbox) popFrame(buffers *pool, class wire.Class) (first *buffer, payload []byte) {
	q := &i.classQueues[class]
	first = q.pop()
	if first.isLast {
		return first, first.getPayload()
	}
	size, count := len(first.payload), 0
	for b, isLast := q.head, false; !isLast; b = b.next {
		size, count, isLast = size+len(b.payload), count+1, b.isLast
	}
	payload = append(make([]byte, 0, size), first.getPayload()...)
	for range count {
		payload = append(payload, q.head.getPayload()...)
		buffers.release(q.pop())
	}
	return first, payload
}
