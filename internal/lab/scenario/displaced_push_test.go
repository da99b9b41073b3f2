package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The device has restored its binding and its token before the tombstone arrives. A push would tell it when the identity is called.
func TestLateTombstoneStopsThePushesToARestoredDevice(t *testing.T) {
	t.Parallel()
	network, alice, displaced, holder := startDisplacedPair(t)
	suspendPhone(t, network, holder)
	spines := network.GetLevel(topology.Spine)
	spines[0].Pause()
	applyToAll(spines[1:], (*simnet.Router).WipeDisk)
	applyToAll(spines[1:], (*simnet.Router).Restart)
	wipeGroupOf(network, holder)
	displaced.Wake()
	network.Run(timing.BindingRecoveryTime)
	suspendPhone(t, network, displaced)
	spines[0].Resume()
	leader, binding := network.GetLeader(displaced.Identity.Group), getBinding(network, displaced)
	require.NotNil(t, binding.PushToken)
	network.WaitUntil(func() bool { return leader.GetReplica().HasLostDisplacement(&displaced.Identity.ID, &binding) })
	requireNoRingAtDisplaced(t, network, alice, displaced)
	require.Zero(t, displaced.PushCount)
	holder.Wake()
	network.WaitUntil(holder.IsRegistered)
}
