package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

// responseTarget is the time within which an attempt must ring or be refused.
const responseTarget = 2 * time.Second

// sharedQueue is a bottleneck whose calls are spread evenly over limiters.
type sharedQueue struct {
	limiters          []*Limiter
	random            *rand.Rand
	now               clock.Time
	backlog, maxDelay time.Duration
	admittedCount     int
}

// newSharedQueue returns a queue that has had callsPerSecond for 10 s, at half of its capacity.
func newSharedQueue(limiterCount int, callsPerSecond float64) *sharedQueue {
	q := &sharedQueue{random: rand.New(rand.NewPCG(1, 2))}
	for range limiterCount {
		q.limiters = append(q.limiters, NewLimiter(timing.AdmissionTarget))
	}
	q.offerCalls(10*time.Second, callsPerSecond, 2*callsPerSecond)
	return q
}

// offerCalls offers Poisson arrivals for duration. maxDelay is then the longest wait of a call that it has admitted.
func (q *sharedQueue) offerCalls(duration time.Duration, callsPerSecond, capacityPerSecond float64) {
	q.maxDelay, q.admittedCount = 0, 0
	for end := q.now.Add(duration); q.now < end; {
		gap := time.Duration(q.random.ExpFloat64() / callsPerSecond * float64(time.Second))
		q.now, q.backlog = q.now.Add(gap), max(q.backlog-gap, 0)
		if q.limiters[q.random.IntN(len(q.limiters))].Admit(q.now, q.backlog, invite) {
			q.backlog += time.Duration(float64(time.Second) / capacityPerSecond)
			q.admittedCount++
			q.maxDelay = max(q.maxDelay, q.backlog)
		}
	}
}

func TestLossOfCapacityDelaysNoAdmittedCallBeyondTheTarget(t *testing.T) {
	q := newSharedQueue(1, 1000)
	q.offerCalls(10*time.Second, 1000, 250)
	require.Less(t, q.maxDelay, responseTarget, "the first refusals come too late")
}

// Each portal gets 12 calls a second, as each of 1,000 does at the design load.
func TestManyPortalsLimitTheirSharedLoad(t *testing.T) {
	const portalCount = 100
	q := newSharedQueue(portalCount, 1200)
	q.offerCalls(30*time.Second, 1200, 800)
	q.offerCalls(10*time.Second, 1200, 800)
	require.Less(t, q.maxDelay, responseTarget, "the backlog grows without bound")
}

func TestStarvedRouterDetectsAnOverloadInTime(t *testing.T) {
	const runInterval, callInterval, delay = 500 * time.Millisecond, 2 * time.Millisecond, 800 * time.Millisecond
	q := newSharedQueue(1, float64(time.Second/callInterval))
	refusalCount := 0
	for elapsed := runInterval; elapsed <= responseTarget; elapsed += runInterval {
		for range runInterval / callInterval {
			if !q.limiters[0].Admit(q.now.Add(elapsed), delay, invite) {
				refusalCount++
			}
		}
	}
	require.Positive(t, refusalCount, "the starved router has refused nothing")
}

func TestGateRefusesCallsForAnOverloadedLeader(t *testing.T) {
	follower := node.Peer{Status: node.Status{Ready: true}, Healthy: true, QueueDelay: 5 * time.Millisecond}
	leader := node.Peer{Status: node.Status{Ready: true, Leader: true}, Healthy: true, QueueDelay: 2 * time.Second}
	gate := &Gate{
		Limiter: NewLimiter(timing.InteriorAdmissionTarget), getDelay: GetExchangeDelay, members: []topology.RouterID{1, 2, 3},
		network: &nodetest.Network{Peers: map[topology.RouterID]node.Peer{1: follower, 2: leader, 3: follower}},
	}
	refusalCount := 0
	for elapsed := time.Millisecond; elapsed < 10*time.Second; elapsed += time.Millisecond {
		if !gate.Admit(clock.Time(elapsed), invite) {
			refusalCount++
		}
	}
	require.Positive(t, refusalCount, "idle followers hide the delay of their leader")
}

func TestDelayThatBeginsDuringAnOverloadDoesNotProlongRefusals(t *testing.T) {
	p := newPath(0.5)
	p.rate = 2 * capacity
	p.run(5 * time.Second)
	p.idleDelay = 2 * timing.AdmissionTarget
	p.rate = capacity / 2
	p.run(30 * time.Second)
	p.resetCounts()
	p.run(10 * time.Second)
	require.Less(t, p.refusalCount, capacity/100, "the refusals outlast the overload")
}
