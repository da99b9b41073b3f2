package tombstone

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
)

// These optional fields follow the records of a lighthouse's batch, in this order.
const (
	// optionRemoval holds a record that one of the batch replaces.
	optionRemoval = codec.OptionBit | 0x3e
	// optionBatchID asks a spine to confirm the batch, with a control frame of only this field.
	optionBatchID = codec.OptionBit | 0x3f
)

const (
	// newBatchSize bounds the records and removals of a lighthouse's own batch, which leaves at a multiple of batchInterval.
	newBatchSize = 256
	// bulkBatchSize and bulkInterval are the same for the records of a move and for the removal of accumulated records, which date no takeover.
	bulkBatchSize = 128
	bulkInterval  = batchInterval / 10
	// maxTransmissionCount is the number of batchIntervals after which no spine's confirmation is awaited.
	maxTransmissionCount = 4
)

// DeliveryDelay is the time in which a spine normally confirms a lighthouse's new record. It covers the next batch, and a
// retransmission on the link.
const DeliveryDelay = batchInterval + 300*time.Millisecond

// update adds a record at the spines, and removes those that it replaces.
type update struct {
	added   record
	removed []record
	// owner is set if the acknowledgments of that identity wait for the update.
	owner ownerKey
}

// batch is the updates of one frame, which no spine has confirmed.
type batch struct {
	id                uint32
	updates           []update
	retryTime         clock.Time
	transmissionCount int
}

// outbox holds a lighthouse's updates until one spine has confirmed them, or maxTransmissionCount is reached.
type outbox struct {
	// own is sent in order. bulk is sent from its end, so that the last records of a move do not wait for another move.
	own, bulk   []update
	batches     []*batch
	lastBatchID uint32
	bulkTime    clock.Time
	// ownerCounts and recordCounts count the updates of the queues and batches.
	ownerCounts  map[ownerKey]int
	recordCounts map[record]int
}

// addOwnUpdate merges added with a queued update of the same device.
func (o *outbox) addOwnUpdate(added update) {
	index := slices.IndexFunc(o.own, func(queued update) bool { return queued.added.getIndex() == added.added.getIndex() })
	if index < 0 {
		if len(o.own) < maxRecordCount {
			o.own = append(o.own, added)
			o.countUpdate(&added, 1)
		}
		return
	}
	queued := &o.own[index]
	o.countUpdate(queued, -1)
	queued.removed = append(queued.removed, slices.DeleteFunc(added.removed, func(removed record) bool { return removed == queued.added })...)
	queued.added = added.added
	if added.owner != 0 {
		queued.owner = added.owner
	}
	o.countUpdate(queued, 1)
}

func (o *outbox) addBulkUpdate(added update) {
	if len(o.bulk) < maxImportedCount {
		o.bulk = append(o.bulk, added)
		o.countUpdate(&added, 1)
	}
}

func (o *outbox) countUpdate(counted *update, delta int) {
	addCount(&o.recordCounts, counted.added, delta)
	if counted.owner != 0 {
		addCount(&o.ownerCounts, counted.owner, delta)
	}
}

// addCount frees an empty map, whose deleted keys would show the latest takeovers.
func addCount[K comparable](counts *map[K]int, key K, delta int) {
	if *counts == nil {
		*counts = map[K]int{}
	}
	if (*counts)[key] += delta; (*counts)[key] == 0 {
		delete(*counts, key)
	}
	if len(*counts) == 0 {
		*counts = nil
	}
}

// startBatch takes updates of up to maxSize records from the start or the end of queue.
func (o *outbox) startBatch(queue *[]update, maxSize int, isFromEnd bool) {
	if len(*queue) == 0 {
		return
	}
	o.lastBatchID++
	started := &batch{id: o.lastBatchID}
	for size := 0; size < maxSize && len(*queue) > 0; {
		taken, rest := &(*queue)[0], (*queue)[1:]
		if last := len(*queue) - 1; isFromEnd {
			taken, rest = &(*queue)[last], (*queue)[:last]
		}
		started.updates, size = append(started.updates, *taken), size+1+len(taken.removed)
		*taken, *queue = update{}, rest
	}
	o.batches = append(o.batches, started)
}

// finishBatch ignores an unknown id.
func (o *outbox) finishBatch(id uint32) {
	o.batches = slices.DeleteFunc(o.batches, func(finished *batch) bool {
		if finished.id != id {
			return false
		}
		for index := range finished.updates {
			o.countUpdate(&finished.updates[index], -1)
		}
		clear(finished.updates)
		return true
	})
}

func (b *batch) encode() (payload []byte) {
	for index := range b.updates {
		payload = codec.AppendOption(payload, optionType, b.updates[index].added[:])
	}
	for index := range b.updates {
		for _, removed := range b.updates[index].removed {
			payload = codec.AppendOption(payload, optionRemoval, removed[:])
		}
	}
	return appendBatchID(payload, b.id)
}

func appendBatchID(payload []byte, id uint32) []byte {
	return codec.AppendOption(payload, optionBatchID, binary.BigEndian.AppendUint32(nil, id))
}

// sendUpdates starts the due batches and repeats the unconfirmed ones. It returns when it must run again, apart from the next
// batchInterval. The updates wait while no spine is connected.
func (s *Store) sendUpdates(now clock.Time, isOwnBatchDue bool) clock.Time {
	o := &s.outbox
	if len(o.recordCounts) == 0 || !s.hasConnectedLink() {
		return clock.Never
	}
	if isOwnBatchDue {
		o.startBatch(&o.own, newBatchSize, false)
	}
	if len(o.bulk) > 0 && now >= o.bulkTime {
		o.bulkTime = now.GetNextMultiple(bulkInterval)
		o.startBatch(&o.bulk, bulkBatchSize, true)
	}
	next := clock.Never
	for _, due := range slices.Clone(o.batches) {
		switch {
		case now < due.retryTime:
		case due.transmissionCount == maxTransmissionCount:
			s.environment.Metrics.CountDrop("tombstones_unconfirmed")
			o.finishBatch(due.id)
			continue
		default:
			due.transmissionCount, due.retryTime = due.transmissionCount+1, now.Add(batchInterval-time.Duration(now)%bulkInterval)
			payload := due.encode()
			for index := range s.links {
				s.sendPayload(&s.links[index], payload)
			}
		}
		next = min(next, due.retryTime)
	}
	if len(o.bulk) > 0 {
		next = min(next, o.bulkTime)
	}
	return next
}

func (s *Store) hasConnectedLink() bool {
	return slices.ContainsFunc(s.links, func(l link) bool { return isUsable(s.environment.Network.GetPeer(l.neighbor)) })
}

// IsDelivering reports whether a spine has yet to confirm a displacement of a device of the identity id. That wait ends after the
// backlog and maxTransmissionCount, and does not apply while no spine is connected.
func (s *Store) IsDelivering(id *[32]byte) bool {
	return len(s.outbox.ownerCounts) > 0 && s.outbox.ownerCounts[deriveOwnerKey(id)] > 0 && s.hasConnectedLink()
}
