package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestCallsGetMostOfAFullUplinkAndLoginsTheirShare(t *testing.T) {
	// The uplink carries 500 calls/s. The invites would fill it twice, and the registrations with their retries four times.
	const step, callDuration, measuredDuration = time.Millisecond, 2 * time.Millisecond, 10 * time.Second
	frameCounts := [wire.ClassCount]int{wire.ClassRegister: 12, wire.ClassInvite: 1}
	relay, network := newRelay(t)
	spine := healthy
	var usage [wire.ClassCount]time.Duration
	var meanDelay time.Duration
	for elapsed := step; elapsed <= 2*measuredDuration; elapsed += step {
		if elapsed == measuredDuration {
			usage, meanDelay = [wire.ClassCount]time.Duration{}, 0
		}
		spine.ReceiveDelay = max(spine.ReceiveDelay-step, 0)
		network.Peers[spineRouter.ID] = spine
		meanDelay += spine.ReceiveDelay / (measuredDuration / step)
		for class, frameCount := range frameCounts {
			for range frameCount {
				up := wire.Up{SpineGroup: spineRouter.Group, Route: make([]byte, 2*wire.TokenSize)}
				relay.HandleFrame(clock.Time(elapsed), node.Frame{From: &firstPortal, Class: wire.Class(class), Payload: up.Append(nil, topology.Portal)})
				if network.TakeOne(t).To == spineRouter.ID {
					duration := time.Duration(frameCosts.NewRequest(wire.Class(class), up.Priority, 0, 0).Cost * float64(callDuration))
					spine.ReceiveDelay += duration
					usage[class] += duration
				}
			}
		}
	}
	t.Logf("registrations took %v and invites %v, at a mean delay of %v", usage[wire.ClassRegister], usage[wire.ClassInvite], meanDelay)
	require.Greater(t, usage[wire.ClassRegister], measuredDuration*18/100)
	require.Greater(t, usage[wire.ClassInvite], measuredDuration*7/10)
	require.Less(t, meanDelay, 2*timing.UplinkAdmissionTarget)
}

func TestQueueInTheNetworkDefersLoginsAndRefusesNoCall(t *testing.T) {
	relay, network := newRelay(t)
	spine := healthy
	spine.PathDelay = 150 * time.Millisecond
	network.Peers[spineRouter.ID] = spine
	var refusalCounts [wire.ClassCount]int
	for step := range 10_000 {
		class, up := wire.ClassRegister, wire.Up{SpineGroup: spineRouter.Group, Route: make([]byte, 2*wire.TokenSize)}
		if step%50 == 0 {
			class = wire.ClassInvite
		}
		relay.HandleFrame(clock.Time(step+1)*clock.Time(time.Millisecond), node.Frame{From: &firstPortal, Class: class, Payload: up.Append(nil, topology.Portal)})
		if network.TakeOne(t).To != spineRouter.ID {
			refusalCounts[class]++
		}
	}
	require.Greater(t, refusalCounts[wire.ClassRegister], 5000)
	require.Zero(t, refusalCounts[wire.ClassInvite])
}
