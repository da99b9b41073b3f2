package topologyfile

import (
	"fmt"
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// HomeState is the part of a Network that each home has for itself. Its field names are a format.
type HomeState struct {
	// Slots is nil if the home has been removed. The generations outlive it, so that its keys never return.
	Slots       topology.SlotMap
	TURNServers []topology.TURNServer
	TURNSecret  topology.TURNSecret
	// Push is nil if the home has no push gateway.
	Push       *PushSpec  `json:",omitempty"`
	PushSecret PushSecret `json:",omitzero"`
	// ChannelGeneration, Move, InitialSlots and IntermediateSlots are those of topology.View.
	ChannelGeneration uint32                    `json:",omitempty"`
	Move              uint64                    `json:",omitempty"`
	InitialSlots      topology.SlotMap          `json:",omitempty"`
	IntermediateSlots []topology.SlotMapVersion `json:",omitempty"`
}

// ListHomes returns the global home, and then every regional one that the network has had, in ascending order.
func (n *Network) ListHomes() []topology.Home {
	return append([]topology.Home{topology.GlobalHome}, slices.Sorted(maps.Keys(n.Homes))...)
}

// ListRegionalHomes returns the regional homes that have not been removed, in ascending order.
func (n *Network) ListRegionalHomes() []topology.Home {
	return slices.DeleteFunc(n.ListHomes()[1:], func(id topology.Home) bool { return !n.HasHome(id) })
}

// HasHome reports whether the home has lighthouses.
func (n *Network) HasHome(id topology.Home) bool { return n.GetHome(id).Slots != nil }

// GetHome returns the state of a home, or an empty one, which is not part of the network, if it has never had that home.
func (n *Network) GetHome(id topology.Home) *HomeState {
	if id == topology.GlobalHome {
		return &n.HomeState
	}
	if home := n.Homes[id]; home != nil {
		return home
	}
	return new(HomeState)
}

// SetHome stores a copy of home.
func (n *Network) SetHome(id topology.Home, home *HomeState) {
	if id == topology.GlobalHome {
		n.HomeState = *home
		return
	}
	if n.Homes == nil {
		n.Homes = map[topology.Home]*HomeState{}
	}
	n.Homes[id] = new(*home)
}

// GetHomeRegion returns the name of a home's region, also of a removed one. It is empty for the global home.
func (n *Network) GetHomeRegion(id topology.Home) string {
	for _, groups := range [][]Group{n.Groups, n.FormerGroups} {
		if index := slices.IndexFunc(groups, func(group Group) bool { return group.Level == topology.Relay && group.Key.ID == id.GetRegion() }); index >= 0 {
			return groups[index].Name
		}
	}
	return ""
}

// FindHome returns the home with the name of a region, or topology.GlobalHomeName.
func (n *Network) FindHome(name string) (topology.Home, error) {
	names := []string{topology.GlobalHomeName}
	for _, id := range n.ListRegionalHomes() {
		if n.GetHomeRegion(id) == name {
			return id, nil
		}
		names = append(names, n.GetHomeRegion(id))
	}
	if name != topology.GlobalHomeName {
		return 0, fmt.Errorf("home %q is not in the published topology, which has %q", name, names)
	}
	return topology.GlobalHome, nil
}

// assignGroupHomes gives each spine and lighthouse, and its group, the ID of its home's region.
func (n *Network) assignGroupHomes(previous *Network) error {
	for index := range n.Nodes {
		node := &n.Nodes[index]
		if node.Spec.Home != "" {
			node.Home = topology.Home(n.FindGroup(topology.Relay, node.Spec.Home).Key.ID)
		}
		if old := previous.findKnownGroup(node.Level, node.Spec.Group); old != nil && old.Home != node.Home {
			return fmt.Errorf("group %q: has had another home, and holds what that home may know; a group for this home needs new names and keys", old.Name)
		}
		n.FindGroup(getGroupLevel(node.Level), node.Spec.Group).Home = node.Home
	}
	return nil
}

// resolveHomes fills in all of each HomeState but its secrets.
func (n *Network) resolveHomes(spec *Spec, previous *Network) error {
	for _, id := range previous.ListHomes() {
		n.SetHome(id, &HomeState{ChannelGeneration: previous.GetHome(id).ChannelGeneration})
	}
	for _, region := range spec.ListHomes() {
		id, homeSpec := topology.GlobalHome, spec.GetHome(region)
		if region != "" {
			id = topology.Home(n.FindGroup(topology.Relay, region).Key.ID)
		}
		home := &HomeState{ChannelGeneration: previous.GetHome(id).ChannelGeneration, Push: homeSpec.Push}
		for index := range homeSpec.TURNServers {
			home.TURNServers = append(home.TURNServers, homeSpec.TURNServers[index].getServer())
		}
		n.SetHome(id, home)
		if err := n.assignSlots(id, homeSpec.FinishedMove, previous); err != nil {
			return err
		}
	}
	for _, id := range previous.ListRegionalHomes() {
		if region := previous.GetHomeRegion(id); !n.HasHome(id) && !spec.Homes[region].IsRemoved {
			return fmt.Errorf("home %q: has no routers; %s", region, describeHomeRemoval(region))
		}
	}
	return n.checkReturningGroups(previous)
}
