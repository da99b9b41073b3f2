package registry

import (
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// The log in memory keeps applied entries of this share of the store's size, plus minLogSize, so that
	// a follower that was briefly away needs no snapshot.
	logRetentionDivisor = 32
	minLogSize          = 4 << 10
	// maxLogSize, plus the size of the inboxes, bounds the applied entries that are kept for a follower that is catching up.
	// A snapshot therefore ends in time whenever it is faster than the log.
	maxLogSize = 32 << 20
	// entryOverhead approximates the memory of an entry without its rows.
	entryOverhead = 128
)

// store is a replica's table, inboxes, Raft log and durable state, and their image in Storage. Memory is
// always ahead of Storage or equal to it.
type store struct {
	storage Storage
	state   durableState
	history historyID
	table   *table
	inboxes inbox.Store
	// mayLackRows is set for a table that descends from storage formats 1 to 3, until rejoin.fetchRows has completed it.
	mayLackRows bool
	// replayedChanges holds those of the loaded entries, until the replica is complete.
	replayedChanges []replayedChange

	log *raft.MemoryStorage
	// appliedSize is the size of the applied entries in log.
	appliedSize int

	// lastIndex, requiredIndex and durableIndex are the last record that was appended, that anything
	// waits for, and that is durable.
	lastIndex, requiredIndex, durableIndex uint64
	// deferredActions wait for storage, in the order of their indexes. The latest awaited record took syncLatency.
	deferredActions []deferredAction
	syncLatency     time.Duration
	// needsSync is set while Replica.advanceSync has entries to sync. A spare follower does that at spareSyncTime.
	needsSync     bool
	spareSyncTime clock.Time
	// storedSize is the size of the records since the start of the latest checkpoint.
	storedSize int
	checkpoint *checkpoint

	// hasChanged is set when a row may have been replaced, until erasureTime accounts for it.
	hasChanged bool
	// erasureTime is when the next timed checkpoint starts, and erasureIndex is the applied index at the
	// previous one.
	erasureTime  clock.Time
	erasureIndex uint64
}

// bindToGroup initializes an empty store, and refuses one that belongs to another group.
func (s *store) bindToGroup(group topology.GroupID, newHistory historyID) error {
	if s.lastIndex == 0 {
		s.state.Group, s.state.SweepCursor.IsKnown = group, true
		s.appendRecord(encodeLogRecord(recordCheckpoint, &logHeader{State: s.state}, nil))
		s.saveHistory(newHistory)
	}
	if s.state.Group != group {
		return fmt.Errorf("the registry data belongs to lighthouse group %d, but the topology has this router in group %d", s.state.Group, group)
	}
	return nil
}

func (s *store) isEmpty() bool { return s.getLastPosition().Index == 0 && s.table.getRowCount() == 0 }

func (s *store) getLastPosition() logPosition {
	index, _ := s.log.LastIndex() // MemoryStorage never fails here.
	return s.getPosition(index)
}

// getPosition returns the position of the entry at index, with term zero if the log does not have it.
func (s *store) getPosition(index uint64) logPosition {
	term, _ := s.log.Term(index)
	return logPosition{term, index}
}

func (s *store) getAppliedPosition() inbox.Position {
	return inbox.Position(s.getPosition(s.state.AppliedIndex))
}

// getSize returns the size of the table and the inboxes.
func (s *store) getSize() int { return s.table.getSize() + s.inboxes.GetTotals().Size }

// getEntries returns the entries after index first, up to and including last. The log must have them.
func (s *store) getEntries(first, last uint64) []*raftpb.Entry {
	if first >= last {
		return nil
	}
	entries, err := s.log.Entries(first+1, last+1, math.MaxUint64)
	if err != nil {
		panic(err)
	}
	return entries
}

// saveRaftState stores what a MsgStorageAppend holds. A zero term is unchanged, and snapshot may be nil.
func (s *store) saveRaftState(term uint64, snapshot *raftpb.SnapshotMetadata, entries []*raftpb.Entry) {
	kind, base := recordLog, s.getLastPosition()
	switch {
	case snapshot.GetIndex() != 0:
		kind, base = recordSnapshot, logPosition{snapshot.GetTerm(), snapshot.GetIndex()}
		s.resetLog(base)
	case len(entries) > 0:
		base = logPosition{Index: entries[0].GetIndex() - 1}
	case term <= s.state.Term:
		return // The commit index and the vote are not stored.
	}
	hasOnlyEntries := kind == recordLog && term <= s.state.Term
	s.state.Term = max(s.state.Term, term)
	_ = s.log.Append(entries) // MemoryStorage never returns an error here.
	s.appendWithoutSync(encodeLogRecord(kind, &logHeader{s.state, base}, entries))
	s.requiredIndex = s.lastIndex
	if !hasOnlyEntries {
		s.requestSync()
	}
}

func (s *store) saveState() {
	s.appendRequiredRecord(encodeLogRecord(recordLog, &logHeader{s.state, s.getLastPosition()}, nil))
}

// saveChunk stores a chunk of a snapshot that has been merged.
func (s *store) saveChunk(kind recordKind, chunk []byte) {
	s.hasChanged = true
	s.appendRequiredRecord(append(startRecord(kind), chunk...))
}

func (s *store) appendRequiredRecord(record []byte) {
	s.appendRecord(record)
	s.requiredIndex = s.lastIndex
}

func (s *store) appendRecord(record []byte) {
	s.appendWithoutSync(record)
	s.requestSync()
}

func (s *store) appendWithoutSync(record []byte) {
	s.lastIndex++
	s.storedSize += len(record)
	s.storage.Append(record)
	s.needsSync = true
}

func (s *store) requestSync() {
	s.needsSync = false
	s.storage.Sync()
}

// resetLog replaces the log by an empty one after base, whose effects the table and the inboxes must hold.
func (s *store) resetLog(base logPosition) {
	_ = s.log.ApplySnapshot(buildSnapshot(base)) // It refuses only an older snapshot, which callers exclude.
	s.state.AppliedIndex, s.state.SweepCursor, s.appliedSize = base.Index, sweepCursor{}, 0
	s.inboxes.MarkApplied(inbox.Position(base))
	s.inboxes.MarkSweepsUnknown(inbox.Position(base))
}

// markApplied applies entry to the inboxes, and accounts for it. The caller merges its rows.
func (s *store) markApplied(entry *raftpb.Entry) {
	if entry.GetIndex() > s.state.AppliedIndex {
		s.applyToInboxes(entry)
	}
	s.state.AppliedIndex = max(s.state.AppliedIndex, entry.GetIndex())
	s.appliedSize += getEntrySize(entry)
	s.hasChanged = true
}

func getEntrySize(entry *raftpb.Entry) int { return entryOverhead + len(entry.GetData()) }

// compactLog clears and frees old applied entries, and all up to erasureIndex, but none after
// neededIndex unless the log exceeds its bound. Raft must have no output, which could refer to them.
func (s *store) compactLog(neededIndex uint64) {
	retainedSize := min(minLogSize+s.getSize()/logRetentionDivisor, maxLogSize/2)
	firstIndex, _ := s.log.FirstIndex() // MemoryStorage never fails here.
	index := firstIndex - 1
	if s.appliedSize < retainedSize*5/4 && index >= s.erasureIndex {
		return
	}
	maxSize := maxLogSize + s.inboxes.GetTotals().Size
	for (s.appliedSize > retainedSize || index < s.erasureIndex) && index < s.state.AppliedIndex && (index < neededIndex || s.appliedSize > maxSize) {
		entry := s.getEntries(index, index+1)[0]
		s.appliedSize -= getEntrySize(entry)
		clear(entry.GetData())
		index++
	}
	_ = s.log.Compact(index) // It refuses an index that is already compacted.
}

func buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for memberIndex := range uint64(memberCount) {
		state.Voters = append(state.Voters, selfRaftID+memberIndex)
	}
	return state
}

// buildSnapshot returns a snapshot without data. Rows travel in chunks.
func buildSnapshot(position logPosition) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &position.Term, Index: &position.Index, ConfState: buildConfState()}}
}

// raftStorage is Raft's view of a store.
type raftStorage struct {
	*raft.MemoryStorage
	store *store
}

// InitialState claims a vote in the current term, which an earlier boot may have cast.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.store.state
	return &raftpb.HardState{Term: &state.Term, Vote: new(uint64(selfRaftID)), Commit: &state.AppliedIndex}, buildConfState(), nil
}

// Snapshot describes the live table.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return buildSnapshot(s.store.getPosition(s.store.state.AppliedIndex)), nil
}
