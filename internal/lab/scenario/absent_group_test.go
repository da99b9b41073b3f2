package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestCallsContinueWhileTheirSlotWaitsForAnAbsentGroup(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	source, absent := bob.Identity.Group, network.AddLighthouseGroup()
	for _, router := range network.GetGroup(topology.Lighthouse, absent) {
		router.Crash()
	}
	network.MoveIdentities(absent, bob.Identity)
	network.MoveIdentities(3-source, bob.Identity)
	reloadLevels(network, topology.Lighthouse, topology.Spine, topology.Relay, topology.Portal)
	network.Run(2 * time.Minute)
	require.True(t, isServedBy(network, source, bob)())
	requireRing(t, network, alice, bob)
	requireRing(t, network, bob, alice)
	carol := network.AddPhoneInGroup("carol", 3-source)
	network.Register(carol)
	requireRing(t, network, carol, bob)
	for _, router := range network.GetGroup(topology.Lighthouse, absent) {
		router.Restart()
	}
	network.WaitUntil(network.HasFinishedMoves)
}
