package sim

import (
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// getHomeRegion returns the region of an identity's home, or zero for the global one, which every flooder has.
func (w *world) getHomeRegion(index history.Identity) history.Region {
	if int(index) >= w.load.Phones || !w.population.ChoosesRegionalHome(index) {
		return 0
	}
	country := w.population.GetCountry(index)
	if _, hasHome := w.initialDirectory.GetHome(topology.Home(w.initialDirectory.Regions[country].ID)); !hasHome {
		return 0
	}
	return toRegion(country)
}

func (w *world) getHome(index history.Identity) topology.Home {
	region := w.getHomeRegion(index)
	if region == 0 {
		return topology.GlobalHome
	}
	return topology.Home(w.initialDirectory.Regions[region-history.LargestRegion].ID)
}

// getLighthouseGroup returns the group that holds the binding of the identity with index and key.
func (w *world) getLighthouseGroup(directory *topology.Directory, index history.Identity, key *identity.ID) topology.GroupID {
	home, exists := directory.GetHome(w.getHome(index))
	if !exists {
		return 0
	}
	return home.Slots[key.GetSlot()]
}

// toRegion takes the index of a country.
func toRegion[T int | uint16](country T) history.Region {
	return history.LargestRegion + history.Region(country)
}
