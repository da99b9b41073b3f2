package timing

import "time"

// Checks of the paths between servers.
const (
	// StaleFlowTimeout is how long a lighthouse's requests to the issuer or the push gateways may all stay unanswered
	// before it changes their source port. It exceeds IssuerReplyTimeout and PushServiceTimeout.
	StaleFlowTimeout = 10 * time.Second
	// LinkSizeProbeInterval is the period at which a link tests its MTU, which a change of route can lower.
	LinkSizeProbeInterval = 5 * time.Minute
)
