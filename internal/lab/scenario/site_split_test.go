package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// startRegisteredPhones returns a network with phoneCount phones in region 1, which have both their attachments.
func startRegisteredPhones(t *testing.T, config simnet.Config, phoneCount int) *simnet.Network {
	t.Helper()
	network := simnet.Start(t, config)
	for index := range phoneCount {
		network.AddPhone(fmt.Sprint("phone-", index)).Region = 1
	}
	network.Register(network.Phones...)
	network.Run(10 * time.Second)
	return network
}

// requireEveryPhoneRingsAtOnce calls each phone from the next one.
func requireEveryPhoneRingsAtOnce(t *testing.T, network *simnet.Network) {
	t.Helper()
	for index, callee := range network.Phones {
		call := network.Phones[(index+1)%len(network.Phones)].Call(callee)
		require.True(t, network.RunUntil(call.HasRingback, timing.InviteSchedule[0]/2), "%s has no ringback", call)
		require.NoError(t, call.Reject())
		network.Run(time.Second)
	}
}

// separateSite cuts site off from the other spines and lighthouses. The relays still reach every spine.
func separateSite(network *simnet.Network, site ...*simnet.Router) {
	others := slices.DeleteFunc(append(network.GetLevel(topology.Spine), network.GetLevel(topology.Lighthouse)...), func(router *simnet.Router) bool {
		return slices.Contains(site, router)
	})
	network.Separate(simnet.ToNodes(site...), simnet.ToNodes(others...))
	network.Run(time.Minute)
}

func TestFramesAvoidTheSpinesOfAnIsolatedSite(t *testing.T) {
	t.Parallel()
	// Each spine is a group and an index.
	for name, spines := range map[string][][2]int{"one member of each group": {{1, 0}, {2, 0}}, "a whole spine group": {{1, 0}, {1, 1}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startRegisteredPhones(t, simnet.Config{}, 12)
			site := []*simnet.Router{network.GetGroup(topology.Lighthouse, 1)[0], network.GetGroup(topology.Lighthouse, 2)[0]}
			for _, spine := range spines {
				site = append(site, network.GetGroup(topology.Spine, topology.GroupID(spine[0]))[spine[1]])
			}
			separateSite(network, site...)
			require.False(t, slices.ContainsFunc(site, (*simnet.Router).IsReady))
			requireEveryPhoneRingsAtOnce(t, network)
		})
	}
}

func TestFramesAvoidAReadySpineThatMissesALighthouseGroup(t *testing.T) {
	t.Parallel()
	network := startRegisteredPhones(t, simnet.Config{}, 12)
	spines := network.GetGroup(topology.Spine, 1)
	network.Separate(simnet.ToNodes(spines[0]), simnet.ToNodes(append(network.GetGroup(topology.Lighthouse, 1), spines[1:]...)...))
	network.Run(time.Minute)
	require.True(t, spines[0].IsReady())
	frames := network.Copy(simnet.AtHop(simnet.RelayToSpine), simnet.To(spines[0]), simnet.IsSignaling)
	for _, callee := range network.Phones[1:] {
		requireRing(t, network, network.Phones[0], callee)
	}
	for _, caller := range network.Phones[1:] {
		requireRing(t, network, caller, network.Phones[0])
	}
	require.Empty(t, frames.Messages)
}

func TestDownwardFramesReachBothPartsOfASplitRegion(t *testing.T) {
	t.Parallel()
	shape := simnet.DefaultShape
	shape.PortalsPerRegion = 4
	network := startRegisteredPhones(t, simnet.Config{Shape: shape}, 24)
	relays, portals := network.GetGroup(topology.Relay, 1), network.GetGroup(topology.Portal, 1)
	network.Separate(simnet.ToNodes(relays[0], portals[0], portals[1]), simnet.ToNodes(relays[1], portals[2], portals[3]))
	network.Run(20 * time.Second)
	requireEveryPhoneRingsAtOnce(t, network)
}

func TestCrashesOfARelayAndAPortalCauseNoCopies(t *testing.T) {
	t.Parallel()
	shape := simnet.DefaultShape
	shape.RelaysPerRegion, shape.PortalsPerRegion = 3, 4
	network := startRegisteredPhones(t, simnet.Config{Shape: shape}, 2)
	network.GetGroup(topology.Relay, 1)[0].Crash()
	network.GetGroup(topology.Portal, 1)[0].Crash()
	network.Run(2 * time.Minute)
	invites := network.Copy(simnet.AtHop(simnet.SpineToRelay), isInvite)
	requireRing(t, network, network.Phones[0], network.Phones[1])
	require.Len(t, invites.Messages, 1)
}
