package tombstone

import "slices"

// A record does not show its slot, so a move copies all records of its source. The target marks them as imported, and sends them to the
// spines as records of its own group.

// chunkRecordCount bounds the records of one chunk of a move.
const chunkRecordCount = bulkBatchSize

// Exported is the records that a move has copied. Its zero value is none.
type Exported struct{ set recordSet }

// ListChunks returns the encoded records of a lighthouse that previous lacks, and what will have been copied after them. A record that only one spine
// has sent may be forged, so it gets week zero.
func (s *Store) ListChunks(previous Exported) (chunks [][]byte, next Exported) {
	var unconfirmed []record
	for index := range s.links {
		for _, r := range s.links[index].unconfirmed {
			unconfirmed = append(unconfirmed, r.withWeekField(0))
		}
	}
	next.set = slices.Clone(s.sets[s.self.Group]).mergeRecords(unconfirmed)
	for chunk := range slices.Chunk(slices.DeleteFunc(slices.Clone(next.set), previous.set.contains), chunkRecordCount) {
		chunks = append(chunks, encodeRecords(chunk))
	}
	return chunks, next
}

// IsChunkValid reports whether chunk has the length of a result of ListChunks.
func IsChunkValid(chunk []byte) bool {
	return len(chunk)%recordSize == 0 && len(chunk) <= chunkRecordCount*recordSize
}

// listImports returns the records of a valid chunk as imported ones.
func listImports(chunk []byte) []record {
	records := decodeRecords(chunk)
	for index := range records {
		records[index] = records[index].withWeekField(importedFlag | records[index].getWeek())
	}
	return records
}

// listNewImports returns those of listImports that the group lacks with any week.
func (s *Store) listNewImports(chunk []byte) []record {
	wallTime := s.environment.ReadWallClock()
	return slices.DeleteFunc(listImports(chunk), func(imported record) bool {
		_, isKnown := s.sets[s.self.Group].findPrefix(imported[:weekOffset])
		return isKnown || imported.isFromFutureWeek(wallTime)
	})
}

// NeedsChunk reports whether ImportChunk would add a record.
func (s *Store) NeedsChunk(chunk []byte) bool { return len(s.listNewImports(chunk)) > 0 }

// ImportChunk adds the records of a valid chunk at a lighthouse of the target. They evict only other imported records.
func (s *Store) ImportChunk(chunk []byte) {
	records := s.listNewImports(chunk)
	set := s.sets[s.self.Group].insertRecords(records...)
	s.sets[s.self.Group] = set
	for _, imported := range records {
		if set.contains(imported) {
			s.outbox.addBulkUpdate(update{added: imported})
		}
	}
}

// IsDeliveringChunk is like IsDelivering for the records of a chunk that ImportChunk has added.
func (s *Store) IsDeliveringChunk(chunk []byte) bool {
	return slices.ContainsFunc(listImports(chunk), func(imported record) bool { return s.outbox.recordCounts[imported] > 0 }) && s.hasConnectedLink()
}
