package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestSupersededPhoneWithStoppedClockDoesNotRing(t *testing.T) {
	knownissue.ExpectFailure(t, "the superseded device rang", func(t *testing.T) {
		network, alice, bob := startPair(t)
		network.Run(20 * time.Second)
		bob.StopClock()
		call := alice.Call(bob)
		network.Run(time.Second)
		network.Register(bob.AddDevice())
		network.Run(5 * time.Second)
		bob.Resume()
		network.Run(time.Second)
		require.False(t, slices.Contains(call.Rings, bob), "the superseded device rang")
	})
}

func TestDisplacedDeviceStaysDisplacedAfterDataLoss(t *testing.T) {
	knownissue.ExpectFailure(t, "the displaced device rang", func(t *testing.T) {
		network, alice, bob := startPair(t)
		require.NoError(t, bob.StartSuspension())
		network.WaitUntil(bob.IsSuspended)
		holder := bob.AddDevice()
		network.Register(holder)
		require.NoError(t, holder.StartSuspension())
		network.WaitUntil(holder.IsSuspended)
		for group := range topology.GroupID(len(network.GetLevel(topology.Lighthouse)) / 3) {
			network.WipeGroup(group + 1)
		}
		network.Run(time.Minute)
		bob.Wake()
		network.Run(20 * time.Minute)
		call := alice.Call(bob)
		network.Run(10 * time.Second)
		require.False(t, slices.Contains(call.Rings, bob), "the displaced device rang")
	})
}
