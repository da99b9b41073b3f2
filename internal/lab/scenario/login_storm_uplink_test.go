package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// runLoginStorm adds logins in thinRegion to the steady calls of load, after which the uplink has bitRate. Their rate rises to loginsPerSecond.
// It returns the share of the calls that did not ring in time, and the duration of the slowest login.
func runLoginStorm(t *testing.T, load callSurge, bitRate, loginsPerSecond float64, addFaults func(*simnet.Network)) (missedShare float64, maxLoginTime time.Duration) {
	t.Helper()
	const stormStart, stormSeconds, rampSeconds = 15 * time.Second, 35.0, 25.0
	network, pairs := load.addSleepingPairs()
	network.Conditions.Loss = 0.01
	network.Schedule(stormStart-time.Second, func() { network.LimitUplink(thinRegion, bitRate) })
	addFaults(network)
	pendingLoginCount := 0
	for offset := 0.0; offset < stormSeconds; offset += 1 / (loginsPerSecond * min(1, 0.2+offset/rampSeconds)) {
		pendingLoginCount++
		network.Schedule(stormStart+time.Duration(offset*float64(time.Second)), func() {
			p, startTime := network.AddPhone(fmt.Sprint("login-", offset)), network.GetTime()
			p.Region = thinRegion
			p.HandleEvent = func(*simnet.Event) {
				if p.IsRegistered() {
					pendingLoginCount, maxLoginTime, p.HandleEvent = pendingLoginCount-1, max(maxLoginTime, network.GetTime()-startTime), nil
				}
			}
			p.Login()
		})
	}
	for _, pair := range pairs {
		pair[0].WakeToCall()
		call, err := pair[0].StartCall(pair[1].Identity, simnet.CallOptions{DescriptionSize: 220})
		require.NoError(t, err)
		network.Schedule(pair[1].PushDelay+ringTarget, func() {
			if !call.HasRung() {
				missedShare += 1 / float64(len(pairs))
			}
		})
		network.Run(time.Second / time.Duration(load.callsPerSecond))
	}
	network.Run(time.Minute)
	require.Zero(t, pendingLoginCount)
	t.Logf("%.2f%% of the calls did not ring in time, and the slowest login took %s", 100*missedShare, maxLoginTime)
	return missedShare, maxLoginTime
}

// The calls take 90% of the uplink, and the logins would take another 20%.
func TestLoginsDoNotOverflowAnUplinkThatCallsNearlyFill(t *testing.T) {
	t.Parallel()
	shorttest.SkipUnlessSelected(t)
	missedShare, maxLoginTime := runLoginStorm(t, callSurge{callsPerSecond: 44, duration: time.Minute}, 930_000, 30, func(*simnet.Network) {})
	require.Less(t, missedShare, 0.02)
	require.Less(t, maxLoginTime, time.Minute)
}

func TestIntermittentDownloadDoesNotStarveLoginsOnAnIdleUplink(t *testing.T) {
	t.Parallel()
	const activeTime, pause, queueDelay = 5 * time.Second, 500 * time.Millisecond, 100 * time.Millisecond
	_, maxLoginTime := runLoginStorm(t, callSurge{callsPerSecond: 10, duration: 70 * time.Second}, 100*thinUplinkRate, 60, func(network *simnet.Network) {
		for start := 10 * time.Second; start < 2*time.Minute; start += activeTime + pause {
			network.Schedule(start, func() {
				download := network.Degrade(network.GetGroup(topology.Relay, thinRegion), network.GetLevel(topology.Spine), simnet.PathConditions{Delay: queueDelay})
				network.Schedule(activeTime, download.Heal)
			})
		}
	})
	require.Less(t, maxLoginTime, 35*time.Second)
}
