package issuer

import (
	"slices"
)

// startingSetKey, in transaction.metadata, holds a getChannelID, and the retirementSequence and routerIDs of a startingSet.
var startingSetKey = []byte("starting set")

// startingSet is a majority of the lighthouses that has presented checkpoints. Each confirmation needs one of its members,
// so a starting issuer that hears all of them need not wait for lighthouses that were added later.
type startingSet struct {
	routerIDs []uint64
	// retirementSequence is zero, or the checkpoint whose confirmation replaces the set. A member then holds that checkpoint,
	// which every snapshot with an unretired set lacks.
	retirementSequence uint64
}

// isStartingSetOutdated reports whether syncStartingSet would write.
func (q *quorum) isStartingSetOutdated() bool {
	if q.startingSet.retirementSequence != 0 {
		return len(q.majorityIDs) > 0 && q.startingSet.retirementSequence <= q.confirmedSequence
	}
	return slices.ContainsFunc(q.majorityIDs, func(id uint64) bool { return !slices.Contains(q.startingSet.routerIDs, id) })
}

// hasHeardStartingSet reports whether the set is unretired, and each of its members has presented a checkpoint.
func (q *quorum) hasHeardStartingSet() bool {
	return len(q.startingSet.routerIDs) > 0 && q.startingSet.retirementSequence == 0 &&
		!slices.ContainsFunc(q.startingSet.routerIDs, func(id uint64) bool { return q.sequences[id] == 0 })
}

// syncStartingSet stores the first set, retires one that lacks a member of quorum.majorityIDs, or replaces a retired one.
// It returns the set that is in effect once t has committed.
func (w *witnesses) syncStartingSet(t *transaction) (startingSet, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	channelID, q := w.issuer.getChannelID(), w.quorum
	q.startingSet = startingSet{}
	if numbers := decodeNumbers(t.metadata.Get(startingSetKey)); len(numbers) > 2 && numbers[0] == channelID {
		q.startingSet = startingSet{routerIDs: numbers[2:], retirementSequence: numbers[1]}
	}
	if !q.isStartingSetOutdated() {
		return q.startingSet, nil
	}
	next := startingSet{routerIDs: q.majorityIDs}
	if len(q.startingSet.routerIDs) > 0 && q.startingSet.retirementSequence == 0 {
		if err := t.appendCheckpoint(); err != nil {
			return startingSet{}, err
		}
		h := t.readHistory()
		next = startingSet{routerIDs: q.startingSet.routerIDs, retirementSequence: h.getNextSequence() - 1}
	}
	return next, t.putNumbers(startingSetKey, append([]uint64{channelID, next.retirementSequence}, next.routerIDs...)...)
}
