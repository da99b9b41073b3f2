package sim

import (
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
)

const (
	// rollCallSize is the largest number of identities that the roll call of all shards invites.
	rollCallSize = 20_000
	// minRollCallTimeout keeps a workload's short timeout from making a slow ring look like a lost binding.
	minRollCallTimeout = 10 * time.Second
	// rollCallQueueingDelay is the queueing delay that the roll call aims for.
	rollCallQueueingDelay = 10 * time.Millisecond
	// rollCallGrowth is how many more attempts may be in flight after each second without a refusal.
	// The pacer alone would admit too few if attempts are slow for another reason than load, such as timeouts.
	rollCallGrowth = 200
	// minSleeperRollCallRate is in attempts per second.
	minSleeperRollCallRate = 200.0
	// An attempt that ends as busy is repeated, since a refusal shows nothing about the binding.
	rollCallRetryDelay  = time.Second
	maxRollCallAttempts = 30
)

// rollCall is the progress of a worker's part of the roll call. Callers and callees are on the same
// worker, so it knows without a race that neither is in another call.
type rollCall struct {
	pacer pacer
	// wakePacer replaces pacer if phones sleep. It also paces the collection of reports.
	wakePacer wakePacer
	// lastRefusal is the time of the last refusal for overload, or of the start.
	lastRefusal clock.Time
	// queue holds the indexes of the users that are yet to be invited.
	queue                        []uint32
	inFlightCount, retryingCount int
	startTime                    clock.Time
}

func (r *rollCall) getRemainingCount() int { return len(r.queue) + r.inFlightCount + r.retryingCount }

// continueRollCall starts attempts, and reports whether it could start more at once.
func (w *worker) continueRollCall() bool {
	for range startBatchSize {
		if len(w.rollCall.queue) == 0 || !w.mayStartRollCallAttempt() {
			return false
		}
		calleeIndex := w.rollCall.queue[0]
		w.rollCall.queue = w.rollCall.queue[1:]
		if w.inviteUser(calleeIndex) {
			continue
		}
		if w.rollCall.inFlightCount > 0 {
			w.rollCall.queue = append(w.rollCall.queue, calleeIndex)
			return false
		}
		w.retryRollCall(calleeIndex)
	}
	return true
}

// mayStartRollCallAttempt follows the routers' capacity.
func (w *worker) mayStartRollCallAttempt() bool {
	r, share := &w.rollCall, 1/float64(w.workerCount*w.shardCount)
	if w.load.Handset.Sleep == 0 {
		return r.pacer.admit(r.inFlightCount - int(w.now.Sub(r.lastRefusal).Seconds()*rollCallGrowth*share))
	}
	return r.wakePacer.mayStart(w.now)
}

// getMaxWakeRate returns how many sleeping phones the worker may call or start each second. It is the worker's share of
// half of the workload's highest rate, because each attempt wakes two.
func (w *world) getMaxWakeRate() float64 {
	rate := minSleeperRollCallRate
	for _, phase := range w.load.Phases {
		rate = max(rate, phase.CallsPerSecond/2)
	}
	return rate / float64(w.workerCount*w.shardCount)
}

// inviteUser starts an attempt, unless the callee is in a call or no caller is idle.
func (w *worker) inviteUser(calleeIndex uint32) bool {
	callee := &w.users[calleeIndex]
	if !w.isFree(callee) {
		return false
	}
	w.now = clock.Now()
	w.reserveUser(calleeIndex, true)
	callerIndex, found := w.idle.draw(w.random)
	if !found {
		w.reserveUser(calleeIndex, false)
		return false
	}
	w.rollCall.inFlightCount++
	w.rollCall.wakePacer.recordStart(w.now)
	w.prepareCaller(callerIndex, w.now.Add(w.getDialLead()), timer{kind: timerDialRollCall, target: calleeIndex})
	return true
}

func (w *worker) dialRollCall(scheduled clock.Time, callerIndex, calleeIndex uint32) {
	if w.releaseCaller(callerIndex) {
		w.startCall(scheduled, callerIndex, w.users[calleeIndex].identity, true)
		return
	}
	w.rollCall.inFlightCount--
	w.reserveUser(calleeIndex, false)
	w.retryRollCall(calleeIndex)
}

func (w *worker) reserveUser(userIndex uint32, isReserved bool) {
	w.users[userIndex].isReserved = isReserved
	w.updateIdleSet(userIndex)
}

func (w *worker) finishRollCallAttempt(call *call, event *phone.Event) {
	calleeIndex := w.locations[call.token.Callee].user
	w.rollCall.inFlightCount--
	w.reserveUser(calleeIndex, false)
	switch event.Outcome {
	case phone.OutcomeBusy:
		if event.Reason == phone.ReasonOverload {
			w.rollCall.lastRefusal = w.now
			w.rollCall.wakePacer.recordRefusal(w.now)
		}
		w.retryRollCall(calleeIndex)
	case phone.OutcomeTimedOut:
		// A full uplink refuses calls out of its region, and silently drops those into it. The timeout stays
		// a violation unless a later attempt rings under the same version.
		if w.rollCall.lastRefusal > call.startTime {
			w.retryRollCall(calleeIndex)
		}
	default:
		w.rollCall.pacer.observeCompletion(w.now, w.now.Sub(call.startTime))
	}
}

func (w *worker) retryRollCall(calleeIndex uint32) {
	callee := &w.users[calleeIndex]
	callee.rollCallCount++
	if callee.rollCallCount == maxRollCallAttempts {
		w.counters.unverifiedCount++
		return
	}
	w.rollCall.retryingCount++
	delay := rollCallRetryDelay/2 + time.Duration(w.random.Int64N(int64(rollCallRetryDelay)))
	*w.timers.Add(w.now.Add(delay)) = timer{kind: timerRetryRollCall, key: callKey{device: callee.active}, target: calleeIndex}
}
