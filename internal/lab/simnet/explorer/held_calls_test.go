package explorer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestEarlyInviteIsUnshownUntilItRingsOrIsRefused(t *testing.T) {
	network := simnet.Start(t, simnet.Config{})
	held := attachHeldCalls(network)
	alice, bob, carol := network.AddPhone("alice"), network.AddPhone("bob"), network.AddPhone("carol")
	network.Register(alice, bob, carol)
	bob.IgnoresPush = true
	require.NoError(t, bob.StartSuspension())
	network.WaitUntil(bob.IsSuspended)
	network.Run(10 * time.Second)
	for _, caller := range []*simnet.Phone{alice, carol} {
		_, err := caller.StartCall(bob.Identity, simnet.CallOptions{})
		require.NoError(t, err)
	}
	network.Run(100 * time.Millisecond)
	network.Drop(simnet.AtHop(simnet.PortalToRelay), simnet.OfClass(node.ClassInvite))
	replies := network.Drop(simnet.To(bob), simnet.OfClass(node.ClassInCall))
	bob.Wake()
	network.Run(500 * time.Millisecond)
	for _, call := range network.Calls {
		require.True(t, held.isUnshown(call))
	}
	replies.Remove()
	network.Run(2 * time.Second)
	require.NotEqual(t, network.Calls[0].HasRung(), network.Calls[1].HasRung())
	for _, call := range network.Calls {
		require.NotEqual(t, call.HasRung(), call.HasOutcome())
		require.False(t, held.isUnshown(call))
	}
}
