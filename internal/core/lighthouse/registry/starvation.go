package registry

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A leader that stalls or lacks CPU time hands over to a member that expects a much lower delay. No local measurement tells stolen
// time from the leader's own work, nor whether an idle follower has the same CPU quota, so each member gets one trial. A member that
// has been slow as the leader keeps advertising that delay, which prevents a cycle if the load makes every leader slow.

// delayMilliseconds is the encoding of a mean wait of input.
type delayMilliseconds uint16

// unfitDelay is advertised by a member that could not complete a handover.
const unfitDelay delayMilliseconds = math.MaxUint16

// slowTermFactor multiplies the delay of a former leader. It handed over while its meter was still rising.
const slowTermFactor = 2

func encodeDelay(delay time.Duration) delayMilliseconds {
	return delayMilliseconds(min(delay.Milliseconds(), int64(unfitDelay)))
}

func (d delayMilliseconds) getDuration() time.Duration { return time.Duration(d) * time.Millisecond }

func isMuchSlower(delay, otherDelay time.Duration) bool {
	return delay > 2*otherDelay+timing.LeaderStallTolerance
}

// delayForecast estimates the delay that this member would have as the leader.
type delayForecast struct {
	// termDelay is the stall delay at the end of this member's latest term, until expiry.
	termDelay time.Duration
	expiry    clock.Time
	// slowLeaderTime is the latest time at which the group had no leader that was much faster than termDelay suggests.
	slowLeaderTime clock.Time
}

// update returns the value of memberStatus.ExpectedDelay.
func (f *delayForecast) update(now clock.Time, election *election) delayMilliseconds {
	stallDelay := election.group.environment.Network.GetStallDelay()
	switch leader := election.leader; {
	case election.isLeader():
		*f = delayForecast{stallDelay, now.Add(timing.SlowTermMemory), now}
		return encodeDelay(stallDelay)
	case now >= f.expiry || now.Sub(f.slowLeaderTime) >= timing.FastLeaderProofTime:
		*f = delayForecast{}
	case leader == nil || leader.status == nil || !isMuchSlower(f.termDelay, leader.status.ExpectedDelay.getDuration()):
		f.slowLeaderTime = now
	}
	// A successor syncs twice before timing.MinElectionTimeout cancels the handover: for the last entry, and for its vote.
	if !election.canLead(now) || 2*election.store.syncLatency > timing.MinElectionTimeout {
		return unfitDelay
	}
	return encodeDelay(max(stallDelay, slowTermFactor*f.termDelay))
}

// delayComparison is a leader's comparison of its own delay with that of one follower.
type delayComparison struct {
	// startTime is that of the follower's first frame since which the leader has been much slower, or clock.Never.
	startTime clock.Time
	// isConfirmed is set while the follower should lead.
	isConfirmed bool
}

// update must be called at each frame of the follower.
func (c *delayComparison) update(now clock.Time, leaderDelay, followerDelay time.Duration) {
	c.startTime = min(c.startTime, now)
	if !isMuchSlower(leaderDelay, followerDelay) {
		c.startTime = clock.Never
	}
	c.isConfirmed = c.startTime != clock.Never && now.Sub(c.startTime) >= timing.LeaderStallConfirmationTime
}
