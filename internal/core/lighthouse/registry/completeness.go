package registry

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// firstCheckpoint follows the replay of the checkpoint with which a storage starts. The records before it are
// deleted, so the table lacks rows of its applied index unless the storage reaches that checkpoint's end.
type firstCheckpoint struct {
	kind        recordKind
	recordCount uint64
	chunkCount  uint32
	hasEnded    bool
	// Storage formats 1 to 3 have no end record, but only the last chunk of a checkpoint or snapshot is partial.
	hasPartialChunk, hasSnapshot bool
}

func (c *firstCheckpoint) noteRecord(kind recordKind) {
	c.recordCount++
	switch {
	case c.recordCount == 1:
		c.kind = kind
	case kind == recordCheckpointEnd || kind.isCheckpoint():
		c.hasEnded = true
	case kind == recordSnapshot:
		c.hasSnapshot = true
	}
}

func (c *firstCheckpoint) noteChunk(rows []byte) {
	rowCount := 0
	for range iterateRows(rows) {
		rowCount++
	}
	c.chunkCount++
	c.hasPartialChunk = c.hasPartialChunk || rowCount < chunkRowCount
}

// checkCompleteness refuses a storage that ends within its first checkpoint, and marks one that may as unverified.
func (s *store) checkCompleteness(c *firstCheckpoint) error {
	switch isCompacted := c.recordCount < s.lastIndex; {
	case c.hasEnded:
	case c.kind == recordCheckpointStart:
		return fmt.Errorf("the log ends at record %d, before the end of its checkpoint: %w", s.lastIndex, node.ErrCorruptData)
	case isCompacted && (!c.hasPartialChunk || c.hasSnapshot):
		s.isUnverified, s.unterminatedSize = true, 1+c.chunkCount
	}
	return nil
}

// verifyTable decides whether an unverified table is complete, once the reports permit joining. It is if a peer's
// checkpoint ends at the same chunk, or its verified table is no larger.
// Otherwise the replica is rebuilt from any peer that has a better copy. It stays unverified while another member is rebuilt.
func (j *rejoin) verifyTable() {
	hasEqualCopy, hasBetterCopy := false, false
	for _, peer := range j.group.peers {
		switch {
		case peer.report == nil || peer.report.IsRebuilding:
		case j.coversVerifiedTable(peer):
			hasEqualCopy = true
		case peer.status.UnterminatedSize == 0 || peer.status.UnterminatedSize > j.store.unterminatedSize:
			hasBetterCopy = true
		case peer.status.UnterminatedSize == j.store.unterminatedSize:
			hasEqualCopy = true
		}
	}
	needsCopy := hasBetterCopy && !hasEqualCopy
	if source := j.findOnlyOtherCopy(); needsCopy && source != nil {
		// With two members rebuilding, the group would wait for a forced recovery.
		switch third := j.group.getOtherPeer(source).status; {
		case source.report.LogPosition.isBefore(j.store.getLastPosition()):
			// No other disk has the end of this log, unless the third member has discarded its own. It then has rows.
			needsCopy = third.RowCount > 0 || j.hasFewerRows(source.status)
		case !j.isForced:
			return // The source can rebuild the third member first.
		}
	}
	j.store.isUnverified = false
	if needsCopy {
		j.group.environment.Logger.Warn("the stored checkpoint may be incomplete; copying the table from the group")
		j.store.discardLog()
		j.startedEmpty, j.helloTime = true, distantPast
	}
}

// findOnlyOtherCopy returns the peer that has data if the other peer is rebuilding, or nil.
func (j *rejoin) findOnlyOtherCopy() *peer {
	for _, peer := range j.group.peers {
		if third := j.group.getOtherPeer(peer).report; peer.report != nil && !peer.report.IsRebuilding && third != nil && third.IsRebuilding {
			return peer
		}
	}
	return nil
}

// coversVerifiedTable reports whether peer has a verified table, a log that reaches this replica's, and no more rows.
func (j *rejoin) coversVerifiedTable(peer *peer) bool {
	isVerified := peer.status.UnterminatedSize == 0
	return isVerified && !peer.report.LogPosition.isBefore(j.store.getLastPosition()) && !j.hasFewerRows(peer.status)
}

// hasFewerRows reports whether the table and the unapplied entries hold fewer rows than the member with status.
func (j *rejoin) hasFewerRows(status *memberStatus) bool {
	s := j.store
	unapplied := map[identity.ID]bool{}
	for _, entry := range s.getEntries(s.state.AppliedIndex, s.getLastPosition().Index) {
		for row := range iterateRows(getEntryRows(entry)) {
			if _, _, found := s.table.find(row.getID()[:]); !found {
				unapplied[*row.getID()] = true
			}
		}
	}
	return int(status.RowCount) > s.table.getRowCount()+len(unapplied)
}

// discardLog makes the store that of a rebuilding member. The rows are committed, so they stay.
func (s *store) discardLog() {
	s.clearLog()
	s.state.IsRebuilding, s.unterminatedSize = true, 0
	s.startCheckpoint()
}

func (s *store) clearLog() {
	s.log, s.state.AppliedIndex, s.appliedSize = raft.NewMemoryStorage(), 0, 0
}
