package client

// Peer is the other party of a call.
type Peer struct {
	// Address is authenticated end to end. It is zero if IsWithheld is set.
	Address Address
	// DisplayName is the name that the authority certified. Several members may have the same one.
	DisplayName string
	// IsWithheld means that the caller is a member who withheld the caller ID.
	IsWithheld bool
	// Hotline is set for a call that this phone gets as an operator. The caller has dialed that address, and does not know this phone's.
	Hotline Address
	// PreviewedCallID is set only for Options.PreviewCall. It is the [Call.GetID] of that attempt's ring, so a user's choice can be
	// applied to that call and to no redial.
	PreviewedCallID CallID
}

// Verdict is the decision of Options.ScreenCall.
type Verdict uint8

const (
	// VerdictRing lets the call ring.
	VerdictRing Verdict = iota
	// VerdictReject gives the caller OutcomeRejected at once.
	VerdictReject
	// VerdictIgnore sends no reply, so the caller cannot tell the phone from one that is switched off. It erases the
	// network's record of the call, so return it only for a caller whom the user has blocked.
	VerdictIgnore
	// VerdictDefer sends no reply either, but ScreenCall is asked again, so the call may still ring or be reported as missed.
	VerdictDefer
)

// Result is how a call's setup ended.
type Result struct {
	Outcome Outcome
	// Reason is empty for OutcomeConnected.
	Reason Reason
}

// Outcome classifies a Result.
type Outcome string

// The outcomes. An unknown callee and one that is switched off both give OutcomeTimedOut. An incoming
// call that does not connect has OutcomeTimedOut with ReasonTimeout, and otherwise OutcomeRejected.
const (
	OutcomeConnected Outcome = "connected"
	OutcomeRejected  Outcome = "rejected"
	OutcomeBusy      Outcome = "busy"
	OutcomeTimedOut  Outcome = "timed_out"
)

// Reason explains an outcome or the end of a call. Later versions may add reasons.
type Reason string

const (
	// ReasonCancelled means that the caller abandoned the attempt.
	ReasonCancelled Reason = "cancelled"
	// ReasonDeclined means that the callee rejected the call.
	ReasonDeclined Reason = "declined"
	// ReasonWithheldRefused means that the callee accepts no call with a withheld caller ID.
	ReasonWithheldRefused Reason = "withheld_refused"
	// ReasonUnsupportedMedia means that the callee cannot use the media that the caller offered.
	ReasonUnsupportedMedia Reason = "unsupported_media"
	// ReasonCalleeBusy means that the callee is in another call.
	ReasonCalleeBusy Reason = "callee_busy"
	// ReasonOverload means that the network refused the attempt. Wait before the next one.
	ReasonOverload Reason = "overload"
	// ReasonUnavailable means that the part of the network which serves the caller or the callee does not respond.
	ReasonUnavailable Reason = "unavailable"
	// ReasonCrossed means that both parties called each other at once. The peer's call rings instead.
	ReasonCrossed Reason = "crossed"
	// ReasonTimeout means that the peer did not respond in time.
	ReasonTimeout Reason = "timeout"
	// ReasonHangup means that this phone hung up.
	ReasonHangup Reason = "hangup"
	// ReasonPeerHangup means that the peer hung up. With OutcomeRejected, it did so before its answer
	// arrived.
	ReasonPeerHangup Reason = "peer_hangup"
	// ReasonGone means that the peer restarted, logged out or logged in on another device, or used Call.ReportGone.
	ReasonGone Reason = "gone"
	// ReasonSuperseded means that another device logged in with this phone's identity.
	ReasonSuperseded Reason = "superseded"
	// ReasonDenied means that this phone's membership ended.
	ReasonDenied Reason = "denied"
	// ReasonLoggedOut means that this phone logged out.
	ReasonLoggedOut Reason = "logged_out"
	// ReasonQueueFull means that a hotline has no room for another caller.
	ReasonQueueFull Reason = "queue_full"
	// ReasonHotlineClosed means that no operator of a hotline is signed in and reachable.
	ReasonHotlineClosed Reason = "hotline_closed"
	// ReasonQueueTimeout means that no operator of a hotline answered within an hour.
	ReasonQueueTimeout Reason = "queue_timeout"
	// ReasonCallbackRequested means that Phone.RequestCallback has replaced the call.
	ReasonCallbackRequested Reason = "callback_requested"
	// ReasonPowerOff means that this phone was closed, or that its login was abandoned.
	ReasonPowerOff Reason = "power_off"
)
