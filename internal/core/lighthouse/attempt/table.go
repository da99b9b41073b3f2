package attempt

import (
	"cmp"
	"container/list"
	"iter"
	"math"
	"slices"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

const (
	// maxSize bounds the memory of a Table. It holds 2,000 attempts a second with three full fragments each.
	// One caller's quota fills 3 MiB.
	maxSize = 96 << 20
	// maxLowPrioritySize leaves the rest to the attempts of callers who call seldom.
	maxLowPrioritySize = maxSize / 2
	// attemptOverhead covers the memory of an Attempt and its table slots, without its fragments.
	attemptOverhead = 1280
	// maxListedAttempts bounds IterateRecent for each priority, and so the frames that one registration causes. The others
	// reach the callee with their next transmission.
	maxListedAttempts = 16
)

// calleeLists holds one callee's attempts of normal and of low priority, the latest transmission first.
type calleeLists [2]list.List

func (c *calleeLists) getList(isLowPriority bool) *list.List {
	if isLowPriority {
		return &c[1]
	}
	return &c[0]
}

// Table holds each attempt for timing.AttemptRetention after its latest transmission. Its zero value is empty.
type Table[State any] struct {
	byKey    erasable.Map[Key, *Attempt[State]]
	byCallee erasable.Map[[handle.PrefixSize]byte, *calleeLists]
	// byBox lets the fragments and refreshes of an attempt share one public-key operation.
	byBox erasable.Map[signaling.Box, *Attempt[State]]
	// byCallID serves the short refreshes. It holds the earliest attempt with each ID, so that a later one cannot displace it.
	byCallID erasable.Map[signaling.CallID, *Attempt[State]]
	timers   timer.Queue[*Attempt[State]]
	size     int
}

// Get returns the attempt with key, or nil.
func (t *Table[State]) Get(key Key) *Attempt[State] { return t.byKey.Get(key) }

// FindCallee returns the contents of box, if an attempt has it.
func (t *Table[State]) FindCallee(box *signaling.Box) (signaling.Locator, bool) {
	attempt := t.byBox.Get(*box)
	if attempt == nil {
		return signaling.Locator{}, false
	}
	return signaling.Locator{Prefix: attempt.Callee, Slot: attempt.slot}, true
}

// FindParties returns the callee of the attempt with id, and its handle for the caller. It finds no provisional attempt.
func (t *Table[State]) FindParties(id signaling.CallID) (callee signaling.Locator, from handle.Peer, found bool) {
	attempt := t.byCallID.Get(id)
	if !attempt.IsConfirmed() {
		return callee, from, false
	}
	return signaling.Locator{Prefix: attempt.Callee, Slot: attempt.slot}, attempt.From, true
}

// HasRoom reports whether the table takes a further attempt. Those that it has may grow to MaxFragments.
func (t *Table[State]) HasRoom(isLowPriority bool) bool {
	return t.size < maxLowPrioritySize || !isLowPriority && t.size < maxSize
}

// Add records transmission in the attempt with key, which it creates if that is absent. isNews is false if the attempt has
// neither gained a fragment or a CANCEL, nor a later time of its expiry or erasure.
func (t *Table[State]) Add(now clock.Time, key Key, transmission *Transmission) (attempt *Attempt[State], isNews bool) {
	forward := transmission.Forward
	attempt = t.byKey.Get(key)
	if attempt == nil {
		attempt = t.insert(key, transmission)
	}
	t.byCallee.Get(key.Callee).getList(attempt.IsLowPriority).MoveToFront(attempt.element)
	if transmission.IsBoxOpened && attempt.box != forward.Callee {
		t.unindexBox(attempt)
		attempt.box = forward.Callee
		t.byBox.Set(attempt.box, attempt)
	}
	switch {
	case attempt.LacksFragment(forward.Body):
		// A later copy would differ only in its serial number, which shows the caller's round trip.
		index, _ := signaling.GetFragmentPosition(forward.Body)
		attempt.fragments[index] = slices.Clone(forward.Body)
		t.size += len(forward.Body)
		isNews = true
	case forward.Kind == signaling.KindInvite && signaling.IsCancelBody(forward.Body):
		isNews, attempt.IsCancelled = !attempt.IsCancelled, true
		t.eraseFragments(attempt.fragments[1:])
	case forward.Kind == signaling.KindInvite:
		if isQuery, _ := signaling.IsQueryBody(forward.Body); isQuery {
			t.setQuery(attempt, slices.Clone(forward.Body))
		}
	}
	previousExpiryTime, previousErasureTime := attempt.ExpiryTime, attempt.erasureTime
	attempt.recordTimes(now, transmission)
	t.Schedule(attempt, attempt.ownerTime)
	return attempt, isNews || attempt.ExpiryTime > previousExpiryTime || attempt.IsProvisional && attempt.erasureTime > previousErasureTime
}

func (t *Table[State]) insert(key Key, transmission *Transmission) *Attempt[State] {
	attempt := &Attempt[State]{
		Key: key, slot: transmission.Callee.Slot, IsLowPriority: transmission.Forward.IsLowPriority, StartTime: math.MinInt64, ownerTime: clock.Never,
	}
	lists := t.byCallee.Get(key.Callee)
	if lists == nil {
		lists = new(calleeLists)
		t.byCallee.Set(key.Callee, lists)
	}
	attempt.element = lists.getList(attempt.IsLowPriority).PushFront(attempt)
	t.byKey.Set(key, attempt)
	if t.byCallID.Get(key.CallID) == nil {
		t.byCallID.Set(key.CallID, attempt)
	}
	t.size += attemptOverhead
	return attempt
}

// IterateRecent yields the attempts for callee that have transmitted last, those of low priority after the others. Within a
// priority the earliest StartTime comes first, so a woken phone rings for the caller that has waited longest.
func (t *Table[State]) IterateRecent(callee [handle.PrefixSize]byte) iter.Seq[*Attempt[State]] {
	return func(yield func(*Attempt[State]) bool) {
		lists := t.byCallee.Get(callee)
		if lists == nil {
			return
		}
		for index := range lists {
			recent := make([]*Attempt[State], 0, maxListedAttempts)
			for element := lists[index].Front(); element != nil && len(recent) < maxListedAttempts; element = element.Next() {
				recent = append(recent, element.Value.(*Attempt[State]))
			}
			slices.SortStableFunc(recent, func(first, second *Attempt[State]) int { return cmp.Compare(first.StartTime, second.StartTime) })
			for _, attempt := range recent {
				if !yield(attempt) {
					return
				}
			}
		}
	}
}

// HasCallee reports whether the table has an attempt for callee.
func (t *Table[State]) HasCallee(callee [handle.PrefixSize]byte) bool {
	return t.byCallee.Get(callee) != nil
}

// Schedule makes Advance pass attempt to its handler at dueTime, which may be clock.Never.
func (t *Table[State]) Schedule(attempt *Attempt[State], dueTime clock.Time) {
	attempt.ownerTime = dueTime
	t.timers.Set(attempt, min(dueTime, attempt.erasureTime))
}

// GetNextTime returns when Advance must run.
func (t *Table[State]) GetNextTime() clock.Time { return t.timers.GetNextTime() }

// Advance calls handleTimer for the scheduled attempts, and erases the expired ones after a call of handleErasure.
func (t *Table[State]) Advance(now clock.Time, handleTimer, handleErasure func(clock.Time, *Attempt[State])) {
	for attempt := range t.timers.IterateDue(now) {
		if now >= attempt.erasureTime {
			handleErasure(now, attempt)
			t.remove(attempt)
			continue
		}
		t.Schedule(attempt, clock.Never)
		handleTimer(now, attempt)
	}
}

// ListAttempts returns all attempts, in no order.
func (t *Table[State]) ListAttempts() []*Attempt[State] { return t.timers.ListElements() }

func (t *Table[State]) remove(attempt *Attempt[State]) {
	lists := t.byCallee.Get(attempt.Callee)
	lists.getList(attempt.IsLowPriority).Remove(attempt.element)
	if lists[0].Len()+lists[1].Len() == 0 {
		t.byCallee.Delete(attempt.Callee)
	}
	t.unindexBox(attempt)
	t.byKey.Delete(attempt.Key)
	if t.byCallID.Get(attempt.CallID) == attempt {
		t.byCallID.Delete(attempt.CallID)
	}
	t.eraseFragments(attempt.fragments[:])
	t.setQuery(attempt, nil)
	t.size -= attemptOverhead
	*attempt = Attempt[State]{}
}

func (t *Table[State]) setQuery(attempt *Attempt[State], query []byte) {
	t.size += len(query) - len(attempt.query)
	clear(attempt.query)
	attempt.query = query
}

// unindexBox leaves the box to a later attempt that has reused it.
func (t *Table[State]) unindexBox(attempt *Attempt[State]) {
	if t.byBox.Get(attempt.box) == attempt {
		t.byBox.Delete(attempt.box)
	}
}

func (t *Table[State]) eraseFragments(fragments [][]byte) {
	for _, fragment := range fragments {
		t.size -= len(fragment)
		clear(fragment)
	}
	clear(fragments)
}
