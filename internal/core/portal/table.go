package portal

import (
	"iter"
	"math"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

// table holds the attachments. Its memory and its delivery IDs show neither when nor in which order they
// arrived, because a caller can cause an arrival by waking a phone. See journal/arrival-order.md.
//
// An insertion or a removal invalidates all pointers to attachments.
type table struct {
	entries canonicalMap[attachment]
	// ids is keyed by delivery ID.
	ids               canonicalMap[access.AttachmentID]
	unregisteredCount int
	neighborRequests  neighborRequests
	random            *crypt.Random
}

func newTable(random *crypt.Random) table {
	return table{entries: newCanonicalMap[attachment](random), ids: newCanonicalMap[access.AttachmentID](random), random: random}
}

func (t *table) getCount() int { return t.entries.count }

func (t *table) findByID(id access.AttachmentID) *attachment { return t.entries.findValue(uint64(id)) }

func (t *table) findByDelivery(delivery uint64) *attachment {
	if id := t.ids.findValue(delivery); id != nil {
		return t.findByID(*id)
	}
	return nil
}

// drawDelivery returns an unused delivery ID, which is not zero.
func (t *table) drawDelivery() uint64 {
	for {
		if delivery := t.random.Uint64(); delivery != 0 && t.ids.findValue(delivery) == nil {
			return delivery
		}
	}
}

// insertEntry copies entry, which is unregistered and has an unused ID.
func (t *table) insertEntry(entry *attachment) {
	*t.entries.insertKey(uint64(entry.session.ID)) = *entry
	*t.ids.insertKey(entry.delivery) = entry.session.ID
	t.unregisteredCount++
}

// removeEntry erases the attachment's address and keys.
func (t *table) removeEntry(entry *attachment) {
	if !entry.isRegistered {
		t.unregisteredCount--
	}
	t.ids.deleteKey(entry.delivery)
	t.entries.deleteKey(uint64(entry.session.ID))
}

// drawUnregistered returns a random unregistered attachment, of which there must be one. A cursor would point
// at the latest arrival.
func (t *table) drawUnregistered() *attachment {
	for first := t.random.Uint64(); ; first = 0 {
		for entry := range t.entries.visitRange(first, math.MaxUint64) {
			if !entry.isRegistered {
				return entry
			}
		}
	}
}

// visitBatch divides the attachments into batchCount batches, and yields those of one. An attachment stays in its
// batch. The caller may remove the attachment that it was given last.
func (t *table) visitBatch(index, batchCount uint64) iter.Seq[*attachment] {
	size := math.MaxUint64 / batchCount
	if index == batchCount-1 {
		return t.entries.visitRange(index*size, math.MaxUint64)
	}
	return t.entries.visitRange(index*size, (index+1)*size-1)
}
