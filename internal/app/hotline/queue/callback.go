package queue

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// MaxCallbacks bounds the pending callbacks.
	MaxCallbacks = 5000
	// maxCallbackAttempts spans at least four hours.
	maxCallbackAttempts = 8
)

// callback is the part of a request whose member the hotline calls. When that member accepts, it joins like any caller, at the
// request's position. The request lasts until an operator reports the connection, so no crash loses it.
type callback struct {
	// address is empty unless the request is a callback.
	address      string
	attemptCount uint8
	retryTime    time.Time
	isRinging    bool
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

func (q *Queue) findCallback(address string) *request {
	if index := slices.IndexFunc(q.requests, func(r *request) bool { return r.isCallback() && r.address == address }); index >= 0 {
		return q.requests[index]
	}
	return nil
}

// RequestCallback adds a callback for address, at the position of the authentic ticket with ticketKey if that is not zero.
// The driver must store the changes before it passes on the verdict.
func (q *Queue) RequestCallback(now time.Time, address string, ticketKey hotline.Key) hotline.Verdict {
	previous, ticketed := q.findCallback(address), q.findRequest(ticketKey)
	switch {
	case address == "":
		return hotline.VerdictRefused
	case previous != nil && previous.attemptCount == 0:
		previous.retryTime = time.Time{}
		return hotline.VerdictAccepted
	case previous != nil: // The new request gets all its attempts, so it needs a new record.
		q.endRequest(previous, hotline.VerdictAccepted)
	case q.countRequests((*request).isCallback) >= MaxCallbacks:
		return hotline.VerdictFull
	default:
		q.counters.CallbackRequestedCount++
	}
	key := q.drawKey(now)
	if previous != nil {
		key = q.findUnusedKey(previous.key)
	}
	if ticketed != nil && !ticketed.isCallback() {
		key = ticketKey
	}
	q.writeRequest(now, RequestRecord{Key: key, State: StateCallback, Address: address})
	return hotline.VerdictAccepted
}

// findUnusedKey returns the first key after key that has no record.
func (q *Queue) findUnusedKey(key hotline.Key) hotline.Key {
	for q.table.requests[key].State != 0 {
		key++
	}
	return key
}

func (q *Queue) startCallback(now time.Time, r *request, o *operator) {
	r.isRinging, o.reservation = true, &reservation{key: r.key, deadline: now.Add(timing.CallbackRingTimeout + timing.CallbackDialTimeout)}
	q.effects = append(q.effects, Effect{Kind: EffectCallback, Key: r.key, Address: r.address})
}

// HandleCallbackResult follows each EffectCallback.
func (q *Queue) HandleCallbackResult(now time.Time, key hotline.Key, result CallbackResult) {
	r := q.findRequest(key)
	if r != nil {
		r.isRinging, r.retryTime = false, now.Add(timing.CallbackRetryDelay)
		if result != CallbackNetworkFailure {
			q.writeRequest(now, RequestRecord{Key: key, State: StateCallback, Address: r.address, AttemptCount: r.attemptCount + 1})
		}
	}
	if o := q.findCallbackOperator(key); o != nil && r != nil && result == CallbackAccepted {
		o.reservation.deadline = now.Add(timing.CallbackDialTimeout)
		return
	}
	q.releaseCallbackOperator(key)
	if r != nil && r.session == 0 && result == CallbackDeclined {
		q.counters.CallbackDeclinedCount++
		q.endRequest(r, hotline.VerdictAccepted)
	}
	q.dispatchRequests(now)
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
	if r.attemptCount >= maxCallbackAttempts && !r.isRinging && !now.Before(r.retryTime) {
		q.counters.CallbackUnreachedCount++
		q.endRequest(r, hotline.VerdictExpired)
	}
}
