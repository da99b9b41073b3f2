package timing

import "time"

// A push gateway's connections to the push services.
const (
	// A gateway pings an HTTP/2 connection that has been silent for PushPingInterval, and closes it without an answer
	// in PushPingTimeout. Their sum is PushServiceTimeout, so a request that times out is repeated on a new connection.
	PushPingInterval = 3 * time.Second
	PushPingTimeout  = PushServiceTimeout - PushPingInterval
	// PushDialInterval paces the new connections to one service. A lost handshake is overtaken by a later one.
	PushDialInterval = 50 * time.Millisecond
	// DefaultPushBackoff follows a refusal for rate without Retry-After. It is the interval of ntfy's default limit.
	// It also bounds the Retry-After of a server error.
	DefaultPushBackoff = 5 * time.Second
	// A gateway reports a service whose pushes have all failed for PushFailureDelay, which outlasts the retries of one call.
	// The report ends with the next success, or PushFailureRetention after the last failure. The alert needs 2 minutes.
	PushFailureDelay     = 3 * time.Minute
	PushFailureRetention = 10 * time.Minute
	// MaxPushBackoff bounds Retry-After, and with it how long a gateway's memory shows that an endpoint was used.
	MaxPushBackoff = time.Hour
	// PushSecretLifetime is the least time for which a gateway reuses the key exchanges of a push, and half of the longest. It
	// covers the first three repetitions.
	PushSecretLifetime = 15 * time.Second
	// VAPIDTokenLifetime is half of the 24 hours that RFC 8292 allows. A token is reused for half of it, which
	// tolerates a clock error of 6 hours, and exceeds the hour between tokens that Apple requires.
	VAPIDTokenLifetime = 12 * time.Hour
)
