package phone

import (
	"time"

	"github.com/vanterra/mist/internal/core/phone/incoming"
	"github.com/vanterra/mist/internal/protocol/turnrest"
)

// EventKind is the type of an Event.
type EventKind uint8

// The kinds of event. Each comment names the fields of Event that the kind sets besides Phone. Every
// event of a call also sets Call and Side.
const (
	// EventRegistered reports an acknowledged login, roam or refresh: Version, TURN.
	EventRegistered EventKind = iota + 1
	// EventSuperseded reports that another incarnation holds the identity. The phone is offline.
	EventSuperseded
	// EventDenied reports an invalid, expired or revoked membership. The phone is offline.
	EventDenied
	// EventLoggedOut completes Logout. The phone is offline.
	EventLoggedOut
	// EventUnreachable reports that no portal of the region works, or is listed. The phone keeps trying,
	// and repeats the event while that lasts, so the driver may try another transport or region.
	EventUnreachable
	// EventDirectoryFetched carries a signed directory, or its difference, for UpdateDirectory: Version, Data.
	EventDirectoryFetched
	// EventDirectoryKey carries a topology.DirectoryKey that is new or answers a key request, for UpdateDirectory: Data.
	EventDirectoryKey
	// EventSuspended completes Suspend: Version, Data (the record for Wake). The phone is offline.
	EventSuspended
	// EventRecord asks the driver to replace the saved record of a phone that has a push token: Version, Data.
	EventRecord
	// EventResumed reports that a wake has committed in its tenure: Version, TURN. The phone rings and may
	// call. EventRegistered follows the fence.
	EventResumed
	// EventCommitted reports the commit of a wake in a new tenure, or of a roam or refresh with a TURN credential: Version, TURN.
	// After such a wake the phone may call. It also rings, unless the device has never been acknowledged since its last takeover.
	EventCommitted
	// EventSubscriptionGone reports that the push service has ended the subscription. It abandons a suspension.
	EventSubscriptionGone
	// EventDroppedReports reports that the identity's inbox was full: Count, which includes the counts of earlier events
	// until AcknowledgeDroppedReports.
	EventDroppedReports
	// EventCallReport reports an attempt that has not rung in this process, and never will: Call, Caller, Time, IsUnconfirmed, HasTimedOut.
	// Each later process repeats it until AcknowledgeCall.
	EventCallReport

	// EventRing starts an incoming call: Version, Caller, Data (the caller's description), Crossed. Without
	// AcknowledgeCall, a later process reports it as unconfirmed.
	EventRing
	// EventRingback reports that the callee of an attempt rings. It precedes the EventOutcome of
	// every attempt that the callee answered or declined.
	EventRingback
	// EventOutcome ends an attempt, exactly once: Outcome, Reason, and Data (the callee's description)
	// with OutcomeConnected.
	EventOutcome
	// EventCalleeConnected reports that the caller accepted the answer.
	EventCalleeConnected
	// EventCallEnd follows every EventRing and every OutcomeConnected, exactly once: Reason,
	// IsUpdateUnconfirmed.
	EventCallEnd
	// EventPeerSilent reports that the peer has not responded for timing.SilenceTimeout. The call
	// continues, but does not count toward Config.MaxCalls until EventPeerResponsive. A deferred ring must not start meanwhile.
	EventPeerSilent
	// EventPeerResponsive reports a message from a peer that was silent.
	EventPeerResponsive

	// EventUpdateOffered carries the peer's new description: Data. The application responds with
	// AnswerUpdate or RejectUpdate.
	EventUpdateOffered
	// EventUpdateAnswered completes OfferUpdate: Data (the peer's description).
	EventUpdateAnswered
	// EventUpdateFailed completes OfferUpdate without a change: Reason is ReasonDeclined, ReasonCrossed
	// or ReasonTimeout. The call continues.
	EventUpdateFailed
	// EventUpdateWithdrawn reports that the offer of EventUpdateOffered has timed out at the peer, and
	// needs no response any more.
	EventUpdateWithdrawn
	// EventUpdateReverted reports that the latest AnswerUpdate did not reach the peer before the offer's
	// timeout. The descriptions before it are in effect again.
	EventUpdateReverted

	// EventMessage reports an application message, which TakeMessage returns.
	EventMessage

	// EventCertified completes StartRenewal, or an Enrollment after which the phone is offline: Data (a verified identity.Certificate).
	EventCertified
)

var eventKindNames = [...]string{
	"", "registered", "superseded", "denied", "logged_out", "unreachable", "directory_fetched", "directory_key", "suspended",
	"record", "resumed", "committed", "subscription_gone", "dropped_reports", "call_report",
	"ring", "ringback", "outcome", "callee_connected", "call_end", "peer_silent", "peer_responsive",
	"update_offered", "update_answered", "update_failed", "update_withdrawn", "update_reverted", "message", "certified",
}

func (k EventKind) String() string { return eventKindNames[k] }

// Event is something that the phone's application observes.
type Event struct {
	Phone *Phone
	Kind  EventKind

	// Call is the same at the caller and the callee, unless they use a referral or the callee already has a call with that ID.
	Call    CallID
	Side    Side
	Outcome Outcome
	Reason  Reason
	Caller  Caller
	// Crossed is set if the phone abandoned its own attempt to Caller in favor of this call.
	Crossed bool
	// IsUpdateUnconfirmed is set if the call ended before the phone knew whether the peer has applied its
	// latest offer. Unless it is set at one of the phones, both end with the same descriptions.
	IsUpdateUnconfirmed bool
	// IsUnconfirmed is set if an earlier process or another device may have rung. Otherwise the call is known to be missed.
	IsUnconfirmed bool
	// HasTimedOut is set if this process has seen the reported attempt reach its caller's timeout.
	HasTimedOut bool
	// isPartial is set for the difference of a directory.
	isPartial bool
	// Time is the minute at which the callee's lighthouse received the attempt.
	Time time.Time
	// Count is a number of attempts.
	Count uint32

	// Version is that of the acknowledged binding, the binding that routed the invite, or the directory.
	Version uint64
	// TURN is zero if the lighthouse has no TURN secret.
	TURN turnrest.Credential
	// Data may be retained but not modified.
	Data []byte
}

// Caller is the authenticated origin of an incoming call.
type Caller = incoming.Caller

// Side is the phone's role in a call.
type Side uint8

// The sides.
const (
	SideCaller Side = iota
	SideCallee
)

// Outcome is the result of an attempt at the caller.
type Outcome uint8

// The outcomes.
const (
	OutcomeConnected Outcome = iota + 1
	OutcomeRejected
	OutcomeBusy
	OutcomeTimedOut
)

var outcomeNames = [...]string{"", "connected", "rejected", "busy", "timed_out"}

func (o Outcome) String() string { return outcomeNames[o] }

// Reason qualifies an outcome, the end of a call or a failed update.
type Reason uint8

// The reasons.
const (
	// ReasonNone accompanies OutcomeConnected.
	ReasonNone Reason = iota
	// ReasonCancelled means that the caller abandoned the attempt.
	ReasonCancelled
	// ReasonDeclined means that the callee rejected the call, or the peer an update.
	ReasonDeclined
	// ReasonWithheldRefused means that the callee accepts no call with a withheld caller ID.
	ReasonWithheldRefused
	// ReasonCalleeBusy means that the callee has reached Config.MaxCalls, or called RejectBusy.
	ReasonCalleeBusy
	// ReasonOverload means that a router refused the attempt, or that a portal throttled it.
	ReasonOverload
	// ReasonCrossed means that the peer made the same request at the same time, and the peer's won.
	ReasonCrossed
	// ReasonTimeout means that the peer did not respond in time.
	ReasonTimeout
	// ReasonHangup means that this phone hung up.
	ReasonHangup
	// ReasonPeerHangup means that the peer hung up.
	ReasonPeerHangup
	// ReasonGone means that the peer restarted, logged out or was superseded.
	ReasonGone
	// ReasonSuperseded means that another incarnation took this phone's identity.
	ReasonSuperseded
	// ReasonDenied means that this phone's membership ended.
	ReasonDenied
	// ReasonLoggedOut means that this phone logged out.
	ReasonLoggedOut
	// ReasonPowerOff means that the driver called PowerOff.
	ReasonPowerOff
	// ReasonUnsupportedMedia means that the callee called RejectMedia.
	ReasonUnsupportedMedia
	// ReasonUnavailable means that the lighthouse group of one of the parties did not respond.
	ReasonUnavailable
)

var reasonNames = [...]string{
	"", "cancelled", "declined", "withheld_refused", "callee_busy", "overload", "crossed", "timeout",
	"hangup", "peer_hangup", "gone", "superseded", "denied", "logged_out", "power_off", "unsupported_media", "unavailable",
}

func (r Reason) String() string { return reasonNames[r] }
