package sim

import (
	"sync/atomic"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// borders holds the state of each country's border.
type borders struct {
	portalCountries map[topology.RouterID]uint16
	// cutCounts holds the number of cuts in progress for each country.
	cutCounts []atomic.Int32
}

func newBorders(directory *topology.Directory) borders {
	b := borders{make(map[topology.RouterID]uint16), make([]atomic.Int32, len(directory.Regions))}
	for country, region := range directory.Regions {
		for _, portal := range region.Portals {
			b.portalCountries[portal.ID] = uint16(country)
		}
	}
	return b
}

func (b *borders) isCut(country uint16) bool { return b.cutCounts[country].Load() > 0 }

// isPathCut reports whether a cut border lies between a device and a portal.
func (w *worker) isPathCut(deviceIndex uint32, portal topology.RouterID) bool {
	phoneCountry, portalCountry := w.users[w.devices[deviceIndex].user].country, w.borders.portalCountries[portal]
	return phoneCountry != portalCountry && (w.borders.isCut(phoneCountry) || w.borders.isCut(portalCountry))
}

// cutCountry stops the router links, phones' packets and pushes that cross the border of the event's country.
func (f *fault) cutCountry(region topology.GroupID) error {
	f.recordFault(f.event.Action)
	healLinks, err := f.options.Cluster.IsolateRegion(region)
	if err != nil {
		return err
	}
	cutCount := &f.borders.cutCounts[f.event.Country-1]
	cutCount.Add(1)
	f.recoverRouters = func() error {
		healLinks()
		cutCount.Add(-1)
		return nil
	}
	return nil
}
