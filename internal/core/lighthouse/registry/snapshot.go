package registry

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// snapshotSender copies the leader's live table to the followers whose next entry has been compacted.
//
// Each row is at least as new as at the snapshot's index and is committed, so the follower merges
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
}

func (s *snapshotSender) startTransfer(snapshot *raftpb.Message) {
	boundaries := s.store.table.listChunkBoundaries()
	s.transfers[s.group.getRaftPeer(snapshot.GetTo()).memberIndex] = &snapshotTransfer{
		newTransfer(s.group.environment.Random, len(boundaries)-1, timing.TransferRetryInterval), snapshot, boundaries,
	}
}

// listChunkBoundaries divides the table into chunks of at most chunkSize bytes, push tokens included, which bounds
// the time for which one chunk occupies a link.
func (t *table) listChunkBoundaries() []rowIndex {
	var boundaries []rowIndex
	size := chunkSize
	for index := range rowIndex(t.getRowCount()) {
		encodedSize := rowSize
		if t.pushTokens[index] != nil {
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
			s.scheduler.requestAdvance(now, t.sendDueChunks(now, func(header chunkHeader) int {
				return s.group.send(now, peer, kindChunk, func(buffer []byte) []byte {
					return s.store.table.appendRowRange(appendFixed(buffer, &header), t.boundaries[header.ChunkIndex], t.boundaries[header.ChunkIndex+1])
				})
			}))
		}
	}
}

func (s *snapshotSender) handleReceipt(now clock.Time, peer *peer, body []byte) error {
	header, err := parseExact[chunkHeader](body)
	if t := s.transfers[peer.memberIndex]; err == nil && t != nil {
		t.handleReceipt(now, header)
	}
	return err
}
