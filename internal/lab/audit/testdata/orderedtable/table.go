package portal

import (
	"iter"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

const chunkSize = 256

// table is that of b33afc4, with today's methods. It reuses indexes last in, first out, and a delivery ID shows
// its index unless a wake has derived it.
type table struct {
	chunks            []*[chunkSize]attachment
	indexes           map[access.AttachmentID]uint32
	freeIndexes       []uint32
	unregisteredCount int
	neighborRequests  neighborRequests
	evictionIndex     uint32
	random            *crypt.Random
}

func newTable(random *crypt.Random) table {
	return table{indexes: map[access.AttachmentID]uint32{}, random: random}
}

func (t *table) getCount() int { return len(t.indexes) }

func (t *table) getCapacity() uint32 { return uint32(len(t.chunks) * chunkSize) }

func (t *table) getEntry(index uint32) *attachment {
	return &t.chunks[index/chunkSize][index%chunkSize]
}

func (t *table) findByID(id access.AttachmentID) *attachment {
	if index, found := t.indexes[id]; found {
		return t.getEntry(index)
	}
	return nil
}

func (t *table) findByDelivery(delivery uint64) *attachment {
	if index := uint32(delivery % maxAttachments); delivery != 0 && index < t.getCapacity() && t.getEntry(index).delivery == delivery {
		return t.getEntry(index)
	}
	for entry := range t.visitBatch(0, 1) {
		if entry.delivery == delivery {
			return entry
		}
	}
	return nil
}

func (t *table) getFreeIndex() uint32 {
	if len(t.freeIndexes) == 0 {
		start := t.getCapacity()
		t.chunks = append(t.chunks, new([chunkSize]attachment))
		for _, offset := range t.random.Perm(chunkSize) {
			t.freeIndexes = append(t.freeIndexes, start+uint32(offset))
		}
	}
	return t.freeIndexes[len(t.freeIndexes)-1]
}

func (t *table) drawDelivery() uint64 {
	return (t.random.Uint64()|1<<63)&^(maxAttachments-1) | uint64(t.getFreeIndex())
}

func (t *table) insertEntry(entry *attachment) {
	index := t.getFreeIndex()
	t.freeIndexes = t.freeIndexes[:len(t.freeIndexes)-1]
	*t.getEntry(index) = *entry
	t.indexes[entry.session.ID] = index
	t.unregisteredCount++
}

func (t *table) removeEntry(entry *attachment) {
	if !entry.isRegistered {
		t.unregisteredCount--
	}
	t.freeIndexes = append(t.freeIndexes, t.indexes[entry.session.ID])
	delete(t.indexes, entry.session.ID)
	*entry = attachment{}
}

func (t *table) drawUnregistered() *attachment {
	for {
		t.evictionIndex = (t.evictionIndex + 1) % t.getCapacity()
		if entry := t.getEntry(t.evictionIndex); entry.delivery != 0 && !entry.isRegistered {
			return entry
		}
	}
}

func (t *table) visitBatch(batchIndex, batchCount uint64) iter.Seq[*attachment] {
	return func(yield func(*attachment) bool) {
		for index := uint32(batchIndex); index < t.getCapacity(); index += uint32(batchCount) {
			if entry := t.getEntry(index); entry.delivery != 0 && !yield(entry) {
				return
			}
		}
	}
}
