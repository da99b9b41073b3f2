package registry

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// snapshotSender copies the leader's live table and inboxes to the followers whose next entry has been compacted.
//
// Each row and inbox is at least as new as at the snapshot's index and is committed, so the follower merges
// chunks in any order, and an interrupted transfer does no harm. Raft sees only the snapshot's
// position, once every chunk is durable.
type snapshotSender struct {
	group     *group
	store     *store
	scheduler *scheduler
	consensus *consensus
	// transfers is indexed by memberIndex.
	transfers [memberCount]*snapshotTransfer
}

type snapshotTransfer struct {
	transfer
	snapshot *raftpb.Message
	// boundaries holds the first row of each chunk, and then the end of the last.
	boundaries []rowIndex
	// inboxes follow the rows.
	inboxes inboxRanges
}

func (s *snapshotSender) startTransfer(snapshot *raftpb.Message) {
	boundaries := s.store.table.listChunkBoundaries()
	rowChunkCount := len(boundaries) - 1
	t := &snapshotTransfer{
		newTransfer(s.group.environment.Random, rowChunkCount, timing.TransferRetryInterval), snapshot, boundaries, inboxRanges{firstChunk: rowChunkCount},
	}
	t.inboxes.addRange(&t.transfer, inbox.GetSlotRange(0, topology.SlotCount))
	s.transfers[s.group.getRaftPeer(snapshot.GetTo()).memberIndex] = t
}

// listChunkBoundaries divides the table into chunks of at most chunkSize bytes, push tokens included, which bounds
// the time for which one chunk occupies a link.
func (t *table) listChunkBoundaries() []rowIndex {
	var boundaries []rowIndex
	size := chunkSize
	for index := range rowIndex(t.getRowCount()) {
		encodedSize := rowSize
		if t.pushTokens.get(index) != nil {
			encodedSize += push.SealedTokenSize
		}
		size += encodedSize
		if size > chunkSize {
			boundaries, size = append(boundaries, index), encodedSize
		}
	}
	return append(boundaries, rowIndex(t.getRowCount()))
}

func (s *snapshotSender) forgetBoot(peer *peer) { s.transfers[peer.memberIndex] = nil }

func (s *snapshotSender) advance(now clock.Time) {
	for _, peer := range s.group.peers {
		switch t := s.transfers[peer.memberIndex]; {
		case t == nil:
		case t.isComplete():
			s.consensus.deliverMessages(now, t.snapshot)
			s.consensus.raft.ReportSnapshot(peer.getRaftID(), raft.SnapshotFinish)
			s.transfers[peer.memberIndex] = nil
		case peer.link.isHealthy:
			s.scheduler.requestAdvance(now, t.sendDueChunks(now, func(header chunkHeader) int { return s.sendChunk(now, peer, t, header) }))
		}
	}
}

// sendChunk returns the size of the chunk.
func (s *snapshotSender) sendChunk(now clock.Time, peer *peer, t *snapshotTransfer, header chunkHeader) int {
	index := int(header.ChunkIndex)
	if index < t.inboxes.firstChunk {
		return s.group.send(now, peer, kindChunk, func(buffer []byte) []byte {
			return s.store.table.appendRowRange(appendFixed(buffer, &header), t.boundaries[index], t.boundaries[index+1])
		})
	}
	return s.group.send(now, peer, kindInboxChunk, func(buffer []byte) []byte {
		return t.inboxes.appendChunk(&t.transfer, index, func(keys inbox.Range) ([]byte, inbox.Key) {
			return s.store.inboxes.AppendCopy(appendFixed(buffer, &header), s.store.getAppliedPosition(), keys, chunkSize)
		})
	})
}

func (s *snapshotSender) handleReceipt(now clock.Time, peer *peer, body []byte) error {
	header, err := parseExact[chunkHeader](body)
	if t := s.transfers[peer.memberIndex]; err == nil && t != nil {
		t.handleReceipt(now, header)
	}
	return err
}
