package calls

import (
	"slices"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// The sender of an end stops soon after its receipt, so the leader repeats an end record that its recipient has not acknowledged. A
// phone acknowledges every end record that it gets, so no peer can cause the repetitions to a phone that is reachable. Any member can
// store a record of low priority, so those are not repeated.

// endRepetition is the schedule of one recipient, who gets one frame at each step however many records it has.
type endRepetition struct {
	timer.Timer
	recipient identity.ID
	sentCount int
}

type endRepetitions struct {
	byRecipient erasable.Map[identity.ID, *endRepetition]
	timers      timer.Queue[*endRepetition]
}

func (r *endRepetitions) remove(repetition *endRepetition) {
	r.timers.Stop(repetition)
	r.byRecipient.Delete(repetition.recipient)
	*repetition = endRepetition{}
}

func isRepeatableEnd(record inbox.Record) bool {
	return record.Kind == inbox.KindEnd && !record.IsLowPriority
}

// updateEndRepetition follows the commit of a change of record.
func (l *Leader) updateEndRepetition(now clock.Time, id *identity.ID, record *inbox.Record) {
	r := &l.endRepetitions
	switch repetition := r.byRecipient.Get(*id); {
	case isRepeatableEnd(*record):
		if repetition == nil {
			repetition = &endRepetition{recipient: *id}
			r.byRecipient.Set(*id, repetition)
		}
		repetition.sentCount = 0
		r.timers.Set(repetition, timer.RoundUp(now.Add(timing.EndRecordSchedule[0])))
	case repetition != nil && !slices.ContainsFunc(l.Replica.ListRecords(id), isRepeatableEnd):
		r.remove(repetition)
	}
}

// repeatEndRecords returns when it must run again. Its frames are best effort, and so leave no state for a repair at a portal.
func (l *Leader) repeatEndRecords(now clock.Time) clock.Time {
	r := &l.endRepetitions
	for repetition := range r.timers.IterateDue(now) {
		records := l.Replica.ListRecords(&repetition.recipient)
		index := slices.IndexFunc(records, isRepeatableEnd)
		if index >= 0 {
			l.sendUnsolicited(now, &repetition.recipient, &records[index], wire.FlagBestEffort|wire.FlagRetransmission)
		}
		repetition.sentCount++
		if index < 0 || repetition.sentCount == len(timing.EndRecordSchedule) {
			r.remove(repetition)
		} else {
			r.timers.Set(repetition, timer.RoundDown(now.Add(timing.EndRecordSchedule[repetition.sentCount])))
		}
	}
	return r.timers.GetNextTime()
}
