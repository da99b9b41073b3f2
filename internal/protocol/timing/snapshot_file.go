package timing

import "time"

// The timers of a router's snapshot files.
const (
	// SnapshotRetryInterval follows a failed write, unless a newer snapshot comes first.
	SnapshotRetryInterval = 5 * time.Second
	// SnapshotStallTimeout is how long a write may last before the router reports it.
	SnapshotStallTimeout = 30 * time.Second
)
