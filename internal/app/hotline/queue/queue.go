// Package queue is the state machine of a hotline: its callers, callbacks and operators. It has no sockets, goroutines or clock
// reads. After each call of a [Queue] method, a driver handles [Queue.TakeEffects] and stores [Queue.TakeChanges].
//
// Nothing here is needed for safety. A caller's phone connects once, and an operator's phone refuses what it cannot take, so a
// stale or lost state costs only time and order.
package queue

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxUpdatesPerTick bounds the messages that one Advance sends to callers, besides referrals.
const maxUpdatesPerTick = 3

// Config is a hotline's policy.
type Config struct {
	// MaxWaiting bounds the callers in the queue, without the callbacks.
	MaxWaiting int
	// RingTimeout is how long one operator rings, and WrapUpTime how long an operator gets no call after one.
	RingTimeout, WrapUpTime time.Duration
}

// SessionID names one call of a caller to the hotline. It is never zero.
type SessionID uint64

// EffectKind is the type of an Effect.
type EffectKind uint8

// The kinds, each with the fields that it sets.
const (
	// EffectPosition tells a caller its ticket and position: Session, Key and Position.
	EffectPosition EffectKind = iota + 1
	// EffectReferral is EffectPosition, and refers the caller to the operator with Address, under Serial and AnswerKey.
	EffectReferral
	// EffectWithdrawal is EffectPosition, and tells the caller that a later referral has replaced its own, which has Serial.
	EffectWithdrawal
	// EffectVerdict is the last effect of a session: Session and Verdict.
	EffectVerdict
	// EffectCallback calls the member with Address, for the request with Key. HandleCallbackResult must follow.
	EffectCallback
	// EffectProbe probes the operator with Address. HandleProbeResult must follow.
	EffectProbe
)

// Effect is an action of the driver.
type Effect struct {
	Kind     EffectKind
	Session  SessionID
	Key      hotline.Key
	Position int
	Address  string
	Serial   uint64
	Verdict  hotline.Verdict
	// AnswerKey is the hotline.Report.AnsweredKey of an operator who answers. It is Key unless the request is a callback.
	AnswerKey hotline.Key
	// records holds the callback requests for which the member's phone rings.
	records []CallbackRecord
}

// Queue is the state of the active instance of a hotline.
type Queue struct {
	config Config
	table  *Table
	// term is negative, so that the answer key of a callback is no caller's key.
	term int64
	// tenure is the argument of New.
	tenure uint64
	// requests is ordered by key.
	requests  []*request
	sessions  map[SessionID]*request
	operators map[string]*operator
	// departures holds the callers that count neither as answered nor as abandoned yet.
	departures []departure
	lastKey    hotline.Key
	// openTime is when the hotline was last open, or started.
	openTime time.Time
	// contactTime is when a caller or an operator last reached the hotline.
	contactTime time.Time
	// returnTime is when an absent caller last returned. The others may have been delayed by the same fault, so their absence counts from then.
	returnTime time.Time
	// mayBeIsolated is set from the expiry of a reservation after whose start nobody has reached the hotline, to the next contact.
	// Requests then start one at a time, at nextTrialTime, because all their referrals would arrive together after an outage.
	mayBeIsolated bool
	nextTrialTime time.Time
	nextProbeTime time.Time
	// isBlocked is the argument of SetBlocks.
	isBlocked func(address string) bool
	counters  *Counters
	effects   []Effect
	changes   []Record
}

// New returns the queue that continues from table. It serves nobody behind a caller who may still return. term must be
// random, so that no other queue of the hotline has it. tenure is the version of the instance's registration, which rises with each takeover.
func New(now time.Time, config Config, table *Table, operators []string, counters *Counters, term int64, tenure uint64) *Queue {
	q := &Queue{config: config, table: table, term: term | math.MinInt64, tenure: tenure, sessions: map[SessionID]*request{}, openTime: now, contactTime: now, counters: counters}
	q.isBlocked = func(string) bool { return false }
	q.SetOperators(now, operators)
	table.RemoveExpired(now)
	for key := range table.requests {
		q.loadRequest(now, key)
	}
	for key := range table.callbacks {
		q.loadRequest(now, key)
	}
	q.holdQueue(now, func(r *request) bool { return !r.isCallback() })
	return q
}

// holdQueue serves nobody behind a request for which mayReturn holds, for as long as a caller at its position needs to return.
func (q *Queue) holdQueue(now time.Time, mayReturn func(*request) bool) {
	position := 0
	for _, r := range q.requests {
		if r.hasPosition(now) {
			position++
		}
		if mayReturn(r) {
			r.holdTime = now.Add(timing.GetQueueRecoveryTimeout(position))
		}
	}
}

// TakeEffects removes and returns the pending effects.
func (q *Queue) TakeEffects() (effects []Effect) {
	effects, q.effects = q.effects, nil
	return effects
}

// TakeChanges removes and returns the records that the queue has written to its table.
func (q *Queue) TakeChanges() (changes []Record) {
	changes, q.changes = q.changes, nil
	return changes
}

func (q *Queue) writeRecord(record Record) {
	if q.table.Merge(record) {
		q.changes = append(q.changes, record)
	}
}

// Merge applies a record of another instance.
func (q *Queue) Merge(now time.Time, record Record) {
	if !q.table.Merge(record) {
		return
	}
	q.changes = append(q.changes, record)
	switch {
	case record.Request != nil:
		q.loadRequest(now, record.Request.Key)
	case record.Callback != nil:
		q.loadRequest(now, record.Callback.Key)
	case record.Operator != nil:
		q.loadOperator(now, *record.Operator)
	}
}

// SetBlocks ends the waits and the callbacks of the members for whom isBlocked holds, also those that a later Merge adds. The address
// of a withheld caller is empty. The driver refuses their new calls.
func (q *Queue) SetBlocks(isBlocked func(address string) bool) {
	q.isBlocked = isBlocked
	for _, r := range q.requests {
		q.screenRequest(r)
	}
}

func (q *Queue) screenRequest(r *request) {
	r.isBlocked = r.isCallback() && q.isBlocked(r.address) || !r.isCallback() && r.session != 0 && q.isBlocked(r.callerAddress)
}

// Advance runs the timers. The driver calls it every timing.HotlineTick.
func (q *Queue) Advance(now time.Time) {
	for _, o := range q.operators {
		maps.DeleteFunc(o.declinedCallers, func(_ string, expiry time.Time) bool { return !now.Before(expiry) })
		if o.reservation != nil && !now.Before(o.reservation.deadline) {
			q.mayBeIsolated = q.mayBeIsolated || o.reservation.isUnconfirmed && !q.contactTime.After(o.reservation.startTime)
			o.reservation = nil
		}
	}
	if q.isOpen(now) {
		q.openTime = now
	}
	q.settleDepartures(now)
	q.expireRequests(now)
	q.dispatchRequests(now)
	q.sendPositions(now)
	q.startProbe(now)
}

// dispatchRequests gives the first ready requests the operators that have been idle longest.
func (q *Queue) dispatchRequests(now time.Time) {
	free, position := q.listFreeOperators(now), 0
	for _, r := range q.requests {
		if len(free) == 0 || now.Before(r.holdTime) || q.mayBeIsolated && now.Before(q.nextTrialTime) {
			return
		}
		if r.hasPosition(now) {
			position++
		}
		index := slices.IndexFunc(free, func(o *operator) bool { return !r.mustAvoidOperator(now, o) })
		switch {
		case index < 0 || r.isBlocked:
			continue
		case r.isReadyForReferral(now):
			q.referCaller(now, r, free[index], position)
		case r.isReadyForCallback(now) && !q.isDuplicate(r):
			q.startCallback(now, r, free[index])
		default:
			continue
		}
		free, q.nextTrialTime = slices.Delete(free, index, index+1), now.Add(timing.ReferralConfirmationTimeout)
	}
}

func (q *Queue) sendPositions(now time.Time) {
	position, sentCount := 0, 0
	for _, r := range q.requests {
		if r.hasPosition(now) {
			position++
		}
		isDue := position != r.sentPosition && now.Sub(r.sendTime) >= timing.GetPositionUpdateInterval(position)
		if isDue && r.session != 0 && !r.isSilent {
			q.sendStatus(now, r, Effect{Kind: EffectPosition, Position: position})
			if sentCount++; sentCount == maxUpdatesPerTick {
				return
			}
		}
	}
}

func (q *Queue) sendStatus(now time.Time, r *request, effect Effect) {
	effect.Session, effect.Key = r.session, r.key
	r.sentPosition, r.sendTime, q.effects = effect.Position, now, append(q.effects, effect)
}

func (q *Queue) searchRequest(key hotline.Key) (index int, isFound bool) {
	return slices.BinarySearchFunc(q.requests, key, func(r *request, key hotline.Key) int { return cmp.Compare(r.key, key) })
}

func (q *Queue) findRequest(key hotline.Key) *request {
	if index, isFound := q.searchRequest(key); isFound {
		return q.requests[index]
	}
	return nil
}

func (q *Queue) countRequests(condition func(*request) bool) (count int) {
	for _, r := range q.requests {
		if condition(r) {
			count++
		}
	}
	return count
}
