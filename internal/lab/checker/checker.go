// Package checker checks a history against the promises P1, P2, P3 and P5, in one pass.
//
// It reports only what the history proves. Events with equal times are unordered, except for the
// acknowledgments and rings of one identity, and so are events of different shards that are closer
// than the sum of the shards' clock skews.
package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

// maxViolationsPerRule bounds Result.Violations.
const maxViolationsPerRule = 10

// Checker checks the events of one run.
type Checker struct {
	symbols  *history.Symbols
	state    replay.State
	result   Result
	lastTime time.Duration
	// skews holds the largest clock skew that each shard has stated, and maxSkew the largest of those.
	skews   map[uint16]time.Duration
	maxSkew time.Duration
	// deferred holds, in time order, the steps whose justification may still follow in the input.
	deferred []callStep
	// earlyRings holds the rings under a version that has not been acknowledged yet.
	earlyRings map[history.Identity]history.Event
	losses     map[history.Identity]loss
	rollCall   rollCall
	faults     faults
	reports    reports
	// earlyRingbacks holds, in time order, the attempts whose ringback no ring had preceded.
	earlyRingbacks []*replay.Call
	// isDraining reports that the run has started to end every call.
	isDraining bool
	// hasRejections reports that the history records reject events.
	hasRejections   bool
	crossedAttempts []*replay.Call
}

type callStep struct {
	call *replay.Call
	step replay.Step
}

// New returns a Checker for events that refer to symbols.
func New(symbols *history.Symbols) *Checker {
	return &Checker{
		symbols:    symbols,
		result:     Result{CountByRule: make(map[*Rule]int)},
		skews:      make(map[uint16]time.Duration),
		losses:     make(map[history.Identity]loss),
		earlyRings: make(map[history.Identity]history.Event),
		rollCall: rollCall{
			failures: make(map[history.Identity][]rollCallFailure), reached: make(map[history.Identity]bool), refusals: make(map[history.Identity]*replay.Call),
		},
		reports: reports{killTimes: make(map[replay.PhoneID][]time.Duration), inboxes: make(map[history.Identity]*inbox), latest: make(map[uint64]reportTimes), refusalTime: math.MinInt64},
	}
}

// AssumeClockSkew raises the bound on the clock skew of shard to at least skew.
func (c *Checker) AssumeClockSkew(shard uint16, skew time.Duration) {
	c.skews[shard], c.maxSkew = max(c.skews[shard], skew), max(c.maxSkew, skew)
}

// Observe checks the next event. Events must arrive in time order.
func (c *Checker) Observe(event *history.Event) {
	c.result.EventCount++
	c.lastTime = event.Time
	for len(c.deferred) > 0 && event.Time-c.deferred[0].call.Times[c.deferred[0].step] > 2*c.maxSkew {
		c.checkDeferredStep()
	}
	for len(c.earlyRingbacks) > 0 && event.Time-c.earlyRingbacks[0].Times[replay.Ringback] > maxRingDelay+2*c.maxSkew {
		c.checkEarlyRingback()
	}
	c.observeReports(event)
	switch event.Kind {
	case history.KindFault:
		note := c.symbols.GetNote(event.Note)
		c.faults.observeFault(event, &note)
		c.state.ApplyCut(event, note.Name)
	case history.KindShard:
		c.AssumeClockSkew(event.Shard, c.symbols.GetNote(event.Note).ClockSkew)
	case history.KindPhase:
		name := c.symbols.GetNote(event.Note).Name
		c.rollCall.hasStarted = c.rollCall.hasStarted || name == history.PhaseRollCall
		c.isDraining = c.isDraining || c.rollCall.hasStarted || name == history.PhaseDrain
	case history.KindRegisterAck:
		c.checkAcknowledgment(event)
	case history.KindBindingLost:
		c.observeLoss(event)
	case history.KindViolation:
		c.addViolation(RuleReportedByPhone, *event)
	case history.KindReject:
		c.hasRejections = true
	case history.KindPush:
		c.rollCall.observePush(event, c.state.GetBinding(event.Identity).Version)
	case history.KindRing:
		c.checkRing(event)
		c.rollCall.observeRing(event)
	default:
	}
	if call, isRepeated := c.state.Apply(event); isRepeated {
		c.checkRepeatedStep(call, event)
	} else if call != nil {
		c.observeStep(call, replay.GetStep(event))
	}
}

func (c *Checker) observeStep(call *replay.Call, step replay.Step) {
	if step == replay.Start {
		call.IsMarked = c.rollCall.hasStarted
	}
	if step == replay.Ringback && !call.Has(replay.Ring) {
		c.earlyRingbacks = append(c.earlyRingbacks, call)
	}
	if step == replay.CallerEnd || step == replay.CalleeEnd || step == replay.Outcome {
		c.deferred = append(c.deferred, callStep{call, step})
	}
}

// checkDeferredStep checks the oldest deferred step, after every event that may have preceded it.
func (c *Checker) checkDeferredStep() {
	call, step := c.deferred[0].call, c.deferred[0].step
	c.deferred = c.deferred[1:]
	switch {
	case !call.Has(replay.Start): // Finish reports it.
	case step == replay.Outcome:
		c.checkRollCallAttempt(call)
		if call.Reason == history.ReasonCrossed {
			c.crossedAttempts = append(c.crossedAttempts, call)
		}
	default:
		c.checkEnd(call, history.Side(step-replay.CallerEnd))
	}
}

// Finish checks what only the end of the history decides. Call it once, after the last event.
func (c *Checker) Finish() Result {
	for len(c.deferred) > 0 {
		c.checkDeferredStep()
	}
	for len(c.earlyRingbacks) > 0 {
		c.checkEarlyRingback()
	}
	for call := range c.state.IterateCalls() {
		c.result.CallCount++
		c.checkCall(call)
		c.finishRollCallAttempt(call)
	}
	c.checkCrossedAttempts()
	c.finishReports()
	c.result.RollCallIdentityCount = len(c.rollCall.reached)
	slices.SortStableFunc(c.result.Violations, func(a, b Violation) int { return cmp.Compare(a.Time, b.Time) })
	return c.result
}

// getSkew returns how far apart two shards may record simultaneous steps.
func (c *Checker) getSkew(firstShard, secondShard uint16) time.Duration {
	if firstShard == secondShard {
		return 0
	}
	return c.skews[firstShard] + c.skews[secondShard]
}

// mayPrecede reports whether both steps happened, and cause possibly no later than effect.
func (c *Checker) mayPrecede(call *replay.Call, cause, effect replay.Step) bool {
	return c.mayPrecedeAcross(call, cause, call, effect)
}

// mayPrecedeAcross is mayPrecede for a step of first and a step of second.
func (c *Checker) mayPrecedeAcross(first *replay.Call, cause replay.Step, second *replay.Call, effect replay.Step) bool {
	return first.Has(cause) && second.Has(effect) && first.Times[cause]-second.Times[effect] <= c.getSkew(first.Shards[cause], second.Shards[effect])
}

// addViolation records a violation of rule, of which events are the evidence.
func (c *Checker) addViolation(rule *Rule, events ...history.Event) {
	c.result.Count++
	c.result.CountByRule[rule]++
	if c.result.CountByRule[rule] > maxViolationsPerRule {
		return
	}
	slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.Time, b.Time) })
	violation := Violation{Rule: rule, Call: events[0].Call, Time: events[len(events)-1].Time}
	for _, event := range events {
		violation.Events = append(violation.Events, c.symbols.FormatEvent(&event))
	}
	c.result.Violations = append(c.result.Violations, violation)
}

// addCallViolation records a violation whose evidence is the whole call, and events.
func (c *Checker) addCallViolation(rule *Rule, call *replay.Call, events ...history.Event) {
	var steps []history.Event
	for step := range call.Times {
		if call.Has(replay.Step(step)) {
			steps = append(steps, call.GetEvent(replay.Step(step)))
		}
	}
	c.addViolation(rule, append(steps, events...)...)
}
