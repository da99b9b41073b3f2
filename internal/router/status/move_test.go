package status

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestAbsentGroupMayBeRemovedOnlyIfTheOthersServeEverySlot(t *testing.T) {
	for _, slotCount := range []int{topology.SlotCount, topology.SlotCount - 1} {
		for _, retiringReport := range []*Report{nil, {Group: 2, TopologyVersion: 3}} {
			network := Network{Routers: []*Router{
				{Report: &Report{Group: 1, TopologyVersion: 3, Move: &Move{Version: 3, SlotCount: slotCount, MovingSlotCount: 2048}}},
				{Level: topology.Lighthouse, IsRetiring: true},
				{Level: topology.Lighthouse, IsRetiring: true, Report: retiringReport},
			}}
			var output strings.Builder
			network.writeMove(&output, topology.GlobalHome)
			require.Equal(t, slotCount == topology.SlotCount && retiringReport == nil, strings.Contains(output.String(), "finished_move = 3"), output.String())
		}
	}
}

func TestRemovalIsReportedAsSafeOnlyAfterTheMove(t *testing.T) {
	emptied := Move{Version: 3}
	for name, test := range map[string]struct {
		moves    []Move
		expected string
	}{
		"steps left":          {[]Move{emptied, {Version: 3, SlotCount: 4096, MovingSlotCount: 1}}, "Slots are moving"},
		"a group is missing":  {[]Move{emptied, {Version: 3, SlotCount: 2048}}, "Slots are moving"},
		"a group is outdated": {[]Move{{Version: 2, SlotCount: 4096}, emptied}, "Slots are moving"},
		"draining":            {[]Move{emptied, {Version: 3, SlotCount: 4096, DrainSeconds: 7}}, "for 7 s more"},
		"finished":            {[]Move{emptied, {Version: 3, SlotCount: 4096}}, "finished_move = 3"},
	} {
		var network Network
		for _, move := range test.moves {
			report := &Report{Group: topology.GroupID(len(network.Routers) + 1), TopologyVersion: move.Version, Move: &move}
			network.Routers = append(network.Routers, &Router{Report: report})
		}
		network.Routers = append(network.Routers, &Router{HomeName: "ke", Report: &Report{Group: 9, Home: 2, TopologyVersion: 9, Move: &Move{Version: 9}}})
		var output strings.Builder
		network.writeMove(&output, topology.GlobalHome)
		require.Contains(t, output.String(), test.expected, name)
	}
}

func TestAbsentGroupIsNamedWhileAnotherRetiringGroupAnswers(t *testing.T) {
	newReport := func(group topology.GroupID) *Report {
		return &Report{Group: group, TopologyVersion: 3, Move: &Move{Version: 3, SlotCount: 2048, MovingSlotCount: 2048}}
	}
	network := Network{Routers: []*Router{
		{Name: "a-1", Level: topology.Lighthouse, GroupName: "a", Report: newReport(1)},
		{Name: "b-1", Level: topology.Lighthouse, GroupName: "b", IsRetiring: true, Report: newReport(2)},
		{Name: "b-2", Level: topology.Lighthouse, GroupName: "b", IsRetiring: true},
		{Name: "x-1", Level: topology.Lighthouse, GroupName: "x", IsRetiring: true},
	}}
	var output strings.Builder
	network.writeMove(&output, topology.GlobalHome)
	require.Contains(t, output.String(), "finished_move = 3 in the topology, remove only x-1, and")
}

func TestRetiringLighthouseIsIndispensableUntilItsMoveHasDrained(t *testing.T) {
	for move, expected := range map[Move]bool{{}: true, {SlotCount: 1}: false, {MovingSlotCount: 1}: false, {DrainSeconds: 1}: false} {
		report := Report{Level: topology.Lighthouse, Retiring: true, Move: &move}
		require.Equal(t, expected, report.IsDispensable(), "%+v", move)
	}
}
