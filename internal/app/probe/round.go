package probe

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/protocol/topology"
)

const maxConcurrentCalls = 64

type groupKind uint8

const (
	kindRegion groupKind = iota
	kindSpine
	kindLighthouse
	kindCount
)

func (k groupKind) String() string { return [kindCount]string{"region", "spine", "lighthouse"}[k] }

type group struct {
	kind groupKind
	id   topology.GroupID
	name string
	// home is zero for a region.
	home topology.Home
}

// groupTable lists the groups of each kind.
type groupTable [kindCount][]group

func (t groupTable) getLargestCount() int {
	return max(len(t[kindRegion]), len(t[kindSpine]), len(t[kindLighthouse]))
}

// listGroups returns the groups that members of home use, and so none that is retiring. A regional home has only its own region.
func (c *Credentials) listGroups(directory *topology.Directory, home *topology.HomeDirectory) (groups groupTable) {
	addGroup := func(kind groupKind, id topology.GroupID, name string, home topology.Home) {
		groups[kind] = append(groups[kind], group{kind, id, cmp.Or(name, strconv.Itoa(int(id))), home})
	}
	for _, region := range directory.Regions {
		if home.ID == topology.GlobalHome || region.ID == home.ID.GetRegion() {
			addGroup(kindRegion, region.ID, region.Name, topology.GlobalHome)
		}
	}
	for _, spine := range home.Spines {
		addGroup(kindSpine, spine.ID, c.SpineNames[spine.ID], home.ID)
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(home.Slots))) {
		addGroup(kindLighthouse, id, c.LighthouseNames[id], home.ID)
	}
	return groups
}

// path is the groups through which one phone is registered.
type path [kindCount]group

func (p path) String() string {
	return fmt.Sprintf("%s/%s/%s", p[kindRegion].name, p[kindSpine].name, p[kindLighthouse].name)
}

// isPossible reports whether the groups have links. A regional spine serves only its region and its home.
func (p path) isPossible() bool {
	home := p[kindSpine].home
	return home == topology.GlobalHome || home == p[kindLighthouse].home && home.GetRegion() == p[kindRegion].id
}

func (p path) isGlobal() bool { return p[kindLighthouse].home == topology.GlobalHome }

func (p path) replaceGroup(g group) path {
	p[g.kind] = g
	return p
}

type testCall struct {
	caller, callee path
	// cause is empty if the call connected.
	cause     cause
	ringDelay time.Duration
}

// round finds the groups that fail. A connected call clears all its groups. A group is blamed only if a
// connected call fails when that group alone is substituted into it.
type round struct {
	// groups are those of the global home, and homes those of each regional one.
	groups groupTable
	homes  []groupTable
	// placeCall fills in the call's result. It is called concurrently.
	placeCall func(*testCall)
	calls     []testCall
	// workingPaths are those on which a call has connected.
	workingPaths []path
	// substitutedGroups have been put into one of workingPaths.
	substitutedGroups []group
}

func (r *round) placeAllCalls() {
	// A new order in each round covers every combination over time.
	var tables []groupTable
	for _, table := range append([]groupTable{r.groups}, r.homes...) {
		var shuffled groupTable
		for kind, groups := range table {
			for _, index := range rand.Perm(len(groups)) {
				shuffled[kind] = append(shuffled[kind], groups[index])
			}
		}
		tables = append(tables, shuffled)
	}
	// Failed groups of different kinds can be in all the paths of one alignment.
	for _, offsets := range [][kindCount]int{{0, 0, 0}, {0, 1, 0}, {0, 0, 1}, {0, 1, 1}} {
		var paths []path
		for _, table := range tables {
			if !slices.ContainsFunc(table[kindLighthouse], func(g group) bool { return !r.isSuspected(g) }) {
				paths = append(paths, slices.DeleteFunc(listCoveringPaths(table, offsets), r.isTested)...)
			}
		}
		r.testPaths(paths)
	}
	// A regional spine can be substituted only once one of its home's lighthouse groups works.
	for paths := r.takeSubstitutions(); len(paths) > 0; paths = r.takeSubstitutions() {
		r.testPaths(paths)
	}
	r.testPaths(slices.DeleteFunc(r.listPathsFromAbroad(), r.isTested))
	r.placeCalls(r.listCallsBetweenPaths())
}

func (r *round) listAllGroups() []group {
	groups := slices.Concat(r.groups[:]...)
	for _, home := range r.homes {
		groups = slices.Concat(groups, home[kindSpine], home[kindLighthouse])
	}
	return groups
}

func listCoveringPaths(table groupTable, offsets [kindCount]int) []path {
	if slices.ContainsFunc(table[:], func(groups []group) bool { return len(groups) == 0 }) {
		return nil
	}
	paths := make([]path, table.getLargestCount())
	for index := range paths {
		for kind, groups := range table {
			paths[index][kind] = groups[(index+offsets[kind])%len(groups)]
		}
	}
	return paths
}

func (r *round) isTested(p path) bool {
	return slices.ContainsFunc(r.calls, func(call testCall) bool { return call.caller == p })
}

func (r *round) isSuspected(g group) bool {
	return !slices.ContainsFunc(r.workingPaths, func(p path) bool { return p[g.kind] == g })
}

// takeSubstitutions returns a path for each suspected group that has had none, if it fits into a working path.
func (r *round) takeSubstitutions() (paths []path) {
	for _, g := range r.listAllGroups() {
		if !r.isSuspected(g) || slices.Contains(r.substitutedGroups, g) {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(r.workingPaths), func(p path) bool { return !p.replaceGroup(g).isPossible() })
		if len(candidates) == 0 {
			continue
		}
		// Only a path through its own region takes a regional spine afterward.
		index := slices.IndexFunc(candidates, func(p path) bool { return p[kindRegion].id == g.home.GetRegion() })
		if index < 0 {
			index = len(paths) % len(candidates)
		}
		paths, r.substitutedGroups = append(paths, candidates[index].replaceGroup(g)), append(r.substitutedGroups, g)
	}
	return paths
}

// listPathsFromAbroad returns a path from another region to each regional lighthouse group that works.
func (r *round) listPathsFromAbroad() (paths []path) {
	for _, home := range r.homes {
		for _, g := range home[kindLighthouse] {
			index := slices.IndexFunc(r.workingPaths, func(p path) bool { return p.isGlobal() && p[kindRegion].id != g.home.GetRegion() })
			if index >= 0 && !r.isSuspected(g) {
				paths = append(paths, r.workingPaths[index].replaceGroup(g))
			}
		}
	}
	return paths
}

// listCallsBetweenPaths joins the working paths in a cycle, which tests forwarding between lighthouse groups, and transit between homes.
func (r *round) listCallsBetweenPaths() (calls []testCall) {
	for index, caller := range r.workingPaths {
		if callee := r.workingPaths[(index+1)%len(r.workingPaths)]; callee != caller {
			calls = append(calls, testCall{caller: caller, callee: callee})
		}
	}
	return calls
}

func (r *round) testPaths(paths []path) {
	var calls []testCall
	for _, p := range paths {
		calls = append(calls, testCall{caller: p, callee: p})
	}
	r.placeCalls(calls)
	for _, call := range calls {
		if call.cause == "" {
			r.workingPaths = append(r.workingPaths, call.caller)
		}
	}
}

func (r *round) placeCalls(calls []testCall) {
	var running errgroup.Group
	running.SetLimit(maxConcurrentCalls)
	for index := range calls {
		running.Go(func() error { r.placeCall(&calls[index]); return nil })
	}
	_ = running.Wait() // Each call records its own cause.
	r.calls = append(r.calls, calls...)
}

func (r *round) buildResult() *Result {
	result := &Result{callCount: len(r.calls)}
	for _, g := range r.listAllGroups() {
		result.groups = append(result.groups, r.judgeGroup(g))
	}
	for _, call := range r.calls {
		if call.cause == "" {
			result.connectedCount++
		} else if !slices.ContainsFunc(call.caller[:], r.isSuspected) {
			result.pathFailures = append(result.pathFailures, call)
		}
	}
	return result
}

func (r *round) judgeGroup(g group) groupResult {
	result := groupResult{group: g, state: stateUnknown}
	for _, call := range r.calls {
		switch {
		case call.caller[g.kind] != g:
		case call.cause == "":
			return groupResult{group: g, state: stateOK, ringDelay: call.ringDelay}
		default:
			result.cause = call.cause
		}
	}
	if slices.Contains(r.substitutedGroups, g) && result.cause != causeDenied && result.cause != causeSuperseded {
		result.state = stateFailed
	}
	return result
}
