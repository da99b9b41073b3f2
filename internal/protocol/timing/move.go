package timing

import "time"

// Timers of a move of slots between lighthouse groups.
const (
	// MoveRetryInterval is the first retransmission timeout of a move's chunks. Released slots are not served meanwhile.
	MoveRetryInterval = ReplicationRetryInterval
	// TransferQueueDelay is the queueing delay on a link at which a snapshot or a move reduces its window.
	TransferQueueDelay = UnhealthyLeaderTimeout / 2
	// MoveReviewInterval paces the steps of a move that no call waits for.
	MoveReviewInterval = time.Second
	// MoveErasureInterval separates the steps in which a replica erases moved rows.
	MoveErasureInterval = 10 * time.Millisecond
	// MoveRefreshWindow replaces KeyRefreshWindow if only slots or the set of lighthouse groups have changed. The
	// old handles still work, so the rate of registrations can stay near that of roams.
	MoveRefreshWindow = 10 * time.Minute
	// MoveDrainTime is how long a group must run after its last slot has left. Phones fetch the directory and
	// register again, and two probes replace the handles of each call.
	MoveDrainTime = KeyRetirementDelay + MoveRefreshWindow + 2*CallProbeInterval
)
