package timing

import "time"

// The quarantine of a link whose clocks do not continue those of the previous link to the same neighbor.
const (
	// LinkQuarantineTime outlasts every frame that existed when a clock stopped, and every frame of a lease that did.
	LinkQuarantineTime = max(MaxFrameLifetime, ReadLease+CoreLifetime) + FenceMargin
	// MaxLinkGap is the longest time between two links across which drift hides no more than 0.24 s of a stop.
	MaxLinkGap = 2 * time.Minute
	// StopNoticeLifetime is how long a router reports its stop on new links. A later link continues none from before the stop.
	StopNoticeLifetime = MaxLinkGap + LinkQuarantineTime
	// UnprovenStopInterval is the shortest time between a router's notices of stops that only one neighbor has shown.
	UnprovenStopInterval = 10 * time.Minute
)
