package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestLoginShowsAMissedCallAfterAKillBeforeTheAcknowledgment(t *testing.T) {
	network, alice, bob := startPair(t)
	bob.Reboot()
	bob.Login()
	network.Drop(simnet.To(bob), simnet.OfClass(node.ClassInCall))
	network.Run(time.Second)
	bob.PowerOff()
	network.Heal()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.Run(10 * time.Second)
	bob.Reboot()
	bob.Login()
	network.Run(time.Minute)
	require.Len(t, call.Misses, 1, "the call was not shown as missed")
}

func TestKilledPhoneShowsItsCallAfterAFastRollingRestart(t *testing.T) {
	network, bob, call := startSingleGroupAttempt(t, true)
	members := getLighthouses(network, bob)
	members[0].Crash()
	network.Run(10 * time.Second)
	for _, member := range members[1:] {
		member.Crash()
		member.Restart()
		network.Run(2 * time.Second)
	}
	bob.Wake()
	network.Run(time.Minute)
	require.Len(t, call.Misses, 1, "the call was not shown as missed")
}

func TestLoginShowsAMissedCallAfterAKillDuringANewSubscription(t *testing.T) {
	network, alice, bob := startPair(t)
	network.Drop(simnet.To(bob))
	require.NoError(t, bob.SetSubscription())
	network.Run(time.Second)
	bob.PowerOff()
	network.Heal()
	bob.IgnoresPush = true
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 5 * time.Second})
	network.WaitUntil(call.HasOutcome)
	bob.Reboot()
	bob.Login()
	requireMissedOnce(t, network, call)
}
