package registry

import (
	"encoding/binary"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/crypto/cryptobyte"
	"google.golang.org/protobuf/proto"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// protocolVersion starts every frame between members.
const protocolVersion = 3

var errMalformed = errors.New("malformed encoding")

// frameHeader precedes the messages of a frame. Each message is a kind, a 24-bit length and a body. Optional
// fields may precede the header and each message.
type frameHeader struct {
	Version uint8
	// SenderBoot and ReceiverBoot name one run of each process, so that no message outlives either.
	SenderBoot, ReceiverBoot uint64
	// RecoveryCount counts the group's forced recoveries.
	RecoveryCount uint32
	Status        memberStatus
}

type messageKind uint8

const (
	kindHello messageKind = iota + 1
	kindRaft
	kindProbe
	kindLeaseRequest
	kindLeaseGrant
	kindFenceReport
	kindChunk
	kindChunkReceipt
	kindNotice
	kindInboxChunk
	kindRowRequest
	kindRowReply
	kindSnapshotProgress
)

// hello establishes the session between two boots, and reports the sender's state.
type hello struct {
	// Challenge is the value that a new boot of the receiver must return in Echo.
	Challenge, Echo uint64
	NeedsReply      bool
	Report          report
	Demotion        demotionReport
}

// report is what a member tells a rejoining peer.
type report struct {
	Term        uint64
	LogPosition logPosition
	// IsRebuilding is set from a start with an empty disk until the log has caught up.
	IsRebuilding bool
	// IsForced is set while the sender carries out a forced recovery.
	IsForced bool
	// IsReceiverIncluded is set if that recovery took the receiver's log into account.
	IsReceiverIncluded bool
	IsLeader           bool
	// FenceDelay is, from a leader, how long messages sent under the receiver's leases may stay alive.
	FenceDelay time.Duration
}

// logPosition identifies a Raft entry.
type logPosition struct{ Term, Index uint64 }

// isBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p logPosition) isBefore(other logPosition) bool {
	return inbox.Position(p).IsBefore(inbox.Position(other))
}

// leaseRequest asks for a read index. RequestTime is in the requester's clock.
type leaseRequest struct {
	RequestTime clock.Time
	// SpineGroupCount is the number of spine groups that the requester reaches.
	SpineGroupCount uint16
}

type leaseGrant struct {
	RequestTime clock.Time
	ReadIndex   uint64
}

// chunkHeader precedes the rows of a kindChunk message and the inbox.Copy of a kindInboxChunk, and is the whole of a kindChunkReceipt.
type chunkHeader struct {
	TransferID uint64
	ChunkIndex uint32
}

// A kindFenceReport message is the index of an applied entry, then for each of its rows both
// clearBounds, as 16-bit counts of fenceDelayUnit.
const fenceDelayUnit = time.Millisecond

// appendFixed appends the big-endian encoding of a struct of fixed-size fields.
func appendFixed(buffer []byte, value any) []byte {
	buffer, err := binary.Append(buffer, binary.BigEndian, value)
	if err != nil {
		panic(err) // Every caller passes a fixed-size type.
	}
	return buffer
}

// parseFixed decodes a T from the start of data, and returns the remaining bytes.
func parseFixed[T any](data []byte) (value T, rest []byte, err error) {
	size, err := binary.Decode(data, binary.BigEndian, &value)
	if err != nil {
		return value, nil, errMalformed
	}
	return value, data[size:], nil
}

// parseExact decodes a T that fills data.
func parseExact[T any](data []byte) (T, error) {
	value, rest, err := parseFixed[T](data)
	if len(rest) != 0 {
		err = errMalformed
	}
	return value, err
}

// appendMessage appends a message whose body appendBody appends.
func appendMessage(buffer []byte, kind messageKind, appendBody func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendBody(append(buffer, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(buffer[start:], uint32(kind)<<24|uint32(len(buffer)-start-4))
	return buffer
}

// splitMessage returns the first message of messages, and the remaining ones.
func splitMessage(messages cryptobyte.String) (kind messageKind, body, rest cryptobyte.String, err error) {
	if !messages.ReadUint8((*uint8)(&kind)) || !messages.ReadUint24LengthPrefixed(&body) {
		return 0, nil, nil, errMalformed
	}
	return kind, body, messages, nil
}

func appendRaftMessage(buffer []byte, message *raftpb.Message) []byte {
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, message)
	if err != nil {
		panic(err) // raftpb has no required field and no string.
	}
	return buffer
}

// parseRaftMessage decodes a message of a type that members exchange.
func parseRaftMessage(data []byte) (*raftpb.Message, error) {
	message := &raftpb.Message{}
	if proto.Unmarshal(data, message) != nil || message.GetTerm() == 0 {
		return nil, errMalformed
	}
	isValid := true
	switch message.GetType() {
	case raftpb.MsgApp:
		isValid = areEntriesValid(message.GetEntries(), message.GetIndex()+1)
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		isValid = len(message.GetContext()) == 0 || len(message.GetContext()) == 8
	case raftpb.MsgSnap:
		isValid = message.GetSnapshot().GetMetadata().GetIndex() != 0
	case raftpb.MsgAppResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
	default:
		isValid = false
	}
	if !isValid {
		return nil, errMalformed
	}
	return message, nil
}

// areEntriesValid reports whether entries are valid and have consecutive indexes from firstIndex.
func areEntriesValid(entries []*raftpb.Entry, firstIndex uint64) bool {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal || entry.GetIndex() != firstIndex || !isEntryValid(entry.GetData()) {
			return false
		}
		firstIndex++
	}
	return true
}
