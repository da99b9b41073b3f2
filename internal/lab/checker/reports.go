package checker

import (
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// FetchTimeout is the time after an acknowledgment in which a running phone must have fetched its records.
	FetchTimeout = 30 * time.Second
	// leaderChangeTime covers an election, and the time for which the new leader treats every attempt as live.
	leaderChangeTime = 15 * time.Second
	// usualPushLag bounds the time from a lighthouse's request for a push until the push service has accepted it, unless the gateways are
	// overloaded or down.
	usualPushLag = 5 * time.Second
	// awakeFetchPeriod is the time in which a phone that stays awake refreshes its binding, and fetches the records that this shows.
	awakeFetchPeriod = timing.BindingRefreshInterval + timing.MaxKeepaliveInterval + FetchTimeout
	// maxReceiptDelay exceeds the time after which a caller without a receipt ends its attempt as unavailable, on the slowest path.
	maxReceiptDelay = 25 * time.Second
)

// reports is the state of the rules on call reports.
type reports struct {
	// inboxes has the identities that have had a report, or to which one is due.
	inboxes map[history.Identity]*inbox
	// latest has the calls that have been reported.
	latest map[uint64]reportTimes
	// fetches holds, in time order, the acknowledgments of those identities in the last FetchTimeout.
	fetches []history.Event
	due     []dueReport
	// killTimes holds the kills of each phone, in order.
	killTimes map[replay.PhoneID][]time.Duration
	// refusalTime is that of the latest outcome with the reason overload, or math.MinInt64.
	refusalTime time.Duration
}

// inbox holds the latest times of an identity's events, each math.MinInt64 before the first.
type inbox struct {
	// fetchTime is the start of the latest fetch that must have returned all earlier records.
	fetchTime                                 time.Duration
	wakeTime, exitTime, suspendTime, dropTime time.Duration
	// droppedCount is the sum of the counts of reports_dropped.
	droppedCount int
}

// reportTimes holds the times of a call's latest report, and of its first report_ack or replay.Never.
type reportTimes struct{ report, acknowledgment time.Duration }

// dueReport is a push, a ringback, or an outcome of observeOutcome. It proves that the lighthouses have a record, which any fetch from time onward returns.
type dueReport struct {
	callee   history.Identity
	evidence history.Event
	time     time.Duration
}

func (r *reports) getInbox(identity history.Identity) *inbox {
	if r.inboxes[identity] == nil {
		r.inboxes[identity] = &inbox{math.MinInt64, math.MinInt64, math.MinInt64, math.MinInt64, math.MinInt64, 0}
	}
	return r.inboxes[identity]
}

func (c *Checker) requireReport(callee history.Identity, evidence history.Event, fetchTime time.Duration) {
	c.reports.getInbox(callee)
	c.reports.due = append(c.reports.due, dueReport{callee, evidence, fetchTime})
}

// observeReports must see event before the state does.
func (c *Checker) observeReports(event *history.Event) {
	r := &c.reports
	for ; len(r.fetches) > 0 && event.Time-r.fetches[0].Time > FetchTimeout; r.fetches = r.fetches[1:] {
		c.completeFetch(&r.fetches[0])
	}
	if event.Kind == history.KindKilled {
		id := replay.PhoneID{Identity: event.Identity, Incarnation: event.Incarnation}
		r.killTimes[id] = append(r.killTimes[id], event.Time)
	}
	switch event.Kind {
	case history.KindPush:
		c.requireReport(event.Identity, *event, event.Time)
	case history.KindMissed:
		c.observeReport(event)
	case history.KindReportAck:
		if times, exists := r.latest[event.Call]; exists {
			r.latest[event.Call] = reportTimes{times.report, min(times.acknowledgment, event.Time)}
		}
	case history.KindReportsDropped:
		box := r.getInbox(event.Identity)
		box.dropTime, box.droppedCount = event.Time, box.droppedCount+int(event.Count)
	case history.KindRing:
		if previous, isReported := r.latest[event.Call]; isReported {
			c.checkRingAfterReport(event, previous.report)
		}
	case history.KindOutcome:
		c.observeOutcome(event)
	case history.KindRegisterAck:
		if r.inboxes[event.Identity] != nil {
			r.fetches = append(r.fetches, *event)
		}
	case history.KindWake:
		if box := r.inboxes[event.Identity]; box != nil {
			box.wakeTime = event.Time
		}
	case history.KindSuspend, history.KindKilled, history.KindPowerOff, history.KindWakeAbandoned:
		if box := r.inboxes[event.Identity]; box != nil {
			c.observeExit(box, event)
		}
	default:
	}
}

// observeExit relies on the order of a suspension: it completes a fetch, and commits the application's acknowledgments.
func (c *Checker) observeExit(box *inbox, event *history.Event) {
	c.completeAwakePeriod(box, event.Identity)
	box.exitTime = event.Time
	if event.Kind != history.KindSuspend {
		return
	}
	box.suspendTime = event.Time
	if !c.faults.mayHaveChangedLeader(event.Time-leaderChangeTime, event.Time) {
		box.fetchTime = event.Time
	}
}

// completeAwakePeriod counts the fetch of a phone that has been awake for the last awakeFetchPeriod, with at most one router down.
func (c *Checker) completeAwakePeriod(box *inbox, identity history.Identity) {
	start, id := c.lastTime-awakeFetchPeriod, c.state.GetCurrentPhoneID(identity)
	if max(box.wakeTime, box.exitTime) < start && c.state.IsAvailable(id, start) && !c.state.GetPhone(id).IsAsleep() &&
		c.faults.activeRouterCount <= 1 && !c.faults.hasEventBetween(start-leaderChangeTime, c.lastTime) {
		box.fetchTime = max(box.fetchTime, start)
	}
}

// completeFetch counts the fetch that follows acknowledgment, unless something may have interrupted it.
func (c *Checker) completeFetch(acknowledgment *history.Event) {
	box, start := c.reports.inboxes[acknowledgment.Identity], acknowledgment.Time
	if box.exitTime < start && c.state.IsAvailable(replay.PhoneID{Identity: acknowledgment.Identity, Incarnation: acknowledgment.Incarnation}, start) &&
		!c.faults.hasEventBetween(start-leaderChangeTime, start+FetchTimeout) {
		box.fetchTime = max(box.fetchTime, start)
	}
}

// observeReport allows a report again in each new process, until a suspension has committed its acknowledgment.
func (c *Checker) observeReport(event *history.Event) {
	box, call := c.reports.getInbox(event.Identity), c.state.FindCall(event.Call)
	previous, isRepeated := c.reports.latest[event.Call]
	if !isRepeated {
		previous.acknowledgment = replay.Never
	}
	c.reports.latest[event.Call] = reportTimes{event.Time, previous.acknowledgment}
	hasOnePhone := func(since time.Duration) bool {
		return c.state.IsAvailable(c.state.GetCurrentPhoneID(event.Identity), since) || c.state.HasSingleIncarnation(event.Identity, since)
	}
	switch {
	case call == nil || c.isWaived(event.Identity, event.Time):
	case isRepeated && box.exitTime < previous.report && hasOnePhone(previous.report),
		previous.acknowledgment < box.suspendTime && hasOnePhone(previous.acknowledgment):
		c.addCallViolation(RuleRepeatedEvent, call, *event)
	case event.State == history.ReportUnconfirmed && call.Has(replay.Ring) && c.state.IsUndisturbed(call.Phones[history.Callee], call.Times[replay.Ring]):
		c.addCallViolation(RuleRungAndMissed, call, *event)
	}
}

// observeOutcome relies on the commit that precedes a callee's BUSY. A phone that calls itself gets that result without the network.
func (c *Checker) observeOutcome(event *history.Event) {
	call := c.state.FindCall(event.Call)
	switch {
	case event.Reason == history.ReasonOverload:
		c.reports.refusalTime = event.Time
	case call == nil || !call.Has(replay.Start) || call.Has(replay.Ring) || call.Callee == call.Phones[history.Caller].Identity:
	case event.Reason == history.ReasonCalleeBusy:
		c.requireReport(call.Callee, *event, event.Time)
	case event.Reason == history.ReasonTimeout && c.hasHadReceipt(call, event.Time):
		c.requireReport(call.Callee, *event, event.Time+timing.MaxFrameLifetime+timing.AttemptRetention)
	}
}

// hasHadReceipt reports whether the leader of a registered callee has confirmed call, which times out at outcomeTime. Otherwise
// the caller would have reported unavailable, unless a fault or an overload has kept its portals from responding.
func (c *Checker) hasHadReceipt(call *replay.Call, outcomeTime time.Duration) bool {
	caller, start := call.Phones[history.Caller], call.Times[replay.Start]
	transmissionTime := max(start, c.state.GetBinding(caller.Identity).AckTime) // A caller holds its attempt while it registers.
	return outcomeTime-transmissionTime >= maxReceiptDelay && c.state.IsUndisturbed(caller, start) &&
		c.state.IsAvailable(c.state.GetCurrentPhoneID(call.Callee), start-2*c.maxSkew) &&
		!c.faults.wasActiveSince(start-leaderChangeTime) && c.reports.refusalTime < start-leaderChangeTime
}

// checkRingAfterReport covers a report that says unconfirmed. checkCall covers one that says missed.
func (c *Checker) checkRingAfterReport(ring *history.Event, reportTime time.Duration) {
	call := c.state.FindCall(ring.Call)
	if call != nil && call.ReportState == history.ReportUnconfirmed && c.state.IsUndisturbed(replay.PhoneID{Identity: ring.Identity, Incarnation: ring.Incarnation}, reportTime) {
		c.addCallViolation(RuleRungAndMissed, call, *ring)
	}
}

// listAttempts returns the attempts of which one has the record of due. It is empty if the history lacks the start of any, or
// if none can have reached the callee's home by the request of the push. That push then had another cause, such as the query of a silent peer.
func (c *Checker) listAttempts(due *dueReport) (calls []*replay.Call) {
	ids := []uint64{due.evidence.Call}
	if due.evidence.Kind == history.KindPush {
		ids = c.symbols.GetCalls(due.evidence.Calls)
	}
	for _, id := range ids {
		call := c.state.FindCall(id)
		if call == nil || !call.Has(replay.Start) {
			return nil
		}
		calls = append(calls, call)
	}
	if due.evidence.Kind == history.KindPush && !slices.ContainsFunc(calls, func(call *replay.Call) bool {
		requestTime := due.evidence.Time - due.evidence.Delay
		return c.hasStartedByRequest(&due.evidence, call) && !c.state.IsCutOffFromPeerHome(call, history.Caller, call.Times[replay.Start]-2*c.maxSkew, requestTime+2*c.maxSkew)
	}) {
		return nil
	}
	return calls
}

// hasStartedByRequest reports whether call may have started before the push service accepted push.
func (c *Checker) hasStartedByRequest(push *history.Event, call *replay.Call) bool {
	return call.Times[replay.Start]-c.getSkew(call.Shards[replay.Start], push.Shard) <= push.Time-push.Delay
}

// isSettled reports whether call has rung, has been reported, or needs no report yet.
func (c *Checker) isSettled(call *replay.Call, due *dueReport) bool {
	start := call.Times[replay.Start] - 2*c.maxSkew
	if call.Has(replay.Ring) || call.Has(replay.Missed) || call.Reason == history.ReasonDeclined || call.Reason == history.ReasonCrossed ||
		c.isWaived(due.callee, start) {
		return true
	}
	// A push does not wait for the commit. If the leader fails in between and the caller leaves, the record is committed later.
	faultStart := max(start-timing.ReadLease, min(call.Times[replay.Outcome], c.lastTime)-leaderChangeTime)
	return due.evidence.Kind == history.KindPush && c.reports.inboxes[due.callee].fetchTime < c.faults.getCommitTime(start, faultStart, due.time+timing.ReadLease)
}

// isPushOf reports whether push may belong to call. A push names no attempt, and the history lists only those that still wait.
func (c *Checker) isPushOf(push *history.Event, call *replay.Call, maxLag time.Duration) bool {
	return c.hasStartedByRequest(push, call) && min(call.Times[replay.Ring], call.Times[replay.Missed]) >= push.Time-push.Delay-maxLag
}

// getMaxPushLag returns how long before its acceptance the push of due may have been requested. A slow gateway can deliver the push
// of an earlier attempt to one that never reached its leader. Without a fault, an attempt excludes that if it lasts until its timeout, or
// if it is cancelled and no refusal shows an overload.
func (c *Checker) getMaxPushLag(due *dueReport) time.Duration {
	start := due.time - timing.PushLifetime
	if slices.ContainsFunc(c.listAttempts(due), func(call *replay.Call) bool {
		return (call.Reason == history.ReasonTimeout || call.Reason == history.ReasonCancelled && c.reports.refusalTime < start) &&
			!c.faults.hasEventBetween(start, call.Times[replay.Outcome])
	}) {
		return usualPushLag
	}
	return timing.PushLifetime
}

// finishReports checks RuleLostCall.
func (c *Checker) finishReports() {
	for identity, box := range c.reports.inboxes {
		c.completeAwakePeriod(box, identity)
	}
	unsettled := slices.DeleteFunc(c.reports.due, func(due dueReport) bool {
		calls := c.listAttempts(&due)
		return c.reports.inboxes[due.callee].fetchTime < due.time || len(calls) == 0 ||
			slices.ContainsFunc(calls, func(call *replay.Call) bool { return c.isSettled(call, &due) })
	})
	if len(unsettled) == 0 {
		return
	}
	shownCalls := make(map[history.Identity][]*replay.Call)
	for call := range c.state.IterateCalls() {
		if call.Has(replay.Start) && (call.Has(replay.Ring) || call.Has(replay.Missed)) {
			shownCalls[call.Callee] = append(shownCalls[call.Callee], call)
		}
	}
	isJudged, queryableCalls := make(map[*replay.Call]bool), c.listQueryableCalls(unsettled)
	for _, due := range unsettled {
		call, evidence := c.listAttempts(&due)[0], []history.Event{}
		if due.evidence.Kind == history.KindPush {
			maxLag := c.getMaxPushLag(&due)
			if slices.ContainsFunc(shownCalls[due.callee], func(other *replay.Call) bool { return c.isPushOf(&due.evidence, other, maxLag) }) {
				continue
			}
			mayHaveReachedLeader := slices.ContainsFunc(c.listAttempts(&due), func(attempt *replay.Call) bool { return !isRefused(attempt) })
			if !mayHaveReachedLeader && c.mayBePushOfQuery(&due.evidence, queryableCalls[due.callee]) {
				continue
			}
			evidence = append(evidence, due.evidence)
		}
		if isJudged[call] {
			continue
		}
		box, calls := c.reports.inboxes[due.callee], c.listAttempts(&due)
		mayBeDropped := slices.ContainsFunc(calls, func(call *replay.Call) bool { return box.dropTime >= call.Times[replay.Start]-2*c.maxSkew })
		switch {
		case mayBeDropped && len(calls) > 1: // The push does not show which of them has the record.
		case mayBeDropped && box.droppedCount > 0:
			isJudged[call] = true
			box.droppedCount--
		default:
			isJudged[call] = true
			c.addCallViolation(RuleLostCall, call, evidence...)
		}
	}
}
