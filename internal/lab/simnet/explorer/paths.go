package explorer

import (
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// RuleLastingOutage reports a call or login that is slow although every failed path has a working alternative,
// and the routers have had time to find it.
const RuleLastingOutage = "lasting-outage"

const (
	// pathScenarioPeriod is the distance between the seeds for which NewScenario returns a path scenario.
	pathScenarioPeriod = 16
	// convergencePeriod covers the discovery of an idle link's failure, the health reports, and an election.
	convergencePeriod = 2*timing.LinkRefreshInterval + timing.HealthDelay + timing.MaxElectionTimeout
	observationPeriod = 10 * time.Second
	// loginDeadline allows one retransmission, and none after a second loss.
	loginDeadline = 2 * time.Second
)

// drawSiteSides returns a region's relays and one site's routers, or two sites' routers.
func (a actor) drawSiteSides() (left, right []*simnet.Router) {
	sites := a.Perm(topology.LighthouseGroupSize)
	if a.drawBool(0.6) {
		return a.network.GetGroup(topology.Relay, a.drawRegion()), a.network.GetSite(sites[0])
	}
	return a.network.GetSite(sites[0]), a.network.GetSite(sites[1])
}

// drawPathSides returns the sides of drawSiteSides, or a router and some or all members of a neighboring group.
func (a actor) drawPathSides() (left, right []*simnet.Router) {
	if a.drawBool(0.4) {
		return a.drawSiteSides()
	}
	router := drawElement(a.random, a.network.Routers)
	neighbor := drawElement(a.random, router.ListNeighbors())
	if a.drawBool(0.3) {
		return []*simnet.Router{router}, []*simnet.Router{neighbor}
	}
	return []*simnet.Router{router}, a.network.GetGroup(neighbor.Level, neighbor.Group)
}

// cutSite blocks the paths to a site for a while, in both directions or either one.
func (a actor) cutSite() {
	left, right := a.drawSiteSides()
	a.cutPaths(simnet.ToNodes(left...), simnet.ToNodes(right...), a.drawFaultDuration())
}

// degradePaths gives some paths loss, reordering or a longer route for a while.
func (a actor) degradePaths() {
	left, right := a.drawPathSides()
	conditions := drawElement(a.random, []simnet.PathConditions{
		{Loss: drawElement(a.random, []float64{0.05, 0.2, 0.5})},
		{Jitter: a.drawLogUniform(5*time.Millisecond, 100*time.Millisecond)},
		{Delay: a.drawLogUniform(10*time.Millisecond, 200*time.Millisecond)},
	})
	duration := a.drawFaultDuration()
	for _, direction := range a.drawDirections(left, right) {
		a.schedule(duration, a.network.Degrade(direction[0], direction[1], conditions).Heal)
	}
}

// drawDirections returns one or both pairs of senders and receivers.
func (a actor) drawDirections(left, right []*simnet.Router) [][2][]*simnet.Router {
	both := [][2][]*simnet.Router{{left, right}, {right, left}}
	return drawElement(a.random, [][][2][]*simnet.Router{both, both, both[:1], both[1:]})
}

// newPathScenario returns a scenario in which paths fail for good, and every router stays up. Users must not
// notice it after convergencePeriod.
func newPathScenario(seed uint64) *Scenario {
	r := newRandom(seed)
	s := &Scenario{Parameters: Parameters{
		Seed: seed, HandleEpoch: topologyfile.DefaultHandleEpoch, Conditions: simnet.DefaultConditions, IdentityCount: 6,
		Duration: warmUpPeriod + convergencePeriod + observationPeriod + report.RingDeadline,
		Shape: topologyfile.Shape{
			LighthouseGroups: 2, SpineGroups: 1 + r.IntN(2), SpinesPerGroup: 3, Regions: 2, RelaysPerRegion: 2 + r.IntN(2), PortalsPerRegion: 2,
		},
	}}
	s.Conditions.AccessDelay = r.drawLogUniform(time.Millisecond, 30*time.Millisecond)
	s.Conditions.LinkDelay = r.drawLogUniform(time.Millisecond, 40*time.Millisecond)
	addSteps := func(count int, start, period time.Duration, kind *action) {
		for range count {
			s.Steps = append(s.Steps, Step{start + r.drawUniform(0, period), kind, r.Uint64()})
		}
	}
	addSteps(1+r.IntN(12), warmUpPeriod, 0, &action{name: "fail_paths", apply: actor.failPaths})
	addSteps(20, warmUpPeriod, convergencePeriod/2, &action{name: "untimed_call", apply: func(a actor) { a.startUncrossedCall("") }})
	addSteps(40, warmUpPeriod+convergencePeriod, observationPeriod, &action{name: "timed_call", apply: func(a actor) { a.startUncrossedCall(RuleLastingOutage) }})
	addSteps(6, warmUpPeriod+convergencePeriod, observationPeriod, &action{name: "timed_login", apply: actor.startTimedLogin})
	if seed%(2*pathScenarioPeriod) != 0 {
		s.Homes, s.IdentityCount = []simnet.HomeShape{{Region: homeRegion}}, 8
		if r.drawBool(0.6) {
			s.addLastingCut(r)
		}
	}
	return s
}

// failPaths cuts some paths or makes their route much longer, unless that would leave a hop without an alternative.
func (a actor) failPaths() {
	left, right := a.drawPathSides()
	failed := slices.Clone(a.failedLinks)
	for _, router := range left {
		for _, other := range right {
			failed = append(failed, [2]*simnet.Router{router, other})
		}
	}
	if !failed.leavesAlternatives(a.network.Routers, a.IsCut) {
		return
	}
	a.failedLinks = failed
	a.counts["failed paths"]++
	isCut := a.drawBool(0.7)
	for _, direction := range a.drawDirections(left, right) {
		if isCut {
			a.network.Block(simnet.ToNodes(direction[0]...), simnet.ToNodes(direction[1]...))
		} else {
			a.counts[longRouteCount]++
			a.network.Degrade(direction[0], direction[1], simnet.PathConditions{Delay: 500 * time.Millisecond})
		}
	}
}

// linkSet holds links by their two ends, in any order.
type linkSet [][2]*simnet.Router

// listNeighbors omits those across the border of homeRegion if isCut is set.
func listNeighbors(router *simnet.Router, isCut bool) []*simnet.Router {
	return slices.DeleteFunc(router.ListNeighbors(), func(neighbor *simnet.Router) bool {
		return isCut && (router.GetLocation() == homeRegion) != (neighbor.GetLocation() == homeRegion)
	})
}

// listReachable returns the neighbors of router to which the set has no link.
func (s linkSet) listReachable(router *simnet.Router, isCut bool) []*simnet.Router {
	return slices.DeleteFunc(listNeighbors(router, isCut), func(neighbor *simnet.Router) bool {
		return slices.Contains(s, [2]*simnet.Router{router, neighbor}) || slices.Contains(s, [2]*simnet.Router{neighbor, router})
	})
}

// leavesAlternatives reports whether, without the set's links, each router still reaches every neighboring destination,
// directly or through one sibling. A spine must so reach every lighthouse, because any may lead, and a lighthouse
// must keep a sibling.
func (s linkSet) leavesAlternatives(routers []*simnet.Router, isCut bool) bool {
	for _, router := range routers {
		direct := s.listReachable(router, isCut)
		reachable := slices.Clone(direct)
		for _, sibling := range direct {
			if sibling.GetDestination() == router.GetDestination() {
				reachable = append(reachable, s.listReachable(sibling, isCut)...)
			}
		}
		for _, neighbor := range listNeighbors(router, isCut) {
			isSibling := neighbor.GetDestination() == router.GetDestination()
			isAlternative := func(other *simnet.Router) bool {
				if router.Level == topology.Spine && neighbor.Level == topology.Lighthouse {
					return other == neighbor
				}
				return other.GetDestination() == neighbor.GetDestination()
			}
			if (!isSibling || router.Level == topology.Lighthouse) && !slices.ContainsFunc(reachable, isAlternative) {
				return false
			}
		}
	}
	return true
}

// startUncrossedCall calls a later phone from an earlier one. A phone may defer an invite while it has another
// call with the same peer.
func (a actor) startUncrossedCall(rule string) {
	indexes := a.Perm(a.IdentityCount)[:2]
	caller, callee := a.network.Phones[slices.Min(indexes)], a.network.Phones[slices.Max(indexes)]
	isPending := func(c *simnet.Call) bool { return c.Caller == caller && c.Callee == callee.Identity && !c.HasEnded() }
	switch {
	case slices.ContainsFunc(a.network.Calls, isPending):
	case rule != "" && a.crossesCut(caller, callee):
		a.startCallAcrossCut(caller, callee)
	default:
		a.startTimedCall(caller, callee, rule)
	}
}

func (a actor) startTimedLogin() {
	p := a.network.AddPhoneInGroup(fmt.Sprint("newcomer-", len(a.network.Identities)), a.drawLighthouseGroup())
	p.Region = a.drawRegion()
	p.Login()
	if a.crossesCut(p) {
		return
	}
	a.network.Schedule(loginDeadline, func() {
		if p.Version == 0 {
			a.network.AddViolation(RuleLastingOutage, "%s is not registered %s after its login", p, loginDeadline)
		}
	})
}
