package cluster

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Target is a rule for choosing the routers of a fault, spelled as in a workload file.
type Target string

// The targets.
const (
	// TargetBusiest prefers the routers that have used the most CPU time, and among lighthouses leaders.
	TargetBusiest Target = "busiest"
	// TargetFollower prefers lighthouses that are not leaders. At other levels it is TargetRandom.
	TargetFollower Target = "follower"
	// TargetRandom chooses uniformly.
	TargetRandom Target = "random"
)

// LevelEach selects routers at every level.
const LevelEach = "each"

// Selection describes the routers of a fault.
type Selection struct {
	// Level is the name of a level, or LevelEach.
	Level string
	// Count is the number of groups at each level. Target chooses one router in each.
	Count  int
	Target Target
	// Scope extends the choice to the routers' groups or levels.
	Scope workload.Scope
	// Site is the core site of workload.ScopeSite, counted from 1.
	Site int
	// Region, unless it is zero, is the only region to choose from. Count is then the number of its routers at each level.
	Region topology.GroupID
}

// SelectRouters skips routers that are stopped, paused or partitioned.
func (c *Cluster) SelectRouters(ctx context.Context, selection Selection, random *rand.Rand) ([]*Router, error) {
	if !slices.Contains([]Target{TargetBusiest, TargetFollower, TargetRandom}, selection.Target) {
		return nil, fmt.Errorf("target %q is not busiest, follower or random", selection.Target)
	}
	return c.selectRouters(selection, func(level topology.Level) []*Router { return c.rankRouters(ctx, level, selection.Target, random) })
}

// DrawRouters is SelectRouters with TargetRandom among the routers for which isWorking holds. It examines no process, so every
// machine of a network draws the same routers from the same random.
func (m *Manifest) DrawRouters(selection Selection, random *rand.Rand, isWorking func(*Router) bool) ([]*Router, error) {
	return m.selectRouters(selection, func(level topology.Level) []*Router { return m.shuffleRouters(level, random, isWorking) })
}

// selectRouters takes the working routers of each level, best target first, from rankRouters.
func (m *Manifest) selectRouters(selection Selection, rankRouters func(topology.Level) []*Router) ([]*Router, error) {
	levels, err := m.ListLevels(selection)
	if err != nil {
		return nil, err
	}
	var selected []*Router
	for _, level := range levels {
		candidates := slices.DeleteFunc(rankRouters(level), func(router *Router) bool {
			return selection.Region != 0 && router.GetLocation() != selection.Region ||
				selection.Scope == workload.ScopeSite && (router.Home.IsRegional() || m.getSite(router)+1 != selection.Site)
		})
		routers, err := selection.chooseRouters(level, candidates)
		if err != nil {
			return nil, err
		}
		selected = append(selected, routers...)
	}
	return selected, nil
}

func (m *Manifest) shuffleRouters(level topology.Level, random *rand.Rand, isWorking func(*Router) bool) []*Router {
	routers := m.ListRouters(level)
	random.Shuffle(len(routers), func(i, j int) { routers[i], routers[j] = routers[j], routers[i] })
	return slices.DeleteFunc(routers, func(router *Router) bool { return !isWorking(router) })
}

// ListLevels returns the levels at which s takes routers.
func (m *Manifest) ListLevels(s Selection) ([]topology.Level, error) {
	switch {
	case s.Level != LevelEach:
		level, err := topology.ParseLevel(s.Level)
		return []topology.Level{level}, err
	case s.Scope == workload.ScopeSite:
		return []topology.Level{topology.Spine, topology.Lighthouse}, nil
	case s.Region != 0 && !slices.ContainsFunc(m.ListRouters(topology.Spine), func(spine *Router) bool { return spine.GetLocation() == s.Region }):
		return []topology.Level{topology.Portal, topology.Relay}, nil
	default:
		return topology.Levels[:], nil
	}
}

// GetLocation returns the region in which the router runs, or zero for the core.
func (r *Router) GetLocation() topology.GroupID {
	return (&topology.Router{Level: r.Level, Group: r.Group, Home: r.Home}).GetLocation()
}

// chooseRouters applies Count and Scope to the candidates of one level, which are ordered best target first.
func (s *Selection) chooseRouters(level topology.Level, candidates []*Router) (chosen []*Router, _ error) {
	if s.Region != 0 && s.Scope == workload.ScopeMember {
		if len(candidates) < s.Count {
			return nil, fmt.Errorf("count is %d, but the region has only %d working routers of level %s", s.Count, len(candidates), level)
		}
		return candidates[:s.Count], nil
	}
	groups := map[topology.GroupID]bool{}
	for _, router := range candidates {
		if s.includesRouter(router, groups) {
			groups[router.Group], chosen = true, append(chosen, router)
		}
	}
	if len(groups) < s.Count {
		return nil, fmt.Errorf("count is %d, but only %d groups have a working %s", s.Count, len(groups), level)
	}
	return chosen, nil
}

// includesRouter reports whether to select router, given the groups of the better targets that are selected.
func (s *Selection) includesRouter(router *Router, selectedGroups map[topology.GroupID]bool) bool {
	switch {
	case s.Scope == workload.ScopeLevel || s.Scope == workload.ScopeSite:
		return true
	case selectedGroups[router.Group]:
		return s.Scope == workload.ScopeGroup
	default:
		return len(selectedGroups) < s.Count
	}
}

// rankRouters returns the working routers of a level, best target first.
func (c *Cluster) rankRouters(ctx context.Context, level topology.Level, target Target, random *rand.Rand) []*Router {
	routers := c.shuffleRouters(level, random, func(router *Router) bool {
		return c.getProcess(router).isResponsive() && (c.proxy == nil || !c.proxy.IsPartitioned(router.ID))
	})
	if target == TargetBusiest {
		cpuTimes := map[*Router]time.Duration{}
		for _, router := range routers {
			cpuTimes[router] = c.getProcess(router).readUsage().CPUTime
		}
		slices.SortStableFunc(routers, func(a, b *Router) int { return cmp.Compare(cpuTimes[b], cpuTimes[a]) })
	}
	if level != topology.Lighthouse || target == TargetRandom {
		return routers
	}
	isPreferred := make([]bool, len(routers))
	_ = runForEach(len(routers), func(index int) error {
		report, err := routers[index].FetchStatus(ctx)
		isPreferred[index] = err == nil && report.Leader == (target == TargetBusiest)
		return nil
	})
	var preferred, others []*Router
	for index, router := range routers {
		if isPreferred[index] {
			preferred = append(preferred, router)
		} else {
			others = append(others, router)
		}
	}
	return append(preferred, others...)
}
