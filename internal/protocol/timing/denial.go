package timing

import "time"

// ExpiryRetryInterval separates the requests of a registered phone whose valid certificate a lighthouse denies as expired.
// It is of the order of BindingRefreshInterval, because frequent retries would mark that phone at its portals.
const ExpiryRetryInterval = 4 * time.Minute
