// Package erasable has a hash table that leaves nothing of a deleted entry in memory.
//
// A Go map clears the key of a deleted entry only if that key holds a pointer. A dump would therefore list the
// identities that a long-lived map has held, until other keys take their slots.
package erasable

import "hash/maphash"

// minSlotCount is a power of two, like every size of a Map's table.
const minSlotCount = 8

// Map is a hash table with linear probing, at most half full. Its zero value is empty.
type Map[Key comparable, Value any] struct {
	slots []slot[Key, Value]
	count int
	seed  maphash.Seed
}

// slot is zero while it is free.
type slot[Key comparable, Value any] struct {
	value  Value
	key    Key
	isUsed bool
}

// Len returns the number of entries.
func (m *Map[Key, Value]) Len() int { return m.count }

// Lookup returns the value of key, and whether key is present.
func (m *Map[Key, Value]) Lookup(key Key) (value Value, found bool) {
	if m.count == 0 {
		return value, false
	}
	entry := &m.slots[m.findIndex(key)]
	return entry.value, entry.isUsed
}

// Get returns the value of key, or the zero value if key is absent.
func (m *Map[Key, Value]) Get(key Key) Value {
	value, _ := m.Lookup(key)
	return value
}

// Set adds key, or replaces its value.
func (m *Map[Key, Value]) Set(key Key, value Value) {
	if 2*m.count >= len(m.slots) {
		m.growTable()
	}
	entry := &m.slots[m.findIndex(key)]
	if !entry.isUsed {
		m.count++
	}
	entry.key, entry.value, entry.isUsed = key, value, true
}

// Delete erases key and its value, if key is present.
func (m *Map[Key, Value]) Delete(key Key) {
	if m.count == 0 {
		return
	}
	if index := m.findIndex(key); m.slots[index].isUsed {
		m.deleteSlot(index)
	}
}

// Clear erases all entries, and releases the table.
func (m *Map[Key, Value]) Clear() {
	clear(m.slots)
	*m = Map[Key, Value]{}
}

// IterateValues yields the values in no particular order. The loop must not change the map.
func (m *Map[Key, Value]) IterateValues(yield func(Value) bool) {
	for index := range m.slots {
		if entry := &m.slots[index]; entry.isUsed && !yield(entry.value) {
			return
		}
	}
}

// DeleteFunc erases the entries for which shouldDelete returns true. It may pass a remaining entry twice.
func (m *Map[Key, Value]) DeleteFunc(shouldDelete func(Key, Value) bool) {
	for index := 0; index < len(m.slots) && m.count > 0; {
		if entry := &m.slots[index]; entry.isUsed && shouldDelete(entry.key, entry.value) {
			m.deleteSlot(index)
		} else {
			index++
		}
	}
}

func (m *Map[Key, Value]) getHomeIndex(key Key) int {
	return int(maphash.Comparable(m.seed, key) & uint64(len(m.slots)-1))
}

// findIndex returns the slot of key, or the free one in which it belongs.
func (m *Map[Key, Value]) findIndex(key Key) int {
	index := m.getHomeIndex(key)
	for m.slots[index].isUsed && m.slots[index].key != key {
		index = (index + 1) & (len(m.slots) - 1)
	}
	return index
}

// deleteSlot moves the later entries of the run back, because a tombstone would show the hash of the deleted key.
func (m *Map[Key, Value]) deleteSlot(freeIndex int) {
	mask := len(m.slots) - 1
	for index := (freeIndex + 1) & mask; m.slots[index].isUsed; index = (index + 1) & mask {
		if displacement := (index - m.getHomeIndex(m.slots[index].key)) & mask; displacement >= (index-freeIndex)&mask {
			m.slots[freeIndex], freeIndex = m.slots[index], index
		}
	}
	clear(m.slots[freeIndex : freeIndex+1])
	m.count--
}

func (m *Map[Key, Value]) growTable() {
	previous := m.slots
	m.slots, m.seed = make([]slot[Key, Value], max(2*len(previous), minSlotCount)), maphash.MakeSeed()
	for index := range previous {
		if previous[index].isUsed {
			m.slots[m.findIndex(previous[index].key)] = previous[index]
		}
	}
	clear(previous)
}
