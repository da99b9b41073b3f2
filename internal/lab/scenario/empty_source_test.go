package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestEmptyGroupAdmitsALoginWhileItsSlotWaitsForAnAbsentGroup(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the slot admits no login", func(t *testing.T) {
		t.Helper()
		network := simnet.Start(t, simnet.Config{})
		alice := network.AddPhone("alice")
		source, absent := alice.Identity.Group, network.AddLighthouseGroup()
		for _, router := range network.GetGroup(topology.Lighthouse, absent) {
			router.Crash()
		}
		network.MoveIdentities(absent, alice.Identity)
		network.MoveIdentities(source, alice.Identity)
		reloadLevels(network, topology.Lighthouse, topology.Spine, topology.Relay, topology.Portal)
		network.Run(10 * time.Second)
		alice.Login()
		isRegistered := network.RunUntil(alice.IsRegistered, 30*time.Second)
		for _, router := range network.GetGroup(topology.Lighthouse, absent) {
			router.Restart()
		}
		network.WaitUntil(network.HasFinishedMoves, alice.IsRegistered)
		require.True(t, isRegistered, "the slot admits no login")
	})
}

// This source is as empty as the group above, and no spine knows of its loss. It must release the slot without the target.
func TestSourceThatIsWipedWithAllSpinesDoesNotServeTheSlotOfAnUnreachableTarget(t *testing.T) {
	t.Parallel()
	network, _, bob := startFourGroups(t)
	moveToGroup(network, 3, bob)
	network.WaitUntil(network.HasFinishedMoves)
	var sourceNodes, targetNodes []simnet.Node
	for index, router := range network.GetGroup(topology.Lighthouse, 2) {
		sourceNodes, targetNodes = append(sourceNodes, router), append(targetNodes, network.GetGroup(topology.Lighthouse, 3)[index])
	}
	network.Separate(sourceNodes, targetNodes)
	for _, spine := range network.GetLevel(topology.Spine) {
		spine.WipeDisk()
		spine.Restart()
	}
	network.WipeGroup(2)
	network.WaitUntil(func() bool { return network.GetLeader(2) != nil })
	network.Run(20 * time.Second)
	require.True(t, isServedBy(network, 3, bob)())
	require.False(t, isServedBy(network, 2, bob)(), "two groups serve one slot")
}
