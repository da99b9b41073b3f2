package enrollment

import (
	"crypto/hmac"
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/codec"
)

const checkpointOptionType = codec.OptionBit | 0x12

// Checkpoint names a transaction in which the issuer spent or canceled codes: a sequence number, a random token, and
// a tag that only the issuer can compute. Lighthouses keep the latest and return it in their pings, so that the issuer
// detects a database that lacks the transaction. The zero value stands for none.
type Checkpoint [32]byte

// NewCheckpoint returns an authentic checkpoint.
func (k *Keys) NewCheckpoint(sequence, token uint64) (c Checkpoint) {
	binary.BigEndian.PutUint64(c[:], sequence)
	binary.BigEndian.PutUint64(c[8:], token)
	tag := k.checkpointKey.Derive("checkpoint tag", c[:16])
	copy(c[16:], tag[:])
	return c
}

// VerifyCheckpoint reports whether c is a result of NewCheckpoint.
func (k *Keys) VerifyCheckpoint(c Checkpoint) bool {
	expected := k.NewCheckpoint(c.GetSequence(), c.GetToken())
	return hmac.Equal(expected[:], c[:])
}

// GetSequence returns the number that orders checkpoints.
func (c Checkpoint) GetSequence() uint64 { return binary.BigEndian.Uint64(c[:]) }

// GetToken returns the number that distinguishes databases which have diverged.
func (c Checkpoint) GetToken() uint64 { return binary.BigEndian.Uint64(c[8:]) }

// AppendOption appends c, unless it is zero, as an optional field of a Reply or a ping.
func (c Checkpoint) AppendOption(destination []byte) []byte {
	if c == (Checkpoint{}) {
		return destination
	}
	return codec.AppendOption(destination, checkpointOptionType, c[:])
}

// FindCheckpoint returns the checkpoint among the optional fields of message, or zero.
func FindCheckpoint(message []byte) (c Checkpoint) {
	if value, _ := codec.FindOption(message, checkpointOptionType); len(value) == len(c) {
		c = Checkpoint(value)
	}
	return c
}
