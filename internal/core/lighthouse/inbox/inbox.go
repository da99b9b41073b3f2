package inbox

import (
	"bytes"
	"math"
	"slices"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

const (
	// MaxRecordCount bounds the records of KindCall in an inbox that no process has claimed, and those of KindEnd that have low priority.
	MaxRecordCount = 16
	// endRecordFactor multiplies that limit for all records of KindEnd, so that a gateway's outage loses the end of none of its calls.
	endRecordFactor = 64
	// claimFactor multiplies it for the claimed records. Their calls ring, so a burst of them must not count as dropped or evict a missed call.
	claimFactor = 8
	// maxRetainedCount bounds the retained IDs of an inbox, which then accepts no new call ID.
	maxRetainedCount = 24 << 10
	// maxLowPriorityCount replaces it for a change of low priority. It exceeds the attempts that admission passes to one callee
	// while an ID is retained, unless elections delay the sweeps.
	maxLowPriorityCount = 16 << 10
	// maxBodilessCount replaces it for a change without a body, which can name any call ID.
	maxBodilessCount = 1024

	// The overheads approximate the memory of each part.
	inboxOverhead, recordOverhead, retainedIDSize = 104, 64, 32
)

// inbox is the state of one identity. A call ID is in records or in retainedIDs, never in both.
type inbox struct {
	identity identity.ID
	// records is sorted by Sequence, and retainedIDs by call ID.
	records      []Record
	retainedIDs  []retainedID
	lastSequence uint32
	// droppedCount counts the evicted records of KindCall that no AcknowledgeDrops has covered.
	droppedCount uint32
}

// retainedID is a record without a body. It keeps its state, so that an eviction neither prevents a claim nor permits a second one.
type retainedID struct {
	callID signaling.CallID
	nonce  signaling.ClaimNonce
	state  signaling.RecordState
	// sweepCount counts the sweeps since the latest change of state.
	sweepCount uint8
	isEvicted  bool
}

func (b *inbox) isEmpty() bool {
	return len(b.records) == 0 && len(b.retainedIDs) == 0 && b.droppedCount == 0
}

func (b *inbox) getSize() int {
	size := inboxOverhead + len(b.retainedIDs)*retainedIDSize
	for index := range b.records {
		size += recordOverhead + len(b.records[index].Body)
	}
	return size
}

// findRecord returns the index of the record with callID, or -1.
func (b *inbox) findRecord(callID signaling.CallID) int {
	for index := range b.records {
		if b.records[index].CallID == callID {
			return index
		}
	}
	return -1
}

func (b *inbox) findRetainedID(callID signaling.CallID) (index int, found bool) {
	return slices.BinarySearchFunc(b.retainedIDs, callID, func(retained retainedID, callID signaling.CallID) int {
		return bytes.Compare(retained.callID[:], callID[:])
	})
}

func (b *inbox) lookup(callID signaling.CallID) (Record, bool) {
	if index := b.findRecord(callID); index >= 0 {
		return b.records[index], true
	}
	if index, found := b.findRetainedID(callID); found {
		return Record{CallID: callID, State: b.retainedIDs[index].state, Nonce: b.retainedIDs[index].nonce}, true
	}
	return Record{}, false
}

// getNextState returns the state and nonce that change gives to a record.
func (c *Change) getNextState(state signaling.RecordState, nonce signaling.ClaimNonce) (signaling.RecordState, signaling.ClaimNonce) {
	isOpen := state <= signaling.RecordPending
	isOwnClaim := nonce != 0 && nonce == c.Record.Nonce
	switch {
	case c.Operation == Append && isOpen:
		return signaling.RecordPending, 0
	case c.Operation == Claim && isOpen:
		return signaling.RecordClaimed, c.Record.Nonce
	case c.Operation == Miss && (isOpen || isOwnClaim):
		return signaling.RecordMissed, 0
	case c.Operation == Acknowledge:
		return signaling.RecordAcknowledged, 0
	default:
		return state, nonce
	}
}

func (b *inbox) applyChange(change *LoggedChange) {
	switch recordIndex := b.findRecord(change.Record.CallID); {
	case change.Operation == Void:
	case change.Operation == AcknowledgeDrops:
		b.acknowledgeDrops(change)
	case recordIndex >= 0:
		record := &b.records[recordIndex]
		previousClass := record.getClass()
		record.State, record.Nonce = change.getNextState(record.State, record.Nonce)
		if record.State == signaling.RecordAcknowledged {
			b.removeRecord(recordIndex)
		} else if class := record.getClass(); class != previousClass {
			b.enforceLimit(class, int(change.RecordLimit))
		}
	default:
		b.applyWithoutRecord(change)
	}
}

// acknowledgeDrops retains the ID of change, because its repetition would erase as many later drops.
func (b *inbox) acknowledgeDrops(change *LoggedChange) {
	index, isRepeated := b.findRetainedID(change.Record.CallID)
	hasRoom := len(b.retainedIDs) < maxRetainedCount
	if isRepeated || b.findRecord(change.Record.CallID) >= 0 || change.DropCount > b.droppedCount || !hasRoom && change.DropCount < b.droppedCount {
		return
	}
	b.droppedCount -= change.DropCount
	if hasRoom {
		b.retainedIDs = slices.Insert(b.retainedIDs, index, retainedID{callID: change.Record.CallID, state: signaling.RecordAcknowledged})
	}
}

// getRetainedLimit returns the number of retained IDs from which c cannot add a call ID.
func (c *Change) getRetainedLimit() int {
	switch {
	case len(c.Record.Body) == 0:
		return maxBodilessCount
	case c.Record.IsLowPriority:
		return maxLowPriorityCount
	default:
		return maxRetainedCount
	}
}

// applyWithoutRecord applies a change whose call ID is retained or new.
func (b *inbox) applyWithoutRecord(change *LoggedChange) {
	hasBody := len(change.Record.Body) > 0
	index, found := b.findRetainedID(change.Record.CallID)
	if !found {
		if len(b.retainedIDs) >= change.getRetainedLimit() {
			return
		}
		b.retainedIDs = slices.Insert(b.retainedIDs, index, retainedID{callID: change.Record.CallID})
	}
	retained := &b.retainedIDs[index]
	state, nonce := change.getNextState(retained.state, retained.nonce)
	if state != retained.state {
		retained.state, retained.nonce, retained.sweepCount = state, nonce, 0
	}
	if hasBody && !retained.isEvicted && state != signaling.RecordAcknowledged {
		b.retainedIDs = slices.Delete(b.retainedIDs, index, index+1)
		b.lastSequence++
		record := change.Record
		record.Sequence, record.State, record.Nonce, record.Body = b.lastSequence, state, nonce, bytes.Clone(record.Body)
		b.records = append(b.records, record)
		b.enforceLimit(record.getClass(), int(change.RecordLimit))
	}
}

// recordClass is a set of records that have a limit of their own.
type recordClass uint8

const (
	classUnclaimed recordClass = iota
	classClaimed
	classEnd
)

func (r *Record) getClass() recordClass {
	switch {
	case r.Kind == KindEnd:
		return classEnd
	case r.Nonce != 0:
		return classClaimed
	default:
		return classUnclaimed
	}
}

// enforceLimit evicts one record if those of class exceed their limits: the oldest of low priority, or else the oldest after the first
// half of recordLimit. Callers are anonymous, so several can take any share of an inbox. To displace another's record, they must
// call both before and after it.
func (b *inbox) enforceLimit(class recordClass, recordLimit int) {
	if class == classClaimed {
		recordLimit *= claimFactor
	}
	count, lowPriorityCount, victimIndex := 0, 0, -1
	for index := range b.records {
		record := &b.records[index]
		if record.getClass() != class {
			continue
		}
		if lowPriorityCount == 0 && (record.IsLowPriority || count == recordLimit/2) {
			victimIndex = index
		}
		count++
		if record.IsLowPriority {
			lowPriorityCount++
		}
	}
	totalLimit := recordLimit
	if class == classEnd {
		totalLimit *= endRecordFactor
	}
	if count > totalLimit || lowPriorityCount > recordLimit {
		b.removeRecord(victimIndex)
	}
}

// removeRecord replaces a record by its call ID. That is an eviction unless the record is acknowledged.
func (b *inbox) removeRecord(recordIndex int) {
	record := &b.records[recordIndex]
	isEvicted := record.State != signaling.RecordAcknowledged
	if isEvicted && record.Kind == KindCall && b.droppedCount < math.MaxUint32 {
		b.droppedCount++
	}
	index, _ := b.findRetainedID(record.CallID)
	b.retainedIDs = slices.Insert(b.retainedIDs, index, retainedID{callID: record.CallID, nonce: record.Nonce, state: record.State, isEvicted: isEvicted})
	clear(record.Body)
	b.records = slices.Delete(b.records, recordIndex, recordIndex+1)
}

// transcode leaves the bodies of a parsed inbox in the source.
func (b *inbox) transcode(c *codec.Codec) {
	c.Array(b.identity[:])
	codec.Uint32(c, &b.lastSequence)
	codec.Uint32(c, &b.droppedCount)
	const maxCount = (1 + claimFactor + endRecordFactor) * MaxRecordCount
	transcodeList(c, &b.records, maxCount, func(index int) {
		record := &b.records[index]
		codec.Uint32(c, &record.Sequence)
		codec.Uint8(c, &record.State)
		record.Transcode(c)
		c.Require(record.State >= signaling.RecordPending && record.State < signaling.RecordAcknowledged && len(record.Body) > 0)
	})
	transcodeList(c, &b.retainedIDs, maxRetainedCount+maxCount, func(index int) {
		retained := &b.retainedIDs[index]
		c.Array(retained.callID[:])
		codec.Uint64(c, &retained.nonce)
		codec.Uint8(c, &retained.state)
		codec.Uint8(c, &retained.sweepCount)
		c.Bool(&retained.isEvicted)
		c.Require(retained.state >= signaling.RecordPending && retained.state <= signaling.RecordAcknowledged)
		c.Require(index == 0 || bytes.Compare(b.retainedIDs[index-1].callID[:], retained.callID[:]) < 0)
	})
}

// transcodeList transcodes a count of at most maxCount, and that many elements.
func transcodeList[T any](c *codec.Codec, list *[]T, maxCount int, transcodeElement func(index int)) {
	count := uint16(len(*list))
	codec.Uint16(c, &count)
	c.Require(int(count) <= maxCount)
	if len(*list) != int(count) {
		*list = make([]T, min(int(count), maxCount))
	}
	for index := range *list {
		transcodeElement(index)
	}
}
