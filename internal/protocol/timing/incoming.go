package timing

import "time"

// Attempts and their records, at a phone.
const (
	// MaxRefreshInterval bounds the time between two refreshes of a waiting caller.
	MaxRefreshInterval = 3 * time.Second
	// RoutineRefreshAge is the age by which retransmissions have tried other paths and both portals of the callee.
	RoutineRefreshAge = 4 * time.Second
	// MaxConfirmationInterval replaces it until a provisional invite has its first receipt. Rounded down to whole steps of
	// the attempt's age, it gives one refresh a second.
	MaxConfirmationInterval = 3 * AgeStep / 2
	// MaxUncountedHold is the longest time from a held attempt's provisional invite to the origin of its age and timeout. It covers a
	// wake on the slowest path with one retransmission, so that the age does not show the caller's distance.
	MaxUncountedHold = 10 * time.Second
	// ReceiptTimeout is how long a caller with a working access link waits for a receipt or a response, before it concludes
	// that a lighthouse group is down. It exceeds an election and the transmission that follows it.
	ReceiptTimeout = 11 * time.Second
	// ReceiptGracePeriod is the least that remains of it after an outage or a roam of the caller.
	ReceiptGracePeriod = MaxRoundTrip
	// AccessSilenceTimeout, plus a round trip, is how long an invite may draw no packet from a portal before that counts as such an outage.
	AccessSilenceTimeout = 1500 * time.Millisecond
	// FirstFragmentTimeout is the callee's silence after which a caller repeats the first fragment of a long invite. It exceeds the
	// time that a window of fragments takes at 10 kbit/s.
	FirstFragmentTimeout = 6 * time.Second
	// CallerSilenceTimeout is the time after an invite's last delivery from which a callee sends nothing for it, except that a
	// suspending one releases it. A later release would let a silent caller mark the callee at its portal.
	CallerSilenceTimeout = 5 * time.Second
	// DeferredRingTimeout is how long after the latest delivery of its invite a deferred ring may start. The callee may have missed
	// the CANCEL, and must not start to ring 10 s after that. It covers one lost refresh.
	DeferredRingTimeout = 2*MaxRefreshInterval + 2*time.Second
	// DeferredCallTimeout ends such a call. It covers an outage as long as a caller's ReceiptTimeout, and a refresh interval on each side of it.
	DeferredCallTimeout = ReceiptTimeout + 2*MaxRefreshInterval
	// MaxGrantDelay is how long after a transmission its leader grants a claim. A later grant needs another transmission.
	MaxGrantDelay = CoreLifetime + MaxFrameLifetime - FrameLifetime - MinGrantLifetime
	// ClaimTimeout is how long after its caller's last message a callee on the slowest link repeats its claim.
	ClaimTimeout = MaxFrameLifetime
	// StaleGrantLifetime is how long after the commit of an acknowledgment a delivery can still show the record as claimed.
	StaleGrantLifetime = ReadLease + FrameLifetime + FenceMargin
	// InboxRequestInterval separates a phone's inbox requests, so that a flood of attempts leaves it the quota for its call.
	InboxRequestInterval = 50 * time.Millisecond
	// SignerPropagationTime is the age of a record from which an attached phone's directory lists every signer that its
	// caller could have used. It includes the error of two wall clocks.
	SignerPropagationTime = 5 * time.Minute
)
