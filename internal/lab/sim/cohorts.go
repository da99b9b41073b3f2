package sim

import (
	"slices"
	"sync/atomic"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// cohorts separates the attempts that a workload targets from the others, whose ring success shows
// whether the network isolates them. A cohort that the workload does not call for is zero.
type cohorts struct {
	regional, hotIdentity, slowGroup, largestCountry, sharedAddress, other history.Cohort
	// slowGroups holds the lighthouse groups that an event has slowed so far.
	slowGroups *atomic.Pointer[[]topology.GroupID]
}

func newCohorts(load *workload.Workload, symbols *history.Symbols) cohorts {
	c := cohorts{slowGroups: new(atomic.Pointer[[]topology.GroupID])}
	c.slowGroups.Store(new([]topology.GroupID))
	enableCohort := func(cohort *history.Cohort, name string, isNeeded bool) {
		if isNeeded {
			*cohort, c.other = symbols.InternCohort(name), symbols.InternCohort("other")
		}
	}
	enableCohort(&c.regional, "regional", load.Population.RegionalHome > 0)
	for _, phase := range load.Phases {
		enableCohort(&c.hotIdentity, "hot_identity", phase.HotIdentity > 0)
		enableCohort(&c.largestCountry, "largest_country", phase.HotCountry+phase.HotCallers > 0)
	}
	for _, event := range load.Events {
		enableCohort(&c.slowGroup, "slow_group", event.Action == workload.ActionSlow)
		enableCohort(&c.largestCountry, "largest_country", event.Action == workload.ActionPowerCut || event.Action == workload.ActionCut && event.Country == 1)
	}
	enableCohort(&c.largestCountry, "largest_country", len(load.Floods) > 0 || load.Population.CountryZipf+load.Population.LargestCountryShare > 0)
	enableCohort(&c.sharedAddress, "shared_address", load.Population.SharedAddress > 0)
	return c
}

// addSlowGroup may be called by one goroutine at a time.
func (c *cohorts) addSlowGroup(group topology.GroupID) {
	if groups := *c.slowGroups.Load(); !slices.Contains(groups, group) {
		c.slowGroups.Store(new(append(slices.Clone(groups), group)))
	}
}

// classifyAttempt returns the first cohort that the attempt with the event start belongs to.
func (w *worker) classifyAttempt(start *history.Event, calleeKey *identity.ID) history.Cohort {
	caller, callee := start.Identity, start.Callee
	isSlow := func(index history.Identity, key *identity.ID) bool {
		return slices.Contains(*w.cohorts.slowGroups.Load(), w.getLighthouseGroup(w.directory, index, key))
	}
	switch c := &w.cohorts; {
	case replay.IsRegionalCall(start.Regions, start.Homes):
		return c.regional
	case c.hotIdentity != 0 && callee == w.population.HotIdentity:
		return c.hotIdentity
	case c.slowGroup != 0 && (isSlow(callee, calleeKey) || isSlow(caller, &w.identityKeys[caller])):
		return c.slowGroup
	case c.sharedAddress != 0 && (w.population.IsBehindNAT(caller) || w.population.IsBehindNAT(callee)):
		return c.sharedAddress
	case c.largestCountry != 0 && slices.Contains(start.Regions[:], history.LargestRegion):
		return c.largestCountry
	default:
		return c.other
	}
}
