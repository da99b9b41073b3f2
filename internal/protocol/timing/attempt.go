package timing

import "time"

// Attempts and call records at the callee's leader.
const (
	// RetainedTimeStep is the precision of the times that a lighthouse keeps about an attempt. Exact ones would show
	// the round trips of both phones.
	RetainedTimeStep = time.Second
	// MinGrantLifetime is the least lifetime with which a grant can reach a phone. A spine rounds it down to CoreTransitStep.
	MinGrantLifetime = 2 * CoreTransitStep
	// AttemptRetention is how long after a transmission has passed its spine the leader keeps the attempt. It outlasts every
	// earlier transmission, so none can revive an attempt after its CANCEL.
	AttemptRetention = MaxFrameLifetime + FenceMargin + RetainedTimeStep
	// ProvisionalRetention replaces it until the caller confirms a provisional invite, which takes one round trip. The fetch of a
	// woken callee is repeated for that long, so a longer time would let a silent caller mark the callee at its portal.
	ProvisionalRetention = CoreLifetime + RetainedTimeStep
	// AttemptRecoveryTime is how long a new leader waits for the callers of pending records to transmit again.
	AttemptRecoveryTime = 10 * time.Second
	// RevocationSpreadTime is how long after a lighthouse has learned of a revocation other groups may still forward that member's invites.
	RevocationSpreadTime = 30 * time.Second
	// UncommittedLifetime is how long after an attempt's start a member tries to have its record committed.
	UncommittedLifetime = 5 * time.Minute
	// UncommittedReferralAge is the age up to which such a record follows its slot to another group. That group still has the call ID
	// if the attempt has rung there.
	UncommittedReferralAge = time.Minute
	// ErasureMemoryStep is the precision with which a member forgets the digest of a call ID, UncommittedLifetime after its erasure.
	ErasureMemoryStep = time.Minute
	// UncommittedBatchInterval separates the batches of such records.
	UncommittedBatchInterval = 100 * time.Millisecond
	// DisplacementCopyInterval separates the batches of notices of takeovers for a member that has reconnected.
	DisplacementCopyInterval = 20 * time.Millisecond
	// PriorityAge is the age below which a frame can start an attempt with priority.
	PriorityAge = 5 * time.Second
	// CallerWindow is the period in which a caller's lighthouse counts its attempts. It exceeds MaxAttempt.
	CallerWindow = 130 * time.Second
)

// A leader's pushes.
const (
	// AwakePushDelay is how long a phone that has not suspended may leave an invite unanswered before it gets a record
	// and a push. A phone that works has responded by then, unless its link is very long: 99% of claims take 0.75 s on wide-area links.
	AwakePushDelay = time.Second
	// AdoptedPushAge is the age, which may be rounded up by RetainedTimeStep, from which a new leader spreads an attempt's push over
	// PushSchedule[0]. The previous leader has then had a second to repeat its request.
	AdoptedPushAge = 2 * time.Second
	// PushMergeTime is how long after its request a push also serves repetitions and attempts of low priority, unless the phone shows meanwhile that it runs.
	PushMergeTime = 2 * time.Second
	// PushLifetime is how long a leader tries to have a push accepted.
	PushLifetime = MaxAttempt
	// PushNoticeSpacing is the mean interval between the repeated notices of a leader that has many pending pushes.
	PushNoticeSpacing = 4 * time.Millisecond
	// PushBacklogInterval separates the batches of pushes that have waited for a gateway.
	PushBacklogInterval = 10 * time.Millisecond
)

// PushSchedule separates the pushes for an attempt whose caller waits. It does not repeat.
var PushSchedule = Schedule{3 * time.Second, 5 * time.Second, 6 * time.Second, 8 * time.Second, 15 * time.Second, 25 * time.Second, 30 * time.Second}
