package registry

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/crypto/cryptobyte"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// recordKind is the first byte of a storage record, apart from its flags. No record dates a registration.
type recordKind uint8

const (
	// recordLog is a logHeader and entries, which replace any from their first index on.
	recordLog recordKind = iota + 1
	// recordSnapshot is like recordLog, after discarding the log: earlier records hold all rows up to
	// the header's Base.
	recordSnapshot
	// recordCheckpoint is like recordLog, with every entry after Base. The rows up to Base follow it, and
	// then the records before it are discarded. From storage format 4 on, it only starts a new storage.
	recordCheckpoint
	// recordRows is committed rows.
	recordRows
	// recordCheckpointStart is a recordCheckpoint whose rows are followed by a recordCheckpointEnd.
	recordCheckpointStart
	// recordCheckpointEnd repeats the historyID. It is durable before any record is discarded.
	recordCheckpointEnd
	// recordHistory is a historyID.
	recordHistory
	// recordInboxes is an inbox.Copy.
	recordInboxes
)

// isCheckpoint reports whether a record of this kind may be the first of a storage.
func (k recordKind) isCheckpoint() bool { return k == recordCheckpoint || k == recordCheckpointStart }

// The flags in the first byte of a record.
const (
	// routeFormatFlag is set if the routeFormat of the record's rows follows. Only records of storage format 1 lack it, and
	// those have firstRouteFormat.
	routeFormatFlag = 0x80
	// unusedFlag may be set in storage format 4.
	unusedFlag = 0x40
	// sectionsFlag is set from storage format 5 on. Without it an entry is only rows, and a logHeader has a state of oldStateSize.
	sectionsFlag = 0x20
	// sweepCursorFlag is set from storage format 6 on. Without it a durableState ends before SweepCursor.
	sweepCursorFlag = 0x10
)

var firstRouteFormat = routeFormat{WireVersion: 1, Size: 168}

// recordFormat describes the encoding of a record's body.
type recordFormat struct {
	routeFormat
	hasSections, hasSweepCursor bool
}

// getStateSize returns the size of the durableState in a logHeader.
func (f recordFormat) getStateSize() int {
	switch {
	case !f.hasSections:
		return oldStateSize
	case !f.hasSweepCursor:
		return binary.Size(durableState{}) - binary.Size(sweepCursor{})
	default:
		return binary.Size(durableState{})
	}
}

// startRecord returns what precedes the body of a record.
func startRecord(kind recordKind) []byte {
	return appendFixed([]byte{byte(kind) | routeFormatFlag | sectionsFlag | sweepCursorFlag}, &currentRouteFormat)
}

func splitRecord(record []byte) (kind recordKind, format recordFormat, body []byte, err error) {
	kind, body, err = parseFixed[recordKind](record)
	if err != nil || kind&routeFormatFlag == 0 {
		return kind, recordFormat{routeFormat: firstRouteFormat}, body, err
	}
	format.hasSections, format.hasSweepCursor = kind&sectionsFlag != 0, kind&sweepCursorFlag != 0
	format.routeFormat, body, err = parseFixed[routeFormat](body)
	return kind &^ (routeFormatFlag | unusedFlag | sectionsFlag | sweepCursorFlag), format, body, err
}

// convertEntry returns a copy of the data of a stored entry in the current format.
func (f recordFormat) convertEntry(stored []byte) ([]byte, error) {
	if !f.hasSections {
		rows, err := f.convertRows(stored)
		return appendSection(nil, sectionRows, rows), err
	}
	if f.routeFormat != currentRouteFormat || !isEntryValid(stored) {
		return nil, errMalformed
	}
	return bytes.Clone(stored), nil
}

// durableState is what a replica stores besides entries and rows. It has no vote, because a replica
// never votes in the term in which it starts.
type durableState struct {
	Group         topology.GroupID
	RecoveryCount uint32
	Term          uint64
	AppliedIndex  uint64
	// IsRebuilding is set from a start with an empty disk until the log has caught up.
	IsRebuilding bool
	// IsForced is set by ForceRecovery, until the replica has rejoined.
	IsForced bool
	// RecoveryTime is the Unix time of the latest forced recovery, or zero.
	RecoveryTime uint32
	// IsSettled is set once a member has outlasted every attempt from before the history's start and the latest forced recovery.
	IsSettled bool
	// SweepCursor is that at AppliedIndex.
	SweepCursor sweepCursor
}

// oldStateSize is the size of the durableState of storage formats 1 to 4, which ends before RecoveryTime.
const oldStateSize = 24

type logHeader struct {
	State durableState
	// Base precedes the record's first entry. A recordLog has only its Index.
	Base logPosition
}

// encodeLogRecord encodes each entry as its term, a 24-bit length and its data.
func encodeLogRecord(kind recordKind, header *logHeader, entries []*raftpb.Entry) []byte {
	record := appendFixed(startRecord(kind), header)
	for _, entry := range entries {
		size := len(entry.GetData())
		record = binary.BigEndian.AppendUint64(record, entry.GetTerm())
		record = append(append(record, byte(size>>16), byte(size>>8), byte(size)), entry.GetData()...)
	}
	return record
}

// parseLogRecord decodes a body of format. The entries do not alias body.
func parseLogRecord(body []byte, format recordFormat) (logHeader, []*raftpb.Entry, error) {
	if size := format.getStateSize(); !format.hasSweepCursor && len(body) >= size {
		body = slices.Concat(body[:size], make([]byte, binary.Size(durableState{})-size), body[size:])
	}
	header, rest, err := parseFixed[logHeader](body)
	var entries []*raftpb.Entry
	for input, index := cryptobyte.String(rest), header.Base.Index+1; !input.Empty(); index++ {
		var term uint64
		var stored cryptobyte.String
		if !input.ReadUint64(&term) || !input.ReadUint24LengthPrefixed(&stored) {
			return header, nil, errMalformed
		}
		data, err := format.convertEntry(stored)
		if err != nil {
			return header, nil, err
		}
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(index), Data: data})
	}
	return header, entries, err
}
