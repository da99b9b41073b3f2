package status

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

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
