package queue

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// unreachableMissCount is the number of consecutive referrals without a ring from which an operator gets none, and no longer
// keeps the hotline open, until its next report.
const unreachableMissCount = 3

// operator is a member on the hotline's list.
type operator struct {
	OperatorRecord
	// idleTime orders the free operators. A ring moves it too.
	idleTime time.Time
	// busyTime is until when the report of a call is believed, and readyTime when a pause after a call or ring ends.
	busyTime, readyTime time.Time
	// retryTime follows a referral that has not rung.
	retryTime time.Time
	// isCutOff is set while a cut separates the operator's home from the hotline.
	isCutOff bool
	// lastSerial is that of the latest referral, and rungSerial of the latest that the operator has reported as rung.
	lastSerial, rungSerial uint64
	reservation            *reservation
	// declinedCallers holds, by a rejected caller's address, until when its new requests avoid the operator. The operator's phone
	// would refuse their referrals, and each refusal would start timing.OperatorDeclineMemory again. It never reaches the table.
	declinedCallers map[string]time.Time
	// hasReported is set by the first report to this queue, which is later than every report to another instance.
	hasReported bool
	probeState
}

// OperatorState is how an operator counts in a Status.
type OperatorState string

// The states.
const (
	OperatorFree        OperatorState = "free"
	OperatorRinging     OperatorState = "ringing"
	OperatorBusy        OperatorState = "busy"
	OperatorPaused      OperatorState = "paused"
	OperatorUnreachable OperatorState = "unreachable"
	OperatorSignedOut   OperatorState = "signed_out"
)

// OperatorStates lists them all.
var OperatorStates = []OperatorState{OperatorFree, OperatorRinging, OperatorBusy, OperatorPaused, OperatorUnreachable, OperatorSignedOut}

func (o *operator) getState(now time.Time) OperatorState {
	switch {
	case o.reservation != nil:
		return OperatorRinging
	case now.Before(o.busyTime):
		return OperatorBusy
	case o.Presence == hotline.PresenceSignedOut:
		return OperatorSignedOut
	case o.Presence == hotline.PresencePaused:
		return OperatorPaused
	case now.Before(o.retryTime) || o.isSuspected || o.isUnreachable():
		return OperatorUnreachable
	case now.Before(o.readyTime):
		return OperatorBusy
	default:
		return OperatorFree
	}
}

func (o *operator) isUnreachable() bool {
	return o.MissCount >= unreachableMissCount || o.isCutOff || o.isGroupDown
}

func (o *operator) load(now time.Time, record OperatorRecord, wrapUpTime time.Duration) {
	if record.CallEndTime != o.CallEndTime {
		o.readyTime = now.Add(wrapUpTime - getAge(now, record.CallEndTime))
	}
	if record.IdleTime != o.IdleTime {
		o.idleTime = now.Add(-getAge(now, record.IdleTime))
	}
	if o.OperatorRecord, o.busyTime = record, (time.Time{}); record.IsBusy {
		o.busyTime = now.Add(timing.OperatorBusyTimeout - getAge(now, record.Revision))
	}
	if o.hasReported {
		o.scheduleBusyProbe(now, timing.OperatorReportDelay)
	} else { // The call may have ended while no instance was active.
		o.scheduleBusyProbe(now, 0)
	}
}

func (o *operator) pauseAfterRing(now time.Time) {
	o.idleTime, o.readyTime = now, now.Add(timing.OperatorRingPause)
}

func (q *Queue) countMiss(now time.Time, o *operator) {
	o.retryTime = now.Add(timing.OperatorRetryDelay << o.MissCount)
	o.MissCount++
	o.OperatorRecord = q.writeOperator(now, o.OperatorRecord)
}

// SetCutOffOperators replaces the addresses of the operators whom no caller can reach because of a cut.
func (q *Queue) SetCutOffOperators(addresses []string) {
	for address, o := range q.operators {
		o.isCutOff = slices.Contains(addresses, address)
	}
}

// SetOperators replaces the list, and signs out every operator who is not on it.
func (q *Queue) SetOperators(now time.Time, addresses []string) {
	previous := q.operators
	q.operators = make(map[string]*operator, len(addresses))
	for _, address := range addresses {
		o := previous[address]
		if o == nil {
			record := q.table.operators[address]
			record.Address, o = address, new(operator)
			o.load(now, record, q.config.WrapUpTime)
		}
		q.operators[address] = o
	}
	for address, record := range q.table.operators {
		if q.operators[address] == nil && record.Presence != hotline.PresenceSignedOut {
			q.writeOperator(now, OperatorRecord{Address: address})
		}
	}
}

// writeOperator returns record with a revision that outranks the table's.
func (q *Queue) writeOperator(now time.Time, record OperatorRecord) OperatorRecord {
	previous := q.table.operators[record.Address]
	record.Tenure, record.Revision = max(previous.Tenure, q.tenure), max(previous.Revision+1, now.UnixMicro())
	q.writeRecord(Record{Operator: new(record)})
	return record
}

// loadOperator follows the merge of another instance's record, whose tenure may be higher after a loss of the lighthouses' data.
func (q *Queue) loadOperator(now time.Time, record OperatorRecord) {
	switch o := q.operators[record.Address]; {
	case o == nil && record.Presence != hotline.PresenceSignedOut:
		q.writeOperator(now, OperatorRecord{Address: record.Address})
	case o == nil:
	case o.hasReported:
		o.OperatorRecord = q.writeOperator(now, o.OperatorRecord)
	default:
		o.load(now, record, q.config.WrapUpTime)
	}
}

// HandleReport applies the state of the operator with address. Its first report has a new revision even if it changes nothing,
// because another instance may have a later record than this table.
func (q *Queue) HandleReport(now time.Time, address string, report hotline.Report) hotline.Verdict {
	q.recordContact(now)
	o := q.operators[address]
	if o == nil {
		return hotline.VerdictRefused
	}
	isNewAnswer := report.AnsweredKey != 0 && report.AnsweredKey != o.AnsweredKey
	hasEndedCall := !report.IsBusy && (o.IsBusy || isNewAnswer)
	record := o.OperatorRecord
	record.Presence, record.IsBusy, record.AnsweredKey = report.Presence, report.IsBusy, cmp.Or(report.AnsweredKey, o.AnsweredKey)
	if record.MissCount = 0; hasEndedCall {
		record.CallEndTime = now.UnixMicro()
	}
	if hasEndedCall || report.Presence != o.Presence {
		record.IdleTime = now.UnixMicro()
	}
	if record != o.OperatorRecord || !o.hasReported || record.IsBusy { // The revision dates a call.
		record, o.hasReported = q.writeOperator(now, record), true
	}
	o.load(now, record, q.config.WrapUpTime)
	o.lastSerial, o.rungSerial, o.retryTime = max(o.lastSerial, report.LastSerial), report.LastSerial, time.Time{}
	if reserved := o.reservation; reserved != nil && reserved.serial != 0 && report.LastSerial >= reserved.serial {
		if o.reservation = nil; !isNewAnswer {
			o.pauseAfterRing(now)
		}
	}
	if hasEndedCall {
		o.readyTime = now.Add(q.config.WrapUpTime)
	}
	if isNewAnswer {
		q.handleAnswer(now, o, report.AnsweredKey)
	}
	q.settleDepartures(now)
	q.dispatchRequests(now)
	return hotline.VerdictAccepted
}

// handleAnswer ends the request that o has answered. It keeps a callback that the member has requested since the referral.
func (q *Queue) handleAnswer(now time.Time, o *operator, answerKey hotline.Key) {
	if q.endAnsweredCallback(now, o, answerKey) || answerKey < 0 {
		q.counters.CallbackAnsweredCount++
		return
	}
	q.counters.countAnswer(getAge(now, int64(answerKey)))
	if r := q.findRequest(answerKey); r != nil && !r.isCallback() {
		q.endRequest(r, hotline.VerdictAccepted)
	}
}

// listFreeOperators returns first the one that has been idle longest.
func (q *Queue) listFreeOperators(now time.Time) (free []*operator) {
	for _, o := range q.operators {
		if o.getState(now) == OperatorFree {
			free = append(free, o)
		}
	}
	slices.SortFunc(free, func(a, b *operator) int {
		return cmp.Or(a.idleTime.Compare(b.idleTime), cmp.Compare(a.Address, b.Address))
	})
	return free
}

// isOpen reports whether an operator can be expected to take a caller.
func (q *Queue) isOpen(now time.Time) bool {
	for _, o := range q.operators {
		switch {
		case o.isCutOff || o.isGroupDown:
		case o.Presence == hotline.PresenceAvailable && !o.isUnreachable():
			return true
		case o.Presence == hotline.PresencePaused && (now.Before(o.busyTime) || now.Sub(o.idleTime) < timing.OperatorPauseLimit):
			return true
		}
	}
	return false
}
