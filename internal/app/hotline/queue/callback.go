package queue

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// MaxCallbacks bounds the pending callbacks.
	MaxCallbacks = 5000
	// maxEndedCallbacks take 4.8 MB of the 8 MiB of a profile's record. The waits of an hour and MaxCallbacks need under 2 MB.
	maxEndedCallbacks = 150_000
	// maxCallbackAttempts spans at least four hours.
	maxCallbackAttempts = 8
)

// callback is the part of a request whose member the hotline calls. When that member accepts, it joins like any caller, at the
// request's position. The request lasts until an operator reports the connection, so no crash loses it.
type callback struct {
	// address is empty unless the request is a callback.
	address string
	// pending holds the member's records at the request's key that have not ended, and attemptCount is the least of their counts.
	pending      []CallbackRecord
	attemptCount uint8
	retryTime    time.Time
	isRinging    bool
	// referred holds the records that an answer to the latest referral ends.
	referred []CallbackRecord
}

// CallbackResult is how the ring of a callback has ended.
type CallbackResult uint8

// The results.
const (
	CallbackUnanswered CallbackResult = iota
	CallbackAccepted
	CallbackDeclined
	// CallbackNetworkFailure says nothing about the member, and so uses up no attempt.
	CallbackNetworkFailure
)

func (c *callback) isCallback() bool { return c.address != "" }

func (r *request) isReadyForCallback(now time.Time) bool {
	return r.isCallback() && r.session == 0 && !r.isRinging && !now.Before(r.retryTime) && r.attemptCount < maxCallbackAttempts
}

func getCallbackRetryDelay(attemptCount uint8) time.Duration {
	return timing.CallbackRetryDelay << (min(max(attemptCount, 1), maxCallbackAttempts) - 1)
}

// CountCallbacks returns the number of pending callbacks.
func (q *Queue) CountCallbacks() int { return q.countRequests((*request).isCallback) }

func (q *Queue) findCallback(address string) *request {
	if index := slices.IndexFunc(q.requests, func(r *request) bool { return r.isCallback() && r.address == address }); index >= 0 {
		return q.requests[index]
	}
	return nil
}

// loadRecords makes c agree with the records of its key. If two instances have given that key to two members, it serves them in turn.
func (c *callback) loadRecords(now time.Time, records []CallbackRecord) {
	pending := slices.DeleteFunc(slices.Clone(records), CallbackRecord.isEnded)
	if !slices.ContainsFunc(pending, func(record CallbackRecord) bool { return record.Address == c.address }) {
		if *c = (callback{isRinging: c.isRinging}); len(pending) == 0 {
			return
		}
		c.address = pending[0].Address
	}
	c.pending = slices.DeleteFunc(pending, func(record CallbackRecord) bool { return record.Address != c.address })
	previousCount := c.attemptCount
	c.attemptCount = slices.MinFunc(c.pending, func(a, b CallbackRecord) int { return cmp.Compare(a.AttemptCount, b.AttemptCount) }).AttemptCount
	if c.attemptCount > previousCount {
		c.retryTime = now.Add(getCallbackRetryDelay(c.attemptCount))
	}
}

// hasRecordOutside reports whether c has a confirmation that records lacks.
func (c *callback) hasRecordOutside(records []CallbackRecord) bool {
	return slices.ContainsFunc(c.pending, func(pending CallbackRecord) bool { return findRecord(records, getAnswerKey(pending)) == nil })
}

// findRecord returns the one of records that has answerKey, or nil.
func findRecord(records []CallbackRecord, answerKey hotline.Key) []CallbackRecord {
	if index := slices.IndexFunc(records, func(record CallbackRecord) bool { return getAnswerKey(record) == answerKey }); index >= 0 {
		return []CallbackRecord{records[index]}
	}
	return nil
}

// listPendingRecords returns those of address, the latest confirmation first. Two instances may have given them different keys.
func (q *Queue) listPendingRecords(address string) (records []CallbackRecord) {
	for _, r := range q.requests {
		if r.address == address {
			records = append(records, r.pending...)
		}
	}
	slices.SortStableFunc(records, func(a, b CallbackRecord) int { return cmp.Compare(b.Serial, a.Serial) })
	return records
}

// isDuplicate reports whether the member of the callback r is served by another request, to which another instance has given its key.
// The retry delay of an earlier request does not hold back one with fewer attempts.
func (q *Queue) isDuplicate(r *request) bool {
	return slices.ContainsFunc(q.requests, func(other *request) bool {
		return other.address == r.address && (other.key < r.key && other.attemptCount <= r.attemptCount || other.isRinging || other.session != 0)
	})
}

func (q *Queue) writeCallback(now time.Time, record CallbackRecord) *request {
	q.writeRecord(Record{Callback: &record})
	return q.loadRequest(now, record.Key)
}

// endCallbacks ends records, and no later confirmation.
func (q *Queue) endCallbacks(now time.Time, records []CallbackRecord) {
	for _, record := range records {
		q.spendTicket(record.Key)
		q.writeCallback(now, CallbackRecord{Key: record.Key, Term: record.Term, Serial: record.Serial})
	}
}

// RequestCallback adds a callback for address, at the position of its pending one, or else of the authentic ticket with ticketKey if
// that is not zero. Each accepted request has a new record, which the driver must store before it passes on the verdict.
func (q *Queue) RequestCallback(now time.Time, address string, ticketKey hotline.Key) (CallbackRecord, hotline.Verdict) {
	serial := q.drawKey(now)
	record := CallbackRecord{Key: serial, Term: q.term, Serial: int64(serial), Address: address}
	switch previous, ticketed := q.findCallback(address), q.findRequest(ticketKey); {
	case address == "":
		return CallbackRecord{}, hotline.VerdictRefused
	case previous != nil:
		record.Key = previous.key
	case q.CountCallbacks() >= MaxCallbacks:
		return CallbackRecord{}, hotline.VerdictFull
	case ticketed != nil && !ticketed.isCallback() || q.isUnknownTicket(now, ticketKey):
		record.Key = ticketKey
		fallthrough
	default:
		q.counters.CallbackRequestedCount++
	}
	r := q.writeCallback(now, record)
	r.retryTime, r.hasPassedTicket = time.Time{}, r.session != 0 && r.key == ticketKey
	q.spendTicket(record.Key)
	return record, hotline.VerdictAccepted
}

// RestoreCallback merges the authentic copy of record that its member's phone has kept. It returns the member's latest pending
// record, or hotline.VerdictExpired if there is none.
func (q *Queue) RestoreCallback(now time.Time, record CallbackRecord) (CallbackRecord, hotline.Verdict) {
	if q.table.retainsEnd(now, record) {
		q.Merge(now, Record{Callback: &record})
	}
	if pending := q.listPendingRecords(record.Address); len(pending) > 0 {
		return pending[0], hotline.VerdictAccepted
	}
	return CallbackRecord{}, hotline.VerdictExpired
}

func (q *Queue) startCallback(now time.Time, r *request, o *operator) {
	r.isRinging, o.reservation = true, &reservation{key: r.key, deadline: now.Add(timing.CallbackRingTimeout + timing.CallbackDialTimeout)}
	q.effects = append(q.effects, Effect{Kind: EffectCallback, Key: r.key, Address: r.address, records: q.listPendingRecords(r.address)})
}

// HandleCallbackResult follows each EffectCallback. The result applies only to the requests that were confirmed before that effect.
// Those include the records of other terms that were merged during the ring: only the latest term receives any records.
func (q *Queue) HandleCallbackResult(now time.Time, effect Effect, result CallbackResult) {
	r := q.findRequest(effect.Key)
	if r != nil {
		r.isRinging = false
	}
	records := slices.DeleteFunc(q.listPendingRecords(effect.Address), func(record CallbackRecord) bool { return record.Term == q.term })
	records = append(records, effect.records...)
	first := q.findCallback(effect.Address) // It differs from r if a merge has added an earlier key.
	for _, served := range []*request{r, first} {
		if served != nil && (result == CallbackAccepted || result == CallbackNetworkFailure || !served.hasRecordOutside(records)) {
			served.retryTime = now.Add(timing.CallbackRetryDelay)
		}
	}
	switch {
	case result == CallbackDeclined && r != nil && r.session == 0:
		q.counters.CallbackDeclinedCount++
		q.endCallbacks(now, records)
	case result != CallbackNetworkFailure:
		for _, record := range records {
			record.AttemptCount++
			q.writeCallback(now, record)
		}
	}
	if o := q.findCallbackOperator(effect.Key); o != nil && first != nil && result == CallbackAccepted {
		o.reservation.key, o.reservation.deadline = first.key, now.Add(timing.CallbackDialTimeout)
		return
	}
	q.releaseCallbackOperator(effect.Key)
	q.dispatchRequests(now)
}

// prepareAnswerKey returns the value by which an operator reports its answer to a referral of r.
func (q *Queue) prepareAnswerKey(r *request) hotline.Key {
	if !r.isCallback() {
		return r.key
	}
	r.referred = q.listPendingRecords(r.address)
	return getAnswerKey(r.referred...)
}

// endAnsweredCallback reports whether answerKey names a pending callback. A member who waits for another operator than o stays in the queue.
func (q *Queue) endAnsweredCallback(now time.Time, o *operator, answerKey hotline.Key) bool {
	for _, r := range q.requests {
		records := findRecord(r.pending, answerKey)
		for _, candidate := range [][]CallbackRecord{r.referred, r.pending} {
			if getAnswerKey(candidate...) == answerKey {
				records = candidate
			}
		}
		if records == nil {
			continue
		}
		if r.referralOperator == o {
			q.dismissCaller(r, hotline.VerdictAccepted)
		}
		q.endCallbacks(now, records)
		return true
	}
	return false
}

func (q *Queue) findCallbackOperator(key hotline.Key) *operator {
	for _, o := range q.operators {
		if o.reservation != nil && o.reservation.key == key && o.reservation.serial == 0 {
			return o
		}
	}
	return nil
}

func (q *Queue) releaseCallbackOperator(key hotline.Key) {
	if o := q.findCallbackOperator(key); o != nil {
		o.reservation = nil
	}
}

func (q *Queue) expireCallback(now time.Time, r *request) {
	if r.isBlocked || r.attemptCount >= maxCallbackAttempts && !r.isRinging && !now.Before(r.retryTime) {
		q.counters.CallbackUnreachedCount++
		q.endCallbacks(now, r.pending)
	}
}
