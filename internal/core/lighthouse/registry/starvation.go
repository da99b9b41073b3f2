package registry

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A leader that stalls or lacks CPU time hands over to a member that expects a much lower delay. No local measurement shows
// whether an idle follower could carry the load, or has the same CPU quota, so each member gets one trial. A member that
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

// idlePercent is the idle share of the CPUs that a member may use. Stolen time and other processes both reduce it.
type idlePercent uint8

// isMuchMore requires more than the leader's own work can explain on a host with several CPUs.
func (p idlePercent) isMuchMore(other idlePercent) bool { return int(p) > int(other)*3/2+10 }

func (g *group) readIdlePercent() idlePercent {
	if g.environment.GetIdleShare == nil {
		return 0
	}
	return idlePercent(100 * g.environment.GetIdleShare())
}

// delayForecast estimates the delay that this member would have as the leader.
type delayForecast struct {
	// termDelay is the highest recent delay of this member as the leader, until expiry.
	termDelay time.Duration
	expiry    clock.Time
	// slowLeaderTime is the latest time at which the group had no leader with a delay far below termDelay.
	slowLeaderTime clock.Time
}

// update returns the value of memberStatus.ExpectedDelay.
func (f *delayForecast) update(now clock.Time, election *election) delayMilliseconds {
	if now >= f.expiry || now.Sub(f.slowLeaderTime) >= timing.FastLeaderProofTime {
		*f = delayForecast{}
	}
	network := election.group.environment.Network
	delay, leaderDelay := max(network.GetStallDelay(), network.GetQueueDelay()), unfitDelay.getDuration()
	switch leader := election.leader; {
	case election.isLeader():
		leaderDelay, f.termDelay, f.expiry = delay, max(f.termDelay, delay), now.Add(timing.SlowTermMemory)
	case leader != nil && leader.status != nil:
		leaderDelay = leader.status.ExpectedDelay.getDuration()
	}
	if !isMuchSlower(f.termDelay, leaderDelay) {
		f.slowLeaderTime = now
	}
	switch {
	case election.isLeader():
		return encodeDelay(delay)
	// A successor syncs twice before timing.MinElectionTimeout cancels the handover: for the last entry, and for its vote.
	case !election.canLead(now) || 2*election.store.syncLatency > timing.MinElectionTimeout:
		return unfitDelay
	default:
		return encodeDelay(max(delay, slowTermFactor*f.termDelay))
	}
}

// delayComparison is a leader's comparison of its own delay with that of one follower.
type delayComparison struct {
	// startTime is that of the follower's first frame since which the leader has been much slower, or clock.Never.
	startTime clock.Time
	// isConfirmed is set while the follower should lead.
	isConfirmed bool
}

// update must be called at each frame of the follower.
func (c *delayComparison) update(now clock.Time, group *group, follower *memberStatus) {
	network := group.environment.Network
	delay := network.GetStallDelay()
	// Stalls of a few milliseconds show only as a queue, and so does a load that would overwhelm the follower too.
	if follower.IdlePercent.isMuchMore(group.readIdlePercent()) {
		delay = max(delay, network.GetQueueDelay())
	}
	c.startTime = min(c.startTime, now)
	if !isMuchSlower(delay, follower.ExpectedDelay.getDuration()) {
		c.startTime = clock.Never
	}
	c.isConfirmed = c.startTime != clock.Never && now.Sub(c.startTime) >= timing.LeaderStallConfirmationTime
}
