package registry

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/crypto/cryptobyte"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// recordKind is the first byte of a storage record, apart from its flags. No record holds a time.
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
)

// isCheckpoint reports whether a record of this kind may be the first of a storage.
func (k recordKind) isCheckpoint() bool { return k == recordCheckpoint || k == recordCheckpointStart }

// routeFormatFlag is set in a record's first byte if the routeFormat of its rows follows. Only records
// of storage format 1 lack it, and those have firstRouteFormat.
const routeFormatFlag = 0x80

// upgradedGroupFlag, in the first byte of a recordCheckpointEnd, holds store.isGroupUpgraded.
const upgradedGroupFlag = 0x40

var firstRouteFormat = routeFormat{WireVersion: 1, Size: 168}

// startRecord returns what precedes the body of a record.
func startRecord(kind recordKind) []byte {
	return appendFixed([]byte{byte(kind) | routeFormatFlag}, &currentRouteFormat)
}

func splitRecord(record []byte) (kind recordKind, format routeFormat, body []byte, err error) {
	kind, body, err = parseFixed[recordKind](record)
	if err != nil || kind&routeFormatFlag == 0 {
		return kind, firstRouteFormat, body, err
	}
	format, body, err = parseFixed[routeFormat](body)
	return kind &^ (routeFormatFlag | upgradedGroupFlag), format, body, err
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
}

type logHeader struct {
	State durableState
	// Base precedes the record's first entry. A recordLog has only its Index.
	Base logPosition
}

// encodeLogRecord encodes each entry as its term, a 24-bit length and its rows.
func encodeLogRecord(kind recordKind, header *logHeader, entries []*raftpb.Entry) []byte {
	record := appendFixed(startRecord(kind), header)
	for _, entry := range entries {
		size := len(entry.GetData())
		record = binary.BigEndian.AppendUint64(record, entry.GetTerm())
		record = append(append(record, byte(size>>16), byte(size>>8), byte(size)), entry.GetData()...)
	}
	return record
}

// parseLogRecord decodes a body whose rows have format. The entries do not alias body.
func parseLogRecord(body []byte, format routeFormat) (logHeader, []*raftpb.Entry, error) {
	header, rest, err := parseFixed[logHeader](body)
	var entries []*raftpb.Entry
	for input, index := cryptobyte.String(rest), header.Base.Index+1; !input.Empty(); index++ {
		var term uint64
		var stored cryptobyte.String
		if !input.ReadUint64(&term) || !input.ReadUint24LengthPrefixed(&stored) {
			return header, nil, errMalformed
		}
		rows, err := format.convertRows(stored)
		if err != nil {
			return header, nil, err
		}
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(index), Data: rows})
	}
	return header, entries, err
}
