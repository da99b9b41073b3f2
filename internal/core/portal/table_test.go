package portal

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

// A client may fill the table and free any part of it. Whatever it does, the memory equals that of a table of the
// same capacity into which only the remaining attachments were inserted, in another order.
func TestTableDependsOnlyOnItsContents(t *testing.T) {
	for seed := range byte(20) {
		random := crypt.NewSeededRandom([32]byte{seed})
		used, deliveries := newTable(random), map[access.AttachmentID]uint64{}
		for range 20 {
			for range random.IntN(500) {
				id := access.AttachmentID(random.Uint64N(4000)) // A client chooses its IDs.
				if used.findByID(id) == nil {
					deliveries[id] = used.drawDelivery()
					used.insertEntry(&attachment{session: access.Session{ID: id}, delivery: deliveries[id]})
				}
			}
			for range random.IntN(len(deliveries) + 1) {
				evicted := used.drawUnregistered()
				delete(deliveries, evicted.session.ID)
				used.removeEntry(evicted)
			}
		}
		fresh := table{random: random}
		fresh.entries.seeds, fresh.ids.seeds = used.entries.seeds, used.ids.seeds
		fresh.entries.allocateSlots(used.entries.getHomeCount())
		fresh.ids.allocateSlots(used.ids.getHomeCount())
		for _, id := range slices.Sorted(maps.Keys(deliveries)) {
			require.Equal(t, id, used.findByDelivery(deliveries[id]).session.ID)
			fresh.insertEntry(&attachment{session: access.Session{ID: id}, delivery: deliveries[id]})
		}
		require.Equal(t, fresh, used, "seed %d", seed)
	}
}

func TestBatchesYieldEachAttachmentOnceWhileTheyAreRemoved(t *testing.T) {
	const count = 5000
	attachments, visitCounts := newTable(crypt.NewSeededRandom([32]byte{})), map[access.AttachmentID]int{}
	for id := range access.AttachmentID(count) {
		attachments.insertEntry(&attachment{session: access.Session{ID: id}, delivery: attachments.drawDelivery()})
	}
	for index := range noticeBatchCount {
		for entry := range attachments.visitBatch(index, noticeBatchCount) {
			visitCounts[entry.session.ID]++
			if entry.session.ID%2 == 0 {
				attachments.removeEntry(entry)
			}
		}
	}
	require.Equal(t, slices.Repeat([]int{1}, count), slices.Collect(maps.Values(visitCounts)))
	require.Equal(t, count/2, attachments.getCount())
}

func TestTokensOfSuccessiveAttachmentsShareNoBits(t *testing.T) {
	const count = 200
	f := newFixture(t)
	var previous uint64
	var equalCounts [64]int
	for range count {
		phone := f.attach()
		f.sendRequest(phone, &access.Request{Kind: access.MessageDetach})
		for bit := range equalCounts {
			equalCounts[bit] += int(^(phone.handshakeResponse.Token.GetDelivery() ^ previous) >> bit & 1)
		}
		previous = phone.handshakeResponse.Token.GetDelivery()
	}
	for bit, equalCount := range equalCounts {
		require.InDelta(t, count/2, equalCount, count/5, "bit %d", bit)
	}
}
