// Package timer has the queue by which the lighthouse's tables find their due entries without a scan.
package timer

import (
	"container/heap"
	"iter"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// RoundDown returns the latest multiple of timing.RetainedTimeStep that is not after exactTime.
func RoundDown(exactTime clock.Time) clock.Time {
	const step = clock.Time(timing.RetainedTimeStep)
	return exactTime - (exactTime%step+step)%step
}

// RoundUp returns the earliest multiple of timing.RetainedTimeStep that is after exactTime.
func RoundUp(exactTime clock.Time) clock.Time {
	return RoundDown(exactTime).Add(timing.RetainedTimeStep)
}

// Timer is embedded in the elements of a Queue. Its zero value is stopped.
type Timer struct {
	// position is the index in the heap plus one, or zero.
	position int
}

func (t *Timer) getTimer() *Timer { return t }

// Element is a pointer to a struct that embeds a Timer.
type Element interface{ getTimer() *Timer }

// Queue orders elements by their due time. Its zero value is empty.
type Queue[E Element] struct{ elements elementHeap[E] }

// Set starts or moves the timer of element.
func (q *Queue[E]) Set(element E, dueTime clock.Time) {
	timer := element.getTimer()
	if timer.position == 0 {
		q.elements.Push(element)
	}
	q.elements[timer.position-1].dueTime = dueTime
	heap.Fix(&q.elements, timer.position-1)
}

// Stop removes element, if it is queued.
func (q *Queue[E]) Stop(element E) {
	if position := element.getTimer().position; position != 0 {
		heap.Remove(&q.elements, position-1)
	}
}

// GetNextTime returns the earliest due time, or clock.Never.
func (q *Queue[E]) GetNextTime() clock.Time {
	if len(q.elements) == 0 {
		return clock.Never
	}
	return q.elements[0].dueTime
}

// IterateDue removes and yields the elements that are due at now, the earliest first. The loop may change the queue.
func (q *Queue[E]) IterateDue(now clock.Time) iter.Seq[E] {
	return func(yield func(E) bool) {
		for len(q.elements) > 0 && q.GetNextTime() <= now {
			if !yield(heap.Pop(&q.elements).(E)) {
				return
			}
		}
	}
}

// ListElements returns a copy of the queue, in no order.
func (q *Queue[E]) ListElements() []E {
	elements := make([]E, len(q.elements))
	for index := range elements {
		elements[index] = q.elements[index].element
	}
	return elements
}

// GetLateElement returns a leaf of the heap, which must not be empty. It is typically among the last to become due.
func (q *Queue[E]) GetLateElement() E { return q.elements[len(q.elements)-1].element }

// elementHeap implements heap.Interface.
type elementHeap[E Element] []entry[E]

// entry has the due time beside its element, so that a comparison does not miss the cache.
type entry[E Element] struct {
	dueTime clock.Time
	element E
}

func (h *elementHeap[E]) Len() int { return len(*h) }

func (h *elementHeap[E]) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }

func (h *elementHeap[E]) Swap(i, j int) {
	elements := *h
	elements[i], elements[j] = elements[j], elements[i]
	elements[i].element.getTimer().position, elements[j].element.getTimer().position = i+1, j+1
}

func (h *elementHeap[E]) Push(element any) {
	if previous := *h; len(previous) == cap(previous) {
		*h = slices.Grow(previous, 1)
		clear(previous) // It would keep the times of calls until the next collection.
	}
	*h = append(*h, entry[E]{element: element.(E)})
	element.(E).getTimer().position = len(*h)
}

func (h *elementHeap[E]) Pop() any {
	elements, last := *h, len(*h)-1
	element := elements[last].element
	*element.getTimer() = Timer{}
	clear(elements[last:])
	*h = elements[:last]
	return element
}
