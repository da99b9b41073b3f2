package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestLoginAfterASuspensionShowsAnInviteWithAnUnconfirmedAge(t *testing.T) {
	network, bob, call := startCancelledAttempt(t)
	rebootNeighbors(getLighthouses(network, bob))
	network.Run(3 * timing.LinkQuarantineTime)
	bob.Reboot()
	network.WaitUntil(bob.IsRegistered)
	network.Run(time.Minute)
	require.Len(t, call.Misses, 1, "the held call was not shown as missed")
}

func TestUnreachablePhoneShowsAnInviteWithAnUnconfirmedAge(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	partition := network.Isolate(bob)
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 10 * time.Second})
	network.WaitUntil(call.HasOutcome)
	rebootNeighbors(getLighthouses(network, bob))
	network.Run(3 * timing.LinkQuarantineTime)
	partition.Heal()
	bob.Roam(bob.Region)
	network.Run(time.Minute)
	require.Len(t, call.Misses, 1, "the held call was not shown as missed")
}

func TestSuspendedPhoneShowsAnInviteThatWrongWallClocksCannotDate(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Minute, 3 * time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			network, bob, call := startCancelledAttempt(t)
			rebootNeighbors(getLighthouses(network, bob))
			applyToAll(network.Routers, func(router *simnet.Router) { router.WallClockOffset = offset })
			network.Run(3 * timing.LinkQuarantineTime)
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

// The lighthouses hold the invite of a call that has rung, and their clocks stop until the phone has forgotten it.
func TestWallClocksDoNotReleaseAnInviteThatThePhoneHasForgotten(t *testing.T) {
	network, bob, call := startRungAndHeldAttempt(t)
	members := getLighthouses(network, bob)
	resume := stopClocks(members...)
	rebootNeighbors(members)
	network.Run(2 * timing.CallIDRetention)
	resume()
	network.Run(3 * timing.LinkQuarantineTime)
	bob.Wake()
	network.Run(timing.SilenceTimeout)
	require.Empty(t, call.Misses)
}

// Only one spine, which is off meanwhile, has the right time after the stop. To the lighthouses its clock seems to be ahead.
func TestPhoneClockRefusesAForgottenInviteThatAStoppedMajorityReleases(t *testing.T) {
	network, bob, call := startRungAndHeldAttempt(t)
	members, spine := getLighthouses(network, bob), network.GetLevel(topology.Spine)[0]
	rebootNeighbors(members)
	spine.CutPower()
	resume := stopClocks(append(network.GetLevel(topology.Lighthouse), network.GetLevel(topology.Spine)[1:]...)...)
	network.Run(3 * timing.CallMemoryRetention)
	resume()
	spine.Restart()
	network.Run(3 * timing.LinkQuarantineTime)
	releases := network.Copy(simnet.To(bob), isInvite)
	bob.Wake()
	network.Run(timing.SilenceTimeout)
	require.NotEmpty(t, releases.Messages)
	require.Empty(t, call.Misses)
}

// startRungAndHeldAttempt returns an attempt whose callee has lost all its responses, and is now off.
func startRungAndHeldAttempt(t *testing.T) (*simnet.Network, *simnet.Phone, *simnet.Call) {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	responses := network.Drop(simnet.SentBy(bob))
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 5 * time.Second})
	network.WaitUntil(call.HasRung, call.HasOutcome)
	require.Equal(t, 1, bob.PushCount)
	responses.Remove()
	bob.PowerOff()
	return network, bob, call
}
