package timing

import "time"

// WebSocketAckTimeout closes a phone's connection whose bytes are not acknowledged. A portal does not reset a connection
// that it no longer has.
const WebSocketAckTimeout = 10 * time.Second

// The end of a call whose peer is silent.
const (
	// ClosingPeriod is how long a phone repeats a closing message that reaches the peer's lighthouse. A portal erases
	// the last repetition within ErasureInterval plus CollectionInterval, and so within 10 s of the call's end.
	ClosingPeriod = 4 * time.Second
	// HeartbeatInterval separates the unanswered heartbeats of a phone in a call. An outage that has lost all repetitions is longer.
	HeartbeatInterval = 3 * time.Second
	// FirstHeartbeatDelay is the silence of both portals after which that phone sends the first. It follows the end of the
	// shortest such outage by at most HeartbeatInterval.
	FirstHeartbeatDelay = 2 * HeartbeatInterval
	// MaxLeaseDelay is how long after a call's message a lease may still be overdue. It is within the 10 s for which that message may show,
	// and follows the first heartbeat, which can carry the lease.
	MaxLeaseDelay = FirstHeartbeatDelay + time.Second
	// BriefOutageLifetime is how long a portal tells of a relay's brief outage. It covers a heartbeat and its repetition.
	BriefOutageLifetime = FirstHeartbeatDelay + HeartbeatInterval + HealthInterval
	// ShutdownTimeout bounds a closing phone's repetitions of unconfirmed ends, and its wait for a new tenure. It follows CloseTimeout.
	ShutdownTimeout = 2 * time.Second
	// WipeCloseTimeout replaces both CloseTimeout and ShutdownTimeout after a wipe. With WipeCheckInterval, they stay below 2 s.
	WipeCloseTimeout = 400 * time.Millisecond
)
