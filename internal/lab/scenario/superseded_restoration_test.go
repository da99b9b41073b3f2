package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// startSupersededPair returns a device that has reported its displacement by holder, from a notice or from a reply.
func startSupersededPair(t *testing.T, isNotified bool) (network *simnet.Network, alice, displaced, holder *simnet.Phone) {
	network = simnet.Start(t, simnet.Config{}) // The oracle's specification has no loss of data.
	alice, displaced = network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, displaced)
	if !isNotified {
		displaced.PowerOff()
	}
	holder = displaced.AddDevice()
	network.Register(holder)
	if !isNotified {
		displaced.Reboot()
	}
	network.WaitUntil(hasEvent(displaced, phone.EventSuperseded))
	return network, alice, displaced, holder
}

func TestSupersededDeviceDoesNotRestoreItselfAfterDataLoss(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, isNotified := range []bool{false, true} {
		for _, restarts := range []bool{false, true} {
			runCase(fmt.Sprint("notified ", isNotified, ", restarts ", restarts), func(t *testing.T) {
				t.Parallel()
				network, alice, displaced, holder := startSupersededPair(t, isNotified)
				holder.PowerOff()
				wipeGroupAndTombstones(network, holder)
				for attempt := range 2 {
					if restarts {
						displaced.Reboot()
					} else {
						displaced.LoginWithoutTakeover()
					}
					network.Run(5 * time.Second)
					require.Equal(t, 2+attempt, displaced.CountEvents(phone.EventSuperseded))
				}
				holder.Reboot()
				network.WaitUntil(holder.IsRegistered)
				network.Run(5 * time.Second)
				requireRing(t, network, alice, holder)
			})
		}
	}
}

func TestSupersededDeviceResumesAfterALogoutAndThenSurvivesDataLoss(t *testing.T) {
	t.Parallel()
	network, alice, displaced, holder := startSupersededPair(t, true)
	wipeGroupOf(network, holder)
	require.NoError(t, holder.Logout())
	network.WaitUntil(holder.IsOffline)
	for _, losesData := range []bool{false, true} {
		if losesData {
			wipeGroupOf(network, displaced)
		}
		displaced.Reboot()
		network.WaitUntil(displaced.IsRegistered)
		network.Run(5 * time.Second)
		requireRing(t, network, alice, displaced)
	}
}
