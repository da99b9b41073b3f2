package inbox

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// SweepStepCount is the number of sweeps that cover a store, which bounds the duration of each.
	SweepStepCount = 64
	// retainedSweepCount is the sweep that erases a retained ID. The first may follow its creation at once.
	retainedSweepCount = 3
)

// Sweep ages the retained IDs of the slots that equal Step modulo SweepStepCount, and evicts some of their records.
type Sweep struct {
	Step uint8
	// ExpiryMinute is the UnixMinute of the oldest record that stays.
	ExpiryMinute      uint32
	EvictsLowPriority bool
}

func (w *Sweep) evicts(record Record) bool {
	return record.UnixMinute < w.ExpiryMinute || record.IsLowPriority && w.EvictsLowPriority
}

// NeedsSweep reports whether sweep would change the store.
func (s *Store) NeedsSweep(sweep *Sweep) bool {
	for slot := int(sweep.Step); slot < topology.SlotCount; slot += SweepStepCount {
		for _, b := range s.getSlot(slot) {
			if len(b.retainedIDs) > 0 || slices.ContainsFunc(b.records, sweep.evicts) {
				return true
			}
		}
	}
	return false
}

// ApplySweep applies the sweep of the entry at position.
func (s *Store) ApplySweep(position Position, sweep *Sweep) {
	var digests []uint64
	for slot := int(sweep.Step); slot < topology.SlotCount; slot += SweepStepCount {
		s.updateSlot(slot, func(key *Key, b *inbox) {
			if s.lacksEntry(key, position) {
				digests = b.applySweep(sweep, digests)
			}
		})
	}
	s.erasures.addBatch(int(sweep.Step), position, digests)
}

// applySweep appends to digests those of the call IDs that it erases.
func (b *inbox) applySweep(sweep *Sweep, digests []uint64) []uint64 {
	for index := range b.retainedIDs {
		retained := &b.retainedIDs[index]
		retained.sweepCount++
		if retained.sweepCount >= retainedSweepCount {
			digests = append(digests, computeDigest(retained.callID))
		}
	}
	b.retainedIDs = slices.DeleteFunc(b.retainedIDs, func(retained retainedID) bool { return retained.sweepCount >= retainedSweepCount })
	for index, record := range slices.Backward(b.records) {
		if sweep.evicts(record) {
			b.removeRecord(index)
		}
	}
	// The capacity of an emptied list would show how many calls it has held.
	if len(b.retainedIDs) == 0 {
		b.retainedIDs = nil
	}
	if len(b.records) == 0 {
		b.records = nil
	}
	return digests
}
