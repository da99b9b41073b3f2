package sdk_test

import (
	"slices"
	"strings"
	"time"

	"github.com/vanterra/mist/client"
)

// callerResults is the table of docs/sdk.md, with the results of an attempt that its own phone ends.
var callerResults = map[client.Outcome][]client.Reason{
	client.OutcomeConnected: {""},
	client.OutcomeRejected: {
		client.ReasonDeclined, client.ReasonUnsupportedMedia, client.ReasonPeerHangup, client.ReasonCancelled, client.ReasonLoggedOut, client.ReasonPowerOff,
	},
	client.OutcomeBusy:     {client.ReasonCalleeBusy, client.ReasonCrossed, client.ReasonOverload},
	client.OutcomeTimedOut: {client.ReasonTimeout, client.ReasonGone, client.ReasonSuperseded},
}

// checkResults runs after every process has ended.
func (w *world) checkResults() {
	for _, p := range w.listParties() {
		if p.isPosthumous {
			continue
		}
		result, peer := p.GetResult(), p.getPeer()
		if p.isCaller && !slices.Contains(callerResults[result.Outcome], result.Reason) || result.Outcome == "" {
			w.t.Errorf("%s has the undocumented result %v", p.label, result)
		}
		if p.isConnected() && (peer == nil || !p.isCaller && !peer.isConnected() || p.isCaller && !peer.hasCalled(p.endTime, "Answer")) {
			w.t.Errorf("P3: %s connected alone", p.label)
		}
		if description := string(p.GetPeerDescription()); p.isConnected() && !strings.Contains(description, "update ") && !strings.HasSuffix(description, p.attempt.offer) {
			w.t.Errorf("%s has a description that its peer did not send: %q", p.label, description)
		}
		if !p.hasCause(p.GetEndReason()) {
			w.t.Errorf("P5: %s ended with %v and the reason %s, for which there is no cause", p.label, result, p.GetEndReason())
		}
	}
	for _, p := range w.processes {
		w.checkReports(p)
	}
}

// checkReports requires that each report of p names a real attempt, which has no other event in p and, if it is missed, has not rung.
func (w *world) checkReports(p *process) {
	for index, report := range p.reports {
		attemptIndex := slices.IndexFunc(w.attempts, func(a *attempt) bool { return a.caller != nil && a.caller.GetID() == report.ID })
		if attemptIndex < 0 || w.attempts[attemptIndex].callee != p.device.address {
			w.t.Errorf("%s reported the call %s, which nobody placed to it", p.device.name, report.ID)
			continue
		}
		a := w.attempts[attemptIndex]
		if !report.Caller.IsWithheld && report.Caller.Address != a.caller.process.device.address {
			w.t.Errorf("the report of %s names another caller", getLabel(p, a))
		}
		if slices.ContainsFunc(p.reports[:index], func(earlier client.CallReport) bool { return earlier.ID == report.ID }) {
			w.t.Errorf("%s was reported twice in one process", getLabel(p, a))
		}
		if len(a.rings) > 0 && (report.State == client.ReportMissed || a.rings[0].process == p) {
			w.t.Errorf("%s rang, and was reported as %s", getLabel(p, a), report.State)
		}
	}
}

// hasCalled reports whether the application called one of methods, of the call or its phone, from the attempt's
// start to endTime. A nil party has called nothing.
func (p *party) hasCalled(endTime time.Time, methods ...string) bool {
	return p != nil && slices.Concat(p.operations, p.process.operations).hasOverlap(p.attempt.startTime, endTime, methods...)
}

// hasGivenUp reports whether the context of method ended by endTime.
func (p *party) hasGivenUp(endTime time.Time, method string) bool {
	return p != nil && slices.ContainsFunc(p.operations, func(o *operation) bool {
		return o.method == method && !o.startTime.After(endTime) && o.hasContextEnded(endTime, p.attempt.world.actionsEndTime)
	})
}

func (p *party) wasDisplaced(endTime time.Time) bool {
	return p != nil && !p.process.device.displacementTime.IsZero() && p.process.device.displacementTime.Before(endTime)
}

// hasCause reports whether something happened, before the party's call ended, that makes reason true.
func (p *party) hasCause(reason client.Reason) bool {
	end, peer := p.endTime, p.getPeer()
	caller, callee := p, peer
	if !p.isCaller {
		caller, callee = peer, p
	}
	switch reason {
	case client.ReasonCancelled:
		isAbandoned := !p.isCaller && (caller.hasCalled(end, "Close", "Logout") || slices.Contains(callerResults[client.OutcomeBusy], caller.GetEndReason()))
		return !p.isConnected() && (isAbandoned || caller.hasCalled(end, "Cancel", "HangUp") || caller.hasGivenUp(end, "Dial"))
	case client.ReasonDeclined:
		return !p.isConnected() && (callee.hasCalled(end, "Reject", "HangUp") || !p.isCaller && p.hasCalled(end, "Ignore", "ReportGone"))
	case client.ReasonUnsupportedMedia:
		return !p.isConnected() && callee.hasCalled(end, "RejectMedia")
	case client.ReasonCalleeBusy:
		return !p.isConnected() && (callee == nil || callee.hasCalled(end, "RejectBusy"))
	case client.ReasonCrossed, client.ReasonOverload:
		return p.isCaller && !p.isConnected()
	case client.ReasonTimeout:
		return !p.isConnected() && (!p.isCaller || end.Sub(p.attempt.startTime) >= p.attempt.timeout*99/100)
	case client.ReasonHangup:
		return p.hasCalled(end, "HangUp", "Close") || p.hasGivenUp(end, "Answer")
	case client.ReasonPeerHangup:
		return peer.hasCalled(end, "HangUp", "Close", "Logout") || peer.hasGivenUp(end, "Answer")
	case client.ReasonGone:
		if p.isCaller && !p.isConnected() && callee.hasCalled(end, "ReportGone") {
			return true
		}
		// A phone that suspends before the end of a call is confirmed can tell its peer only by a new tenure.
		return peer.hasCalled(end, "kill", "Close", "Logout") || peer.wasDisplaced(end) || peer.hasCalled(end, "Suspend") && peer.GetEndReason() != ""
	case client.ReasonSuperseded:
		return p.wasDisplaced(end)
	case client.ReasonLoggedOut:
		return p.hasCalled(end, "Logout")
	case client.ReasonPowerOff:
		return p.hasCalled(end, "Close")
	default:
		return false
	}
}
