package status

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// listHomes returns the global home, and then the regional ones that a report names.
func (n *Network) listHomes() []topology.Home {
	homes := map[topology.Home]bool{topology.GlobalHome: true}
	for _, router := range n.Routers {
		if router.Report != nil {
			homes[router.Report.Home] = true
		}
	}
	return slices.Sorted(maps.Keys(homes))
}

// getHomeName returns the number of a regional home unless a router that answers has its name from the topology.
func (n *Network) getHomeName(home topology.Home) string {
	if home == topology.GlobalHome {
		return topology.GlobalHomeName
	}
	for _, router := range n.Routers {
		// A home has the number of its region, so a relay names it also while its own routers do not answer.
		if report := router.Report; report != nil && report.Level == topology.Relay && report.Group == home.GetRegion() {
			return safetext.Escape(report.GroupName)
		} else if report != nil && report.Home == home && router.HomeName != "" {
			return router.HomeName
		}
	}
	return fmt.Sprint(uint16(home))
}

// getRouterHomeName is empty for a router of the core, a relay and a portal.
func (n *Network) getRouterHomeName(router *Router) string {
	if router.HomeName == "" && router.Report != nil && router.Report.Home.IsRegional() {
		return n.getHomeName(router.Report.Home)
	}
	return router.HomeName
}

// writeCuts writes one line for each home to which some router has no link.
func (n *Network) writeCuts(output io.Writer) {
	counts := map[topology.Home]int{}
	for _, router := range n.Routers {
		if router.Report != nil {
			for _, home := range router.Report.UnreachableHomes {
				counts[home]++
			}
		}
	}
	for _, home := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "Home %s is down or cut off for %d of the routers that answer. Each side of a cut serves the members of its own homes.\n", n.getHomeName(home), counts[home])
	}
}
