package topologyfile

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// GetView returns what node may know: itself and its neighbors.
func (n *Network) GetView(node *Node) *topology.View {
	view := &topology.View{Version: n.Version, Self: node.Router, Authorities: n.Authorities, HandleEpoch: n.HandleEpoch}
	for index := range n.Nodes {
		if other := &n.Nodes[index].Router; node.IsNeighbor(other) {
			view.Neighbors = append(view.Neighbors, *other)
		}
	}
	group := n.FindGroup(getGroupLevel(node.Level), node.Spec.Group)
	view.Lineage, view.GroupName, view.IsRetiring = group.Lineage, group.Name, n.isRetiring(node)
	view.KeyHistory.RevokedRouters = n.RevokedRouters
	if node.Level != topology.Portal {
		view.KeyGeneration = group.Key.Generation
	}
	if node.Level == topology.Lighthouse {
		view.Slots, view.RevokedMembers, view.TURNSecret = n.Slots, n.RevokedMembers, n.TURNSecret
		view.Push, view.Revocations, view.Issuer = n.getPushView(), n.Revocations, n.Issuer.View
		view.Move, view.InitialSlots, view.ChannelGeneration = n.Move, n.InitialSlots, n.ChannelGeneration
		view.IntermediateSlots = n.IntermediateSlots
		view.KeyHistory = *n.getKeyHistory()
	}
	return view
}

func (n *Network) getKeyHistory() *topology.KeyHistory {
	return &topology.KeyHistory{
		RevokedRouters: n.RevokedRouters, IssuerGeneration: n.Issuer.KeyGeneration, OldestIssuerGeneration: n.Issuer.OldestKeyGeneration,
		PushGeneration: n.PushSecret.Generation, PushSalt: n.PushSecret.Salt,
	}
}

// isRetiring includes the relays of a region whose portals all retire.
func (n *Network) isRetiring(node *Node) bool {
	return node.Spec.Retiring || node.Level == topology.Relay && !slices.ContainsFunc(n.Nodes, func(other Node) bool {
		return other.Level == topology.Portal && other.Group == node.Group && !other.Spec.Retiring
	})
}

// GetDirectory returns what phones may know.
func (n *Network) GetDirectory() *topology.Directory {
	directory := &topology.Directory{
		Version: n.DirectoryVersion, Authorities: n.Authorities, HandleEpoch: n.HandleEpoch,
		Spines: n.listGroupKeys(topology.Spine), Lighthouses: n.listGroupKeys(topology.Lighthouse), Slots: n.Slots,
		TURNServers: n.TURNServers, TURNGeneration: n.TURNSecret.Generation, Push: n.getPushDirectory(), Issuer: n.Issuer.Directory,
	}
	directory.Spines = slices.DeleteFunc(directory.Spines, func(key topology.GroupKey) bool {
		return !slices.ContainsFunc(n.Nodes, func(node Node) bool { return node.Level == topology.Spine && node.Group == key.ID && node.IsListed() })
	})
	for _, group := range n.Groups {
		if group.Level != topology.Relay {
			continue
		}
		region := topology.Region{ID: group.Key.ID, Name: group.Name, KeyGeneration: group.Key.Generation}
		for index := range n.Nodes {
			if node := &n.Nodes[index]; node.Level == topology.Portal && node.Group == region.ID && node.IsListed() {
				region.Portals = append(region.Portals, topology.PortalEntry{
					ID: node.ID, Addresses: node.Spec.UDP, PublicKey: node.StaticKey,
					WebSocketURL: node.Spec.WebSocketURL, WebSocketKeepsTraces: node.Spec.WebSocketKeepsTraces,
				})
			}
		}
		if len(region.Portals) > 0 {
			directory.Regions = append(directory.Regions, region)
		}
	}
	return directory
}

// IsListed reports whether phones may choose the router.
func (n *Node) IsListed() bool { return !n.Revoked && !n.Spec.Retiring }
