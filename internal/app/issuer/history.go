package issuer

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// historySize is the number of checkpoints that a database keeps. A restored one would have to commit as many before a
// lighthouse's checkpoint passed for an old one.
const historySize = 256

// The keys of transaction.metadata: the encoded history, and the sequence number of a checkpoint that the history lacks.
var historyKey, missingCheckpointKey = []byte("history"), []byte("missing checkpoint")

var errMissingCheckpoint = fmt.Errorf("a lighthouse knows a transaction that the file lacks, so %w", ErrOutdatedDatabase)

// history holds the latest checkpoints of a database: the sequence number of the first, and the token of each.
type history struct {
	firstSequence uint64
	tokens        []uint64
}

func (h *history) getNextSequence() uint64 { return h.firstSequence + uint64(len(h.tokens)) }

// includes also accepts the checkpoints before the first.
func (h *history) includes(checkpoint enrollment.Checkpoint) bool {
	sequence := checkpoint.GetSequence()
	return sequence < h.firstSequence || sequence < h.getNextSequence() && h.tokens[sequence-h.firstSequence] == checkpoint.GetToken()
}

func decodeNumbers(encoded []byte) (numbers []uint64) {
	for ; len(encoded) >= 8; encoded = encoded[8:] {
		numbers = append(numbers, binary.BigEndian.Uint64(encoded))
	}
	return numbers
}

func (t *transaction) putNumbers(key []byte, numbers ...uint64) error {
	var encoded []byte
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return t.metadata.Put(key, encoded)
}

func (t *transaction) readHistory() history {
	if numbers := decodeNumbers(t.metadata.Get(historyKey)); len(numbers) > 0 {
		return history{numbers[0], numbers[1:]}
	}
	return history{firstSequence: 1}
}

// appendCheckpoint must accompany every change that makes a code unusable. It adds at most one per transaction.
func (t *transaction) appendCheckpoint() error {
	if t.hasCheckpoint {
		return nil
	}
	t.hasCheckpoint = true
	h := t.readHistory()
	excess := max(len(h.tokens)+1-historySize, 0)
	return t.putNumbers(historyKey, slices.Concat([]uint64{h.firstSequence + uint64(excess)}, h.tokens[excess:], []uint64{crypt.NewRandom().Uint64()})...)
}

// restartHistory starts after every checkpoint that a lighthouse can hold. The time orders it after those of a lost file.
func (t *transaction) restartHistory(now time.Time) error {
	h := t.readHistory()
	lastSequence := slices.Max(append(decodeNumbers(t.metadata.Get(missingCheckpointKey)), h.getNextSequence(), uint64(max(now.UnixMilli(), 0))))
	if err := t.metadata.Delete(missingCheckpointKey); err != nil {
		return err
	}
	return t.putNumbers(historyKey, lastSequence+1)
}
