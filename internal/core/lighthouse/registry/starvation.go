package registry

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxStarvedRequestCount is the number of requests within timing.LeaderStarvationTimeout above which they may
// themselves be the cause of the leader's delay. A successor would then be as slow. It is about a tenth of one CPU.
const maxStarvedRequestCount = 600

// changesPerRequest is the number of inbox changes that count as one request. The leader also handles their invites and claims.
const changesPerRequest = 4

// starvation is a period in which the leader's host has given it too little CPU time, and one follower has had enough.
type starvation struct {
	// startTime is clock.Never outside such a period.
	startTime clock.Time
	// startRequestCount is the requestCount at startTime.
	startRequestCount uint64
}

// update must be called at each lease request of the follower. It reports whether that follower should lead.
func (s *starvation) update(now clock.Time, network node.Network, follower *peer, requestCount uint64) bool {
	link := network.GetPeer(follower.router.ID)
	isLeaderStarved := network.IsStalling() && network.GetQueueDelay() > timing.InteriorAdmissionTarget
	switch {
	case !isLeaderStarved || link.Stalling || link.QueueDelay > timing.AdmissionTarget:
		s.startTime = clock.Never
	case s.startTime == clock.Never || requestCount-s.startRequestCount > maxStarvedRequestCount:
		*s = starvation{now, requestCount}
	default:
		return now.Sub(s.startTime) >= timing.LeaderStarvationTimeout
	}
	return false
}
