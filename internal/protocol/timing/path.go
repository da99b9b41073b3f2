package timing

import "time"

// Checks of paths that carry little traffic.
const (
	// PortalWatchInterval is the silence after which a phone that depends on one portal sends it a heartbeat. With a repair
	// timeout, KeepaliveSchedule[0] and a registration, a call at that portal's crash still rings within 2 s.
	PortalWatchInterval = 750 * time.Millisecond
	// CallerWatchDuration is how long a caller without a response does the same. It covers nearly all delays of a push service.
	CallerWatchDuration = 8 * time.Second
	// StaleFlowTimeout is how long a lighthouse's requests to the issuer or the push gateways may all stay unanswered
	// before it changes their source port. It exceeds IssuerReplyTimeout and PushServiceTimeout.
	StaleFlowTimeout = 10 * time.Second
	// LinkSizeProbeInterval is the period at which a link tests its MTU, which a change of route can lower.
	LinkSizeProbeInterval = 5 * time.Minute
)
