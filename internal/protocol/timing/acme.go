package timing

import "time"

// The timers of a portal's public certificate.
const (
	// ACMEPollInterval is how soon a portal uses a renewed certificate, or requests one for a new host name. A poll sends nothing.
	ACMEPollInterval = 5 * time.Second
	// The delay after a failure doubles from MinACMERetryDelay to MaxACMERetryDelay. That stays within the five failed
	// validations an hour that Let's Encrypt permits.
	MinACMERetryDelay = 2 * time.Minute
	MaxACMERetryDelay = time.Hour
	// ACMEOverdueMargin before its expiry, the renewal of a 90-day certificate has failed for 15 days.
	ACMEOverdueMargin = 15 * 24 * time.Hour
)
