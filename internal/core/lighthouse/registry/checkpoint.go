package registry

import (
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A checkpoint starts when the storage exceeds checkpointFactor times the size of the table and the inboxes, plus
// minCheckpointSize.
const (
	checkpointFactor  = 3
	minCheckpointSize = 16 << 10
)

// checkpointCopySize is the size of the inboxes that a checkpoint writes for each sync.
const checkpointCopySize = 256 << 10

// checkpoint is the progress of copying the live table and inboxes into Storage, between other records.
type checkpoint struct {
	firstIndex, lastIndex uint64
	nextChunk, chunkCount int
	// unreadKeys is the range of the inboxes that follow the chunks of the table.
	unreadKeys inbox.Range
	hasEnded   bool
}

// getErasureDelay returns how long a replaced row may stay in the storage and the log, where it shows an
// earlier visit. It grows with the table, which bounds the rate at which timed checkpoints write.
func (s *store) getErasureDelay() time.Duration {
	return timing.RowErasureDelay + time.Duration(s.table.getChunkCount())*timing.RowErasureDelayPerChunk
}

// advanceCheckpoint writes at most one chunk for each sync, so that neither the event loop nor a
// commit waits for the whole table. It must run again after each sync, and at erasureTime.
func (s *store) advanceCheckpoint(now clock.Time) {
	if s.hasChanged {
		// The file system records the time of a checkpoint, which must not follow from that of the change.
		s.hasChanged, s.erasureTime = false, min(s.erasureTime, now.GetNextMultiple(s.getErasureDelay()))
	}
	switch c := s.checkpoint; {
	case c == nil || s.durableIndex < c.lastIndex:
	case !c.hasEnded:
		s.extendCheckpoint(c)
	default:
		s.storage.Compact(c.firstIndex)
		s.checkpoint = nil
	}
	switch {
	case s.checkpoint != nil || s.mayLackRows:
	case now >= s.erasureTime:
		s.erasureTime, s.erasureIndex = clock.Never, s.state.AppliedIndex
		s.startCheckpoint()
	case s.storedSize > minCheckpointSize+checkpointFactor*s.getSize():
		s.startCheckpoint()
	}
}

// extendCheckpoint appends the next chunk, and after the last one the end record.
func (s *store) extendCheckpoint(c *checkpoint) {
	if c.nextChunk < c.chunkCount {
		s.appendRecord(s.table.appendChunk(startRecord(recordRows), c.nextChunk))
		c.nextChunk++
	} else if !c.unreadKeys.IsEmpty() {
		record, end := s.inboxes.AppendCopy(startRecord(recordInboxes), s.getAppliedPosition(), c.unreadKeys, checkpointCopySize)
		s.appendRecord(record)
		c.unreadKeys.First = end
	}
	if c.nextChunk == c.chunkCount && c.unreadKeys.IsEmpty() {
		s.appendRecord(appendFixed(startRecord(recordCheckpointEnd), s.history))
		c.hasEnded = true
	}
	c.lastIndex = s.lastIndex
}

func (s *store) startCheckpoint() {
	tail := s.getEntries(s.state.AppliedIndex, s.getLastPosition().Index)
	s.appendRecord(encodeLogRecord(recordCheckpointStart, &logHeader{s.state, s.getPosition(s.state.AppliedIndex)}, tail))
	// The tail does not count, or one that exceeds a small table would start the next checkpoint at once.
	s.storedSize = 0
	s.checkpoint = &checkpoint{firstIndex: s.lastIndex, lastIndex: s.lastIndex, chunkCount: s.table.getChunkCount()}
	if !s.inboxes.IsInitial() {
		s.checkpoint.unreadKeys = inbox.GetSlotRange(0, topology.SlotCount)
	}
}
