package sim

import (
	"slices"
	"sync/atomic"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// cohorts separates the attempts that a workload targets from the others, whose ring success shows
// whether the network isolates them. A cohort that the workload does not call for is zero.
type cohorts struct {
	hotIdentity, slowGroup, largestCountry, sharedAddress, other history.Cohort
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

// classifyAttempt returns the first cohort that either party belongs to.
func (w *worker) classifyAttempt(caller *user, callee history.Identity, calleeKey *identity.ID) history.Cohort {
	isSlow := func(key *identity.ID) bool {
		return slices.Contains(*w.cohorts.slowGroups.Load(), w.directory.Slots[key.GetSlot()])
	}
	switch c := &w.cohorts; {
	case c.hotIdentity != 0 && callee == w.population.HotIdentity:
		return c.hotIdentity
	case c.slowGroup != 0 && (isSlow(calleeKey) || isSlow(&w.identityKeys[caller.identity])):
		return c.slowGroup
	case c.sharedAddress != 0 && (w.population.IsBehindNAT(caller.identity) || w.population.IsBehindNAT(callee)):
		return c.sharedAddress
	case c.largestCountry != 0 && min(w.getCurrentRegion(caller.identity), w.getCurrentRegion(callee)) == history.LargestRegion:
		return c.largestCountry
	default:
		return c.other
	}
}
