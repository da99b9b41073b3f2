package signaling

import "github.com/vanterra/mist/internal/protocol/codec"

// ClaimNonce names the process that has claimed a record. It exists only in that process's memory. Zero names no process.
type ClaimNonce uint64

// RecordState is the committed state of a call record. It only rises.
type RecordState uint8

const (
	// RecordNone means that no record is committed.
	RecordNone RecordState = iota
	// RecordPending means that the attempt may still be claimed.
	RecordPending
	// RecordClaimed means that the process with the record's nonce may have rung, and that no other will.
	RecordClaimed
	// RecordMissed means that no process has rung, and that none will.
	RecordMissed
	// RecordAcknowledged means that the application has the call, or that the record was evicted.
	RecordAcknowledged
)

func (s *RecordState) transcode(c *codec.Codec) {
	codec.Uint8(c, s)
	c.Require(*s <= RecordAcknowledged)
}

// MaxFinalBodySize is the longest body of a message with IsFinal.
const MaxFinalBodySize = 84

// GetEndRecordID returns the ID of the end record of the call with prefix. It differs from that of the call's own record.
func GetEndRecordID(prefix CallPrefix) (id CallID) {
	copy(id[:], prefix[:])
	return id
}

// IsEndRecordID reports whether id is a result of GetEndRecordID.
func IsEndRecordID(id CallID) bool { return id == GetEndRecordID(id.GetPrefix()) }

const (
	// MaxListedCalls bounds Submission.Acknowledged and Submission.Released in a KindInboxRequest.
	MaxListedCalls = 16
	// MaxSuspensionCalls bounds Submission.Acknowledged in a KindSuspension.
	MaxSuspensionCalls = 2
)

// transcodeCallIDs transcodes a count of at most maxCount, and that many IDs.
func transcodeCallIDs(c *codec.Codec, ids *[]CallID, maxCount int) {
	count := uint8(len(*ids))
	codec.Uint8(c, &count)
	c.Require(int(count) <= maxCount)
	for index := range min(int(count), maxCount) {
		if index == len(*ids) {
			*ids = append(*ids, CallID{})
		}
		c.Array((*ids)[index][:])
	}
}
