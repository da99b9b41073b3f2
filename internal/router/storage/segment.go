package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/vanterra/mist/internal/core/node"
)

// This file has the format of the log, and its recovery from a torn
// write. A segment is a file named by the index of its first record. It holds envelopes, each after
// its length as a uvarint.
//
// An envelope is a CRC-32C of its index and remaining bytes, envelopeMagic, FormatVersion, the first
// index of the write that it was part of, and a record.
const (
	envelopeMagic = "mist"
	// FormatVersion is the version in which records are written. A log may also hold earlier versions,
	// which differ only within their records.
	FormatVersion = 6

	magicOffset         = 4
	formatVersionOffset = magicOffset + len(envelopeMagic)
	writeIndexOffset    = formatVersionOffset + 1
	envelopeSize        = writeIndexOffset + 8

	segmentNameFormat = "%020d"
	// compactedSuffix marks the new first segment during a compaction. Earlier segments are obsolete.
	compactedSuffix = ".START"
	// temporarySuffix marks a file that is being written.
	temporarySuffix = ".TEMP"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(index uint64, envelope []byte) uint32 {
	return crc32.Update(uint32(index), checksumTable, envelope[magicOffset:])
}

func isIntact(index uint64, envelope []byte) bool {
	return len(envelope) >= envelopeSize && binary.BigEndian.Uint32(envelope) == computeChecksum(index, envelope)
}

func sealEnvelope(index, writeIndex uint64, record []byte) []byte {
	return appendEnvelope(make([]byte, 0, envelopeSize+len(record)), index, writeIndex, record)
}

func appendEnvelope(data []byte, index, writeIndex uint64, record []byte) []byte {
	start := len(data)
	data = append(binary.BigEndian.AppendUint32(data, 0), envelopeMagic...)
	data = binary.BigEndian.AppendUint64(append(data, FormatVersion), writeIndex)
	data = append(data, record...)
	binary.BigEndian.PutUint32(data[start:], computeChecksum(index, data[start:]))
	return data
}

// splitEnvelope returns the envelope at the start of data and what follows it. The envelope is nil if its length is impossible.
func splitEnvelope(data []byte) (envelope, rest []byte) {
	size, prefixSize := binary.Uvarint(data)
	if prefixSize <= 0 || size < uint64(envelopeSize) || size > uint64(len(data)-prefixSize) {
		return nil, data
	}
	return data[prefixSize:][:size], data[prefixSize:][size:]
}

// visitRecords requires that repairSegments has verified source.
func visitRecords(source segment, visit func(record []byte) error) error {
	data, err := os.ReadFile(source.path)
	for index := source.firstIndex; err == nil && len(data) > 0; index++ {
		var envelope []byte
		if envelope, data = splitEnvelope(data); envelope == nil {
			return fmt.Errorf("record %d of %s is damaged: %w", index, filepath.Base(source.path), node.ErrCorruptData)
		}
		err = visit(envelope[envelopeSize:])
	}
	return err
}

// scanSegment returns the size of the intact envelopes at the start of data, and the index after them.
func scanSegment(data []byte, index uint64) (intactSize int, nextIndex uint64, err error) {
	for ; ; index++ {
		envelope, rest := splitEnvelope(data[intactSize:])
		if !isIntact(index, envelope) {
			return intactSize, index, nil
		}
		if version := envelope[formatVersionOffset]; version > FormatVersion {
			return 0, 0, fmt.Errorf("the data has format version %d, and this program reads up to version %d; install a newer mist", version, FormatVersion)
		}
		intactSize = len(data) - len(rest)
	}
}

// hasLaterWrite reports whether damaged, which starts at the record at index, holds part of a later
// write. That record was then synced, and the damage is not a torn write.
func hasLaterWrite(damaged []byte, index uint64) bool {
	for _, part := range bytes.Split(skipFirstWrite(damaged, index), []byte(envelopeMagic))[1:] {
		if len(part) > 8 && part[0] <= FormatVersion {
			if writeIndex := binary.BigEndian.Uint64(part[1:]); writeIndex > index && writeIndex-index < uint64(len(damaged)) {
				return true
			}
		}
	}
	return false
}

// skipFirstWrite returns damaged without the envelopes at its start that belong to the write of the record at index, as far as their
// headers and lengths are intact. Members choose bytes of those records, which could pass for a later write.
func skipFirstWrite(damaged []byte, index uint64) []byte {
	for recordIndex := index; ; recordIndex++ {
		size, prefixSize := binary.Uvarint(damaged)
		envelope := damaged[max(prefixSize, 0):]
		envelope = envelope[:min(size, uint64(len(envelope)))]
		if len(envelope) < envelopeSize || string(envelope[magicOffset:formatVersionOffset]) != envelopeMagic ||
			binary.BigEndian.Uint64(envelope[writeIndexOffset:]) > index || hasIntactPrefix(recordIndex, envelope) {
			return damaged
		}
		damaged = damaged[prefixSize+len(envelope):]
	}
}

// hasIntactPrefix reports whether the checksum of envelope fits only a part of it, so that its length is damaged.
func hasIntactPrefix(index uint64, envelope []byte) bool {
	checksum := computeChecksum(index, envelope[:envelopeSize])
	for end := envelopeSize; end < len(envelope); end++ {
		if checksum == binary.BigEndian.Uint32(envelope) {
			return true
		}
		checksum = crc32.Update(checksum, checksumTable, envelope[end:end+1])
	}
	return false
}

type segment struct {
	path       string
	firstIndex uint64
}

func formatSegmentPath(directory string, firstIndex uint64) string {
	return filepath.Join(directory, fmt.Sprintf(segmentNameFormat, firstIndex))
}

// parseSegmentName returns the first index of the segment that has name, or zero for any other name.
func parseSegmentName(name string) uint64 {
	if index, err := strconv.ParseUint(name, 10, 64); err == nil && name == fmt.Sprintf(segmentNameFormat, index) {
		return index
	}
	return 0
}

// listSegments returns the segments that are not obsolete, in order.
func listSegments(directory string) ([]segment, error) {
	files, err := os.ReadDir(directory)
	var segments []segment
	for _, file := range files {
		name, isFirst := strings.CutSuffix(file.Name(), compactedSuffix)
		if index := parseSegmentName(name); index != 0 {
			if isFirst {
				segments = nil
			}
			segments = append(segments, segment{filepath.Join(directory, file.Name()), index})
		}
	}
	return segments, err
}

// repairSegments verifies every record in directory, and rewrites the last segment without a torn write.
func repairSegments(directory string) (lastIndex uint64, err error) {
	if err := removeTemporaryFiles(directory); err != nil {
		return 0, err
	}
	segments, err := listSegments(directory)
	if err != nil {
		return 0, err
	}
	for position, segment := range segments {
		data, err := os.ReadFile(segment.path)
		if err != nil {
			return 0, err
		}
		intactSize, nextIndex, err := scanSegment(data, segment.firstIndex)
		if err != nil {
			return 0, err
		}
		damaged := data[intactSize:]
		isCorrupt := hasLaterWrite(damaged, nextIndex) || nextIndex > 1 && nextIndex == segments[0].firstIndex
		if position < len(segments)-1 {
			isCorrupt = len(damaged) > 0 || nextIndex != segments[position+1].firstIndex
		}
		if isCorrupt {
			return 0, fmt.Errorf("record %d at byte %d of %s is damaged or missing: %w", nextIndex, intactSize, filepath.Base(segment.path), node.ErrCorruptData)
		}
		if position == len(segments)-1 {
			// After a failed fsync Linux keeps the unwritten pages in its cache as clean ones, so the old file reads and
			// syncs without an error until the next reboot. A segment has a successor only once its own sync has succeeded.
			return nextIndex - 1, writeSegment(segment.path, data[:intactSize], segment.path, os.O_EXCL)
		}
	}
	return 0, nil
}

// fileOwner is the user and group of a file.
type fileOwner struct{ userID, groupID int }

func getOwner(status os.FileInfo) fileOwner {
	system := status.Sys().(*syscall.Stat_t)
	return fileOwner{int(system.Uid), int(system.Gid)}
}

// createFile gives the file to owner, because root may run a forced recovery. openFlag is os.O_TRUNC, or os.O_EXCL where root may
// write and must follow no link.
func createFile(path string, openFlag int, owner fileOwner) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|openFlag, 0o600)
	if err == nil && owner.userID != os.Geteuid() {
		if err := file.Chown(owner.userID, owner.groupID); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, err
}

// writeSegment creates or replaces the file at path with a synced one that holds data, and has the owner of sourcePath.
// openFlag is that of createFile, and applies to its temporary file.
func writeSegment(path string, data []byte, sourcePath string, openFlag int) error {
	status, err := os.Stat(sourcePath)
	if err != nil {
		return err
	}
	file, err := createFile(path+temporarySuffix, openFlag, getOwner(status))
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// removeTemporaryFiles removes what an interrupted compaction or rewrite left, which would otherwise
// keep its rows for ever.
func removeTemporaryFiles(directory string) error {
	files, err := os.ReadDir(directory)
	for _, file := range files {
		name, isTemporary := strings.CutSuffix(file.Name(), temporarySuffix)
		if isTemporary && parseSegmentName(strings.TrimSuffix(name, compactedSuffix)) != 0 {
			err = errors.Join(err, os.Remove(filepath.Join(directory, file.Name())))
		}
	}
	return err
}

// syncDirectories makes a new directory and its entries durable.
func syncDirectories(directory string) error {
	for _, path := range []string{directory, filepath.Join(directory, "..")} {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
