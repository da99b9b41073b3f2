package calls

import (
	"github.com/vanterra/mist/internal/core/lighthouse/attempt"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A phone that has lost power keeps its route, and its callers refresh until their timeouts. Each of those refreshes would put the whole
// invite on the uplink of its region. It is therefore sent only the call ID, and a phone that lacks the invite requests it.
// See journal/uplink-ledger.md.

// isCalleeUnresponsive reports whether forward refreshes an invite that binding has been sent, and that can no longer ring in time.
func isCalleeUnresponsive(forward *signaling.Forward, binding *registry.Binding, record *inbox.Record, tracked *trackedAttempt) bool {
	return forward.Kind == signaling.KindInviteRefresh && forward.Age >= timing.UrgentAgeEnd &&
		record.State == signaling.RecordPending && tracked.State.deliveredVersion == binding.Version
}

// deliverRefresh sends a frame that permits no ring, so the fence need not cover it.
func (l *Leader) deliverRefresh(binding *registry.Binding, tracked *trackedAttempt, transmission *attempt.Transmission) {
	tracked.State.isRefreshUnanswered = true
	forward := transmission.Forward
	delivery := signaling.Delivery{Kind: signaling.KindInviteRefresh, Version: binding.Version, Tenure: binding.Tenure, Age: forward.Age, CallID: forward.CallID}
	l.Downlink.SendDelivery(&binding.Route, &delivery, downlink.Framing{Flags: forward.Flags, Deadline: transmission.Deadline})
}

// HandleInviteRequest delivers the stored invite at most once for each refresh, so that a phone cannot multiply its traffic.
func (l *Leader) HandleInviteRequest(now clock.Time, request *Request) {
	tracked := l.findAttempt(&request.Identity, request.CallID)
	if tracked.IsLive(now) && tracked.State.isRefreshUnanswered {
		tracked.State.isRefreshUnanswered = false
		l.deliverStoredInvite(now, &request.Identity, new(l.lookupRecord(&request.Identity, request.CallID)), tracked, request.Flags)
	}
}
