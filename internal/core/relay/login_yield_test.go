package relay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// bufferedUplink is an uplink whose queue is in the network, so that its links have no backlog. Refused logins return as phones do.
type bufferedUplink struct {
	*uplinkLoad
	random *rand.Rand
	// callTime is what a call takes of the uplink.
	callTime, queue time.Duration
	logins          map[clock.Time][]waitingLogin

	maxQueue, maxLoginWait time.Duration
	refusedCallCount       int
}

type waitingLogin struct {
	startTime clock.Time
	position  wire.QueuePosition
}

func (u *bufferedUplink) offerFrame(class wire.Class) (refusal wire.Refusal, isAdmitted bool) {
	u.network.Peers[spineRouter.ID] = newQueuedPeer(u.queue)
	up := wire.Up{SpineGroup: spineRouter.Group, Route: make([]byte, 2*wire.TokenSize)}
	u.relay.HandleFrame(u.now, node.Frame{From: &firstPortal, Class: class, Payload: up.Append(nil, topology.Portal)})
	sent := u.network.TakeOne(u.t)
	if sent.To == spineRouter.ID {
		u.queue += time.Duration(frameCosts.NewRequest(class, up.Priority, 0, 0).Cost * float64(u.callTime))
		u.maxQueue = max(u.maxQueue, u.queue)
		return refusal, true
	}
	var down wire.Down
	require.True(u.t, down.Parse(sent.Payload, topology.Portal) && refusal.Parse(down.Payload))
	return refusal, false
}

// offerLoad offers 50 calls and 100 logins a second. The logins have a quarter of the cost, which is within their share.
func (u *bufferedUplink) offerLoad(duration time.Duration, utilization float64) {
	const step, roundTrip = 10 * time.Millisecond, 150 * time.Millisecond
	u.callTime = time.Duration(utilization * float64(time.Second) / (50 + 100.0/6))
	for end := u.now.Add(duration); u.now < end; {
		u.now, u.queue = u.now.Add(step), max(u.queue-step, 0)
		if time.Duration(u.now)%(2*step) == 0 {
			if _, isAdmitted := u.offerFrame(wire.ClassInvite); !isAdmitted {
				u.refusedCallCount++
			}
		}
		for _, login := range append(u.logins[u.now], waitingLogin{startTime: u.now}) {
			u.maxLoginWait = max(u.maxLoginWait, u.now.Sub(login.startTime))
			if refusal, isAdmitted := u.offerFrame(wire.ClassRegister); !isAdmitted {
				delay := login.position.GetRetryDelay(u.now, refusal.RetryAfter)
				retryTime := u.now.Add((roundTrip + delay/2 + time.Duration(u.random.Int64N(int64(delay)))).Truncate(step))
				u.logins[retryTime] = append(u.logins[retryTime], login)
			}
		}
		delete(u.logins, u.now)
	}
}

func TestLoginsWithinTheirShareYieldToCallsAtThePeakOfAStorm(t *testing.T) {
	u := &bufferedUplink{uplinkLoad: newUplinkLoad(t), random: rand.New(rand.NewPCG(1, 2)), logins: map[clock.Time][]waitingLogin{}}
	u.offerLoad(15*time.Second, 0.9)
	u.offerLoad(25*time.Second, 1.08)
	u.offerLoad(40*time.Second, 0.9)
	require.Less(t, u.maxQueue, 200*time.Millisecond, "the uplink's buffer overflows")
	require.Zero(t, u.refusedCallCount)
	require.Less(t, u.maxLoginWait, 45*time.Second)
	require.Empty(t, u.logins)
}

// A region's storm is divided among all pairs of a relay and a spine group, so one gate may get few logins.
func TestLoginsWaitBehindALongQueueThatTheirRefusalDrains(t *testing.T) {
	for name, callInterval := range map[string]time.Duration{"busy gate": 40 * time.Millisecond, "one of many gates": 200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			u := &bufferedUplink{uplinkLoad: newUplinkLoad(t)}
			// offerLoad offers three logins for each call, which is a third of the cost, and returns their share of the admitted cost.
			// The queue falls from maxQueue to two thirds of it in each second.
			offerLoad := func(duration, maxQueue time.Duration) float64 {
				admittedCount := 0
				for range duration / callInterval {
					u.now = u.now.Add(callInterval)
					u.queue = time.Duration(float64(maxQueue) * (1 - (time.Duration(u.now)%time.Second).Seconds()/3))
					_, isAdmitted := u.offerFrame(wire.ClassInvite)
					require.True(t, isAdmitted)
					for range 3 {
						if _, isAdmitted := u.offerFrame(wire.ClassRegister); isAdmitted {
							admittedCount++
						}
					}
				}
				loginCost := float64(admittedCount) / 6
				return loginCost / (loginCost + float64(duration/callInterval))
			}
			const longQueue = 150 * time.Millisecond
			offerLoad(15*time.Second, 0)
			require.Zero(t, offerLoad(timing.LoginYieldTime+20*time.Second, longQueue), "any share would overflow the queue")
			require.Greater(t, offerLoad(5*time.Second, 2*timing.UplinkAdmissionTarget), 0.27, "the logins have waited long enough for their whole share")
		})
	}
}

func TestLoginsKeepTheirLeastShareBehindALongQueueWhileCallsAreRefused(t *testing.T) {
	u := &bufferedUplink{uplinkLoad: newUplinkLoad(t), queue: 150 * time.Millisecond}
	// offerSurge returns the logins' share of the admitted cost.
	offerSurge := func(duration time.Duration) float64 {
		const interval = 10 * time.Millisecond
		var loginCost, callCost float64
		for range duration / interval {
			u.now = u.now.Add(interval)
			if _, isAdmitted := u.offerFrame(wire.ClassInvite); isAdmitted {
				callCost++
			}
			if _, isAdmitted := u.offerFrame(wire.ClassRegister); isAdmitted {
				loginCost += 1.0 / 6
			}
		}
		require.Less(t, callCost, float64(duration/interval)/2, "most calls must be refused")
		return loginCost / (loginCost + callCost)
	}
	offerSurge(timing.LoginYieldTime + 10*time.Second)
	require.InDelta(t, 0.05, offerSurge(10*time.Second), 0.03)
}
