package distribution

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// round counts a router's progress with its installed version. It is zero while the router lacks that version's
// document, which the others then need not have either.
//
// A router enters a round when every connected neighbor has completed the one before. So in round r, every
// running router within k links has completed round r - k, and no two are more than four links apart. No
// neighbor can hasten this, and one that delays it is ignored after timing.RolloutTimeout.
type round uint8

const (
	installedRound round = 1
	// Lighthouses activate in firstActivationRound, when every holder of group keys has the new ones. Each
	// lower level follows one round later, so portals tell phones last.
	firstActivationRound = installedRound + 2
	// In announcedRound, every holder of group keys knows that all portals have activated. It lasts for
	// timing.KeyRetirementDelay.
	announcedRound  = firstActivationRound + 3 + 3
	retirementRound = announcedRound + 1
	// finalRound lets a router that returns later enter retirementRound at once.
	finalRound = retirementRound + 1
)

// referenceLevels holds, for each level, the neighbors that stand for the rest of the network.
var referenceLevels = [...]topology.Level{
	topology.Portal: topology.Relay, topology.Relay: topology.Spine, topology.Spine: topology.Lighthouse, topology.Lighthouse: topology.Spine,
}

type rollout struct {
	round round
	// appliedStage is what the driver has made durable.
	appliedStage topology.Stage
	// startTime is the earliest end of the round, from which its timeout counts.
	startTime clock.Time
	// isIgnored marks the neighbors that have caused a timeout.
	isIgnored map[*neighbor]bool
}

// SetStage reports the stage that the router has applied.
func (d *Distributor) SetStage(stage topology.Stage) {
	d.rollout.appliedStage, d.timer = stage, 0
	if stage == topology.StageComplete { // No outgoing key is left.
		d.retirements = earlierRetirements{}
	}
}

// GetSafeStage returns the latest stage of the installed version that the router may apply.
func (d *Distributor) GetSafeStage() topology.Stage {
	stage := topology.StageInstalled
	for d.rollout.round > d.getLastRound(stage) {
		stage++
	}
	return stage
}

// getLastRound returns the last round that this router can complete in stage.
func (d *Distributor) getLastRound(stage topology.Stage) round {
	return [...]round{
		topology.StageInstalled: firstActivationRound + round(topology.Lighthouse-d.view.Self.Level) - 1,
		topology.StageActive:    announcedRound,
		topology.StageComplete:  finalRound,
	}[stage]
}

func (d *Distributor) getCompletedRound() round {
	return min(d.rollout.round, d.getLastRound(d.rollout.appliedStage))
}

// advanceRollout reports whether rounds remain.
func (d *Distributor) advanceRollout(now clock.Time) bool {
	if d.documents[topology.KindTopology].GetVersion() < d.view.Version || d.getCompletedRound() == finalRound {
		return false
	}
	r := &d.rollout
	if r.round == 0 {
		d.enterRound(now, installedRound)
	}
	quorum, majority := d.getReferenceRounds()
	if majority >= r.round+2 { // The others went on without this router, so it has nothing to wait for.
		d.enterRound(now, majority)
	}
	if quorum == 0 { // The timeout does not run while the router is cut off.
		r.startTime = max(r.startTime, now.GetNextMultiple(timing.DistributionTick))
	}
	// The quorum keeps a router that is cut off from erasing the keys that the others still use.
	for r.round < finalRound && r.round == d.getCompletedRound() && now >= r.startTime && quorum >= r.round && d.finishWaiting(now) {
		d.enterRound(now, r.round+1)
	}
	if d.GetSafeStage() > r.appliedStage {
		d.driver.RequestStage()
	}
	return d.getCompletedRound() < finalRound
}

func (d *Distributor) enterRound(now clock.Time, next round) {
	r := &d.rollout
	r.round, r.startTime = next, now-now%clock.Time(timing.DistributionPollInterval)
	if next == announcedRound {
		r.startTime = r.startTime.Add(timing.DistributionPollInterval + timing.GetKeyRetirementDelay(d.view.HandleEpoch))
	}
}

// finishWaiting reports whether every connected neighbor has completed the round, or has now timed out. The
// timeout grows with the round, so the routers next to a faulty one go on before those that wait for them.
func (d *Distributor) finishWaiting(now clock.Time) bool {
	r := &d.rollout
	for _, n := range d.neighbors {
		if r.round == retirementRound || !n.isConnected || r.isIgnored[n] || d.getRoundOf(n) >= r.round {
			continue
		}
		if now < r.startTime.Add(timing.RolloutTimeout+time.Duration(r.round)*timing.RolloutTimeoutStep) {
			return false
		}
		r.isIgnored[n] = true
		d.environment.Logger.Warn("the update goes on without a neighbor", logging.KeyNeighbor, n.router.Name)
	}
	return true
}

func (d *Distributor) reportRolloutState() {
	if d.rollout.round > 0 {
		d.isRetirementPending = d.rollout.round < retirementRound
	}
	d.environment.Network.SetRolloutState(d.isRetirementPending, d.isCurrent)
}

// isCurrent reports whether a neighbor has this router's version or a later one, and has skipped none of its rounds.
func (d *Distributor) isCurrent(id topology.RouterID) bool {
	n := d.neighborsByID[id]
	return n != nil && (n.reported.InstalledVersion > d.view.Version ||
		n.reported.InstalledVersion == d.view.Version && n.reported.Round+1 >= d.rollout.round)
}

func (d *Distributor) getRoundOf(n *neighbor) round {
	if n.reported.InstalledVersion != d.view.Version {
		return 0
	}
	return n.reported.Round
}

// getReferenceRounds returns the highest rounds that half of the reference level has completed, and more than
// half. A portal erases nothing, so one relay is its quorum.
//
// A region with a home has references in the core and in that home. Either is a quorum, so the region completes an update
// during a cut and while its home is down. It skips rounds only if all that answer have gone on, because its members may have
// used the old keys throughout a cut.
func (d *Distributor) getReferenceRounds() (quorum, majority round) {
	references, isAnswering := map[topology.Home][]round{}, map[topology.Home]bool{}
	for _, n := range d.neighbors {
		if home := n.router.Home; n.router.Level == referenceLevels[d.view.Self.Level] && d.view.Self.Trusts(n.router) {
			references[home], isAnswering[home] = append(references[home], d.getRoundOf(n)), isAnswering[home] || n.isConnected
		}
	}
	var majorities []round
	for home, rounds := range references {
		slices.Sort(rounds)
		quorum = max(quorum, rounds[len(rounds)/2])
		if d.view.Self.Level == topology.Portal {
			quorum = rounds[len(rounds)-1]
		}
		if isAnswering[home] {
			majorities = append(majorities, rounds[(len(rounds)-1)/2])
		}
	}
	return quorum, getMinimum(majorities)
}
