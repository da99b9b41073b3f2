package timing

import "time"

// The SIP gateway.
const (
	// SIPRegistrationLifetime is the default and the longest lifetime of a softphone's registration.
	SIPRegistrationLifetime = time.Hour
	// SIPOverlapWait is how long an INVITE waits for the previous call to end.
	SIPOverlapWait = 2 * time.Second
	// SIPDialInterval separates a gateway's attempts, so that they fit one member's quota of invites.
	SIPDialInterval = 50 * time.Millisecond
	// SIPTransactionTimeout is 64*T1 of RFC 3261, after which a silent softphone is gone.
	SIPTransactionTimeout = 32 * time.Second
	// SIPResponseTimeout replaces SIPTransactionTimeout where the wait delays another call or the gateway's
	// exit. It covers four transmissions over UDP.
	SIPResponseTimeout = 4 * time.Second
	// SIPProbeInterval is the silence in a call after which the gateway sends OPTIONS. It exceeds
	// SIPResponseTimeout, which each probe may restart.
	SIPProbeInterval = 10 * time.Second
	// SIPRequestTimeout bounds the time for which a softphone's request waits for the peer. It is below
	// SIPTransactionTimeout, after which the softphone would end the call.
	SIPRequestTimeout = 31 * time.Second
	// SIPReportRetryInterval separates the attempts to deliver a missed call to softphones that do not register meanwhile.
	SIPReportRetryInterval = 5 * time.Minute
	// SIPSocketRetryInterval follows a failed accept or read.
	SIPSocketRetryInterval = 50 * time.Millisecond
	// SIPMinSessionInterval is the lowest Session-Expires that RFC 4028 permits.
	SIPMinSessionInterval = 90 * time.Second
	// SIPGlareMaxDelay bounds the random delay after a 491 (RFC 3261, 14.1). The owner of the Call-ID waits
	// between SIPGlareOwnerMinDelay and SIPGlareOwnerMaxDelay instead.
	SIPGlareMaxDelay      = 2 * time.Second
	SIPGlareOwnerMinDelay = 2100 * time.Millisecond
	SIPGlareOwnerMaxDelay = 4 * time.Second
	// SIPMaxRetryAfter bounds the Retry-After for overlapping requests (RFC 3261, 14.2).
	SIPMaxRetryAfter = 10 * time.Second
)
