package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The first request of a new identity commits without a reply, so the next request replaces the phone's own binding.
func TestInterruptedFirstLoginShowsAMissedCall(t *testing.T) {
	network, alice, _ := startPair(t)
	carol := network.AddPhone("carol")
	replies := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), simnet.OfClass(node.ClassInCall))
	carol.Login()
	network.Run(500 * time.Millisecond)
	require.NotEmpty(t, replies.Messages)
	call := startCall(t, alice, carol, simnet.CallOptions{Timeout: 10 * time.Second})
	network.Run(100 * time.Millisecond)
	carol.Roam(2)
	replies.Remove()
	network.Run(timing.FencedMissedCallDelay)
	requireMissedOnce(t, network, call)
}

// killDuringLogin kills device between the commit of its login, which follows conflictCount conflicts, and the reply.
func killDuringLogin(network *simnet.Network, device *simnet.Phone, conflictCount int) {
	device.Login()
	for replyIndex := 0; ; replyIndex++ {
		replies := network.Hold(simnet.AtHop(simnet.LighthouseToSpine), simnet.OfClass(node.ClassInCall))
		network.WaitUntil(replies.HasMatched)
		if replyIndex == conflictCount {
			device.PowerOff()
			replies.Remove()
			return
		}
		replies.Release()
	}
}

// requireMissedCallAfterLogin calls the killed device, and requires that its next Login shows the call.
func requireMissedCallAfterLogin(t *testing.T, network *simnet.Network, caller, device *simnet.Phone) {
	t.Helper()
	network.Run(15 * time.Second)
	call := startCall(t, caller, device, simnet.CallOptions{Timeout: time.Minute})
	network.Run(10 * time.Second)
	device.Reboot()
	device.Login()
	network.Run(time.Minute)
	require.Empty(t, call.Rings)
	require.Len(t, call.Misses, 1, "the call was not shown as missed")
}

func TestLoginShowsAMissedCallAfterAKillDuringTheFirstLogin(t *testing.T) {
	network, alice, _ := startPair(t)
	carol := network.AddPhone("carol")
	killDuringLogin(network, carol, 0)
	requireMissedCallAfterLogin(t, network, alice, carol)
}

func TestLoginShowsAMissedCallAfterAKillDuringATakeover(t *testing.T) {
	knownissue.ExpectFailure(t, "the call was not shown as missed", func(t *testing.T) {
		network, alice, bob := startPair(t)
		newDevice := bob.AddDevice()
		killDuringLogin(network, newDevice, 1)
		network.WaitUntil(bob.IsOffline)
		requireMissedCallAfterLogin(t, network, alice, newDevice)
	})
}

func TestLoginAfterAKillDuringATakeoverHidesACallThatRangElsewhere(t *testing.T) {
	network, alice, bob := startPair(t)
	dropResponses(network, bob)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(call.HasRung)
	newDevice := bob.AddDevice()
	killDuringLogin(network, newDevice, 1)
	network.WaitUntil(bob.IsOffline)
	newDevice.Reboot()
	newDevice.Login()
	network.Run(2 * time.Minute)
	require.True(t, newDevice.IsRegistered())
	require.Equal(t, []string{bob.Name}, getRingNames(call))
	require.Empty(t, call.Misses)
}

func TestResumeShowsAMissedCallAfterAKillDuringTheFirstLogin(t *testing.T) {
	network, alice, _ := startPair(t)
	carol := network.AddPhone("carol")
	killDuringLogin(network, carol, 0)
	call := startCall(t, alice, carol, simnet.CallOptions{Timeout: time.Minute})
	network.Run(100 * time.Millisecond)
	carol.Reboot()
	network.Run(timing.FencedMissedCallDelay)
	requireMissedOnce(t, network, call)
}
