package topology

import "slices"

// A bootstrap file lists a few portals in each of a few regions: enough to survive outages, and small
// enough to paste.
const (
	bootstrapRegionCount = 4
	bootstrapPortalCount = 2
)

// GetView returns what node may know: itself and its neighbors.
func (n *Network) GetView(node *Node) *View {
	view := &View{Version: n.Version, Self: node.Router, Authorities: n.Authorities, HandleEpoch: n.HandleEpoch}
	for index := range n.Nodes {
		if other := &n.Nodes[index].Router; node.IsNeighbor(other) {
			view.Neighbors = append(view.Neighbors, *other)
		}
	}
	if group := n.FindGroup(node.Level, node.Spec.Group); group != nil {
		view.KeyGeneration = group.Key.Generation
	}
	if node.Level == Lighthouse {
		view.Slots, view.RevokedMembers = n.Slots, n.RevokedMembers
	}
	return view
}

// GetDirectory returns what phones may know.
func (n *Network) GetDirectory() *Directory {
	directory := &Directory{
		Version: n.DirectoryVersion, Authorities: n.Authorities, HandleEpoch: n.HandleEpoch,
		Spines: n.listGroupKeys(Spine), Lighthouses: n.listGroupKeys(Lighthouse), Slots: n.Slots,
	}
	directory.Spines = slices.DeleteFunc(directory.Spines, func(key GroupKey) bool {
		return !slices.ContainsFunc(n.Nodes, func(node Node) bool { return node.Level == Spine && node.Group == key.ID && node.isListed() })
	})
	for _, group := range n.Groups {
		if group.Level != Relay {
			continue
		}
		region := Region{ID: group.Key.ID, Name: group.Name, KeyGeneration: group.Key.Generation}
		for index := range n.Nodes {
			if node := &n.Nodes[index]; node.Level == Portal && node.Group == region.ID && node.isListed() {
				region.Portals = append(region.Portals, PortalEntry{node.ID, node.Spec.UDP, node.Spec.WebSocketURL, node.StaticKey})
			}
		}
		if len(region.Portals) > 0 {
			directory.Regions = append(directory.Regions, region)
		}
	}
	return directory
}

func (n *Node) isListed() bool { return !n.Revoked && !n.Spec.Retiring }

// GetBootstrap returns the first portals of regions spread evenly over the directory.
func (d *Directory) GetBootstrap() *Bootstrap {
	bootstrap := &Bootstrap{Version: d.Version, Authorities: d.Authorities}
	regionCount := min(len(d.Regions), bootstrapRegionCount)
	for index := range regionCount {
		region := d.Regions[index*len(d.Regions)/regionCount]
		region.Portals = region.Portals[:min(len(region.Portals), bootstrapPortalCount)]
		bootstrap.Regions = append(bootstrap.Regions, region)
	}
	return bootstrap
}
