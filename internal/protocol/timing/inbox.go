package timing

import "time"

// The timers of the replicated inboxes.
const (
	// DefaultRecordRetention is how long a group keeps a record that no phone acknowledges.
	DefaultRecordRetention = 7 * 24 * time.Hour
	// InboxIDRetention is the least time for which an acknowledged or evicted record leaves its call ID. It outlasts every
	// transmission of the attempt, counted from its provisional invite.
	InboxIDRetention = MaxUncountedHold + MaxAttempt + MaxFrameLifetime + FenceMargin
	// InboxSweepPeriod is the least time between two sweeps of one inbox. The third sweep erases a call ID.
	InboxSweepPeriod = InboxIDRetention / 2
)
