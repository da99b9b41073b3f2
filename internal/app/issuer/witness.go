package issuer

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// witnesses compares the database's history with the checkpoints that lighthouses hold. Only they can reveal a restored
// snapshot of the whole disk. It needs no transaction to answer a ping.
type witnesses struct {
	issuer     *Issuer
	readClock  func() time.Time
	readUptime func() (bootID uint64, uptime time.Duration)

	mutex   sync.Mutex
	history history
	// transactionID is that of the transaction which read history, or zero.
	transactionID int
	// hadInvitations is set if the database held codes at the start, which a snapshot may have made unspent again.
	hadInvitations bool
	firstPingTime  time.Time
	// missingSequence is that of an authentic checkpoint which history lacks, or zero.
	missingSequence uint64
	quorum          quorum
	// isQuorumStored is set if establishedQuorumKey is current at transactionID.
	isQuorumStored bool
	// unconfirmedSequence is the value of unconfirmedCancellationKey at transactionID.
	unconfirmedSequence uint64
	// confirmedTime is the next value of confirmedTimeKey, or zero before a ping has stated a time.
	confirmedTime uint64
	expiryCheck   expiryCheck
}

// runTransaction is Database.runTransaction, and then makes the new history the one that lighthouses are told.
// After a missing checkpoint it only records that, so that every command refuses the database.
func (w *witnesses) runTransaction(operation func(*transaction) error) error {
	w.mutex.Lock()
	missingSequence, confirmedSequence, isFirst := w.missingSequence, w.quorum.confirmedSequence, w.transactionID == 0
	check := w.expiryCheck
	w.mutex.Unlock()
	if missingSequence != 0 {
		return errors.Join(errMissingCheckpoint, w.issuer.database.commitUnchecked(func(t *transaction) error { return t.putNumbers(missingCheckpointKey, missingSequence) }))
	}
	var committed history
	var transactionID int
	var hasInvitations, hasOnlyInvalidCodes, isQuorumStored bool
	var set startingSet
	var unconfirmedSequence uint64
	if err := w.issuer.database.commitUnchecked(func(t *transaction) error {
		err := errors.Join(t.correctExpiries(check), t.reviewCorrections(w.readClock()), t.revertRefutedCorrections(w.readClock(), check.agreedBoot))
		if err == nil {
			err = operation(t)
		}
		if err == nil && len(t.readHistory().tokens) == 0 {
			err = t.appendCheckpoint()
		}
		if err == nil && getUnconfirmedSequence(t.metadata) <= confirmedSequence {
			err = t.metadata.Delete(unconfirmedCancellationKey)
		}
		if err == nil {
			err = w.storeConfirmedTime(t)
		}
		if err == nil {
			isQuorumStored, err = w.syncEstablishedQuorum(t)
		}
		if err == nil {
			set, err = w.syncStartingSet(t)
		}
		unconfirmedSequence, hasOnlyInvalidCodes = getUnconfirmedSequence(t.metadata), t.hasOnlyOtherChannels(w.issuer.getChannelID())
		check = expiryCheck{times: t.readUncheckedExpiries(), corrections: decodeNumbers(t.metadata.Get(correctedExpiriesKey))}
		check.reversibleCorrections = decodeNumbers(t.metadata.Get(reversibleCorrectionsKey))
		firstID, _ := t.invitations.Cursor().First()
		committed, transactionID, hasInvitations = t.readHistory(), t.id, firstID != nil
		return err
	}); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history, w.transactionID, w.hadInvitations = committed, transactionID, w.hadInvitations || isFirst && hasInvitations
	w.unconfirmedSequence, w.expiryCheck, w.isQuorumStored = unconfirmedSequence, check, isQuorumStored
	w.quorum.startingSet = set
	if isFirst {
		w.quorum.hasOnlyInvalidCodes = hasOnlyInvalidCodes
	}
	return nil
}

// refreshHistory runs a transaction at the start, after one of another process, after a missing checkpoint, and after
// the confirmation of a cancellation, of a quorum or of the time that new codes await.
func (w *witnesses) refreshHistory() error {
	markers, _ := w.issuer.database.listMarkers() // The transaction reports an unreadable directory.
	w.mutex.Lock()
	isCurrent := w.transactionID != 0 && w.missingSequence == 0 && slices.ContainsFunc(markers, func(m marker) bool { return m.transactionID == w.transactionID })
	hasConfirmation := w.unconfirmedSequence != 0 && w.unconfirmedSequence <= w.quorum.confirmedSequence || w.expiryCheck.isDue() ||
		isReviewDue(w.expiryCheck.corrections, w.readClock()) || w.expiryCheck.hasRefutedCorrection() || w.quorum.isEstablished && !w.isQuorumStored ||
		w.quorum.isStartingSetOutdated()
	w.mutex.Unlock()
	if isCurrent && !hasConfirmation {
		return nil
	}
	return w.runTransaction(func(*transaction) error { return nil })
}

// exchangeCheckpoint checks the checkpoint of a ping, and returns that of the reply.
func (w *witnesses) exchangeCheckpoint(now time.Time, held enrollment.Checkpoint, witness enrollment.Witness) enrollment.Checkpoint {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.firstPingTime.IsZero() {
		w.firstPingTime = now
	}
	switch {
	case !w.issuer.keys.VerifyCheckpoint(held):
		w.quorum.recordPing(now, witness, 0)
		if w.lacksMajority() {
			return enrollment.Checkpoint{} // With a checkpoint, its next ping would count.
		}
	case w.history.includes(held):
		w.quorum.recordPing(now, witness, held.GetSequence())
	default:
		w.missingSequence = max(w.missingSequence, held.GetSequence())
	}
	return w.buildCheckpoint(now)
}

// getCheckpoint returns the latest one, or zero while it might replace one that reveals a restored snapshot.
func (w *witnesses) getCheckpoint(now time.Time) enrollment.Checkpoint {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.lacksMajority() {
		return enrollment.Checkpoint{}
	}
	return w.buildCheckpoint(now)
}

// buildCheckpoint is getCheckpoint for a lighthouse whose own has been checked, which needs no majority. It requires mutex.
func (w *witnesses) buildCheckpoint(now time.Time) enrollment.Checkpoint {
	if !w.isUndisputed(now) {
		return enrollment.Checkpoint{}
	}
	return w.issuer.keys.NewCheckpoint(w.history.getNextSequence()-1, w.history.tokens[len(w.history.tokens)-1])
}

// mayRedeem is false until a majority of the lighthouses has pinged, and every running one has had its turn.
func (w *witnesses) mayRedeem(now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isUndisputed(now) && !w.lacksMajority()
}

// isUndisputed reports whether no checkpoint is missing, and every running lighthouse has had its turn after a start with codes.
// It requires mutex.
func (w *witnesses) isUndisputed(now time.Time) bool {
	return w.missingSequence == 0 && (!w.hadInvitations || !w.firstPingTime.IsZero() && now.Sub(w.firstPingTime) >= timing.MaxServiceCheckPeriod)
}

// lacksMajority requires mutex.
func (w *witnesses) lacksMajority() bool { return w.hadInvitations && !w.quorum.hasHeardMajority }

// isAwaitingQuorum reports whether only the absence of lighthouses prevents redemptions.
func (w *witnesses) isAwaitingQuorum(now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isUndisputed(now) && (w.lacksMajority() || w.quorum.hasShortage(now))
}

// describeWait returns the requirement that isAwaitingQuorum finds unmet, and log attributes with the state of the lighthouses.
func (w *witnesses) describeWait(now time.Time) (requirement string, attributes []any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	q := &w.quorum
	requirement = "half of the lighthouses ping, with one of the starting set"
	if w.lacksMajority() {
		requirement = "more lighthouses have pinged: more than half with a checkpoint, or all"
	}
	if !q.legacyPingTime.IsZero() {
		requirement += "; a lighthouse of an earlier release does not count, so upgrade it"
	}
	return requirement, []any{
		"lighthouse_count", q.lighthouseCount, "running_count", len(q.listRunning(now)),
		"checkpoint_count", len(q.listHolderIDs()), "starting_set_router_ids", q.startingSet.routerIDs,
	}
}

// getLatestSequence returns the sequence number of the latest checkpoint.
func (w *witnesses) getLatestSequence() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.history.getNextSequence() - 1
}

func (w *witnesses) hasQuorum(sequence uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.quorum.isReplicated(sequence)
}
