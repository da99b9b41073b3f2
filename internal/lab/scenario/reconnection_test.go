package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func hasPacketKind(kind access.PacketKind) simnet.Filter {
	return func(message *simnet.Message) bool {
		var packet access.Packet
		return message.GetHop() == simnet.PhoneToPortal && packet.Parse(message.Data) && packet.Kind == kind
	}
}

func TestPhonesKeepTheirPortalsWhileNoRegionReachesASpine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkPortalsAreKeptDuringIsolation(t, seed) })
	}
}

func checkPortalsAreKeptDuringIsolation(t *testing.T, seed uint64) {
	network, caller, phones := startPopulation(t, simnet.Config{Seed: seed})
	initiations, probes := network.Copy(hasPacketKind(access.PacketInitiation)), network.Copy(hasPacketKind(access.PacketProbe))
	cut := network.Separate(simnet.ToNodes(network.GetLevel(topology.Relay)...), simnet.ToNodes(network.GetLevel(topology.Spine)...))
	network.Run(30 * time.Second)
	requests := network.Copy(isUplink, isRegistration)
	phones[0].Call(caller)
	network.Run(30 * time.Second)
	require.False(t, phones[0].IsCallable())
	require.Less(t, len(probes.Messages), 15*len(network.Phones))
	require.Empty(t, initiations.Messages)
	require.Empty(t, requests.Messages, "a caller has changed its spine group")

	cut.Heal()
	deadline := network.GetTime() + timing.NoticePeriod + 3*time.Second
	// The repair reaches the portals one by one. A phone that meanwhile finds a portal that works, while its own does not, is right to move.
	portals := network.GetLevel(topology.Portal)
	network.WaitUntil(func() bool { return slices.ContainsFunc(portals, (*simnet.Router).IsReady) })
	earlyPackets := network.Copy(isUplink)
	network.WaitUntil(network.IsReady)
	earlyPackets.Remove()
	isFromEarlyPhone := func(message *simnet.Message) bool {
		return slices.ContainsFunc(earlyPackets.Messages, func(early *simnet.Message) bool { return early.From == message.From })
	}
	require.Less(t, network.GetTime(), deadline)
	network.Run(deadline - network.GetTime())
	requireAllRing(t, network, caller, phones)
	require.Empty(t, slices.DeleteFunc(initiations.Messages, isFromEarlyPhone))
	require.Empty(t, slices.DeleteFunc(requests.Messages, isFromEarlyPhone))
}

func TestPhonesOfTwoIsolatedPortalsMoveToAnotherOfTheirRegion(t *testing.T) {
	t.Parallel()
	network, caller, phones := startPopulation(t, simnet.Config{})
	portals := network.GetGroup(topology.Portal, 1)
	network.Separate(simnet.ToNodes(portals[1:]...), simnet.ToNodes(network.GetLevel(topology.Relay)...))
	network.Run(35 * time.Second)
	requireAllRing(t, network, caller, phones)
	require.Equal(t, len(phones), portals[0].GetAttachmentCount())
}
