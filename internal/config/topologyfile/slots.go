package topologyfile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// assignSlots shares the slots of a home among its lighthouse groups that are not retiring.
func (n *Network) assignSlots(id topology.Home, finishedMove uint64, previous *Network) error {
	groups := n.listServingGroups(id)
	home, old := n.GetHome(id), previous.GetHome(id)
	if old.Slots == nil {
		home.Slots = topology.NewSlotMap(groups)
		return nil
	}
	home.Slots, home.Move, home.InitialSlots, home.IntermediateSlots = old.Slots, old.Move, old.InitialSlots, old.IntermediateSlots
	home.MoveSlots(old.Slots.Rebalance(groups), n.Version)
	if home.Move == old.Move && n.removesSomeRetiringGroups(id, previous) {
		// The moves that have waited for a removed group start only now, so finishedMove must not permit the removal of their sources.
		home.appendSlotMap(home.Slots, n.Version)
	}
	return n.checkRemovedGroups(id, finishedMove, previous)
}

// removesSomeRetiringGroups reports whether n removes a lighthouse group of home id, and keeps one that is retiring.
func (n *Network) removesSomeRetiringGroups(id topology.Home, previous *Network) bool {
	return slices.ContainsFunc(previous.Groups, func(group Group) bool { return n.removesLighthouseGroup(id, &group) }) &&
		slices.ContainsFunc(n.Nodes, func(node Node) bool {
			return node.Level == topology.Lighthouse && node.Home == id && node.Spec.Retiring
		})
}

// removesLighthouseGroup reports whether group, which is of an earlier version, is a lighthouse group of home id that n lacks.
func (n *Network) removesLighthouseGroup(id topology.Home, group *Group) bool {
	return group.Level == topology.Lighthouse && group.Home == id && n.FindGroup(group.Level, group.Name) == nil
}

// MoveSlots makes slots the slot map from version on.
func (h *HomeState) MoveSlots(slots topology.SlotMap, version uint64) {
	if !slices.Equal(slots, h.Slots) {
		h.appendSlotMap(slots, version)
	}
}

func (h *HomeState) appendSlotMap(slots topology.SlotMap, version uint64) {
	if h.Move == 0 {
		h.InitialSlots = h.Slots
	} else {
		h.IntermediateSlots = append(slices.Clip(h.IntermediateSlots), topology.SlotMapVersion{Version: h.Move, Slots: h.Slots})
	}
	h.Slots, h.Move = slots, version
}

func (n *Network) listServingGroups(id topology.Home) (groups []topology.GroupID) {
	for index := range n.Nodes {
		if node := &n.Nodes[index]; node.Level == topology.Lighthouse && node.Home == id && !node.Spec.Retiring && !slices.Contains(groups, node.Group) {
			groups = append(groups, node.Group)
		}
	}
	return groups
}

// validateRetiringLighthouses requires that groups retire as a whole, and that each home keeps one.
func (s *Spec) validateRetiringLighthouses() error {
	isRetiring, hasServingGroup := map[string]bool{}, map[string]bool{}
	for _, router := range s.Routers {
		if router.Level != topology.Lighthouse {
			continue
		}
		if expected, isKnown := isRetiring[router.Group]; isKnown && router.Retiring != expected {
			return fmt.Errorf("group %q: set retiring on all of its lighthouses or on none", router.Group)
		}
		isRetiring[router.Group], hasServingGroup[router.Home] = router.Retiring, hasServingGroup[router.Home] || !router.Retiring
	}
	for _, region := range s.ListHomes() {
		switch {
		case hasServingGroup[region]:
		case region == "":
			return errors.New("retiring: at least one lighthouse group must remain")
		default:
			return fmt.Errorf("retiring: at least one lighthouse group of home %q must remain; %s", region, describeHomeRemoval(region))
		}
	}
	return nil
}

// checkRemovedGroups refuses to drop a group that may have the only copy of a binding. The authority is
// offline, so the operator must state that the move has finished.
func (n *Network) checkRemovedGroups(id topology.Home, finishedMove uint64, previous *Network) error {
	old := previous.GetHome(id)
	for _, group := range previous.Groups {
		switch {
		case !n.removesLighthouseGroup(id, &group):
		case slices.Contains(old.Slots, group.Key.ID):
			return fmt.Errorf("group %q: has bindings; before you remove it, set retiring = true on its lighthouses and publish", group.Name)
		case finishedMove != old.Move:
			return fmt.Errorf("group %q: may still have bindings; wait until `mist status` reports that the move is finished, and set finished_move as it says", group.Name)
		}
	}
	return nil
}

// checkReturningGroups refuses a removed lighthouse group. The moves to it have been skipped since, and its data does not show that.
func (n *Network) checkReturningGroups(previous *Network) error {
	for _, group := range previous.FormerGroups {
		if group.Level == topology.Lighthouse && n.FindGroup(group.Level, group.Name) != nil {
			return fmt.Errorf("group %q: has been removed; a lighthouse group that returns needs new names and empty data directories", group.Name)
		}
	}
	return nil
}
