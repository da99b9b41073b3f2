package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// One detour remains in each direction: portal, first relay, second relay, spine.
func TestPhoneLogsInThroughARelayThatReachesSpinesOnlyByDetour(t *testing.T) {
	t.Parallel()
	network, alice, _ := startPair(t)
	for region := range topology.GroupID(simnet.DefaultShape.Regions) {
		relays := network.GetGroup(topology.Relay, region+1)
		network.Separate(simnet.ToNodes(relays[0]), simnet.ToNodes(network.GetLevel(topology.Spine)...))
		network.Separate(simnet.ToNodes(relays[1:]...), simnet.ToNodes(network.GetLevel(topology.Portal)...))
	}
	network.Run(30 * time.Second)
	for _, portal := range network.GetLevel(topology.Portal) {
		require.True(t, portal.IsReady(), "%s", portal)
	}
	require.True(t, alice.IsCallable())

	carol := network.AddPhone("carol")
	carol.Login()
	require.True(t, network.RunUntil(carol.IsRegistered, 10*time.Second))
	requireRing(t, network, alice, carol)
}

// The relays reach only the first spine of group 1, which reaches the lighthouses through the second.
func TestPhoneKeepsASpineGroupThatReachesLighthousesOnlyByDetour(t *testing.T) {
	t.Parallel()
	network := simnet.Start(t, simnet.Config{})
	spines := network.GetGroup(topology.Spine, 1)
	network.Separate(simnet.ToNodes(spines[0]), simnet.ToNodes(network.GetLevel(topology.Lighthouse)...))
	network.Separate(simnet.ToNodes(spines[1:]...), simnet.ToNodes(network.GetLevel(topology.Relay)...))
	network.Run(30 * time.Second)

	frames := network.Copy(simnet.AtHop(simnet.RelayToSpine), simnet.To(spines[0]), simnet.IsSignaling)
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"} {
		network.Register(network.AddPhone(name))
	}
	network.Run(10 * time.Second)
	frames.Messages = nil
	for _, phone := range network.Phones[1:] {
		requireRing(t, network, phone, network.Phones[0])
	}
	require.NotEmpty(t, frames.Messages, "every phone has left the spine group")
}

func TestPortalIsReadyOnlyWhileItsRegionReachesASpine(t *testing.T) {
	t.Parallel()
	network, _, _ := startPair(t)
	portal := network.GetLevel(topology.Portal)[0]
	partition := network.Separate(simnet.ToNodes(network.GetLevel(topology.Relay)...), simnet.ToNodes(network.GetLevel(topology.Spine)...))
	network.Run(30 * time.Second)
	require.False(t, portal.IsReady(), "an isolated portal is ready")

	partition.Heal()
	require.True(t, network.RunUntil(portal.IsReady, 10*time.Second))
}
