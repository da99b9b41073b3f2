package timing

import "time"

// The snapshots of a spine. Both intervals are powers of two, and grow for a large snapshot.
const (
	// SpineSnapshotInterval is how soon a change is saved.
	SpineSnapshotInterval = time.Second
	// SpineSnapshotRefreshInterval separates the snapshots without a change, which erase the time of the previous one.
	SpineSnapshotRefreshInterval = 8 * time.Second
)

// KeyClockSaveInterval is the most running time that a router's key time loses in a restart.
const KeyClockSaveInterval = time.Minute
