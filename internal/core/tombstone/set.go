package tombstone

import (
	"bytes"
	"cmp"
	"slices"
)

// recordSet is sorted by bytes, so it keeps no order of arrival.
type recordSet []record

func compareBytes(a, b record) int { return bytes.Compare(a[:], b[:]) }

// compareAges orders records by week. It is a total order, so all routers evict the same record.
func compareAges(a, b *record) int {
	if order := cmp.Compare(a.getWeek(), b.getWeek()); order != 0 {
		return order
	}
	if order := bytes.Compare(a[indexSize:], b[indexSize:]); order != 0 {
		return order
	}
	return compareBytes(*a, *b)
}

// findPrefix returns the index of the first record that is not below prefix.
func (s recordSet) findPrefix(prefix []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(s, prefix, func(r record, prefix []byte) int { return bytes.Compare(r[:len(prefix)], prefix) })
}

func (s recordSet) contains(r record) bool {
	_, isFound := s.findPrefix(r[:])
	return isFound
}

// selectPrefix returns the records that start with prefix.
func (s recordSet) selectPrefix(prefix []byte) []record {
	start, _ := s.findPrefix(prefix)
	end := start
	for end < len(s) && bytes.HasPrefix(s[end][:], prefix) {
		end++
	}
	return s[start:end]
}

// insertRecords is mergeRecords followed by evictRecords.
func (s recordSet) insertRecords(added ...record) recordSet {
	merged := s.mergeRecords(added)
	if len(merged) == len(s) {
		return s
	}
	return merged.evictRecords()
}

// mergeRecords returns s with added. It moves each record of s at most once.
func (s recordSet) mergeRecords(added []record) recordSet {
	added = slices.DeleteFunc(slices.Clone(added), s.contains)
	slices.SortFunc(added, compareBytes)
	added = slices.Compact(added)
	end := len(s)
	s = append(s, added...)
	for addedIndex, r := range slices.Backward(added) {
		index, _ := s[:end].findPrefix(r[:])
		copy(s[index+addedIndex+1:], s[index:end])
		s[index+addedIndex], end = r, index
	}
	return s
}

// removeRecords returns s without removed. It moves each record of s at most once.
func (s recordSet) removeRecords(removed []record) recordSet {
	var indexes []int
	for _, r := range removed {
		if index, isFound := s.findPrefix(r[:]); isFound {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	indexes = append(slices.Compact(indexes), len(s))
	end := indexes[0]
	for position := 1; position < len(indexes); position++ {
		end += copy(s[end:], s[indexes[position-1]+1:indexes[position]])
	}
	return slices.Delete(s, end, len(s))
}

// evictRecords returns s without the oldest records beyond maxRecordCount and maxImportedCount.
func (s recordSet) evictRecords() recordSet {
	if len(s) <= maxRecordCount {
		return s
	}
	importedCount := 0
	for index := range s {
		if s[index].isImported() {
			importedCount++
		}
	}
	return s.removeRecords(slices.Concat(s.listOldest(false, len(s)-importedCount-maxRecordCount), s.listOldest(true, importedCount-maxImportedCount)))
}

// listOldest returns the count oldest of the records that are imported, or of the others.
func (s recordSet) listOldest(isImported bool, count int) (oldest []record) {
	for index := 0; index < len(s) && count > 0; index++ {
		if r := &s[index]; r.isImported() == isImported && (len(oldest) < count || compareAges(r, &oldest[count-1]) < 0) {
			position, _ := slices.BinarySearchFunc(oldest, r, func(a record, b *record) int { return compareAges(&a, b) })
			oldest = slices.Insert(oldest[:min(len(oldest), count-1)], position, *r)
		}
	}
	return oldest
}

func (s recordSet) hasSuccessor(tag successorTag) bool {
	for index := range s {
		if successorTag(s[index][tagOffset:]) == tag {
			return true
		}
	}
	return false
}
