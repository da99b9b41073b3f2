package timing

import "time"

// The quarantine of a link whose clocks do not continue those of the previous link to the same neighbor.
const (
	// LinkQuarantineTime outlasts every frame that existed when a clock stopped, and every frame of a lease that did.
	LinkQuarantineTime = max(MaxFrameLifetime, ReadLease+CoreLifetime) + FenceMargin
	// MaxLinkGap is the longest time between two links across which drift hides no more than 0.24 s of a stop.
	MaxLinkGap = 2 * time.Minute
)
