package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestCallEndsWhenAKilledWithheldCallerReturnsLate(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the peer stays connected", func(t *testing.T) {
		network, alice, bob := startPair(t)
		call := startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: true})
		network.WaitUntil(call.HasRung)
		require.NoError(t, call.Answer())
		network.WaitUntil(call.IsConnected)
		alice.PowerOff()
		network.Run(20 * time.Minute)
		alice.Reboot()
		require.True(t, network.RunUntil(call.HasEnded, 10*time.Minute), "the peer stays connected")
	})
}

func TestEndOfASubscriptionOutlastsARestartOfTheGroup(t *testing.T) {
	t.Parallel()
	network, alice, bob := startApplication(t, 0)
	endSubscription(t, network, alice, bob)
	applyToAll(getLighthouses(network, bob.Phone), (*simnet.Router).Restart)
	network.WaitUntil(network.IsReady)
	network.Run(20 * time.Second)
	require.ErrorIs(t, waitForResult(network, bob.Suspend(time.Minute)), phone.ErrSubscriptionGone, "the group has forgotten the end of the subscription")
}

// The SDK's Dial calls Wake, and waits until the core accepts the call.
func TestCallStartsDuringAPendingSuspension(t *testing.T) {
	t.Parallel()
	network, alice, bob := startApplication(t, 0)
	bob.SearchDelay = time.Minute // The portals refuse a search while all lighthouses are down.
	applyToAll(network.GetLevel(topology.Lighthouse), (*simnet.Router).Crash)
	suspension := bob.Suspend(time.Minute)
	defer suspension.Cancel(nil)
	network.Run(time.Second)
	bob.Wake()
	network.Run(time.Second)
	call, err := bob.Phone.StartCall(alice.Identity, simnet.CallOptions{})
	require.NoError(t, err, "the call waits for a search for a region")
	network.WaitUntil(call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)
}
