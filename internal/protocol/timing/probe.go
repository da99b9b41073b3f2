package timing

import "time"

// The defaults of `mist probe`.
const (
	// TestCallTimeout bounds two logins and a call. A login may wait for the fence of the previous call,
	// and for a slot that is moving.
	TestCallTimeout = 25 * time.Second
	// TestCallInterval is the pause between rounds.
	TestCallInterval = 30 * time.Second
)

// The checks of portals, the issuer and the push gateways.
const (
	// EndpointCheckAttemptCount datagrams, EndpointCheckRetryInterval apart, survive 20% loss in each direction in all
	// but 3 of 10,000 checks, and allow a round trip over a satellite.
	EndpointCheckAttemptCount  = 8
	EndpointCheckRetryInterval = 500 * time.Millisecond
	// ServiceCheckInterval is the pause between a lighthouse's checks.
	ServiceCheckInterval = 3 * time.Second
	// MaxServiceCheckPeriod separates two pings of a running lighthouse, also while another service does not answer.
	MaxServiceCheckPeriod = ServiceCheckInterval + (EndpointCheckAttemptCount+2)*EndpointCheckRetryInterval
	// MaxServiceClockSkew reports a service's clock before a push gateway would drop requests as expired.
	MaxServiceClockSkew = PushRequestLifetime / 2
)
