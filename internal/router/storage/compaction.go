package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// This file replaces TruncateFront of tidwall/wal, which renames and removes segments without a sync of the
// directory in between. A file system may then persist the removals and not the segment that replaces them.

// compactLog discards the records before firstIndex.
func (s *Disk) compactLog(firstIndex uint64) error {
	segments, err := listSegments(s.directory.Name())
	if err != nil {
		return err
	}
	segments = slices.DeleteFunc(segments, func(segment segment) bool { return segment.firstIndex > firstIndex })
	if len(segments) == 0 || firstIndex > s.durableIndex {
		return fmt.Errorf("the log has no record %d to compact to", firstIndex)
	}
	if firstIndex == segments[0].firstIndex {
		return nil
	}
	if err := writeCompactedSegment(segments[len(segments)-1], firstIndex); err != nil {
		return err
	}
	if err := s.log.Close(); err != nil {
		return err
	}
	return s.openSegments()
}

// writeCompactedSegment copies the records of source from firstIndex on to a segment with compactedSuffix.
func writeCompactedSegment(source segment, firstIndex uint64) error {
	data, err := os.ReadFile(source.path)
	if err != nil {
		return err
	}
	for index := source.firstIndex; index < firstIndex; index++ {
		size, prefixSize := binary.Uvarint(data)
		if prefixSize <= 0 || size > uint64(len(data)-prefixSize) {
			return fmt.Errorf("record %d of %s is damaged", index, source.path)
		}
		data = data[prefixSize+int(size):]
	}
	return writeSegment(filepath.Join(filepath.Dir(source.path), fmt.Sprintf(segmentNameFormat, firstIndex)+compactedSuffix), data, source.path, os.O_TRUNC)
}

// removeObsoleteSegments removes the segments that precede one with compactedSuffix, once that one is durable. Their
// removal is durable before tidwall/wal drops the suffix.
func (s *Disk) removeObsoleteSegments() error {
	segments, err := listSegments(s.directory.Name())
	if err != nil || len(segments) == 0 || !strings.HasSuffix(segments[0].path, compactedSuffix) {
		return err
	}
	files, err := os.ReadDir(s.directory.Name())
	if err := errors.Join(err, s.syncDirectory()); err != nil {
		return err
	}
	for _, file := range files {
		if parseSegmentName(strings.TrimSuffix(file.Name(), compactedSuffix)) != 0 && file.Name() < filepath.Base(segments[0].path) {
			err = errors.Join(err, os.Remove(filepath.Join(s.directory.Name(), file.Name())))
		}
	}
	return errors.Join(err, s.syncDirectory())
}
