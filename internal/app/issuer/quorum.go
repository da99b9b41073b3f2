package issuer

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxWitnessCount bounds quorum.sequences against the router IDs that a seized lighthouse may invent.
const maxWitnessCount = 4096

// quorum counts the lighthouses that ping. At least half hold the checkpoint of each answered redemption, and a starting issuer
// hears more than half, so one is in both sets. Each ping is judged by its own LighthouseCount, so a false one blocks nothing.
type quorum struct {
	// sequences holds the sequence number of the latest checkpoint that each router ID has presented, or zero.
	sequences map[uint32]uint64
	// hasHeardMajority is set once more than half of the lighthouses have pinged.
	hasHeardMajority bool
	// confirmedSequence is the highest sequence number that at least half of the lighthouses have reached.
	confirmedSequence uint64
	// legacyPingTime is that of the latest ping without a witness, or zero once only others arrive.
	legacyPingTime time.Time
}

// recordPing notes that witness holds the checkpoint with sequence, which is zero for none.
func (q *quorum) recordPing(now time.Time, witness enrollment.Witness, sequence uint64) {
	if witness == (enrollment.Witness{}) {
		q.legacyPingTime = now
	} else if now.Sub(q.legacyPingTime) > timing.MaxServiceCheckPeriod {
		q.legacyPingTime = time.Time{}
	}
	if q.sequences == nil || len(q.sequences) >= maxWitnessCount {
		q.sequences = map[uint32]uint64{}
	}
	q.sequences[witness.RouterID] = sequence
	lighthouseCount, sequences := int64(witness.LighthouseCount), slices.Sorted(maps.Values(q.sequences))
	q.hasHeardMajority = q.hasHeardMajority || int64(len(sequences)) > lighthouseCount/2
	if index := int64(len(sequences)) - max((lighthouseCount+1)/2, 1); index >= 0 {
		q.confirmedSequence = max(q.confirmedSequence, sequences[index])
	}
}

// isReplicated reports whether a redemption with sequence may be answered. No quorum is required while a lighthouse of
// 569f4cb runs, because that release stores no checkpoint.
func (q *quorum) isReplicated(sequence uint64) bool {
	return sequence <= q.confirmedSequence || !q.legacyPingTime.IsZero()
}
