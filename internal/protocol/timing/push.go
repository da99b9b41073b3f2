package timing

import "time"

// Suspension and Web Push.
const (
	// MissedCallDelay separates an invite that fails the age rule from its report as a missed call. A
	// retransmission whose age is not rounded up may still ring meanwhile.
	MissedCallDelay = 2 * AgeStep
	// FencedMissedCallDelay replaces it for an attempt that began during the phone's login. It covers the
	// login's fence and the caller's next transmission, which may ring.
	FencedMissedCallDelay = 25 * time.Second
	// ScreeningRetryInterval separates the repetitions of a missed call's deferred screening.
	ScreeningRetryInterval = time.Second
	// MaxInviteInterval is the longest interval of InviteSchedule, with its jitter and its rounding to AgeStep.
	MaxInviteInterval = 11 * time.Second
	// SuspendCloseTimeout is how long a driver lets ended calls be confirmed before it suspends the phone.
	SuspendCloseTimeout = 3 * time.Second
	// HeldInviteWait, plus one repair on the access link, is how long after a login's commit a phone defers its
	// suspension, so that the invite which has woken it can arrive.
	HeldInviteWait = time.Second
	// EarlyInviteDelay is how long a waking phone waits for the reply to its request after an invite has
	// overtaken it. The leader reports a commit within CommitNoticeDelay.
	EarlyInviteDelay = CommitNoticeDelay + 100*time.Millisecond
	// WakeHandshakeTimeout is the least time after which a waking phone replaces the first of its two handshakes.
	WakeHandshakeTimeout = 250 * time.Millisecond
	// SavedRouteLifetime is how long after a search a wake on the same network uses its result. Two networks can
	// give a phone the same private address.
	SavedRouteLifetime = 6 * time.Hour
	// TokenUploadLifetime bounds the time for which a lighthouse keeps one part of a push token.
	TokenUploadLifetime = 20 * time.Second

	// AwakePushAge is the age from which a retransmitted invite causes a push for a phone that has not
	// suspended. A phone that works has responded by then, unless its link is very long.
	AwakePushAge = 1500 * time.Millisecond
	// InviteHoldTime bounds the time for which a lighthouse holds an attempt's invite for a wake.
	InviteHoldTime = MaxAttempt
	// ReleaseRepeatDelay separates a wake from the second release of its invites. It exceeds ReadLease, so a member that
	// then has a lease knows that the group has had a leader since the wake.
	ReleaseRepeatDelay = CoreLifetime
	// VerdictTimeout separates a callee's first query to the caller of a held invite from the second push, which wakes a phone
	// that was killed meanwhile. A running phone dismisses the invite within SilenceTimeout.
	VerdictTimeout = SilenceTimeout + CoreLifetime
	// FinalPushLeadTime separates the final push for an invite that is still undecided from its expiry.
	FinalPushLeadTime = 20 * time.Second
	// DeferredHoldTime is the least time for which an invite stays after that query, also beyond InviteHoldTime. It leaves 20 s
	// for the second wake. The query shows that the phone had not shown the call, so CallIDRetention covers this time.
	DeferredHoldTime = VerdictTimeout + FinalPushLeadTime
	// AnnouncedClockLag bounds how far a neighbor's announced wall time is behind its clock: it is truncated to a second, and was in flight.
	AnnouncedClockLag = time.Second + FrameLifetime
	// MaxWallClockAge is the highest age by wall clocks with which a lighthouse releases an invite. Such an age is an upper
	// bound: it includes AnnouncedClockLag, and the start time is truncated to a second twice.
	MaxWallClockAge = InviteHoldTime + AnnouncedClockLag + 2*time.Second
	// CallMemoryRetention is how long a callee remembers an invite. It covers a release at MaxWallClockAge.
	CallMemoryRetention = MaxWallClockAge + FrameLifetime + FenceMargin
	// SavedCallTimeStep is the precision of a call's time in a phone's saved records.
	SavedCallTimeStep = MaxAttempt
	// StandbyRequestLifetime is how long a follower keeps a registration, to process it after an election.
	StandbyRequestLifetime = time.Second
	// PushMemory is the least time for which lighthouses and gateways remember that an attempt was pushed.
	PushMemory = CallIDRetention
	// PushPollInterval is the shortest interval between a lighthouse's requests for one push.
	PushPollInterval = 150 * time.Millisecond
	// PushFailoverTimeout is the silence after which a lighthouse leaves a gateway. Three requests are then
	// unanswered, and the next gateway can still make the call ring in time.
	PushFailoverTimeout = 3 * PushPollInterval
	// PushRetryInterval is the shortest pause after a push that has failed.
	PushRetryInterval = 500 * time.Millisecond
	// PushRequestLifetime bounds the difference between the wall clocks of a lighthouse and a gateway, and
	// so the time in which a recorded request can be replayed.
	PushRequestLifetime = 5 * time.Minute
	// PushServiceTimeout bounds one HTTP request to a push service.
	PushServiceTimeout = 5 * time.Second
	// PushIdleTimeout closes an unused connection to a push service.
	PushIdleTimeout = 90 * time.Second
	// PushRefillInterval is the sustained interval between the pushes to one subscription.
	PushRefillInterval = 10 * time.Second
)

// WakeSchedule bounds the first intervals between the transmissions of a wake's request. It does not repeat.
var WakeSchedule = Schedule{650 * time.Millisecond, 150 * time.Millisecond, 200 * time.Millisecond}
