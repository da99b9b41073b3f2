package registry

import (
	"fmt"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Storage formats 1 to 3 have no end record, so their checkpoints may lack rows, and so may every table that descends from one. The
// higher version of a row wins, so a member with such a table adds the committed rows of its peers before it joins.
// See journal/bugs/damaged-checkpoint.md.

// firstCheckpoint follows the replay of the checkpoint with which a storage starts. The records before it are
// deleted, so the table lacks rows of its applied index unless the storage reaches that checkpoint's end.
type firstCheckpoint struct {
	kind        recordKind
	recordCount uint64
	hasEnded    bool
}

func (c *firstCheckpoint) countRecord(kind recordKind) {
	c.recordCount++
	if c.recordCount == 1 {
		c.kind = kind
	} else if kind == recordCheckpointEnd || kind.isCheckpoint() {
		c.hasEnded = true
	}
}

// checkCompleteness refuses a storage that ends within its first checkpoint, and marks one that may lack rows.
func (s *store) checkCompleteness(c *firstCheckpoint) error {
	if c.kind == recordCheckpointStart && !c.hasEnded {
		return fmt.Errorf("the log ends at record %d, before the end of its checkpoint: %w", s.lastIndex, node.ErrCorruptData)
	}
	hasOldCheckpoint := c.kind == recordCheckpoint && c.recordCount < s.lastIndex
	s.mayLackRows = hasOldCheckpoint || s.history == 0 && !s.isEmpty()
	return nil
}

// rowCursor is a position in the rows of a peer: first its entries that the requester has applied and it has not, then its table.
type rowCursor struct {
	EntryIndex uint64
	ChunkIndex uint32
	HasEnded   bool
}

type rowRequest struct {
	Cursor rowCursor
	// Applied is the requester's last applied entry.
	Applied logPosition
}

// rowReply precedes the rows at Cursor.
type rowReply struct{ Cursor, NextCursor rowCursor }

// rowFetch is the progress of fetching the rows of one boot of a peer, with one request in flight.
type rowFetch struct {
	boot      uint64
	cursor    rowCursor
	retryTime clock.Time
}

// fetchRows clears store.mayLackRows once the table has the rows of every peer that has reported.
func (j *rejoin) fetchRows(now clock.Time) {
	j.store.mayLackRows = false
	for _, peer := range j.group.peers {
		fetch := &j.rowFetches[peer.memberIndex]
		if fetch.boot != peer.boot && !fetch.cursor.HasEnded {
			*fetch = rowFetch{boot: peer.boot, retryTime: now}
		}
		if peer.report == nil || fetch.cursor.HasEnded {
			continue
		}
		j.store.mayLackRows = true
		if now >= fetch.retryTime {
			fetch.retryTime = now.Add(timing.FrameLifetime)
			j.group.sendFixed(now, peer, kindRowRequest, &rowRequest{fetch.cursor, logPosition(j.store.getAppliedPosition())})
		}
		j.scheduler.requestAdvance(now, fetch.retryTime)
	}
}

// handleRowMessage answers a request for rows, or merges a reply. The members need not have joined.
func (j *rejoin) handleRowMessage(now clock.Time, peer *peer, kind messageKind, body []byte) error {
	if kind == kindRowRequest {
		request, err := parseExact[rowRequest](body)
		if err == nil {
			rows, next := j.store.readRows(&request)
			j.group.send(now, peer, kindRowReply, func(buffer []byte) []byte {
				return append(appendFixed(buffer, &rowReply{request.Cursor, next}), rows...)
			})
			clear(rows)
		}
		return err
	}
	reply, rows, err := parseFixed[rowReply](body)
	if err != nil || !areRowsValid(rows) {
		return errMalformed
	}
	if fetch := &j.rowFetches[peer.memberIndex]; j.store.mayLackRows && fetch.boot == peer.boot && fetch.cursor == reply.Cursor {
		fetch.cursor, fetch.retryTime = reply.NextCursor, now
		if j.store.replayRows(rows) {
			j.store.saveChunk(recordRows, rows)
		}
	}
	return nil
}

// readRows returns a copy of the rows at the cursor of request, and the cursor that follows.
func (s *store) readRows(request *rowRequest) (rows []byte, next rowCursor) {
	next = request.Cursor
	// If the logs have the same entry at Applied, all entries up to it are committed.
	if index := max(next.EntryIndex, s.state.AppliedIndex); index < request.Applied.Index && request.Applied.Term != 0 && s.getPosition(request.Applied.Index) == request.Applied {
		next.EntryIndex = index + 1
		return append(rows, getEntryRows(s.getEntries(index, index+1)[0])...), next
	}
	next.HasEnded = int(next.ChunkIndex) >= s.table.getChunkCount()
	if !next.HasEnded {
		rows = s.table.appendChunk(nil, int(next.ChunkIndex))
		next.ChunkIndex++
	}
	return rows, next
}
