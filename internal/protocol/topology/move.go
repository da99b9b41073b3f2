package topology

import (
	"iter"
	"slices"
)

// SlotMapVersion is a slot map and the topology version that introduced it.
type SlotMapVersion struct {
	Version uint64  `cbor:"1,keyasint,omitempty"`
	Slots   SlotMap `cbor:"2,keyasint,omitempty"`
}

// Move passes a slot from one lighthouse group to another. If the slot's previous owner has been removed,
// Source is the latest earlier owner that remains. That may be none (zero), or Target itself.
type Move struct {
	Version        uint64
	Source, Target GroupID
}

// HasSource reports whether another group must release the slot before Target may serve it.
func (m Move) HasSource() bool { return m.Source != 0 && m.Source != m.Target }

// SlotHistory holds every slot map of a home, and the lighthouse groups that exist.
type SlotHistory struct {
	maps   []SlotMapVersion
	groups []GroupID
}

// GetSlotHistory returns the history in the view of a lighthouse.
func (v *View) GetSlotHistory() SlotHistory {
	history := SlotHistory{maps: []SlotMapVersion{{v.Move, v.Slots}}, groups: append(v.ListOtherLighthouseGroups(), v.Self.Group)}
	if v.Move != 0 {
		history.maps = slices.Concat([]SlotMapVersion{{0, v.InitialSlots}}, v.IntermediateSlots, history.maps)
	}
	return history
}

func (v *View) hasValidSlotHistory() bool {
	maps := v.GetSlotHistory().maps
	for index := 1; index < len(maps); index++ {
		if earlier := maps[index-1]; len(earlier.Slots) != SlotCount || earlier.Version >= maps[index].Version {
			return false
		}
	}
	return true
}

// GetInitialOwner returns the group that serves slot before its first move.
func (h *SlotHistory) GetInitialOwner(slot int) GroupID { return h.maps[0].Slots[slot] }

// HasOwner reports whether any map assigns slot to group.
func (h *SlotHistory) HasOwner(slot int, group GroupID) bool {
	return slices.ContainsFunc(h.maps, func(version SlotMapVersion) bool { return version.Slots[slot] == group })
}

// IterateMoves yields the moves of slot in order, except those to a group that has been removed.
func (h *SlotHistory) IterateMoves(slot int) iter.Seq[Move] {
	return func(yield func(Move) bool) {
		var source GroupID
		for index, version := range h.maps {
			owner := version.Slots[slot]
			if index > 0 && owner == h.maps[index-1].Slots[slot] || !slices.Contains(h.groups, owner) {
				continue
			}
			if index > 0 && !yield(Move{version.Version, source, owner}) {
				return
			}
			source = owner
		}
	}
}

// Rebalance returns a map in which the slot counts of groups differ by at most one. It moves as few slots as possible.
func (s SlotMap) Rebalance(groups []GroupID) SlotMap {
	counts, quotas := map[GroupID]int{}, map[GroupID]int{}
	for _, group := range s {
		counts[group]++
	}
	groups = slices.SortedStableFunc(slices.Values(groups), func(a, b GroupID) int { return counts[b] - counts[a] })
	for slot := range s {
		quotas[groups[slot%len(groups)]]++
	}
	next := make(SlotMap, len(s))
	for slot, group := range s {
		if quotas[group] > 0 {
			next[slot] = group
			quotas[group]--
		}
	}
	for slot := range next {
		if next[slot] == 0 {
			for quotas[groups[0]] == 0 {
				groups = groups[1:]
			}
			next[slot] = groups[0]
			quotas[groups[0]]--
		}
	}
	return next
}

// ListOtherLighthouseGroups returns the other lighthouse groups of the router's home, in ascending order.
func (v *View) ListOtherLighthouseGroups() []GroupID {
	var groups []GroupID
	for index := range v.Neighbors {
		if router := &v.Neighbors[index]; router.Level == Lighthouse && router.Home == v.Self.Home && router.Group != v.Self.Group {
			groups = append(groups, router.Group)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}
