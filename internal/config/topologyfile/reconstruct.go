package topologyfile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// SourceVersions maps a router's name to the version of the newest view that lists it.
type SourceVersions map[string]uint64

// Includes reports whether the network descends from the publication that signed view.
func (n *Network) Includes(view *topology.View) bool {
	if n.getKeyHistory(view.Self.Home).CheckIncludes(&view.KeyHistory) != nil {
		return false
	}
	groups := slices.Concat(n.Groups, n.FormerGroups)
	if len(view.Lineage) == 0 { // It was signed before views had a lineage, and so before every revision.
		return view.Version <= n.Version && !slices.ContainsFunc(groups, func(group Group) bool {
			return len(group.Lineage) > 0 && group.Lineage[0].Version <= view.Version
		})
	}
	return slices.ContainsFunc(groups, func(group Group) bool {
		return group.hasMember(&view.Self) && group.Lineage.Includes(view.Lineage.GetNewest())
	})
}

// Reconstruct returns previous, updated with views that it does not include, which are sorted by
// version. Routers run with the IDs in the views, so those take precedence.
func Reconstruct(spec *Spec, previous *Network, views []*topology.View) (*Network, SourceVersions, error) {
	// DirectoryVersion stays zero, because the directory that phones hold is unknown.
	network := &Network{
		Version: previous.Version, RevokedMembers: previous.RevokedMembers, Revocations: previous.Revocations, Issuer: previous.Issuer,
		LastRouterID: previous.LastRouterID, LastGroupID: map[topology.Level]topology.GroupID{},
		RevokedRouters: slices.Clone(previous.RevokedRouters), OldestDirectoryVersion: previous.OldestDirectoryVersion,
		OldestRegionalVersion: previous.OldestRegionalVersion,
	}
	maps.Copy(network.LastGroupID, previous.LastGroupID)
	for _, id := range previous.ListHomes() {
		network.SetHome(id, previous.GetHome(id))
	}
	routers, sourceVersions := map[string]topology.Router{}, SourceVersions{}
	for _, view := range views {
		if err := checkSameHistory(view, views[len(views)-1]); err != nil {
			return nil, nil, err
		}
		network.Version, network.Authorities, network.HandleEpoch = max(network.Version, view.Version), view.Authorities, view.HandleEpoch
		if view.Self.Level == topology.Lighthouse {
			home := network.GetHome(view.Self.Home)
			home.Slots, home.Move, home.InitialSlots, home.IntermediateSlots = view.Slots, view.Move, view.InitialSlots, view.IntermediateSlots
			home.TURNSecret, home.ChannelGeneration = view.TURNSecret, max(home.ChannelGeneration, view.ChannelGeneration)
			network.SetHome(view.Self.Home, home)
			network.RevokedMembers, network.Revocations = view.RevokedMembers, view.Revocations
		}
		network.AddRevokedRouters(view.KeyHistory.RevokedRouters...)
		maps.DeleteFunc(routers, func(_ string, router topology.Router) bool { return wouldList(view, &router) })
		for _, router := range slices.Concat(view.Neighbors, []topology.Router{view.Self}) {
			routers[router.Name], sourceVersions[router.Name] = router, view.Version
		}
	}
	for _, name := range slices.Sorted(maps.Keys(routers)) {
		if err := network.adoptRouter(routers[name], spec, previous); err != nil {
			return nil, nil, err
		}
	}
	network.keepUncoveredNodes(previous, views)
	network.keepConsistentIDs(previous)
	for id, home := range network.Homes {
		if network.listGroupKeys(topology.Lighthouse, id) == nil { // The home was removed after the backup.
			*home = HomeState{TURNSecret: home.TURNSecret, PushSecret: home.PushSecret, ChannelGeneration: home.ChannelGeneration}
		}
	}
	for index := range network.Groups {
		for _, view := range views {
			if group := &network.Groups[index]; group.hasMember(&view.Self) {
				group.Lineage = group.Lineage.Merge(view.Lineage...)
			}
		}
	}
	return network, sourceVersions, nil
}

// wouldList reports whether view would list router if it existed. Views that were signed before relays and spines
// had links within their groups list no sibling.
func wouldList(view *topology.View, router *topology.Router) bool {
	if view.Self.Level != topology.Lighthouse && view.Self.IsSibling(router) {
		return slices.ContainsFunc(view.Neighbors, func(neighbor topology.Router) bool { return view.Self.IsSibling(&neighbor) })
	}
	return view.Self.IsNeighbor(router)
}

// keepUncoveredNodes copies the routers of previous that none of the views would list. The portals of a
// region that lost its relays are not among them.
func (n *Network) keepUncoveredNodes(previous *Network, views []*topology.View) {
	for _, old := range slices.SortedStableFunc(slices.Values(previous.Nodes), func(a, b Node) int { return cmp.Compare(b.Level, a.Level) }) {
		group := previous.FindGroup(getGroupLevel(old.Level), old.Spec.Group)
		hasGroup := n.FindGroup(group.Level, group.Name) != nil
		if slices.ContainsFunc(views, func(view *topology.View) bool { return wouldList(view, &old.Router) }) ||
			n.hasIDOrName(&old) || slices.ContainsFunc(n.Groups, group.contradicts) || old.Level == topology.Portal && !hasGroup {
			continue
		}
		n.Nodes = append(n.Nodes, old)
		if !hasGroup {
			n.Groups = append(n.Groups, *group)
		}
	}
}

func checkSameHistory(view, newest *topology.View) error {
	if len(view.Lineage) > 0 && !newest.Lineage.Includes(view.Lineage.GetNewest()) &&
		slices.ContainsFunc(newest.Lineage, func(revision topology.Revision) bool { return revision.Version == view.Version }) {
		return fmt.Errorf("the bundles of %q and %q were signed by different copies of the authority; pass only those from before the restore", view.Self.Name, newest.Self.Name)
	}
	return nil
}

func (n *Network) adoptRouter(router topology.Router, spec *Spec, previous *Network) error {
	groupLevel := getGroupLevel(router.Level)
	n.LastRouterID, n.LastGroupID[groupLevel] = max(n.LastRouterID, router.ID), max(n.LastGroupID[groupLevel], router.Group)
	node := Node{Router: router, Revoked: router.PublicKey == [32]byte{}}
	if index := slices.IndexFunc(spec.Routers, func(other RouterSpec) bool { return other.Name == router.Name }); index >= 0 {
		node.Spec = spec.Routers[index]
	} else if old := previous.findKnownNode(router.Name); old != nil {
		node.Spec = old.Spec
	} else {
		return fmt.Errorf("%s: lacks %s %q, which the bundles list; add it, and remove it after the recovery if it is gone", spec.Source, router.Level, router.Name)
	}
	group := Group{Level: groupLevel, Name: node.Spec.Group, Key: topology.GroupKey{ID: router.Group}, Home: router.Home}
	if node.Spec.Level != router.Level || slices.ContainsFunc(n.Groups, group.contradicts) {
		return fmt.Errorf("%s: router %q: its level or the members of its group %q differ from those in the bundles", spec.Source, router.Name, group.Name)
	}
	if n.FindGroup(groupLevel, group.Name) == nil {
		n.Groups = append(n.Groups, group)
	}
	n.Nodes = append(n.Nodes, node)
	return nil
}
