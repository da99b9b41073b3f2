package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// compactor replaces and removes segments that the writer has closed. A file system may reorder the changes of a directory, so a
// sync of the directory separates the steps.
type compactor struct {
	directory *os.File
	// syncDirectory makes the entries of directory durable.
	syncDirectory func() error
}

// compactLog discards the records before firstIndex, which must be durable and in a closed segment.
func (c *compactor) compactLog(firstIndex uint64) error {
	segments, err := listSegments(c.directory.Name())
	if err != nil {
		return err
	}
	segments = slices.DeleteFunc(segments, func(segment segment) bool { return segment.firstIndex > firstIndex })
	if len(segments) == 0 {
		return fmt.Errorf("the log has no record %d to compact to", firstIndex)
	}
	if firstIndex == segments[0].firstIndex {
		return nil
	}
	if err := writeCompactedSegment(segments[len(segments)-1], firstIndex); err != nil {
		return err
	}
	return c.completeCompaction()
}

// writeCompactedSegment copies the records of source from firstIndex on to a segment with compactedSuffix.
func writeCompactedSegment(source segment, firstIndex uint64) error {
	data, err := os.ReadFile(source.path)
	if err != nil {
		return err
	}
	defer clear(data)
	for index := source.firstIndex; index < firstIndex; index++ {
		var envelope []byte
		if envelope, data = splitEnvelope(data); envelope == nil {
			return fmt.Errorf("record %d of %s is damaged", index, source.path)
		}
	}
	return writeSegment(formatSegmentPath(filepath.Dir(source.path), firstIndex)+compactedSuffix, data, source.path, os.O_TRUNC)
}

// completeCompaction removes the segments that precede one with compactedSuffix, once that one is durable. It drops the suffix once
// their removal is durable.
func (c *compactor) completeCompaction() error {
	segments, err := listSegments(c.directory.Name())
	if err != nil || len(segments) == 0 || !strings.HasSuffix(segments[0].path, compactedSuffix) {
		return err
	}
	files, err := os.ReadDir(c.directory.Name())
	if err := errors.Join(err, c.syncDirectory()); err != nil {
		return err
	}
	for _, file := range files {
		if parseSegmentName(strings.TrimSuffix(file.Name(), compactedSuffix)) != 0 && file.Name() < filepath.Base(segments[0].path) {
			err = errors.Join(err, os.Remove(filepath.Join(c.directory.Name(), file.Name())))
		}
	}
	if err := errors.Join(err, c.syncDirectory()); err != nil {
		return err
	}
	return os.Rename(segments[0].path, strings.TrimSuffix(segments[0].path, compactedSuffix))
}
