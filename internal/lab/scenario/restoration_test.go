package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// startDisplacedPair returns a device that was displaced while it was suspended, and the holder. It attaches no
// oracle, because a loss of data is not linearizable.
func startDisplacedPair(t *testing.T) (network *simnet.Network, alice, displaced, holder *simnet.Phone) {
	t.Helper()
	network = simnet.Start(t, simnet.Config{})
	alice, displaced = network.AddPhone("alice"), network.AddPhone("bob")
	holder = displaced.AddDevice()
	network.Register(alice, displaced)
	suspendPhone(t, network, displaced)
	network.Register(holder)
	network.Run(timing.MaxFrameLifetime)
	return network, alice, displaced, holder
}

func TestAttemptThatRangAtTheHolderDoesNotRingAtARestoredDevice(t *testing.T) {
	t.Parallel()
	network, alice, displaced, holder := startDisplacedPair(t)
	responses := dropResponses(network, holder)
	call := startCall(t, alice, holder, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(call.HasRung)
	wipeGroupAndTombstones(network, holder)
	displaced.Wake()
	network.WaitUntil(displaced.IsRegistered, call.HasOutcome)
	require.Equal(t, []string{holder.Name}, getRingNames(call))
	responses.Remove()
	holder.Roam(1)
	network.WaitUntil(holder.IsRegistered, displaced.IsOffline)
}

func TestAttemptThatRangAtARestoredDeviceDoesNotRingAtTheReturningHolder(t *testing.T) {
	t.Parallel()
	network, alice, displaced, holder := startDisplacedPair(t)
	wipeGroupAndTombstones(network, holder)
	displaced.Wake()
	network.WaitUntil(displaced.IsRegistered)
	network.Run(timing.FrameLifetime)
	dropResponses(network, displaced)
	call := startCall(t, alice, holder, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(call.HasRung)
	holder.Roam(1)
	network.WaitUntil(holder.IsRegistered, call.HasOutcome)
	require.Equal(t, []string{displaced.Name}, getRingNames(call))
	requireRing(t, network, alice, holder)
}

func TestLoginAfterALossOfDataStands(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"new device", "displaced device"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, successor, holder := startDisplacedPair(t)
			wipeGroupOf(network, holder)
			if name == "new device" {
				successor = holder.AddDevice()
			} else {
				successor.Wake()
			}
			network.Register(successor)
			network.Run(timing.BindingRecoveryTime)
			require.True(t, holder.IsOffline())
			holder.Reboot()
			network.WaitUntil(holder.IsOffline)
			requireRing(t, network, alice, successor)
		})
	}
}
