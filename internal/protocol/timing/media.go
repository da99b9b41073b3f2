package timing

import "time"

// Relayed media.
const (
	// TURNCredentialPeriod is the time for which all members receive the same TURN credential.
	TURNCredentialPeriod = time.Hour
	// TURNCredentialMargin is how long a credential outlasts the registration that carried it. It bounds the
	// media of a call on a server that checks the expiry at each refresh of an allocation.
	TURNCredentialMargin = 6 * time.Hour
	// TURNCredentialRetryInterval separates the registrations that only fetch a credential.
	TURNCredentialRetryInterval = 5 * time.Second
	// DirectoryVersionTimeout and two round trips bound a call's wait for a portal's directory version, and DirectoryCheckTimeout
	// its wait for a newer directory.
	DirectoryVersionTimeout = 2 * time.Second
	DirectoryCheckTimeout   = 10 * time.Second
	// TURNAllocationTimeout bounds the attempt at one URL. The round trips of the access link are added to it.
	TURNAllocationTimeout = 4 * time.Second
	// TURNAttemptDelay is how long the attempt at one URL runs before that at the server's next URL starts too.
	TURNAttemptDelay = time.Second
	// TURNSilentAttemptDelay and the round trip of the access link replace TURNAttemptDelay while the server has sent nothing. It
	// includes the TURN library's first retransmission.
	TURNSilentAttemptDelay = 250 * time.Millisecond
	// TURNResponseTimeout bounds the time from an attempt's start to the server's first byte, over any distance. It covers two
	// round trips of 500 ms, which exceeds the delay between any two sites. TURNResponseRoundTrips of the access link are added to it.
	TURNResponseTimeout = time.Second
	// TURNResponseRoundTrips counts TCP, an HTTP proxy and the first request.
	TURNResponseRoundTrips = 3
	// TURNAllocationRoundTrips counts TCP, an HTTP proxy, TLS and the two requests of an allocation.
	TURNAllocationRoundTrips = 5
	// TURNSetupTimeout and TURNSetupRoundTrips bound the attempts at all servers. The latter cover a silent server and
	// a working one, each with its directory check.
	TURNSetupTimeout    = 20 * time.Second
	TURNSetupRoundTrips = 2 * (1 + TURNAllocationRoundTrips + ProxyHandshakeRoundTrips)
	// ProxyHandshakeRoundTrips is added behind a SOCKS or https:// proxy, for its negotiation, password and request.
	ProxyHandshakeRoundTrips = 3
	// TURNMoveInterval separates the updates of one call that replace lost allocations, in case a server loses
	// each new one at once.
	TURNMoveInterval = 5 * time.Second
	// TURNFailureMemory is how long a phone avoids a server that has failed.
	TURNFailureMemory = 5 * time.Minute
	// TURNRequestTimeout bounds a request whose write blocks. It exceeds the 7.8 s of the TURN library's retransmissions.
	TURNRequestTimeout = 10 * time.Second
	// TURNKeepaliveInterval keeps the permission and the NAT mapping of an idle stream (RFC 6263, 7).
	TURNKeepaliveInterval = 15 * time.Second
)

// GetMaxRegistrationInterval returns the time within which a phone registers again.
func GetMaxRegistrationInterval(handleEpoch time.Duration) time.Duration { return handleEpoch * 3 / 4 }
