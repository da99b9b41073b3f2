package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// setGroupClockOffset sets the wall clock error of all lighthouses of member's group, until the end of the test.
func setGroupClockOffset(t *testing.T, network *simnet.Network, member *simnet.Phone, offset time.Duration) {
	for _, lighthouse := range getLighthouses(network, member) {
		lighthouse.WallClockOffset = offset
		t.Cleanup(func() { lighthouse.WallClockOffset = 0 })
	}
}

func TestPhoneRecoversFromADenialByWrongClocks(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	setGroupClockOffset(t, network, bob, simnet.MembershipLifetime+time.Hour)
	bob.Roam(bob.Region)
	network.Run(10 * time.Second)
	setGroupClockOffset(t, network, bob, 0)
	require.True(t, network.RunUntil(bob.IsRegistered, 5*time.Minute), "the phone of a valid member stays offline")
	require.Zero(t, bob.CountEvents(phone.EventDenied))
	requireRing(t, network, alice, bob)
}

func TestPhoneThatIsDeniedByWrongClocksRetriesRarely(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	setGroupClockOffset(t, network, bob, simnet.MembershipLifetime+time.Hour)
	bob.Roam(bob.Region)
	network.Run(10 * time.Second)
	requests := network.Copy(simnet.From(bob), isRegistration)
	network.Run(21 * time.Minute)
	require.False(t, bob.IsRegistered())
	require.InDelta(t, 5, len(requests.Messages), 1)
	setGroupClockOffset(t, network, bob, 0)
	require.True(t, network.RunUntil(bob.IsRegistered, 5*time.Minute))
}

// The lighthouses' clocks are right here, and the phone's is a year behind.
func TestExpiredMembershipIsDeniedAtOnceDespiteASlowPhoneClock(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	setGroupClockOffset(t, network, bob, simnet.MembershipLifetime-time.Minute)
	bob.Roam(bob.Region)
	network.WaitUntil(bob.IsRegistered)
	network.Run(time.Minute)
	bob.Roam(bob.Region)
	require.True(t, network.RunUntil(hasEvent(bob, phone.EventDenied), time.Second))
	require.True(t, bob.IsOffline())
}

func TestLoginRecoversFromADenialByWrongClocks(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	setGroupClockOffset(t, network, bob, simnet.MembershipLifetime+time.Hour)
	bob.Reboot()
	network.Run(10 * time.Second)
	setGroupClockOffset(t, network, bob, 0)
	require.True(t, network.RunUntil(bob.IsRegistered, 5*time.Minute), "the phone of a valid member stays offline")
}
