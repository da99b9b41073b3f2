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
)

// UncommittedRecord is a record that a member has accepted, and that its replica lacks.
type UncommittedRecord struct {
	identity identity.ID
	// record has only Kind, CallID, IsLowPriority and Body.
	record inbox.Record
	// position is one that the member had applied before it first saw the call ID.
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
	if _, isStored := l.Replica.LookupRecord(&uncommitted.identity, uncommitted.record.CallID); isStored || t.byKey.Get(uncommitted.getKey()) != nil {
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

// keepErasedAttempt precedes the erasure of tracked. A provisional invite needs a record only if it has caused a push. The call ID of an
// attempt beyond timing.MaxAttempt may have been erased already.
func (l *Leader) keepErasedAttempt(now clock.Time, tracked *trackedAttempt) {
	if tracked.GetFirstFragment() == nil || tracked.State.hadRecord || tracked.IsProvisional && !tracked.State.isHandled || tracked.GetAge(now) > timing.MaxAttempt {
		return
	}
	if id, _, found := l.Replica.LookupPrefix(tracked.Callee); found {
		record := inbox.Record{CallID: tracked.CallID, IsLowPriority: tracked.IsLowPriority, Body: tracked.GetFirstFragment()}
		l.keepUncommitted(now, &UncommittedRecord{identity: id, record: record, position: tracked.State.position}, tracked.StartTime)
	}
}

// HandleUncommitted takes a record from another member, which repeats it until the commit.
func (l *Leader) HandleUncommitted(now clock.Time, uncommitted *UncommittedRecord) {
	if l.isServing(now) && !l.Replica.MayHaveErasedID(&uncommitted.identity, uncommitted.position) {
		l.keepUncommitted(now, uncommitted, now.Add(-time.Duration(uncommitted.ageSeconds)*time.Second))
	}
}

// advanceUncommitted returns when it must run again.
func (l *Leader) advanceUncommitted(now clock.Time) clock.Time {
	t := &l.uncommitted
	if sampleTime := timer.RoundDown(now); sampleTime != t.sampleTime {
		t.position, t.sampleTime = l.Replica.GetAppliedPosition(), sampleTime
	}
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
	id := &entry.identity
	record, isStored := l.Replica.LookupRecord(id, entry.record.CallID)
	switch {
	case isStored:
		if entry.isProposed && entry.record.Kind == inbox.KindCall && record.State == signaling.RecordPending && l.isServing(now) {
			l.requestSinglePush(now, id, push.CauseRepeated)
		}
		return false
	case now.Sub(entry.startTime) >= timing.UncommittedLifetime:
		l.Metrics.CountDrop("uncommitted_record_expired")
		return false
	default:
		// The attempt may have rung if its call ID has been erased. Only the leader can tell, because a follower may have skipped entries.
		return !l.IsRevoked(*id) && !l.Replica.HasMoved(id) && (!l.isServing(now) || !l.Replica.MayHaveErasedID(id, entry.position))
	}
}

// sendUncommitted proposes entry, or passes it to the leader. It yields to the calls in progress.
func (l *Leader) sendUncommitted(now clock.Time, entry *uncommittedEntry) {
	age := now.Sub(entry.startTime)
	switch {
	case !l.Replica.HasLease(now) || l.Network.GetQueueDelay() > timing.InteriorAdmissionTarget:
	case !l.Replica.IsLeader():
		entry.ageSeconds = uint16(age / time.Second)
		l.SendUncommitted(now, &entry.UncommittedRecord)
	case l.Replica.HasInboxCapacity() && !l.Pushes.IsOverloaded(now):
		change := inbox.Change{Operation: inbox.Append, Record: entry.record, Age: clock.Stretch(age + timing.FrameLifetime), Deadline: now.Add(timing.CoreLifetime)}
		change.Record.UnixMinute = inbox.GetUnixMinute(l.ReadWallClock().Add(-age))
		entry.isProposed = l.Replica.ProposeInboxChange(now, &entry.identity, &change) || entry.isProposed
	}
}
