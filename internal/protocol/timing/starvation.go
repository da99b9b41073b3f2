package timing

import "time"

// The handover of a leader that stalls or lacks CPU time.
const (
	// LeaderStallTolerance is the mean wait of a leader's input, beyond twice a follower's, at which it hands over. A single stall
	// reaches it at 350 ms, which is about the silence that starts an election.
	LeaderStallTolerance = 2 * LinkSlownessTolerance
	// LeaderStallConfirmationTime separates two frames of the follower that must both show that difference. The first may
	// have been sent before a stall that both members have had.
	LeaderStallConfirmationTime = 200 * time.Millisecond
	// SlowTermMemory is how long a former leader advertises the delay that it had in that role.
	SlowTermMemory = 2 * time.Minute
	// FastLeaderProofTime is how long another leader must be much faster to end that memory. It covers both periods of a stall meter.
	FastLeaderProofTime = 3 * LinkRefreshInterval
)
