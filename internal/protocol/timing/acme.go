package timing

import "time"

// The timers of a portal's public certificate.
const (
	// ACMEPollInterval is how soon a portal requests a certificate for a new host name, or repeats a failed write. A poll sends nothing.
	ACMEPollInterval = 5 * time.Second
	// The delay after a failure doubles from MinACMERetryDelay to MaxACMERetryDelay. That stays within the five failed
	// validations an hour that Let's Encrypt permits.
	MinACMERetryDelay = 2 * time.Minute
	MaxACMERetryDelay = time.Hour
	// MaxACMERetryAfter bounds the delay that an authority can request. It is the longest period of Let's Encrypt's rate limits.
	MaxACMERetryAfter = 7 * 24 * time.Hour
	// MaxACMERenewalMargin is how long before its expiry a certificate of 90 days or more is renewed.
	MaxACMERenewalMargin = 30 * 24 * time.Hour
	// ACMEOrderTimeout covers all requests of an order. Let's Encrypt answers within 90 s of a finalization.
	ACMEOrderTimeout = 3 * time.Minute
	// ACMERequestRetryDelay follows a rejected nonce or a server error within an order.
	ACMERequestRetryDelay = time.Second
)
