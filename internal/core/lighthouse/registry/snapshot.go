package registry

import (
	"cmp"
	"encoding/binary"
	"math"
	"runtime"
	"slices"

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
// Each row and inbox is at least as new as at the snapshot's base and is committed, so the follower merges
// chunks in any order, and an interrupted transfer does no harm. Raft sees only that position, once every chunk is durable.
// A transfer continues that of an earlier leader from the follower's snapshotProgress.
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
	// base is the position of the snapshot. It is that of Raft's request, or an earlier one if the transfer continues another.
	base logPosition
	// rowChunks holds the rows in the order of their first eight bytes, which is the same at every leader.
	rowChunks []rowChunk
	// inboxes follow the rows.
	inboxes inboxRanges

	// sentIndex is the last entry that a kindSnapshotProgress has carried. The next one is due at progressTime if the follower
	// has reported that entry, and otherwise at progressRetryTime.
	sentIndex                       uint64
	progressTime, progressRetryTime clock.Time
}

type rowChunk struct {
	firstPrefix uint64
	indexes     []rowIndex
}

// startTransfer continues the follower's snapshot if the log has all entries after those of the follower.
func (s *snapshotSender) startTransfer(now clock.Time, snapshot *raftpb.Message) {
	peer := s.group.getRaftPeer(snapshot.GetTo())
	start := snapshotProgress{Base: logPosition(s.store.getAppliedPosition())}
	if held := peer.snapshotProgress; held != nil && held.Base.Index != 0 && held.Base.Index <= start.Base.Index && s.store.getPosition(held.Last.Index) == held.Last {
		start = *held
	}
	t := &snapshotTransfer{snapshot: snapshot, base: start.Base, rowChunks: s.store.table.listRowChunks(start.Cursor.RowPrefix), progressTime: now.Add(progressInterval)}
	t.transfer, t.inboxes.firstChunk = newTransfer(s.group.environment.Random, len(t.rowChunks), timing.TransferRetryInterval), len(t.rowChunks)
	if keys := (inbox.Range{First: start.Cursor.InboxKey, End: inbox.Key{Slot: topology.SlotCount}}); !keys.IsEmpty() {
		t.inboxes.addRange(&t.transfer, keys)
	}
	s.transfers[peer.memberIndex] = t
}

// listRowChunks divides the rows from firstPrefix on into chunks of at most chunkSize bytes, push tokens included, which bounds
// the time for which one chunk occupies a link.
func (t *table) listRowChunks(firstPrefix uint64) (chunks []rowChunk) {
	defer runtime.KeepAlive(t)
	type rowKey struct {
		prefix uint64
		index  rowIndex
	}
	keys := make([]rowKey, 0, t.getRowCount())
	for index := range rowIndex(t.getRowCount()) {
		if prefix := binary.BigEndian.Uint64(t.getRow(index)[:]); prefix >= firstPrefix {
			keys = append(keys, rowKey{prefix, index})
		}
	}
	slices.SortFunc(keys, func(a, b rowKey) int { return cmp.Compare(a.prefix, b.prefix) })
	size := chunkSize
	for _, key := range keys {
		index, encodedSize := key.index, rowSize
		if t.pushTokens.get(index) != nil {
			encodedSize += push.SealedTokenSize
		}
		if size += encodedSize; size > chunkSize {
			chunks, size = append(chunks, rowChunk{firstPrefix: key.prefix}), encodedSize
		}
		last := &chunks[len(chunks)-1]
		last.indexes = append(last.indexes, index)
	}
	return chunks
}

// getCursor returns the start of the rows and inboxes that have no receipt.
func (t *snapshotTransfer) getCursor() snapshotCursor {
	cursor := snapshotCursor{RowPrefix: math.MaxUint64, InboxKey: inbox.Key{Slot: topology.SlotCount}}
	if t.firstMissing < len(t.rowChunks) {
		cursor.RowPrefix = t.rowChunks[t.firstMissing].firstPrefix
	}
	for index := max(t.firstMissing, t.inboxes.firstChunk); index < len(t.isReceived); index++ {
		if keys := (inbox.Range{First: t.inboxes.ranges[index-t.inboxes.firstChunk].First, End: cursor.InboxKey}); !t.isReceived[index] && !keys.IsEmpty() {
			cursor.InboxKey = keys.First
		}
	}
	return cursor
}

func (s *snapshotSender) forgetBoot(peer *peer) { s.transfers[peer.memberIndex] = nil }

// getLastHeld returns the last entry that peer has for its snapshot.
func (t *snapshotTransfer) getLastHeld(peer *peer) logPosition {
	if held := peer.snapshotProgress; held != nil && held.Base == t.base {
		return held.Last
	}
	return t.base
}

// getOldestNeededIndex is consensus.getOldestNeededIndex for the transfers.
func (s *snapshotSender) getOldestNeededIndex() uint64 {
	index := s.store.state.AppliedIndex
	for _, peer := range s.group.peers {
		if t := s.transfers[peer.memberIndex]; t != nil && peer.link.isHealthy {
			index = min(index, t.getLastHeld(peer).Index)
		}
	}
	return index
}

func (s *snapshotSender) advance(now clock.Time) {
	for _, peer := range s.group.peers {
		switch t := s.transfers[peer.memberIndex]; {
		case t == nil:
		case t.isComplete() && t.getLastHeld(peer).Index >= t.snapshot.GetSnapshot().GetMetadata().GetIndex():
			t.snapshot.Snapshot = buildSnapshot(t.base)
			s.consensus.deliverMessages(now, t.snapshot)
			s.consensus.raft.ReportSnapshot(peer.getRaftID(), raft.SnapshotFinish)
			s.transfers[peer.memberIndex] = nil
		case !peer.link.isHealthy:
		case s.store.getPosition(t.getLastHeld(peer).Index) != t.getLastHeld(peer):
			// The log no longer follows the follower's entries, so Raft must request another snapshot.
			s.consensus.raft.ReportSnapshot(peer.getRaftID(), raft.SnapshotFailure)
			s.transfers[peer.memberIndex] = nil
		default:
			s.sendProgress(now, peer, t)
			if !t.isComplete() {
				s.scheduler.requestAdvance(now, t.sendDueChunks(now, func(header chunkHeader) int { return s.sendChunk(now, peer, t, header) }))
			}
		}
	}
}

// sendProgress tells the follower its cursor, with the applied entries that it lacks. A backlog of those is sent as fast as the follower reports them.
// Only one message with entries is in flight, because repetitions that queue behind a chunk would fill a narrow link.
func (s *snapshotSender) sendProgress(now clock.Time, peer *peer, t *snapshotTransfer) {
	if peer.snapshotProgress == nil {
		return
	}
	last := t.getLastHeld(peer)
	if now >= t.getProgressTime(last) {
		message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(t.snapshot.GetTerm()), LogTerm: &last.Term, Index: &last.Index}
		t.progressTime, t.sentIndex = now.Add(progressInterval), 0
		if applied := s.store.state.AppliedIndex; last.Index < applied {
			message.Entries, _ = s.store.log.Entries(last.Index+1, applied+1, maxProgressSize) // The caller has checked that the log has them.
			t.sentIndex, t.progressRetryTime = last.Index+uint64(len(message.Entries)), now.Add(timing.FrameLifetime)
			if t.sentIndex < applied {
				t.progressTime = now
			}
		}
		s.group.flushOutbox(now, peer) // The entries may fill a frame.
		s.group.send(now, peer, kindSnapshotProgress, func(buffer []byte) []byte {
			return appendRaftMessage(appendFixed(buffer, &progressHeader{t.base, t.getCursor()}), message)
		})
	}
	s.scheduler.requestAdvance(now, t.getProgressTime(last))
}

// getProgressTime returns when the next kindSnapshotProgress is due for a follower that holds the entries up to last.
func (t *snapshotTransfer) getProgressTime(last logPosition) clock.Time {
	if last.Index < t.sentIndex {
		return t.progressRetryTime
	}
	return t.progressTime
}

// sendChunk returns the size of the chunk.
func (s *snapshotSender) sendChunk(now clock.Time, peer *peer, t *snapshotTransfer, header chunkHeader) int {
	index := int(header.ChunkIndex)
	if index < t.inboxes.firstChunk {
		return s.group.send(now, peer, kindChunk, func(buffer []byte) []byte {
			return s.store.table.appendRows(appendFixed(buffer, &header), t.rowChunks[index].indexes)
		})
	}
	return s.group.send(now, peer, kindInboxChunk, func(buffer []byte) []byte {
		return t.inboxes.appendChunk(&t.transfer, index, func(keys inbox.Range) ([]byte, inbox.Key) {
			return s.store.inboxes.AppendCopy(appendFixed(buffer, &header), s.store.getAppliedPosition(), keys, chunkSize)
		})
	})
}

func (t *table) appendRows(buffer []byte, indexes []rowIndex) []byte {
	defer runtime.KeepAlive(t)
	for _, index := range indexes {
		buffer = t.appendStoredRow(buffer, index)
	}
	return buffer
}

func (s *snapshotSender) handleReceipt(now clock.Time, peer *peer, body []byte) error {
	header, err := parseExact[chunkHeader](body)
	if t := s.transfers[peer.memberIndex]; err == nil && t != nil {
		t.handleReceipt(now, header)
	}
	return err
}
