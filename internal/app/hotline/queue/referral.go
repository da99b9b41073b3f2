package queue

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// reservation keeps an operator for one request.
type reservation struct {
	key hotline.Key
	// serial is that of the referral, or zero while a callback rings.
	serial              uint64
	startTime, deadline time.Time
	// isUnconfirmed is set until the caller is known to have the referral, or has left.
	isUnconfirmed bool
}

// departure is a caller who has hung up while it had a referral. Only the operator can tell whether they have connected.
type departure struct {
	key      hotline.Key
	operator *operator
	serial   uint64
	deadline time.Time
}

// settleDepartures counts as abandoned each departure whose operator has reported a ring without a connection, or nothing in time.
func (q *Queue) settleDepartures(now time.Time) {
	q.departures = slices.DeleteFunc(q.departures, func(d departure) bool {
		isAnswered := d.operator.AnsweredKey == d.key
		isAbandoned := !isAnswered && (d.operator.rungSerial >= d.serial || !now.Before(d.deadline))
		if isAbandoned {
			q.counters.AbandonedCount++
		}
		return isAnswered || isAbandoned
	})
}

// findReservation returns that for the request's referral, or nil.
func (r *request) findReservation() *reservation {
	if o := r.referralOperator; o != nil && o.reservation != nil && o.reservation.serial == r.referralSerial {
		return o.reservation
	}
	return nil
}

func (q *Queue) referCaller(now time.Time, r *request, o *operator, position int) {
	for _, other := range q.requests { // The operator's phone ignores an earlier referral, whose caller would wait for the ring timeout.
		if other.referralOperator == o && other.referralSerial == o.lastSerial {
			q.sendStatus(now, other, Effect{Kind: EffectWithdrawal, Position: q.getPosition(now, other), Serial: o.lastSerial})
		}
	}
	o.lastSerial = max(o.lastSerial+1, uint64(now.UnixMicro()))
	o.reservation = &reservation{key: r.key, serial: o.lastSerial, startTime: now, deadline: now.Add(timing.ReferralConfirmationTimeout), isUnconfirmed: true}
	r.referralSerial, r.referralOperator, r.referralTime = o.lastSerial, o, now
	q.sendStatus(now, r, Effect{Kind: EffectReferral, Position: position, Address: o.Address, Serial: o.lastSerial, AnswerKey: q.prepareAnswerKey(r)})
}

// HandleDialing keeps the operator of the referral with serial for as long as it can ring.
func (q *Queue) HandleDialing(now time.Time, session SessionID, serial uint64) {
	q.recordContact(now)
	if r := q.sessions[session]; r != nil && r.referralSerial == serial {
		if reserved := r.findReservation(); reserved != nil {
			reserved.isUnconfirmed = false
			reserved.deadline = r.referralTime.Add(q.config.RingTimeout + 2*timing.ReferralConfirmationTimeout)
		}
	}
}

// HandleResult follows the failure of the referral with serial. The caller keeps its position. Its word costs the operator
// more than a short pause only after a whole ring timeout, which is no more than a call would.
func (q *Queue) HandleResult(now time.Time, session SessionID, serial uint64, result hotline.Result) {
	r := q.sessions[session]
	if r == nil || serial == 0 || r.referralSerial != serial {
		return
	}
	o, isReserved := r.referralOperator, r.findReservation() != nil
	r.referralSerial, r.referralOperator = 0, nil
	isEarly := now.Sub(r.referralTime) < q.config.RingTimeout
	if result == hotline.ResultDeclined {
		r.recordDecline(o, now.Add(timing.OperatorDeclineMemory))
	} else if result == hotline.ResultUnreachable && isEarly {
		q.suspectOperator(now, r, o)
	}
	if result >= hotline.ResultNetworkFailure {
		r.nextReferralTime = now.Add(timing.QueueRetryInterval)
	}
	if isReserved {
		o.reservation = nil
		if result < hotline.ResultNetworkFailure {
			o.pauseAfterRing(now)
		}
		if result == hotline.ResultUnreachable && !isEarly {
			q.countMiss(now, o)
		}
	}
	if q.isMediaUnusable(r) {
		q.counters.AbandonedCount++
		q.endWait(r, hotline.VerdictUnsupportedMedia)
	}
	q.dispatchRequests(now)
}

func (r *request) avoidOperator(o *operator, expiry time.Time) {
	if r.declineExpiries == nil {
		r.declineExpiries = map[string]time.Time{}
	}
	r.declineExpiries[o.Address] = expiry
}

// recordDecline also applies to the caller's later requests, unless it withholds its address, or another offer may suit o.
func (r *request) recordDecline(o *operator, expiry time.Time) {
	if r.avoidOperator(o, expiry); r.callerAddress == "" || r.mediaRejections[o.Address] {
		return
	}
	if o.declinedCallers == nil {
		o.declinedCallers = map[string]time.Time{}
	}
	o.declinedCallers[r.callerAddress] = expiry
}

func (r *request) mustAvoidOperator(now time.Time, o *operator) bool {
	return now.Before(r.declineExpiries[o.Address]) || now.Before(o.declinedCallers[cmp.Or(r.address, r.callerAddress)])
}

// HandleMediaRejection precedes the HandleResult of a referral whose operator cannot use the caller's offer.
func (q *Queue) HandleMediaRejection(session SessionID, serial uint64) {
	r := q.sessions[session]
	if r == nil || serial == 0 || r.referralSerial != serial {
		return
	}
	if r.mediaRejections == nil {
		r.mediaRejections = map[string]bool{}
	}
	r.mediaRejections[r.referralOperator.Address] = true
}

// isMediaUnusable reports whether every operator who is signed in and reachable has rejected the offer of r.
func (q *Queue) isMediaUnusable(r *request) bool {
	for address, o := range q.operators {
		if o.Presence != hotline.PresenceSignedOut && o.MissCount < unreachableMissCount && !r.mediaRejections[address] {
			return false
		}
	}
	return len(r.mediaRejections) > 0
}
