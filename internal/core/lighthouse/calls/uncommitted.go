package calls

import (
	"bytes"
	"time"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/push"
	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The receipt of a message by identity, and the push for an attempt, precede its commit. Its sender may have left when a change of leader
// discards that proposal. Every member therefore keeps such a record until its own replica has it. See journal/uncommitted-records.md.

const (
	// maxUncommittedSize bounds an uncommittedTable at about 50,000 records. Those of low priority get half of it.
	maxUncommittedSize = 32 << 20
	// uncommittedOverhead covers the memory of an uncommittedEntry and its table slots, without its body.
	uncommittedOverhead = 320
	// uncommittedBatchSize per timing.UncommittedBatchInterval keeps the wakes after an outage below a group's usual load.
	uncommittedBatchSize = 32
	// startTimeRounding is by how much the rounding of an attempt's age and of its start can predate it.
	startTimeRounding = timing.AgeStep + timing.RetainedTimeStep
)

// UncommittedRecord is a record that a member has accepted, and that its replica lacks.
type UncommittedRecord struct {
	identity identity.ID
	// record has only Kind, CallID, IsLowPriority and Body.
	record inbox.Record
	// position is one up to which no entry has added the call ID.
	position inbox.Position
	// ageSeconds is the time since the attempt's start when the record was last sent.
	ageSeconds uint16
}

// Transcode leaves the body of a parsed record in the source.
func (u *UncommittedRecord) Transcode(c *codec.Codec) {
	c.Array(u.identity[:])
	codec.Uint64(c, &u.position.Term)
	codec.Uint64(c, &u.position.Index)
	codec.Uint16(c, &u.ageSeconds)
	u.record.Transcode(c)
	c.Require(u.record.Nonce == 0 && u.record.UnixMinute == 0 && len(u.record.Body) > 0)
}

// GetLocator returns that of the record's recipient.
func (u *UncommittedRecord) GetLocator() signaling.Locator { return signaling.NewLocator(&u.identity) }

func (u *UncommittedRecord) getStartTime(now clock.Time) clock.Time {
	return now.Add(-time.Duration(u.ageSeconds) * time.Second)
}

func (u *UncommittedRecord) getKey() uncommittedKey {
	return uncommittedKey{u.identity, u.record.CallID}
}

type uncommittedKey struct {
	identity identity.ID
	callID   signaling.CallID
}

type uncommittedEntry struct {
	timer.Timer
	UncommittedRecord
	// startTime is a multiple of timing.RetainedTimeStep.
	startTime clock.Time
	// isProposed is set once this member has proposed the record as a leader.
	isProposed bool
	// isReferred is set once it has sent the record to another group.
	isReferred bool
}

type uncommittedTable struct {
	byKey  erasable.Map[uncommittedKey, *uncommittedEntry]
	timers timer.Queue[*uncommittedEntry]
	size   int
	// batchTime is the earliest time of the next batch.
	batchTime clock.Time
	// position is the replica's at sampleTime. An exact one for each attempt would show the callee's round trip next to its claim.
	position   inbox.Position
	sampleTime clock.Time
	// earlierPositions holds position at the starts of the latest periods of timing.ErasureMemoryStep, the earliest first. erasureStep
	// is the number of the current period.
	earlierPositions [timing.UncommittedLifetime / timing.ErasureMemoryStep]inbox.Position
	erasureStep      int64
}

func (t *uncommittedTable) remove(entry *uncommittedEntry) {
	t.byKey.Delete(entry.getKey())
	t.size -= uncommittedOverhead + len(entry.record.Body)
	clear(entry.record.Body)
	*entry = uncommittedEntry{}
}

// keepUncommitted copies uncommitted, unless the replica or the table has its record.
func (l *Leader) keepUncommitted(now clock.Time, uncommitted *UncommittedRecord, startTime clock.Time) {
	t, limit := &l.uncommitted, maxUncommittedSize
	if uncommitted.record.IsLowPriority {
		limit /= 2
	}
	if l.hasCommittedID(&uncommitted.identity, uncommitted.record.CallID) || t.byKey.Get(uncommitted.getKey()) != nil {
		return
	}
	if t.size >= limit {
		l.Metrics.CountDrop("uncommitted_records_full")
		return
	}
	entry := &uncommittedEntry{UncommittedRecord: *uncommitted, startTime: timer.RoundDown(startTime)}
	entry.record.Body = bytes.Clone(entry.record.Body)
	t.byKey.Set(entry.getKey(), entry)
	t.size += uncommittedOverhead + len(entry.record.Body)
	t.timers.Set(entry, timer.RoundUp(now))
}

// hasCommittedID reports whether the inbox of id has callID, or is known to have had it.
func (l *Leader) hasCommittedID(id *identity.ID, callID signaling.CallID) bool {
	_, isStored := l.Replica.LookupRecord(id, callID)
	return isStored || l.Replica.HasErasedID(id, callID)
}

// mayHaveBeenShown reports whether the replica cannot exclude that the attempt of uncommitted has rung or been reported since its
// position. A second end record does no harm.
func (l *Leader) mayHaveBeenShown(uncommitted *UncommittedRecord) bool {
	return uncommitted.record.Kind == inbox.KindCall && l.Replica.MayHaveErasedID(&uncommitted.identity, uncommitted.record.CallID, uncommitted.position)
}

// keepAttemptRecord keeps the record of tracked until it is committed. A provisional invite needs one only if it may have caused a push.
func (l *Leader) keepAttemptRecord(now clock.Time, tracked *trackedAttempt) {
	state := &tracked.State
	if tracked.GetFirstFragment() == nil || state.mayHaveHadRecord || tracked.IsProvisional && !state.isHandled && !state.wasCalleeSuspended {
		return
	}
	if id, _, found := l.Replica.LookupPrefix(tracked.Callee); found {
		record := inbox.Record{CallID: tracked.CallID, IsLowPriority: tracked.IsLowPriority, Body: tracked.GetFirstFragment()}
		l.keepUncommitted(now, &UncommittedRecord{identity: id, record: record, position: state.position}, tracked.StartTime)
	}
}

// HandleUncommitted takes a record from another member, which repeats it until the commit.
func (l *Leader) HandleUncommitted(now clock.Time, uncommitted *UncommittedRecord) {
	if l.isServing(now) && !l.mayHaveBeenShown(uncommitted) {
		l.keepUncommitted(now, uncommitted, uncommitted.getStartTime(now))
	}
}

// HandleReferredRecord takes a record from the previous owner of its slot, which repeats it up to timing.UncommittedReferralAge.
func (l *Leader) HandleReferredRecord(now clock.Time, uncommitted *UncommittedRecord) {
	if _, _, found := l.lookupCallee(now, getPrefix(&uncommitted.identity)); found {
		uncommitted.position = l.uncommitted.position
		l.keepUncommitted(now, uncommitted, uncommitted.getStartTime(now))
	}
}

// sampleAppliedPosition also makes the replica forget the erasures that no record can precede any more.
func (l *Leader) sampleAppliedPosition(now clock.Time) {
	t := &l.uncommitted
	if sampleTime := timer.RoundDown(now); sampleTime != t.sampleTime {
		t.position, t.sampleTime = l.Replica.GetAppliedPosition(), sampleTime
	}
	if step := int64(now.Sub(0) / timing.ErasureMemoryStep); step != t.erasureStep {
		l.Replica.ForgetErasures(t.earlierPositions[0])
		copy(t.earlierPositions[:], t.earlierPositions[1:])
		t.earlierPositions[len(t.earlierPositions)-1], t.erasureStep = t.position, step
	}
}

// advanceUncommitted returns when it must run again.
func (l *Leader) advanceUncommitted(now clock.Time) clock.Time {
	t := &l.uncommitted
	l.sampleAppliedPosition(now)
	if now < t.batchTime || now < t.timers.GetNextTime() {
		return max(t.batchTime, t.timers.GetNextTime())
	}
	t.batchTime = now.Add(timing.UncommittedBatchInterval)
	sentCount := 0
	for entry := range t.timers.IterateDue(now) {
		if !l.checkUncommitted(now, entry) {
			t.remove(entry)
			continue
		}
		t.timers.Set(entry, timer.RoundUp(now.Add(timing.RetainedTimeStep)))
		l.sendUncommitted(now, entry)
		if sentCount++; sentCount == uncommittedBatchSize {
			break
		}
	}
	return now // The replica must propose the changes, and send the notices.
}

// checkUncommitted reports whether entry still needs a commit. After its own commit of an attempt, it requests the push for the report.
func (l *Leader) checkUncommitted(now clock.Time, entry *uncommittedEntry) bool {
	id, age := &entry.identity, now.Sub(entry.startTime)
	switch {
	case l.hasCommittedID(id, entry.record.CallID):
		record := l.lookupRecord(id, entry.record.CallID)
		if entry.isProposed && entry.record.Kind == inbox.KindCall && record.State == signaling.RecordPending && l.isServing(now) {
			l.requestSinglePush(now, id, push.CauseRepeated)
		}
	case l.IsRevoked(*id):
	case age >= timing.UncommittedLifetime:
		l.Metrics.CountDrop("uncommitted_record_expired")
	case age >= timing.UncommittedReferralAge && l.Replica.HasMoved(id):
		if !entry.isReferred && l.isServing(now) {
			l.Metrics.CountDrop("uncommitted_record_moved")
		}
	case !l.mayHaveBeenShown(&entry.UncommittedRecord):
		// This replica has applied every entry since the position, and so vouches for them to a leader that has skipped some.
		if position := l.uncommitted.position; entry.position.IsBefore(position) && l.Replica.HasLease(now) {
			entry.position = position
		}
		return true
	case l.isServing(now):
		l.Metrics.CountDrop("uncommitted_record_unverifiable")
	default:
		return true // The leader may have applied the entries that this replica has skipped.
	}
	return false
}

// sendUncommitted proposes entry, or passes it to the leader or to the next owner of its slot.
func (l *Leader) sendUncommitted(now clock.Time, entry *uncommittedEntry) {
	age := now.Sub(entry.startTime)
	entry.ageSeconds = uint16(age / time.Second)
	switch {
	case !l.Replica.HasLease(now):
	case !l.Replica.IsLeader():
		l.SendUncommitted(now, &entry.UncommittedRecord)
	case l.Replica.HasMoved(&entry.identity):
		entry.isReferred = true
		l.ReferUncommitted(now, &UncommittedRecord{identity: entry.identity, record: entry.record, ageSeconds: entry.ageSeconds})
	case l.Replica.HasInboxCapacity() && !l.Pushes.IsOverloaded(now):
		change := inbox.Change{Operation: inbox.Append, Record: entry.record, Age: clock.Stretch(age + timing.FrameLifetime), Deadline: now.Add(timing.CoreLifetime)}
		change.Record.UnixMinute = inbox.GetUnixMinute(l.ReadWallClock().Add(-max(age-startTimeRounding, 0)))
		entry.isProposed = l.Replica.ProposeInboxChange(now, &entry.identity, &change) || entry.isProposed
	}
}
