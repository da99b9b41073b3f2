package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// loginSubstituteDevice wipes the group of holder, and returns a new device that has then logged in without takeover, or was refused.
func loginSubstituteDevice(network *simnet.Network, holder *simnet.Phone) *simnet.Phone {
	wipeGroupOf(network, holder)
	substitute := holder.AddDevice()
	substitute.LoginWithoutTakeover()
	network.WaitUntil(func() bool { return substitute.IsRegistered() || substitute.IsOffline() })
	return substitute
}

func TestHolderThatReturnsAfterALossOfDataEndsNoCallOfAnotherDevice(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the holder's return has ended the call", func(t *testing.T) {
		network, alice, holder := startUncheckedPair(t)
		holder.PowerOff()
		substitute := loginSubstituteDevice(network, holder)
		if substitute.IsOffline() {
			return
		}
		network.WaitUntil(alice.IsRegistered)
		call := advanceTo(t, network, substitute, alice, stageConnected)
		holder.Reboot()
		network.Run(time.Minute)
		require.True(t, call.IsConnected(), "the holder's return has ended the call")
	})
}

func TestNewDeviceEndsNoCallOfTheHolderAfterALossOfData(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call has ended at the peer only", func(t *testing.T) {
		network, alice, holder := startUncheckedPair(t)
		call := advanceTo(t, network, alice, holder, stageConnected)
		outage := network.Isolate(holder)
		loginSubstituteDevice(network, holder)
		network.Run(3 * time.Minute)
		require.Equal(t, call.IsActive(phone.SideCallee), call.IsActive(phone.SideCaller), "the call has ended at the peer only")
		outage.Heal()
		network.Run(5 * time.Minute)
		require.True(t, call.IsConnected())
	})
}
