package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

func logOutAndWipeGroup(t *testing.T, network *simnet.Network, p *simnet.Phone, restarts bool) {
	t.Helper()
	require.NoError(t, p.Logout())
	network.Run(time.Minute)
	if restarts {
		p.PowerOff()
	}
	wipeGroupOf(network, p)
}

// resumePhone logs p in without takeover, in a new process if it is off.
func resumePhone(p *simnet.Phone) {
	if p.IsPowered() {
		p.LoginWithoutTakeover()
	} else {
		p.Reboot()
	}
}

func TestLoggedOutDeviceDoesNotReplaceALoginThatFollowsALossOfData(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restarts), func(t *testing.T) {
			t.Parallel()
			network, alice, earlier := startPair(t)
			logOutAndWipeGroup(t, network, earlier, restarts)
			later := earlier.AddDevice()
			later.LoginWithoutTakeover()
			network.WaitUntil(later.IsRegistered)
			for range 2 {
				resumePhone(earlier)
				require.True(t, network.RunUntil(earlier.IsOffline, 2*time.Second))
				network.Run(time.Minute)
				require.True(t, later.IsRegistered(), "the later device is displaced")
			}
			requireRing(t, network, alice, later)

			require.NoError(t, later.Logout())
			network.WaitUntil(later.IsOffline)
			earlier.LoginWithoutTakeover()
			network.WaitUntil(earlier.IsRegistered)
		})
	}
}

func TestLoggedOutDeviceContinuesItsVersionAfterALossOfData(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restarts), func(t *testing.T) {
			t.Parallel()
			network, alice, displaced, holder := startDisplacedPair(t)
			version := holder.Version
			logOutAndWipeGroup(t, network, holder, restarts)
			resumePhone(holder)
			network.WaitUntil(holder.IsRegistered)
			require.Greater(t, holder.Version, version)
			displaced.Wake()
			network.Run(time.Minute)
			require.True(t, displaced.IsOffline())
			requireRing(t, network, alice, holder)
		})
	}
}

func TestDeviceThatHasResumedAfterItsLogoutRestoresItsBinding(t *testing.T) {
	t.Parallel()
	network, alice, holder := startPair(t)
	require.NoError(t, holder.Logout())
	network.WaitUntil(holder.IsOffline)
	holder.LoginWithoutTakeover()
	network.WaitUntil(holder.IsRegistered)
	holder.PowerOff()
	network.Run(time.Minute)
	wipeGroupOf(network, holder)
	other := holder.AddDevice()
	other.LoginWithoutTakeover()
	network.WaitUntil(other.IsRegistered)
	holder.Reboot()
	network.WaitUntil(holder.IsRegistered, other.IsOffline)
	requireRing(t, network, alice, holder)
}
