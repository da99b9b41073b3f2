// Package replay reconstructs the state of phones and calls from a history, in one pass. The checker
// and the report share its definitions of "available" and "in a call".
//
// Memory grows with the number of incarnations and calls, not with the number of events. No table
// holds a pointer per element.
package replay

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
)

// Never is the time of something that has not happened. It is later than every event.
const Never time.Duration = math.MaxInt64

// State is the state after the events applied so far. The zero value is ready to use.
type State struct {
	// Cuts is in order of their start.
	Cuts []Cut

	travels     map[history.Identity][]travel
	bindings    table[Binding]
	phones      table[Phone]
	phoneIDs    map[PhoneID]uint32
	calls       table[Call]
	callIndexes map[uint64]uint32
}

// Apply updates the state with the next event. For an event of a call it returns the call, and
// whether the call already had that step; a repeated step changes nothing.
func (s *State) Apply(event *history.Event) (call *Call, isRepeated bool) {
	switch event.Kind {
	case history.KindPhase, history.KindFault, history.KindShard, history.KindBindingLost, history.KindViolation, history.KindPush, history.KindPushLost,
		history.KindReportAck, history.KindReportsDropped, history.KindMeasurements:
		return nil, false
	case history.KindTravel:
		s.applyTravel(event)
		return nil, false
	case history.KindSuspend, history.KindKilled, history.KindWake, history.KindWakeAbandoned:
		s.GetPhone(PhoneID{event.Identity, event.Incarnation}).applyProcessEvent(event)
		return nil, false
	case history.KindLogin, history.KindRegisterAck, history.KindPowerOff, history.KindLogout:
		s.applyRegistration(event)
		return nil, false
	default:
		return s.applyCall(event)
	}
}

// table is an append-only array whose elements never move.
type table[T any] struct {
	chunks []*[chunkSize]T
	length uint32
}

const chunkSize = 256

func (t *table[T]) get(index uint32) *T { return &t.chunks[index/chunkSize][index%chunkSize] }

func (t *table[T]) add(value T) uint32 {
	if t.length%chunkSize == 0 {
		t.chunks = append(t.chunks, new([chunkSize]T))
	}
	*t.get(t.length) = value
	t.length++
	return t.length - 1
}

// getOrAdd returns the element of elements that indexes maps key to, after adding initial if there is
// none.
func getOrAdd[K comparable, T any](indexes *map[K]uint32, elements *table[T], key K, initial *T) *T {
	index, exists := (*indexes)[key]
	if !exists {
		if *indexes == nil {
			*indexes = make(map[K]uint32)
		}
		index = elements.add(*initial)
		(*indexes)[key] = index
	}
	return elements.get(index)
}
