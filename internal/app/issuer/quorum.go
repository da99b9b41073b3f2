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

// invitationChannelsKey, in transaction.metadata, holds each getChannelID under which codes were created. 569f4cb did not write it.
var invitationChannelsKey = []byte("invitation channels")

func (t *transaction) recordInvitationChannel(channelID uint64) error {
	channelIDs := decodeNumbers(t.metadata.Get(invitationChannelsKey))
	if slices.Contains(channelIDs, channelID) {
		return nil
	}
	return t.putNumbers(invitationChannelsKey, append(channelIDs, channelID)...)
}

// hasOnlyOtherChannels reports whether lighthouses with the key of channelID refuse all stored codes.
func (t *transaction) hasOnlyOtherChannels(channelID uint64) bool {
	channelIDs := decodeNumbers(t.metadata.Get(invitationChannelsKey))
	return len(channelIDs) > 0 && !slices.Contains(channelIDs, channelID)
}

// getChannelID identifies the channel key. A lighthouse discards its checkpoint when that key changes.
func (i *Issuer) getChannelID() uint64 {
	derived := i.keys.Channel.Derive("quorum channel ID", nil)
	return binary.BigEndian.Uint64(derived[:])
}

// quorum counts the lighthouses that ping. At least half hold the checkpoint of each answered redemption, and a starting issuer
// hears more than half, so one is in both sets. Each ping is judged by its own LighthouseCount, so a false one blocks nothing.
type quorum struct {
	// sequences holds the sequence number of the latest checkpoint that each router ID has presented, or zero.
	sequences map[uint64]uint64
	// pingTimes holds the time of each router ID's latest ping.
	pingTimes map[uint64]time.Time
	// lighthouseCount is that of the latest ping with a witness.
	lighthouseCount int
	// majorityIDs holds the router IDs with a checkpoint, as of the latest ping at which they were more than half.
	majorityIDs []uint64
	startingSet startingSet
	// hasOnlyInvalidCodes is set if all codes at the start were those of other channel keys.
	hasOnlyInvalidCodes bool
	// shortageStartTime is the first of the consecutive pings at which too few lighthouses ran to confirm a checkpoint, or zero.
	shortageStartTime time.Time
	// isEstablished is set once more than half of the lighthouses have presented a checkpoint, also to an earlier process.
	isEstablished bool
	// hasHeardMajority is set once more than half of the lighthouses, or all of startingSet, have presented a checkpoint.
	// One without a checkpoint may have lost it, so it counts only when all have pinged, or with hasOnlyInvalidCodes.
	hasHeardMajority bool
	// confirmedSequence is the highest sequence number that at least half of the lighthouses have reached.
	confirmedSequence uint64
	// legacyPingTime is that of the latest ping without a witness, or zero once only others arrive.
	legacyPingTime time.Time
}

// recordPing notes that witness holds the checkpoint with sequence, which is zero for none.
func (q *quorum) recordPing(now time.Time, witness enrollment.Witness, sequence uint64) {
	isLegacy := witness == enrollment.Witness{}
	defer q.updateShortage(now)
	if isLegacy {
		q.legacyPingTime = now
	} else if now.Sub(q.legacyPingTime) > timing.MaxServiceCheckPeriod {
		q.legacyPingTime = time.Time{}
	}
	if q.sequences == nil || len(q.sequences) >= maxWitnessCount {
		q.sequences, q.pingTimes = map[uint64]uint64{}, map[uint64]time.Time{}
	}
	if isLegacy {
		q.hasHeardMajority = q.hasHeardMajority || !q.isEstablished
		return
	}
	routerID := uint64(witness.RouterID)
	q.sequences[routerID], q.pingTimes[routerID], q.lighthouseCount = sequence, now, int(min(witness.LighthouseCount, maxWitnessCount+1))
	heardCount := len(q.sequences)
	if holderIDs := q.listHolderIDs(); len(holderIDs) > q.lighthouseCount/2 {
		q.majorityIDs, q.isEstablished, q.hasHeardMajority = holderIDs, true, true
	}
	if heardCount >= q.lighthouseCount || q.hasHeardStartingSet() || q.hasOnlyInvalidCodes && heardCount > q.lighthouseCount/2 {
		q.hasHeardMajority = true
	}
	q.confirmedSequence = max(q.confirmedSequence, q.getConfirmedValue(q.sequences))
}

// listHolderIDs returns the router IDs whose latest ping had a checkpoint.
func (q *quorum) listHolderIDs() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(q.sequences)), func(id uint64) bool { return q.sequences[id] == 0 })
}

// getConfirmedValue returns the highest of values, by router ID, that half of the lighthouses and a member of startingSet
// have reached. All lighthouses suffice without such a member, because the members may have been removed.
func (q *quorum) getConfirmedValue(values map[uint64]uint64) uint64 {
	sorted := slices.Sorted(maps.Values(values))
	getValueReachedBy := func(count int) uint64 {
		if index := len(sorted) - max(count, 1); index >= 0 {
			return sorted[index]
		}
		return 0
	}
	halfValue, memberValue := getValueReachedBy((q.lighthouseCount+1)/2), getValueReachedBy(q.lighthouseCount)
	if len(q.startingSet.routerIDs) == 0 {
		return halfValue
	}
	for _, id := range q.startingSet.routerIDs {
		memberValue = max(memberValue, values[id])
	}
	return min(halfValue, memberValue)
}

// listRunning maps each router ID that has pinged within timing.MaxServiceCheckPeriod before now to 1.
func (q *quorum) listRunning(now time.Time) map[uint64]uint64 {
	running := map[uint64]uint64{}
	for id, pingTime := range q.pingTimes {
		if now.Sub(pingTime) <= timing.MaxServiceCheckPeriod {
			running[id] = 1
		}
	}
	return running
}

func (q *quorum) updateShortage(now time.Time) {
	if q.isWaived() || q.getConfirmedValue(q.listRunning(now)) != 0 {
		q.shortageStartTime = time.Time{}
	} else if q.shortageStartTime.IsZero() {
		q.shortageStartTime = now
	}
}

// hasShortage reports whether too few lighthouses run to confirm a checkpoint, although each has had its turn to ping.
func (q *quorum) hasShortage(now time.Time) bool {
	return !q.shortageStartTime.IsZero() && now.Sub(q.shortageStartTime) >= timing.MaxServiceCheckPeriod
}

// isWaived reports whether a lighthouse of 569f4cb runs before isEstablished is set. That release stores no checkpoint.
func (q *quorum) isWaived() bool { return !q.isEstablished && !q.legacyPingTime.IsZero() }

// isReplicated reports whether a redemption with sequence may be answered.
func (q *quorum) isReplicated(sequence uint64) bool {
	return sequence <= q.confirmedSequence || q.isWaived()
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
