package report

import (
	"container/heap"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

const (
	// RingDeadline is the longest time from the tap to both the ring and the ringback that counts as a success.
	// A sleeping callee also gets the delay of the attempt's first push.
	RingDeadline = 2 * time.Second
	// killedRingDeadline replaces RingDeadline for a callee that was killed.
	killedRingDeadline = 4 * time.Second
	// slowRingDeadline replaces RingDeadline in RingFigures.SlowRingSuccess, which is for a region behind a satellite link.
	slowRingDeadline = 6 * time.Second
	// lateRingDeadline is the limit of RingFigures.LateRingSuccess. No push extends it.
	lateRingDeadline = 20 * time.Second
)

func getRingLimit(call *replay.Call, deadline time.Duration) time.Duration {
	return call.Times[replay.Start] + deadline + call.PushDelay
}

// hasRungBy reports whether both the ring and the ringback came by limit.
func hasRungBy(call *replay.Call, limit time.Duration) bool {
	return max(call.Times[replay.Ring], call.Times[replay.Ringback]) <= limit
}

// eligibility is the part of a Builder that decides which attempts count toward ring success.
type eligibility struct {
	// decisions holds the candidates whose limit has not passed.
	decisions decisionQueue
	// candidates forgets only the attempts that an awake callee rang for by their decision.
	candidates map[*replay.Call]*candidate
}

// candidate is an attempt whose callee was free at its start.
type candidate struct {
	call   *replay.Call
	callee replay.PhoneID
	// otherCallCount is the number of other calls that the callee had entered at the start.
	otherCallCount uint32
	// pushCount includes the pushes that were lost. firstPushTime is when the service accepted the first.
	pushCount     uint32
	firstPushTime time.Duration
	// wasAsleep is set if the callee was asleep at the start, or fell asleep before the ring and the first push.
	wasAsleep bool
	// wasKilled is set if the callee was killed at the start, or between the start and the ring.
	wasKilled bool
	// isOtherwiseEligible is set if wasKilled alone makes the attempt ineligible.
	isOtherwiseEligible bool
}

func (c *candidate) getLimit() time.Duration {
	if c.wasKilled {
		return getRingLimit(c.call, killedRingDeadline)
	}
	return getRingLimit(c.call, RingDeadline)
}

type decision struct {
	time      time.Duration
	candidate *candidate
}

// decisionQueue is a heap in order of time.
type decisionQueue []decision

func (q *decisionQueue) Len() int           { return len(*q) }
func (q *decisionQueue) Less(i, j int) bool { return (*q)[i].time < (*q)[j].time }
func (q *decisionQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *decisionQueue) Push(value any)     { *q = append(*q, value.(decision)) } //nolint:forcetypeassert // Only decisions are pushed.

func (q *decisionQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

func (b *Builder) addCandidate(call *replay.Call) {
	calleeID := b.state.GetCurrentPhoneID(call.Callee)
	callee := b.state.GetPhone(calleeID)
	// With clock skew, the ring may be recorded before the start.
	if callee.ActiveCalls == countIf(call.IsActive(history.Callee)) {
		added := &candidate{
			call: call, callee: calleeID, otherCallCount: callee.TotalCalls - countIf(call.Has(replay.Ring)),
			wasAsleep: callee.IsAsleep(), wasKilled: callee.KilledUntil > call.Times[replay.Start],
		}
		b.candidates[call] = added
		heap.Push(&b.decisions, decision{added.getLimit(), added})
	}
}

// observePush extends the limit of each attempt whose first push this is. If even that limit has passed, the
// earlier decision stands.
func (b *Builder) observePush(event *history.Event) {
	phase, phone := &b.phases[len(b.phases)-1], b.state.GetPhone(b.state.GetCurrentPhoneID(event.Identity))
	if event.Kind == history.KindPushLost {
		phase.lostPushCount++
	} else {
		phase.pushCount++
		phase.awakePushCount += int(countIf(phone.ExitTime == replay.Never && phone.PowerOffTime == replay.Never))
	}
	for _, id := range b.symbols.GetCalls(event.Calls) {
		pushed := b.candidates[b.state.FindCall(id)]
		if pushed == nil || pushed.call.Callee != event.Identity {
			continue
		}
		pushed.pushCount++
		times, acceptTime := &pushed.call.Times, event.Time-event.Delay
		// A later push can overtake the first.
		if pushed.pushCount > 1 && (acceptTime >= pushed.firstPushTime || acceptTime < times[replay.Start]) {
			continue
		}
		pushed.firstPushTime = acceptTime
		pushed.wasAsleep = pushed.wasAsleep || times[replay.Start] <= phone.LastExitTime && phone.LastExitTime < times[replay.Ring]
		if !pushed.wasAsleep {
			continue
		}
		pushed.call.PushDelay = event.Delay
		if limit := pushed.getLimit(); limit >= event.Time {
			heap.Push(&b.decisions, decision{limit, pushed})
		}
	}
}

// decideEligibility decides on the candidates whose limit is before now.
func (b *Builder) decideEligibility(now time.Duration) {
	for len(b.decisions) > 0 && b.decisions[0].time < now {
		decisionTime, decided := b.decisions[0].time, b.decisions[0].candidate
		heap.Pop(&b.decisions)
		call, killTime := decided.call, b.state.GetPhone(decided.callee).LastKillTime
		decided.wasKilled = decided.wasKilled || call.Times[replay.Start] <= killTime && killTime < call.Times[replay.Ring]
		if limit := decided.getLimit(); limit > decisionTime {
			heap.Push(&b.decisions, decision{limit, decided})
			continue
		}
		areBothReady := b.wasCalleeReady(decided) && !b.hasCallerLeft(call)
		call.IsMarked, decided.isOtherwiseEligible = areBothReady && !decided.wasKilled, areBothReady && decided.wasKilled
		if call.Has(replay.Ring) && !decided.wasAsleep && decided.pushCount == 0 && !decided.wasKilled {
			delete(b.candidates, call)
		}
	}
}

// wasCalleeReady reports whether the callee has been registered and powered, with no login pending and
// no other call, since the start of the attempt.
func (b *Builder) wasCalleeReady(decided *candidate) bool {
	return b.state.IsAvailable(decided.callee, decided.call.Times[replay.Start]) &&
		b.state.GetPhone(decided.callee).TotalCalls <= decided.otherCallCount+countIf(decided.call.Has(replay.Ring))
}

func countIf(condition bool) uint32 {
	if condition {
		return 1
	}
	return 0
}

// hasCallerLeft reports whether the caller has cancelled, lost power or been superseded.
func (b *Builder) hasCallerLeft(call *replay.Call) bool {
	callerID := call.Phones[history.Caller]
	caller := b.state.GetPhone(callerID)
	return call.Reason == history.ReasonCancelled || call.Reason == history.ReasonSuperseded ||
		caller.PowerOffTime != replay.Never ||
		(caller.WasAcknowledged && b.state.GetCurrentPhoneID(callerID.Identity) != callerID)
}
