package explorer

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// RuleSlowFailure reports an attempt across a cut that does not end quickly as unavailable.
const RuleSlowFailure = "slow-failure"

const (
	// homePeriod is the distance between the seeds whose networks have regional homes.
	homePeriod = 4
	// homeRegion has a home in every such network.
	homeRegion topology.GroupID = 1
	// longRouteCount is the key in Result.Counts of the paths that failPaths has made longer.
	longRouteCount = "long routes"
	// maxFailureDelay is twice the path timeout of a phone that has measured the long routes of failPaths. Any other
	// phone needs timing.CutAttemptTimeout.
	maxFailureDelay = 5 * time.Second
)

var (
	regionCut = &action{"cut_region", 0, func(a actor) { a.cutRegion(a.drawFaultDuration()) }}
	// longRegionCut outlasts the retransmissions of a hang-up.
	longRegionCut = &action{"long_cut", 0, func(a actor) { a.cutRegion(a.drawUniform(timing.HangupTimeout, 3*timing.HangupTimeout)) }}
)

// addHomes gives one or two regions a home, and adds cuts.
func (s *Scenario) addHomes(r random) {
	s.Shape.LighthouseGroups, s.Shape.Regions = max(s.Shape.LighthouseGroups, topology.MinTransitGroups+r.IntN(2)), 2
	s.Homes = []simnet.HomeShape{{Region: homeRegion, LighthouseGroups: 1 + r.IntN(2)}}
	if r.drawBool(0.25) {
		s.Homes = append(s.Homes, simnet.HomeShape{Region: homeRegion + 1})
	}
	for range r.IntN(3) {
		s.Steps = append(s.Steps, Step{r.drawUniform(0, s.Duration-quietPeriod), regionCut, r.Uint64()})
	}
	if r.drawBool(0.25) && s.HandleEpoch > 2*minHandleEpoch {
		s.Steps = append(s.Steps, Step{r.drawUniform(0, s.Duration-quietPeriod), longRegionCut, r.Uint64()})
		s.Duration += 3 * timing.HangupTimeout
	}
}

func (a actor) cutRegion(duration time.Duration) {
	a.counts["cut region"]++
	a.schedule(duration, a.network.CutRegion(drawElement(a.random, []topology.GroupID{homeRegion, a.drawRegion()})).Repair)
}

// drawLighthouseGroup returns a group of any home. Half of the results are regional, if the network has such groups.
func (a actor) drawLighthouseGroup() topology.GroupID {
	if len(a.Homes) == 0 || a.drawBool(0.5) {
		return topology.GroupID(1 + a.IntN(a.Shape.LighthouseGroups))
	}
	return a.drawGroupOfHome(topology.Home(drawElement(a.random, a.Homes).Region))
}

func (a actor) drawGroupOfHome(home topology.Home) topology.GroupID {
	return drawElement(a.random, slices.DeleteFunc(a.network.GetLevel(topology.Lighthouse), func(router *simnet.Router) bool { return router.Home != home })).Group
}

// addLastingCut turns a path scenario into one in which homeRegion is also cut off for good.
func (s *Scenario) addLastingCut(r random) {
	s.IsCut, s.Duration = true, s.Duration+maxFailureDelay
	s.Steps = append(s.Steps, Step{warmUpPeriod, &action{name: "lasting_cut", apply: func(a actor) { a.network.CutRegion(homeRegion) }}, r.Uint64()})
}

// crossesCut reports whether a lasting cut lies between any two of phones and their homes.
func (a actor) crossesCut(phones ...*simnet.Phone) bool {
	var isInside []bool
	for _, p := range phones {
		isInside = append(isInside, p.Region == homeRegion, p.Identity.Home.GetRegion() == homeRegion)
	}
	return a.IsCut && len(slices.Compact(isInside)) > 1
}

// startCallAcrossCut requires a quick failure. A phone that knows of the cut may refuse to start the attempt.
func (a actor) startCallAcrossCut(caller, callee *simnet.Phone) {
	if !a.crossesCut(caller) && (caller.Region == homeRegion) == (callee.Identity.Home.GetRegion() == homeRegion) {
		// The callee's group is reachable, and shows the caller nothing of where its member is.
		a.startTimedCall(caller, callee, "")
		return
	}
	c, err := caller.StartCall(callee.Identity, simnet.CallOptions{})
	if err != nil {
		return
	}
	a.counts["call across a cut"]++
	limit := timing.CutAttemptTimeout + 100*time.Millisecond // The phone's clock may be slow.
	if a.counts[longRouteCount] > 0 {
		limit = maxFailureDelay
	}
	a.network.Schedule(limit, func() {
		if c.Outcome != phone.OutcomeBusy {
			a.network.AddViolation(RuleSlowFailure, "%s of %s to %s has not failed after %s", c, caller, callee, limit)
		}
	})
}
