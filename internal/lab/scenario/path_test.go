package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// startThreeSites returns a network whose spine and lighthouse groups have a member at each of three sites, a caller
// in region 2, and callees of both lighthouse groups in region 1. Each router's nearest neighbors are at its own site.
func startThreeSites(t *testing.T) (network *simnet.Network, caller *simnet.Phone, callees []*simnet.Phone) {
	t.Helper()
	shape := simnet.DefaultShape
	shape.SpinesPerGroup, shape.PortalsPerRegion = 3, 2
	network = simnet.Start(t, simnet.Config{Shape: shape})
	oracle.Attach(network)
	for site := range 3 {
		network.Degrade(network.GetSite(site), network.GetSite((site+1)%3), simnet.PathConditions{Delay: 20 * time.Millisecond})
	}
	caller = network.AddPhone("caller")
	caller.Region = 2
	for index := range 6 {
		callees = append(callees, network.AddPhone(fmt.Sprint("callee-", index)))
	}
	network.Register(network.Phones...)
	network.Run(10 * time.Second)
	return network, caller, callees
}

// pathFaults lists, for each level, the two sides of a fault that leaves another path.
var pathFaults = map[string]func(*simnet.Network) (left, right []*simnet.Router){
	"a relay and its portals": func(n *simnet.Network) (_, _ []*simnet.Router) {
		return n.GetGroup(topology.Relay, 1)[:1], n.GetGroup(topology.Portal, 1)
	},
	"a relay and a spine group": func(n *simnet.Network) (_, _ []*simnet.Router) {
		return n.GetGroup(topology.Relay, 2)[:1], n.GetGroup(topology.Spine, getBinding(n, n.Phones[0]).Route.SpineGroup)
	},
	"a region and one site": func(n *simnet.Network) (_, _ []*simnet.Router) {
		return n.GetGroup(topology.Relay, 1), n.GetSite(0)
	},
	"a region and two sites": func(n *simnet.Network) (_, _ []*simnet.Router) {
		return n.GetGroup(topology.Relay, 1), append(n.GetSite(1), n.GetSite(2)...)
	},
	"a site's spines and a lighthouse group": func(n *simnet.Network) (_, _ []*simnet.Router) {
		return n.GetSite(1)[2:], n.GetGroup(topology.Lighthouse, 1)
	},
	"two sites' spines and the leaders": func(n *simnet.Network) (_, _ []*simnet.Router) {
		return append(n.GetSite(1)[2:], n.GetSite(2)[2:]...), []*simnet.Router{n.GetLeader(1), n.GetLeader(2)}
	},
	"a lighthouse and a spine group": func(n *simnet.Network) (_, _ []*simnet.Router) {
		return n.GetSite(1)[:2], n.GetGroup(topology.Spine, getBinding(n, n.Phones[1]).Route.SpineGroup)
	},
	"a lighthouse and another group": func(n *simnet.Network) (_, _ []*simnet.Router) {
		return n.GetGroup(topology.Lighthouse, 1)[1:], n.GetGroup(topology.Lighthouse, 2)
	},
}

// requireRingsWithoutRetransmission calls each callee several times, and logs new phones in.
func requireRingsWithoutRetransmission(t *testing.T, network *simnet.Network, caller *simnet.Phone, callees []*simnet.Phone) {
	t.Helper()
	const firstRetransmissionTime = 340 * time.Millisecond
	for round := range 4 {
		for _, callee := range callees {
			call := caller.Call(callee)
			require.True(t, network.RunUntil(call.HasRingback, firstRetransmissionTime), "%s has no ringback", call)
			require.NoError(t, call.Cancel())
			network.Run(time.Second)
		}
		for region := range topology.GroupID(2) {
			p := network.AddPhoneInGroup(fmt.Sprintf("new-%d-%d", round, region), topology.GroupID(1+round%2))
			p.Region = 1 + region
			p.Login()
			require.True(t, network.RunUntil(p.IsRegistered, 700*time.Millisecond), "%s is not registered", p)
		}
	}
}

func TestCutPathWithAnAlternativeCostsNoRetransmission(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, getSides := range pathFaults {
		for _, direction := range []string{"forward", "backward", "both"} {
			runCase(name+"/"+direction, func(t *testing.T) {
				t.Parallel()
				network, caller, callees := startThreeSites(t)
				left, right := getSides(network)
				if direction != "backward" {
					network.Block(simnet.ToNodes(left...), simnet.ToNodes(right...))
				}
				if direction != "forward" {
					network.Block(simnet.ToNodes(right...), simnet.ToNodes(left...))
				}
				network.Run(10 * time.Second)
				requireRingsWithoutRetransmission(t, network, caller, callees)
			})
		}
	}
}

func TestMuchLongerRouteIsAvoided(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, getSides := range pathFaults {
		runCase(name, func(t *testing.T) {
			t.Parallel()
			network, caller, callees := startThreeSites(t)
			left, right := getSides(network)
			network.Degrade(left, right, simnet.PathConditions{Delay: 400 * time.Millisecond})
			network.Run(15 * time.Second)
			requireRingsWithoutRetransmission(t, network, caller, callees)
		})
	}
}

func TestInviteInFlightTakesADetour(t *testing.T) {
	t.Parallel()
	network, caller, callees := startThreeSites(t)
	var partition *simnet.Partition
	network.Copy(isInvite, simnet.AtHop(simnet.SpineToRelay), func(message *simnet.Message) bool {
		if partition == nil {
			partition = network.Separate(simnet.ToNodes(message.From), simnet.ToNodes(network.GetGroup(topology.Relay, 1)...))
			network.Drop(isInvite, isUplink)
		}
		return false
	})
	call := caller.Call(callees[0])
	require.True(t, network.RunUntil(call.HasRingback, time.Second))
}

func TestReplyToARepeatedRegistrationTakesAnotherPath(t *testing.T) {
	t.Parallel()
	network, _, callees := startThreeSites(t)
	var nearest *simnet.Machine
	network.Drop(simnet.AtHop(simnet.LighthouseToSpine), func(message *simnet.Message) bool {
		if nearest == nil {
			nearest = message.To
		}
		return message.To == nearest
	})
	callees[0].Roam(1)
	version := callees[0].Version
	require.True(t, network.RunUntil(func() bool { return callees[0].Version > version }, 3*time.Second))
}
