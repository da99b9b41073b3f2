package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// endSubscription suspends bob, and lets the push service answer a push for that subscription with 410.
func endSubscription(t *testing.T, network *simnet.Network, alice *simnet.Phone, bob *simnet.Application) {
	t.Helper()
	require.NoError(t, waitForResult(network, bob.Suspend(time.Minute)))
	bob.Phone.SubscriptionIndex++
	call := alice.Call(bob.Phone)
	network.Run(2 * time.Second)
	require.NoError(t, call.Cancel())
	network.Run(2 * time.Second)
	bob.Phone.SubscriptionIndex--
}

func TestSubscribeRefusesASubscriptionThatIsGoneOnlyOnce(t *testing.T) {
	t.Parallel()
	network, alice, bob := startApplication(t, 0)
	for range 2 { // An earlier refusal does not excuse the next end.
		endSubscription(t, network, alice, bob)
		bob.Phone.PowerOff()
		require.ErrorIs(t, waitForResult(network, bob.Subscribe()), phone.ErrSubscriptionGone)
		require.NoError(t, waitForResult(network, bob.Subscribe()))
	}
	require.NoError(t, waitForResult(network, bob.Suspend(time.Minute)))
	network.WaitUntil(alice.Call(bob.Phone).HasRung)
}

func TestOverlappingOperationsAllRefuseASubscriptionThatIsGone(t *testing.T) {
	t.Parallel()
	network, alice, bob := startApplication(t, 0)
	endSubscription(t, network, alice, bob)
	for _, request := range []*simnet.Request{bob.Subscribe(), bob.Suspend(time.Minute), bob.Subscribe()} {
		require.ErrorIs(t, waitForResult(network, request), phone.ErrSubscriptionGone)
	}
}

func TestReplacementOfAGoneSubscriptionIsRefusedIfItEndsToo(t *testing.T) {
	t.Parallel()
	network, alice, bob := startApplication(t, 0)
	endSubscription(t, network, alice, bob)
	require.ErrorIs(t, waitForResult(network, bob.Suspend(time.Minute)), phone.ErrSubscriptionGone)
	bob.Phone.SubscriptionIndex++
	require.NoError(t, waitForResult(network, bob.Subscribe()))
	bob.Phone.PowerOff()
	bob.Phone.SubscriptionIndex++
	call := alice.Call(bob.Phone)
	network.Run(3 * time.Second)
	require.NoError(t, call.Cancel())
	network.Run(2 * time.Second)
	bob.Phone.SubscriptionIndex--
	require.ErrorIs(t, waitForResult(network, bob.Suspend(time.Minute)), phone.ErrSubscriptionGone)
}
