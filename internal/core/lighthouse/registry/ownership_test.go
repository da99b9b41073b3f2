package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/registrytest"
)

// Protocol version 2 kept only the first and the latest slot map, and every group recorded every move. Here the
// slot went from group 1 to group 2 in version 3, and other slots moved in version 4. Version 5 gives it to group 3.
func TestRecordsOfAnIncompleteHistoryKeepTheirMeaning(t *testing.T) {
	const slot = 7
	newMap := func(owner topology.GroupID) topology.SlotMap { return topology.NewSlotMap([]topology.GroupID{owner}) }
	for group, state := range map[topology.GroupID]slotState{1: slotErased, 2: slotSettled, 3: slotErased} {
		store, err := loadStore(&registrytest.Storage{})
		require.NoError(t, err)
		require.NoError(t, store.bindToGroup(group, 1))
		store.replayRows(appendSlotRow(nil, slot, slotRecord{version: getSlotVersion(3, state), owner: 2}))
		view := topology.View{Self: topology.Router{Level: topology.Lighthouse, Group: group}, InitialSlots: newMap(1), Move: 4, Slots: newMap(2)}
		for other := range topology.GroupID(3) {
			view.Neighbors = append(view.Neighbors, topology.Router{Level: topology.Lighthouse, Group: other + 1})
		}
		o := newOwnership(store, &view)
		owner, isOwned := o.findOwner(slot)
		require.Equal(t, []any{topology.GroupID(2), group == 2}, []any{owner, isOwned}, "group %d", group)
		require.True(t, o.hasFinished(slot, topology.Move{Version: 4, Source: 1, Target: 2}), "group %d", group)

		next := view
		next.IntermediateSlots, next.Move, next.Slots = []topology.SlotMapVersion{{Version: 4, Slots: view.Slots}}, 5, newMap(3)
		o.setView(&next)
		move, found := o.findNextMove(slot)
		require.Equal(t, group != 1, found, "group %d", group)
		require.True(t, !found || move == topology.Move{Version: 5, Source: 2, Target: 3}, "group %d", group)
	}
}
