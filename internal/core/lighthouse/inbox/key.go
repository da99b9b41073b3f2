package inbox

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Key orders the inboxes of a store by slot, and then by identity.
type Key struct {
	Slot     uint16
	Identity identity.ID
}

func getKey(id *identity.ID) Key { return Key{uint16(id.GetSlot()), *id} }

func (k *Key) compare(other *Key) int {
	return cmp.Or(cmp.Compare(k.Slot, other.Slot), bytes.Compare(k.Identity[:], other.Identity[:]))
}

func (k *Key) transcode(c *codec.Codec) {
	codec.Uint16(c, &k.Slot)
	c.Array(k.Identity[:])
	c.Require(k.compare(&Key{Slot: topology.SlotCount}) <= 0)
}

// Range is the keys from First up to, but not including, End.
type Range struct{ First, End Key }

// GetSlotRange returns the keys of the slots from firstSlot up to, but not including, endSlot.
func GetSlotRange(firstSlot, endSlot int) Range {
	return Range{Key{Slot: uint16(firstSlot)}, Key{Slot: uint16(endSlot)}}
}

// IsEmpty reports whether r has no key.
func (r *Range) IsEmpty() bool { return r.First.compare(&r.End) >= 0 }

func (r *Range) contains(key *Key) bool { return r.First.compare(key) <= 0 && key.compare(&r.End) < 0 }

// positionMap gives each key a position, which is zero at first.
type positionMap struct {
	// steps is sorted by first. The position of a step holds up to the next one.
	steps  []positionStep
	latest Position
}

type positionStep struct {
	first    Key
	position Position
}

// findNextStep returns the index of the first step after key.
func (m *positionMap) findNextStep(key *Key) int {
	index, found := slices.BinarySearchFunc(m.steps, *key, func(step positionStep, key Key) int { return step.first.compare(&key) })
	if found {
		index++
	}
	return index
}

func (m *positionMap) getPosition(key *Key) Position {
	if index := m.findNextStep(key); index > 0 {
		return m.steps[index-1].position
	}
	return Position{}
}

// splitStep returns the index of a step that starts at key, which it adds if necessary.
func (m *positionMap) splitStep(key *Key) int {
	index := m.findNextStep(key)
	if index > 0 && m.steps[index-1].first == *key {
		return index - 1
	}
	m.steps = slices.Insert(m.steps, index, positionStep{*key, m.getPosition(key)})
	return index
}

// raiseRange makes position the least of keys.
func (m *positionMap) raiseRange(keys *Range, position Position) {
	firstIndex := m.splitStep(&keys.First)
	endIndex := m.splitStep(&keys.End)
	for index := firstIndex; index < endIndex; index++ {
		m.steps[index].position = getLaterPosition(m.steps[index].position, position)
	}
	m.latest = getLaterPosition(m.latest, position)
}
