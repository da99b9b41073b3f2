package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// holdAttemptOfDisplacedPhone returns the held attempt of bob, who was suspended when other displaced him. A partition isolates bob.
func holdAttemptOfDisplacedPhone(t *testing.T) (network *simnet.Network, other *simnet.Phone, call *simnet.Call, outage *simnet.Partition) {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	other = bob.AddDevice()
	other.Login()
	network.WaitUntil(other.IsRegistered)
	outage = network.Isolate(bob)
	bob.WakeToCall()
	call = bob.Call(alice)
	bob.Login()
	network.Run(3 * time.Second)
	return network, other, call, outage
}

func TestHeldAttemptConnectsAfterTheTakeoverOfADisplacedPhone(t *testing.T) {
	t.Parallel()
	network, other, call, outage := holdAttemptOfDisplacedPhone(t)
	outage.Heal()
	network.WaitUntil(func() bool { return call.HasRung() || call.Outcome != 0 })
	require.True(t, call.HasRung(), "the attempt has ended as %v", call.Outcome)
	require.NoError(t, call.Answer())
	network.WaitUntil(func() bool { return call.Outcome != 0 && other.IsOffline() && call.Caller.IsRegistered() })
	require.Equal(t, phone.OutcomeConnected, call.Outcome)
}

func TestHeldAttemptOfADisplacedPhoneEndsIfItsTakeoverIsCancelled(t *testing.T) {
	t.Parallel()
	network, other, call, outage := holdAttemptOfDisplacedPhone(t)
	call.Caller.CancelTakeover()
	outage.Heal()
	network.WaitUntil(call.Caller.IsOffline)
	network.Run(15 * time.Second)
	require.Equal(t, phone.OutcomeTimedOut, call.Outcome)
	require.False(t, call.HasRung())
	require.True(t, other.IsRegistered())
}
