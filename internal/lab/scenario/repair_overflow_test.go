package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// Before the cut, the uplink carries all calls in time. Each is connected for 20 s, and new ones continue during the cut.
func TestCallsRecoverAfterACutOfAThinUplinkThatTheyNearlyFill(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "calls across the border have not recovered", func(t *testing.T) {
		const callsPerSecond, bitRate, holdTime = 20, 380_000, 20 * time.Second
		const cutTime, repairTime, measuredDuration = 25 * time.Second, 50 * time.Second, 5 * time.Second
		load := callSurge{callsPerSecond: callsPerSecond, duration: repairTime + repairTarget + measuredDuration, hasRegionalCallers: true}
		network, pairs := load.addSleepingPairs()
		network.LimitUplink(thinRegion, bitRate)
		network.Schedule(cutTime, func() { network.Schedule(repairTime-cutTime, network.CutRegion(thinRegion).Repair) })
		missedCounts := map[time.Duration]int{}
		for index, pair := range pairs {
			pair[1].HandleEvent = func(event *simnet.Event) {
				if event.Kind == phone.EventRing {
					network.Schedule(time.Second, func() { _ = event.Call.Answer() }) // Its caller may have left.
					network.Schedule(holdTime, func() { _ = event.Call.Hangup(phone.SideCallee) })
				}
			}
			pair[0].WakeToCall()
			call, err := pair[0].StartCall(pair[1].Identity, simnet.CallOptions{DescriptionSize: 220})
			require.NoError(t, err)
			network.Schedule(pair[1].PushDelay+ringTarget, func() {
				if !call.HasRung() {
					missedCounts[(time.Duration(index)*time.Second/callsPerSecond).Truncate(measuredDuration)]++
				}
			})
			network.Run(time.Second / callsPerSecond)
		}
		network.Run(10 * time.Second)
		maxMissedCount := callsPerSecond * int(measuredDuration/time.Second) / 20
		require.LessOrEqual(t, missedCounts[cutTime-2*measuredDuration], maxMissedCount, "the uplink is too thin before the cut")
		require.LessOrEqual(t, missedCounts[repairTime+repairTarget], maxMissedCount, "calls across the border have not recovered")
	})
}
