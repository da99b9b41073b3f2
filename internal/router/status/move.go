package status

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Move is a lighthouse group's part in the latest change of the slot map.
type Move struct {
	// Version is the topology version that changed the map.
	Version uint64 `json:"version"`
	// SlotCount is the number of slots that the group serves, and MovingSlotCount of those for which it has steps left.
	SlotCount       int `json:"slots"`
	MovingSlotCount int `json:"moving_slots"`
	// UnclaimedSlotCount is the number of slots that it has released to a retiring group, and not yet erased.
	UnclaimedSlotCount int `json:"unclaimed_slots,omitempty"`
	// DrainSeconds is how long phones and calls may still use handles from before the latest step.
	DrainSeconds int `json:"drain_seconds"`
}

// IsDispensable reports whether the router is retiring, and no member depends on it. Phones address a lighthouse until its group's move has ended and drained.
func (r *Report) IsDispensable() bool {
	return r.Retiring && (r.Level != topology.Lighthouse || r.Move != nil && r.Move.SlotCount == 0 && r.Move.MovingSlotCount == 0 && r.Move.DrainSeconds == 0)
}

// SumMoves sums the groups' reports of the newest move in home. isFinished requires that they account for every slot.
func (n *Network) SumMoves(home topology.Home) (total Move, isFinished bool) {
	groups := map[topology.GroupID]Move{}
	for _, router := range n.Routers {
		if router.Report == nil || router.Report.Home != home || router.Report.Move == nil || router.Report.Move.Version < total.Version {
			continue
		}
		move := router.Report.Move
		if move.Version > total.Version {
			total = Move{Version: move.Version}
			clear(groups)
		}
		if move.MovingSlotCount >= groups[router.Report.Group].MovingSlotCount {
			groups[router.Report.Group] = *move
		}
		total.DrainSeconds = max(total.DrainSeconds, move.DrainSeconds)
	}
	for _, move := range groups {
		total.SlotCount, total.MovingSlotCount = total.SlotCount+move.SlotCount, total.MovingSlotCount+move.MovingSlotCount
		total.UnclaimedSlotCount += move.UnclaimedSlotCount
	}
	return total, total.MovingSlotCount == 0 && total.SlotCount == topology.SlotCount
}

// listAbsentRetiringLighthouses returns the names of the retiring lighthouses of home in whose group none answers.
func (n *Network) listAbsentRetiringLighthouses(home topology.Home) (names []string) {
	for _, router := range n.Routers {
		isInHome := home.IsRegional() && router.HomeName == n.getHomeName(home) || !home.IsRegional() && router.HomeName == ""
		isAnsweringMember := func(other *Router) bool {
			return other.Level == topology.Lighthouse && other.GroupName == router.GroupName && other.Report != nil
		}
		if router.Level == topology.Lighthouse && router.IsRetiring && isInHome && !slices.ContainsFunc(n.Routers, isAnsweringMember) {
			names = append(names, safetext.Escape(router.Name))
		}
	}
	return names
}

// writeMove writes nothing unless a move is in progress or has left a lighthouse without slots.
func (n *Network) writeMove(output io.Writer, home topology.Home) {
	total, isFinished := n.SumMoves(home)
	prefix, location := "", "the topology"
	if home.IsRegional() {
		prefix, location = fmt.Sprintf("Home %s: ", n.getHomeName(home)), fmt.Sprintf("[home.%s]", n.getHomeName(home))
	}
	var emptied []string
	for _, router := range n.Routers {
		if report := router.Report; report != nil && report.Home == home && report.Move != nil && report.Move.SlotCount == 0 {
			emptied = append(emptied, safetext.Escape(router.Name))
		}
	}
	absent := n.listAbsentRetiringLighthouses(home)
	isPublished := !slices.ContainsFunc(n.Routers, func(router *Router) bool {
		return router.Report != nil && (router.Report.TopologyVersion < total.Version || router.Report.Stage == topology.StageInstalled.String())
	})
	switch {
	case total.Version == 0:
	case !isFinished && total.SlotCount+total.UnclaimedSlotCount == topology.SlotCount && isPublished && len(absent) > 0:
		fmt.Fprintf(output, "%sA retiring group does not answer, and the others hold every slot. If it has never run, set finished_move = %d in %s, "+
			"remove only %s, and publish. Otherwise start it.\n", prefix, total.Version, location, strings.Join(absent, ", "))
	case !isFinished:
		fmt.Fprintf(output, "%sSlots are moving: the lighthouses that answer serve %d of %d, and have %d slot steps left. Keep all lighthouses running.\n",
			prefix, total.SlotCount, topology.SlotCount, total.MovingSlotCount)
	case len(emptied) == 0:
	case total.DrainSeconds > 0 || !isPublished:
		fmt.Fprintf(output, "%sThe slots have moved. Keep all lighthouses running until every router has activated the update, and for %d s more.\n", prefix, total.DrainSeconds)
	default:
		fmt.Fprintf(output, "%sThe move is finished. Set finished_move = %d in %s, remove %s, publish, and then switch them off.\n",
			prefix, total.Version, location, strings.Join(emptied, ", "))
	}
}
