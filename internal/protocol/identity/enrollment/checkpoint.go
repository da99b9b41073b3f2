package enrollment

import (
	"bytes"
	"crypto/hmac"
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

// checkpointKeyIDSize is the length of the ID of the channel key, which precedes the checkpoint in a lighthouse's file.
const checkpointKeyIDSize = 8

// Checkpoint names a transaction in which an issuer of release 42c8ca2a spent or canceled codes: a sequence number, a random token,
// and a tag that only the issuer can compute. The lighthouses of that release stored the latest. The zero value stands for none.
type Checkpoint [32]byte

// ParseCheckpointFile returns zero if contents is malformed, or was stored under another key than channelKey.
func ParseCheckpointFile(contents []byte, channelKey crypt.LayerKey) Checkpoint {
	keyID := channelKey.Derive("checkpoint key ID", nil)
	if encoded, hasKeyID := bytes.CutPrefix(contents, keyID[:checkpointKeyIDSize]); hasKeyID && len(encoded) == len(Checkpoint{}) {
		return Checkpoint(encoded)
	}
	return Checkpoint{}
}

// NewCheckpoint returns an authentic checkpoint.
func (k *Keys) NewCheckpoint(sequence, token uint64) (c Checkpoint) {
	binary.BigEndian.PutUint64(c[:], sequence)
	binary.BigEndian.PutUint64(c[8:], token)
	tag := k.checkpointKey.Derive("checkpoint tag", c[:16])
	copy(c[16:], tag[:])
	return c
}

// OpenCheckpoint returns the arguments for which NewCheckpoint returns c, if there are any.
func (k *Keys) OpenCheckpoint(c Checkpoint) (sequence, token uint64, isAuthentic bool) {
	sequence, token = binary.BigEndian.Uint64(c[:]), binary.BigEndian.Uint64(c[8:])
	expected := k.NewCheckpoint(sequence, token)
	return sequence, token, hmac.Equal(expected[:], c[:])
}
