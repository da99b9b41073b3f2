package issuer

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxWitnessCount bounds quorum.sequences against the router IDs that a seized lighthouse may invent.
const maxWitnessCount = 4096

// establishedQuorumKey, in transaction.metadata, holds the getChannelID under which quorum.isEstablished was set.
var establishedQuorumKey = []byte("established quorum")

// getChannelID identifies the channel key. A lighthouse discards its checkpoint when that key changes.
func (i *Issuer) getChannelID() uint64 {
	derived := i.keys.Channel.Derive("quorum channel ID", nil)
	return binary.BigEndian.Uint64(derived[:])
}

// quorum counts the lighthouses that ping. At least half hold the checkpoint of each answered redemption, and a starting issuer
// hears more than half, so one is in both sets. Each ping is judged by its own LighthouseCount, so a false one blocks nothing.
type quorum struct {
	// sequences holds the sequence number of the latest checkpoint that each router ID has presented, or zero.
	sequences map[uint32]uint64
	// isEstablished is set once more than half of the lighthouses have presented a checkpoint, also to an earlier process.
	// A lighthouse without a checkpoint may then have lost it.
	isEstablished bool
	// hasHeardMajority is set once more than half of the lighthouses have pinged. If isEstablished is set, those without a
	// checkpoint count only when all have pinged.
	hasHeardMajority bool
	// confirmedSequence is the highest sequence number that at least half of the lighthouses have reached.
	confirmedSequence uint64
	// legacyPingTime is that of the latest ping without a witness, or zero once only others arrive.
	legacyPingTime time.Time
}

// recordPing notes that witness holds the checkpoint with sequence, which is zero for none.
func (q *quorum) recordPing(now time.Time, witness enrollment.Witness, sequence uint64) {
	isLegacy := witness == enrollment.Witness{}
	if isLegacy && q.isEstablished {
		return
	}
	if isLegacy {
		q.legacyPingTime = now
	} else if now.Sub(q.legacyPingTime) > timing.MaxServiceCheckPeriod {
		q.legacyPingTime = time.Time{}
	}
	if q.sequences == nil || len(q.sequences) >= maxWitnessCount {
		q.sequences = map[uint32]uint64{}
	}
	q.sequences[witness.RouterID] = sequence
	lighthouseCount, sequences := int64(witness.LighthouseCount), slices.Sorted(maps.Values(q.sequences))
	if index := int64(len(sequences)) - (lighthouseCount/2 + 1); index >= 0 {
		hasMajorityOfCheckpoints := sequences[index] != 0 && !isLegacy
		q.hasHeardMajority = q.hasHeardMajority || hasMajorityOfCheckpoints || !q.isEstablished || int64(len(sequences)) >= lighthouseCount
		q.isEstablished = q.isEstablished || hasMajorityOfCheckpoints
	}
	if index := int64(len(sequences)) - max((lighthouseCount+1)/2, 1); index >= 0 {
		q.confirmedSequence = max(q.confirmedSequence, sequences[index])
	}
}

// isReplicated reports whether a redemption with sequence may be answered. Until isEstablished is set, no quorum is required
// while a lighthouse of 569f4cb runs, because that release stores no checkpoint.
func (q *quorum) isReplicated(sequence uint64) bool {
	return sequence <= q.confirmedSequence || !q.isEstablished && !q.legacyPingTime.IsZero()
}

// syncEstablishedQuorum sets both quorum.isEstablished and establishedQuorumKey if either is set, and reports whether they are.
func (w *witnesses) syncEstablishedQuorum(t *transaction) (isEstablished bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	channelID := w.issuer.getChannelID()
	if slices.Contains(decodeNumbers(t.metadata.Get(establishedQuorumKey)), channelID) {
		w.quorum.isEstablished = true
	} else if w.quorum.isEstablished {
		err = t.putNumbers(establishedQuorumKey, channelID)
	}
	return w.quorum.isEstablished, err
}
