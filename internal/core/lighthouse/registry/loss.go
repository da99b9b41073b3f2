package registry

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// ageRounding is the most that the caller and the lighthouse add to the age of an attempt, by rounding it.
const ageRounding = timing.AgeStep + timing.RetainedTimeStep

// lossHorizon dates the events that may have lost a claim: the start of the group's history, a forced recovery, either of those at
// a slot's previous owner, and the loss that a restored binding shows. An attempt that began before one is never claimed.
//
// A member that took part in an event knows its time. Any other converts the stored Unix time, which it bounds by continuityStart. Wall
// clocks may have stepped since, so for a known loss it assumes that bound until it has settled.
type lossHorizon struct {
	store *store
	group *group

	// joinTime is when this boot joined its group, after which no other history can have committed a claim.
	joinTime clock.Time
	// continuityStart is a time after which the group has lost no committed entry. It is joinTime, unless a peer reports an earlier one.
	continuityStart clock.Time
	// isFounder is set if this boot has started the history.
	isFounder bool
	// recoveryTime is when this boot has learned of the latest forced recovery, and isRecoverer is set if it took part.
	recoveryTime clock.Time
	isRecoverer  bool
	// acquisitions is keyed by slot.
	acquisitions map[int]acquisition
}

// acquisition holds when this member learned that the source of a move had released the slot.
type acquisition struct {
	move uint64
	time clock.Time
}

func newLossHorizon(group *group) *lossHorizon {
	return &lossHorizon{store: group.store, group: group, joinTime: clock.Never, continuityStart: clock.Never, recoveryTime: distantPast, acquisitions: map[int]acquisition{}}
}

func (h *lossHorizon) recordSlotChange(now clock.Time, slot int, record slotRecord) {
	if record.getState() >= slotAcquired && h.acquisitions[slot].move != record.getMove() {
		h.acquisitions[slot] = acquisition{record.getMove(), now}
	}
}

// getAcquisitionTime returns a time at which this member had the current record of an acquired slot, and joinTime for any other.
func (h *lossHorizon) getAcquisitionTime(slot int) clock.Time {
	if acquisition, exists := h.acquisitions[slot]; exists {
		return acquisition.time
	}
	return h.joinTime
}

func (h *lossHorizon) readWallClock() time.Time { return h.group.floorClock.readTime() }

// getUnixTime returns the Unix second that contains eventTime.
func (h *lossHorizon) getUnixTime(now, eventTime clock.Time) uint32 {
	if eventTime == distantPast {
		return 0
	}
	return uint32(max(h.readWallClock().Add(eventTime.Sub(now)).Unix(), 1))
}

// convertUnixTime returns the end of the second unixTime, but no later time than latest. Zero means no event.
func (h *lossHorizon) convertUnixTime(now clock.Time, unixTime uint32, latest clock.Time) clock.Time {
	if unixTime == 0 {
		return distantPast
	}
	return min(now.Add(time.Unix(int64(unixTime)+1, 0).Sub(h.readWallClock())), latest)
}

// getHistoryStart returns a time after the start of the group's history, and after any loss by an earlier owner of slot.
func (h *lossHorizon) getHistoryStart(now clock.Time, slot int) clock.Time {
	return max(h.getOwnHistoryStart(now), h.convertUnixTime(now, h.store.table.getSlotRecord(slot).lossTime, h.getAcquisitionTime(slot)))
}

func (h *lossHorizon) getOwnHistoryStart(now clock.Time) clock.Time {
	if h.isFounder {
		return h.joinTime
	}
	return h.convertUnixTime(now, h.store.history.getUnixTime(), min(h.joinTime, h.continuityStart))
}

// getKnownLoss returns a time after the group's latest forced recovery and its latest known loss of all disks, or distantPast.
func (h *lossHorizon) getKnownLoss(now clock.Time) clock.Time {
	if h.group.epochs.HasPreviousHistory() {
		return max(h.getRecoveryTime(now), h.getOwnHistoryStart(now))
	}
	return h.getRecoveryTime(now)
}

// getRecoveryTime returns a time after the latest forced recovery, or distantPast.
func (h *lossHorizon) getRecoveryTime(now clock.Time) clock.Time {
	if h.isRecoverer {
		return h.recoveryTime
	}
	return h.convertUnixTime(now, h.store.state.RecoveryTime, min(max(h.recoveryTime, h.joinTime), h.continuityStart))
}

// settle sets durableState.IsSettled when it is due, and returns when it must run again. The member must have joined.
func (h *lossHorizon) settle(now clock.Time) clock.Time {
	if h.store.state.IsSettled {
		return clock.Never
	}
	settlingTime := h.continuityStart.Add(clock.Stretch(timing.InboxIDRetention))
	if now >= settlingTime {
		h.markSettled()
		return clock.Never
	}
	return settlingTime
}

func (h *lossHorizon) markSettled() {
	if !h.store.state.IsSettled {
		h.store.state.IsSettled = true
		h.store.saveState()
	}
}

// getUnsettledLoss returns a time after any known loss that an attempt may still span, or distantPast. It uses no wall clock.
func (h *lossHorizon) getUnsettledLoss() clock.Time {
	if state := &h.store.state; state.IsSettled || state.RecoveryTime == 0 && !h.group.epochs.HasPreviousHistory() {
		return distantPast
	}
	return min(max(h.joinTime, h.recoveryTime), h.continuityStart)
}

// getLatestLoss returns a time after every loss of slot that the group knows of, or distantPast.
func (h *lossHorizon) getLatestLoss(now clock.Time, slot int) clock.Time {
	return max(h.getHistoryStart(now, slot), h.getRecoveryTime(now))
}

// IsLossRecent reports whether an attempt that begins at now could be mistaken for one from before a forced recovery or a loss
// of all disks, and so would not ring.
func (r *Replica) IsLossRecent(now clock.Time) bool {
	lossTime := r.losses.getUnsettledLoss()
	return lossTime != distantPast && now.Add(timing.ForwardLifetime-clock.Stretch(timing.FrameLifetime+ageRounding)) < lossTime
}

// getLostMinute returns the last inbox.Record.UnixMinute of a pending record whose claim a loss before lossTime may have erased.
func (h *lossHorizon) getLostMinute(now, lossTime clock.Time) uint32 {
	return inbox.GetUnixMinute(time.Unix(int64(h.getUnixTime(now, lossTime)), 0))
}

// isRestorationRelevant reports whether an attempt from before the loss that a restored binding of id shows can still arrive, or has a
// pending record.
func (h *lossHorizon) isRestorationRelevant(now clock.Time, id *identity.ID) bool {
	lossTime := h.getSlotContinuityStart(now, id.GetSlot())
	return now.Sub(lossTime) < clock.Stretch(timing.InboxIDRetention) || slices.ContainsFunc(h.store.inboxes.ListRecords(id), func(record inbox.Record) bool {
		return record.Kind == inbox.KindCall && record.State == signaling.RecordPending && record.UnixMinute <= h.getLostMinute(now, lossTime)
	})
}

// mayPrecedeLoss reports whether the attempt of change may have been claimed in a lost history. record is absent or pending.
//
// After a known loss an attempt is dated by the earliest time at which its frame can have left the caller. A new history of which no
// spine knows a predecessor may as well be a new group, whose first calls that bound would refuse. The latest time at which the attempt can have reached a spine dates it then.
func (h *lossHorizon) mayPrecedeLoss(now clock.Time, change *inbox.LoggedChange, record *inbox.Record, isRestored bool) bool {
	slot := change.Identity.GetSlot()
	knownLoss := h.getRecoveryTime(now)
	if isRestored {
		knownLoss = max(knownLoss, h.getSlotContinuityStart(now, slot))
	}
	if change.Deadline == 0 {
		return record.State == signaling.RecordPending && knownLoss != distantPast && record.UnixMinute <= h.getLostMinute(now, knownLoss)
	}
	if record.State == signaling.RecordNone && h.group.epochs.HasPreviousHistory() {
		knownLoss = max(knownLoss, h.getHistoryStart(now, slot))
	}
	if change.Deadline.Add(-clock.Stretch(change.Age+timing.FrameLifetime)) < max(knownLoss, h.getUnsettledLoss()) {
		return true
	}
	latestStart := change.Deadline.Add(ageRounding - timing.CoreLifetime - change.Age)
	return record.State == signaling.RecordNone && latestStart < h.getHistoryStart(now, slot)
}
