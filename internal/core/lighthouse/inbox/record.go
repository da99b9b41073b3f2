// Package inbox holds the call records of one lighthouse group.
//
// A [Store] is a deterministic state machine: its contents depend only on the log entries that it has applied. It reads no
// clock, so the leader logs each [Sweep], and the limit under which each [Change] is applied.
//
// A store is copied in ranges of identities while it changes. Each range carries the [Position] of the log at which it was
// read, and the receiver skips the entries that the range already includes. Every entry therefore takes effect exactly once.
//
// Identities and retained call IDs are sorted by value, and no inbox holds a log position. A dump thus shows neither when nor
// in which order phones have fetched their records, beyond the count of sweeps since.
package inbox

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// Kind is the kind of a Record. Each kind has its own limit in an inbox.
type Kind uint8

const (
	// KindCall is an attempt. Its body is the first fragment of the invite.
	KindCall Kind = iota
	// KindEnd is the end of a call. Its CallID must differ from that of the call's own record.
	KindEnd
	kindCount
)

// Record is one message for an identity.
type Record struct {
	Kind   Kind
	CallID signaling.CallID
	// Sequence orders the records of an inbox. It starts at 1 whenever the inbox has been empty.
	Sequence uint32
	State    signaling.RecordState
	// Nonce is zero unless State is RecordClaimed. A claimed record without one may have rung in a lost history.
	Nonce         signaling.ClaimNonce
	UnixMinute    uint32
	IsLowPriority bool
	// Body is empty if only the call ID is retained.
	Body []byte
}

// GetUnixMinute returns the Record.UnixMinute of wallTime.
func GetUnixMinute(wallTime time.Time) uint32 { return uint32(max(wallTime.Unix(), 0) / 60) }

// Operation is the kind of a Change. Each is conditional and idempotent, and a record's state only rises.
type Operation uint8

const (
	// Void changes nothing.
	Void Operation = iota
	// Append creates a pending record.
	Append
	// Claim gives an absent or pending record to Record.Nonce.
	Claim
	// Miss ends an absent or pending record, or one that the nonzero Record.Nonce has claimed.
	Miss
	// Acknowledge erases a record but for its call ID.
	Acknowledge
	// AcknowledgeDrops subtracts Change.DropCount from the count of dropped records, unless it exceeds that. Record.CallID names the
	// acknowledgment, which takes effect once.
	AcknowledgeDrops
	operationCount
)

// Change is a request to change one inbox.
type Change struct {
	Operation Operation
	// Record names the record. Its Kind, IsLowPriority and Body take effect if the inbox has not had a body for the call ID.
	// Its Sequence and State are ignored, and the registry sets its UnixMinute if that is zero.
	Record    Record
	DropCount uint32

	// The remaining fields are conditions that the leader evaluates. The log does not hold them.

	// Tenure makes a Claim void unless it is the binding's at the claim's position in the log.
	Tenure uint64
	// Age and Deadline are those of the first transmission of the attempt that the leader has received, or zero if it knows none.
	Age      time.Duration
	Deadline clock.Time
}

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

func getLaterPosition(first, second Position) Position {
	if first.IsBefore(second) {
		return second
	}
	return first
}

// Transcode omits Sequence and State, which a change lacks.
func (r *Record) Transcode(c *codec.Codec) {
	codec.Uint8(c, &r.Kind)
	c.Array(r.CallID[:])
	codec.Uint64(c, &r.Nonce)
	codec.Uint32(c, &r.UnixMinute)
	c.Bool(&r.IsLowPriority)
	bodySize := uint16(len(r.Body))
	codec.Uint16(c, &bodySize)
	c.Slice(&r.Body, int(bodySize))
	c.Require(r.Kind < kindCount && bodySize <= signaling.MaxBodySize)
}

// LoggedChange is a Change as the log holds it.
type LoggedChange struct {
	Identity identity.ID
	Change
	// RecordLimit replaces MaxRecordCount as the limit beyond which the change must not enlarge the inbox.
	RecordLimit uint8
}

// LoggedChangeOverhead is the size of an encoded LoggedChange without its body.
const LoggedChangeOverhead = 70

func (l *LoggedChange) transcode(c *codec.Codec) {
	c.Array(l.Identity[:])
	codec.Uint8(c, &l.Operation)
	codec.Uint8(c, &l.RecordLimit)
	codec.Uint32(c, &l.DropCount)
	l.Record.Transcode(c)
	c.Require(l.Operation < operationCount && l.RecordLimit <= MaxRecordCount)
}

// Append appends the encoding of l to a sequence of changes.
func (l *LoggedChange) Append(buffer []byte) []byte {
	return codec.Append(buffer, func(c *codec.Codec) { l.transcode(c) })
}

// parseSequence calls transcodeElement until data is consumed, and reports whether each element was valid. It calls visit after each
// valid one.
func parseSequence(data []byte, transcodeElement func(*codec.Codec), visit func()) bool {
	for len(data) > 0 {
		if !codec.Parse(data, func(c *codec.Codec) { transcodeElement(c); c.Rest(&data) }) {
			return false
		}
		visit()
	}
	return true
}

// AreChangesValid reports whether data is a sequence of changes.
func AreChangesValid(data []byte) bool {
	return parseSequence(data, new(LoggedChange).transcode, func() {})
}

// IsValid reports whether the log can hold c.
func (c *Change) IsValid() bool {
	return c.Operation < operationCount && c.Record.Kind < kindCount && len(c.Record.Body) <= signaling.MaxBodySize
}
