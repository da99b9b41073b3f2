package queue

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// request is a caller who waits, or a callback.
type request struct {
	key hotline.Key
	// startTime is the origin of timing.MaxHotlineWait.
	startTime time.Time
	// session is zero while the caller is absent. absenceTime is when it became absent or silent.
	session  SessionID
	isSilent bool
	// callerAddress is that of the session's caller, or empty if it is withheld. It never reaches the table.
	callerAddress string
	isBlocked     bool
	absenceTime   time.Time
	// holdTime is until when no later request is served, because this one's caller may be returning after a restart or an outage.
	holdTime time.Time
	// referralSerial is zero unless the caller has a referral, whose result it has not reported.
	referralSerial   uint64
	referralOperator *operator
	referralTime     time.Time
	// nextReferralTime follows a failure of the network.
	nextReferralTime time.Time
	// declineExpiries holds the operators that the request avoids, by address.
	declineExpiries map[string]time.Time
	// failureCounts holds the number of referrals to each operator that have failed before the ring timeout.
	failureCounts map[string]int
	// mediaRejections holds the operators that cannot use the offer of the session's caller.
	mediaRejections map[string]bool
	// hasPassedTicket is set if that caller has requested a callback with its ticket, and so leaves at the confirmation.
	hasPassedTicket bool
	sentPosition    int
	sendTime        time.Time
	callback
}

func (r *request) hasPosition(now time.Time) bool {
	return !r.isCallback() || r.session != 0 || r.isRinging || !now.Before(r.retryTime)
}

// countsAsWaiting reports whether r counts toward Config.MaxWaiting. A caller who is overdue has probably hung up during a restart.
func (r *request) countsAsWaiting(now time.Time) bool {
	return !r.isCallback() && (r.session != 0 || now.Before(r.holdTime) || now.Sub(r.absenceTime) < timing.GetQueueRecoveryTimeout(1))
}

func (r *request) isReadyForReferral(now time.Time) bool {
	return r.session != 0 && !r.isSilent && r.referralSerial == 0 && !now.Before(r.nextReferralTime)
}

// loadRequest makes the queue agree with the table's records of key. No record ends the wait of a caller who has a session.
func (q *Queue) loadRequest(now time.Time, key hotline.Key) *request {
	q.lastKey = max(q.lastKey, key)
	index, isFound := q.searchRequest(key)
	r := &request{key: key, startTime: now.Add(-getAge(now, int64(key))), absenceTime: now}
	if isFound {
		r = q.requests[index]
	}
	switch r.loadRecords(now, q.table.callbacks[key]); {
	case r.isCallback():
		r.holdTime = time.Time{}
	case q.table.requests[key].State == StateWaiting:
	case r.session != 0:
		q.recordJoin(key)
	case isFound:
		q.requests = slices.Delete(q.requests, index, index+1)
		return nil
	default:
		return nil
	}
	if q.screenRequest(r); !isFound {
		q.requests = slices.Insert(q.requests, index, r)
	}
	return r
}

// recordJoin writes a wait at key that outranks every end in the table.
func (q *Queue) recordJoin(key hotline.Key) {
	q.writeRecord(Record{Request: &RequestRecord{Key: key, State: StateWaiting, JoinCount: q.table.requests[key].JoinCount + 1}})
}

// spendTicket writes the end of the wait at key, if the table has one.
func (q *Queue) spendTicket(key hotline.Key) {
	if record := q.table.requests[key]; record.State == StateWaiting {
		record.State = StateEnded
		q.writeRecord(Record{Request: &record})
	}
}

func (q *Queue) addRequest(now time.Time, key hotline.Key) *request {
	q.recordJoin(key)
	return q.loadRequest(now, key)
}

func (q *Queue) drawKey(now time.Time) hotline.Key {
	q.lastKey = max(q.lastKey+1, hotline.Key(now.UnixMicro()))
	return q.lastKey
}

// endRequest spends the ticket of r, which is no callback, and gives its caller verdict.
func (q *Queue) endRequest(r *request, verdict hotline.Verdict) {
	q.spendTicket(r.key)
	q.dismissCaller(r, verdict)
	index, _ := q.searchRequest(r.key)
	q.requests = slices.Delete(q.requests, index, index+1)
}

// endWait gives the caller of r verdict, and keeps a callback request.
func (q *Queue) endWait(r *request, verdict hotline.Verdict) {
	if r.isCallback() {
		q.dismissCaller(r, verdict)
	} else {
		q.endRequest(r, verdict)
	}
}

func (q *Queue) dismissCaller(r *request, verdict hotline.Verdict) {
	if r.session != 0 {
		q.effects = append(q.effects, Effect{Kind: EffectVerdict, Session: r.session, Verdict: verdict})
		q.detachSession(r)
	}
}

func (q *Queue) detachSession(r *request) {
	delete(q.sessions, r.session)
	r.session, r.isSilent, r.referralSerial, r.referralOperator, r.nextReferralTime = 0, false, 0, nil, time.Time{}
	r.mediaRejections, r.hasPassedTicket = nil, false
}

// Join adds the caller of session, whose first effect it causes. address is empty if the caller withholds it. ticketKey is that of
// an authentic ticket, or zero. A caller with a ticket or a callback keeps that position, even if the queue is full or closed.
func (q *Queue) Join(now time.Time, session SessionID, address string, ticketKey hotline.Key) {
	q.recordContact(now)
	r, verdict := q.admitCaller(now, address, ticketKey)
	if r == nil {
		q.effects = append(q.effects, Effect{Kind: EffectVerdict, Session: session, Verdict: verdict})
		return
	}
	q.dismissCaller(r, hotline.VerdictExpired) // Its phone has left that call.
	r.session, r.callerAddress, r.holdTime, r.sentPosition, q.sessions[session] = session, address, time.Time{}, 0, r
	if q.screenRequest(r); r.isCallback() {
		r.startTime = now
	}
	if o := q.findCallbackOperator(r.key); o != nil {
		if o.reservation = nil; q.mayKeepOperator(now, r, o) {
			q.referCaller(now, r, o, q.getPosition(now, r))
		}
	}
	if q.dispatchRequests(now); r.sentPosition == 0 {
		q.sendStatus(now, r, Effect{Kind: EffectPosition, Position: q.getPosition(now, r)})
	}
}

// mayKeepOperator reports whether the member who has answered the callback r gets o. An earlier callback that has become due does
// not take that operator, but an earlier caller who has returned does.
func (q *Queue) mayKeepOperator(now time.Time, r *request, o *operator) bool {
	hasEarlierCaller := slices.ContainsFunc(q.requests, func(other *request) bool {
		return other.key < r.key && (other.isReadyForReferral(now) || now.Before(other.holdTime))
	})
	return !hasEarlierCaller && o.getState(now) == OperatorFree && !r.isBlocked && !r.mustAvoidOperator(now, o)
}

func (q *Queue) getPosition(now time.Time, r *request) int {
	return q.countRequests(func(other *request) bool { return other.key <= r.key && other.hasPosition(now) })
}

// isUnknownTicket reports whether the ticket with key is valid, and the instance that issued it has not stored it here.
func (q *Queue) isUnknownTicket(now time.Time, key hotline.Key) bool {
	return key != 0 && getAge(now, int64(key)) < timing.MaxHotlineWait && !q.table.hasKey(key)
}

func (q *Queue) admitCaller(now time.Time, address string, ticketKey hotline.Key) (*request, hotline.Verdict) {
	if r := q.findRequest(ticketKey); r != nil {
		if q.returnTime = now; !r.isCallback() {
			q.recordJoin(r.key)
		}
		return r, hotline.VerdictAccepted
	}
	switch callback := q.findCallback(address); {
	case ticketKey != 0 && getAge(now, int64(ticketKey)) >= timing.MaxHotlineWait:
		return nil, hotline.VerdictExpired
	case q.isUnknownTicket(now, ticketKey):
		return q.addRequest(now, ticketKey), hotline.VerdictAccepted
	case callback != nil && callback.session == 0 && q.isOpen(now):
		return callback, hotline.VerdictAccepted
	case !q.isOpen(now):
		q.counters.ClosedCount++
		return nil, hotline.VerdictClosed
	case q.countRequests(func(r *request) bool { return r.countsAsWaiting(now) }) >= q.config.MaxWaiting:
		q.counters.FullCount++
		return nil, hotline.VerdictFull
	default:
		return q.addRequest(now, q.drawKey(now)), hotline.VerdictAccepted
	}
}

// Leave follows the end of session. isFinal means that its caller will not return: it has hung up, or is connected to its operator.
func (q *Queue) Leave(now time.Time, session SessionID, isFinal bool) {
	r := q.sessions[session]
	if r == nil {
		return
	}
	if r.isCallback() && r.referralSerial != 0 && !r.hasRecordOutside(r.referred) { // The operator's report tells whether it has connected.
		r.retryTime = now.Add(getCallbackRetryDelay(r.attemptCount))
		if r.hasPassedTicket { // Its phone has ended that attempt, unless the operator was faster than the confirmation.
			r.retryTime = now.Add(timing.ReferralConfirmationTimeout)
		}
	}
	if reserved := r.findReservation(); reserved != nil {
		reserved.isUnconfirmed, reserved.deadline = false, now.Add(timing.ReferralConfirmationTimeout)
	}
	referralOperator, referralSerial := r.referralOperator, r.referralSerial
	q.detachSession(r)
	r.absenceTime = now
	if !isFinal || r.isCallback() {
		return
	}
	q.endRequest(r, hotline.VerdictAccepted)
	if referralOperator == nil {
		q.counters.AbandonedCount++
	} else {
		q.departures = append(q.departures, departure{r.key, referralOperator, referralSerial, now.Add(timing.OperatorReportTimeout)})
	}
}

// SetSilent records whether the caller of session has stopped responding. It keeps its position meanwhile, and gets no operator.
// A caller's return may be the end of an outage that others share, so it waits for the silent ones before it as after a restart.
func (q *Queue) SetSilent(now time.Time, session SessionID, isSilent bool) {
	r := q.sessions[session]
	if r == nil || r.isSilent == isSilent {
		return
	}
	if r.isSilent, r.absenceTime, r.holdTime = isSilent, now, (time.Time{}); isSilent {
		return
	}
	q.recordContact(now)
	q.holdQueue(now, func(earlier *request) bool { return earlier.isSilent && earlier.key < r.key })
}

// recordContact follows evidence that the hotline is reachable. Without it, a caller's absence may be the hotline's own outage, and does not count.
func (q *Queue) recordContact(now time.Time) {
	if now.Sub(q.contactTime) >= timing.OperatorBusyTimeout {
		for _, r := range q.requests {
			r.absenceTime = now
		}
	}
	q.contactTime, q.mayBeIsolated = now, false
}

// expireRequests ends the waits that have reached a limit.
func (q *Queue) expireRequests(now time.Time) {
	isClosed, sentCount := now.Sub(q.openTime) >= timing.HotlineClosingDelay, 0
	for _, r := range slices.Clone(q.requests) {
		verdict, counter := hotline.VerdictExpired, &q.counters.ExpiredCount
		switch {
		case r.isCallback() && r.session == 0:
			q.expireCallback(now, r)
			continue
		case r.isBlocked:
			counter = &q.counters.AbandonedCount
		case (r.session == 0 || r.isSilent) && min(q.contactTime.Sub(r.absenceTime), q.contactTime.Sub(q.returnTime)) >= timing.QueueAbsenceTimeout:
			counter = &q.counters.AbandonedCount
		case r.findReservation() != nil:
			continue
		case now.Sub(r.startTime) >= timing.MaxHotlineWait:
		case isClosed && r.session != 0 && !r.isSilent:
			verdict, counter = hotline.VerdictClosed, &q.counters.ClosedCount
		default:
			continue
		}
		if r.session != 0 {
			if sentCount++; sentCount > maxUpdatesPerTick {
				return
			}
		}
		*counter++
		q.endWait(r, verdict)
	}
}
