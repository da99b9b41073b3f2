package mobile

import "github.com/vanterra/mist/client"

// The values of Status.State.
const (
	StateOffline      = string(client.StateOffline)
	StateLoggingIn    = string(client.StateLoggingIn)
	StateOnline       = string(client.StateOnline)
	StateReconnecting = string(client.StateReconnecting)
	StateLoggingOut   = string(client.StateLoggingOut)
	StateSuspending   = string(client.StateSuspending)
	StateSuspended    = string(client.StateSuspended)
)

// The values of Status.Cut.
const (
	CutNone           = string(client.CutNone)
	CutFromOtherHomes = string(client.CutFromOtherHomes)
	CutFromOwnHome    = string(client.CutFromOwnHome)
)

// The results of Call.GetOutcome.
const (
	OutcomeConnected = string(client.OutcomeConnected)
	OutcomeRejected  = string(client.OutcomeRejected)
	OutcomeBusy      = string(client.OutcomeBusy)
	OutcomeTimedOut  = string(client.OutcomeTimedOut)
)

// The results of Call.GetEndReason.
const (
	ReasonCancelled         = string(client.ReasonCancelled)
	ReasonDeclined          = string(client.ReasonDeclined)
	ReasonWithheldRefused   = string(client.ReasonWithheldRefused)
	ReasonUnsupportedMedia  = string(client.ReasonUnsupportedMedia)
	ReasonCalleeBusy        = string(client.ReasonCalleeBusy)
	ReasonOverload          = string(client.ReasonOverload)
	ReasonUnavailable       = string(client.ReasonUnavailable)
	ReasonCrossed           = string(client.ReasonCrossed)
	ReasonTimeout           = string(client.ReasonTimeout)
	ReasonHangup            = string(client.ReasonHangup)
	ReasonPeerHangup        = string(client.ReasonPeerHangup)
	ReasonGone              = string(client.ReasonGone)
	ReasonSuperseded        = string(client.ReasonSuperseded)
	ReasonDenied            = string(client.ReasonDenied)
	ReasonLoggedOut         = string(client.ReasonLoggedOut)
	ReasonQueueFull         = string(client.ReasonQueueFull)
	ReasonHotlineClosed     = string(client.ReasonHotlineClosed)
	ReasonQueueTimeout      = string(client.ReasonQueueTimeout)
	ReasonCallbackRequested = string(client.ReasonCallbackRequested)
	ReasonPowerOff          = string(client.ReasonPowerOff)
)

// The results of Call.GetQueueState.
const (
	QueueWaiting      = string(client.QueueWaiting)
	QueueRinging      = string(client.QueueRinging)
	QueueReconnecting = string(client.QueueReconnecting)
)

// The values of Status.OperatorState and Status.OperatorReason.
const (
	OperatorAvailable  = string(client.OperatorAvailable)
	OperatorPaused     = string(client.OperatorPaused)
	OperatorSignedOut  = string(client.OperatorSignedOut)
	OperatorUnanswered = string(client.OperatorUnanswered)
	OperatorNotListed  = string(client.OperatorNotListed)
)

// The values of CallReport.State.
const (
	ReportMissed      = string(client.ReportMissed)
	ReportUnconfirmed = string(client.ReportUnconfirmed)
)

// The results of Screener.ScreenCall. Any other value ignores the call.
const (
	VerdictRing   = int32(client.VerdictRing)
	VerdictReject = int32(client.VerdictReject)
	VerdictIgnore = int32(client.VerdictIgnore)
	VerdictDefer  = int32(client.VerdictDefer)
)

// Size limits, in bytes.
const (
	MaxDescriptionSize = int32(client.MaxDescriptionSize)
	MaxMessageSize     = int32(client.MaxMessageSize)
)
