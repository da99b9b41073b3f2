package sim

import (
	"sync/atomic"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// borders holds the state of each country's border.
type borders struct {
	portalRegions map[topology.RouterID]history.Region
	// cutCounts holds the number of cuts in progress for each history.Region. That of the core, which is zero, has none.
	cutCounts []atomic.Int32
}

func newBorders(directory *topology.Directory) borders {
	b := borders{make(map[topology.RouterID]history.Region), make([]atomic.Int32, toRegion(len(directory.Regions)))}
	for country, region := range directory.Regions {
		for _, portal := range region.Portals {
			b.portalRegions[portal.ID] = toRegion(country)
		}
	}
	return b
}

func (b *borders) isCutBetween(first, second history.Region) bool {
	return first != second && b.cutCounts[first].Load()+b.cutCounts[second].Load() > 0
}

// isPathCut reports whether a cut border lies between a device and a portal.
func (w *worker) isPathCut(deviceIndex uint32, portal topology.RouterID) bool {
	return w.borders.isCutBetween(toRegion(w.users[w.devices[deviceIndex].user].country), w.borders.portalRegions[portal])
}

// cutCountry stops the router links, phones' packets and pushes that cross the border of the event's country.
func (f *fault) cutCountry(region topology.GroupID) (err error) {
	f.recordFault(f.event.Action)
	healLinks := func() {}
	if f.options.Cluster != nil {
		healLinks, err = f.options.Cluster.IsolateRegion(region)
		if err != nil {
			return err
		}
	}
	cutCount := &f.borders.cutCounts[f.event.Country]
	cutCount.Add(1)
	f.recoverRouters = func() error {
		healLinks()
		cutCount.Add(-1)
		return nil
	}
	return nil
}
