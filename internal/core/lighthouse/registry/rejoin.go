package registry

import (
	"errors"
	"slices"
	"strings"

	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// RecoverCommand is the operator command that calls ForceRecovery.
const RecoverCommand = "mist lighthouse recover"

var errExcluded = errors.New("the group was recovered with `" + RecoverCommand + "` while this member was away, " +
	"so its data may contradict the group's; empty its data directory and start it again")

// rejoin is the progress of a replica since its start. It joins Raft when assessReports
// succeeds, caught up when its log reaches floor, and complete at its first lease.
type rejoin struct {
	group     *group
	store     *store
	scheduler *scheduler
	consensus *consensus
	demotion  *demotion
	usage     *usageLog
	losses    *lossHorizon

	// floor is at least as up to date as every entry that an earlier boot helped to commit.
	floor      logPosition
	isCaughtUp bool
	// isDurable is set once the log that caught up is on disk.
	isDurable  bool
	isComplete bool
	// startedEmpty is set if the disk was empty, or still being rebuilt, at the start.
	startedEmpty bool
	// isForced waives absent and rebuilding members, on the operator's order to this replica or a peer.
	isForced bool
	// isIncluded is set, by memberIndex, if this replica's forced recovery used the report of a peer's boot.
	// wasIncluded stays set for the peer's later boots.
	isIncluded, wasIncluded [memberCount]bool
	// rowFetches is indexed by memberIndex.
	rowFetches [memberCount]rowFetch

	startTime, helloTime, warningTime clock.Time
}

func newRejoin(consensus *consensus, scheduler *scheduler, demotion *demotion, usage *usageLog, losses *lossHorizon) *rejoin {
	return &rejoin{
		group: consensus.group, store: consensus.store, scheduler: scheduler, consensus: consensus, demotion: demotion, usage: usage, losses: losses,
		startedEmpty: consensus.store.state.IsRebuilding, startTime: clock.Never, helloTime: distantPast,
	}
}

// permitsLog reports whether a member whose log ends at position may get this replica's vote.
func (j *rejoin) permitsLog(position logPosition) bool {
	return j.isCaughtUp || !position.isBefore(j.floor)
}

// assessReports returns upper bounds on the term and the log that this member may have forgotten, or
// false if the reports prove none. This is the rejoin rule.
//
// A peer reports only after it has stopped accepting messages from earlier boots. Whatever such a boot
// voted for, or helped to commit, is then known to some peer; so the bounds hold if at most one disk
// is stale. If that boot had a witness, the witness is such a peer, and the other need not report.
// Two members that are rebuilding are known to break that condition, unless every log is
// empty, as in a new group.
func (j *rejoin) assessReports() (term uint64, floor logPosition, ok bool) {
	reports := j.listReports()
	rebuildingCount := 0
	for _, report := range reports {
		term = max(term, report.Term)
		if floor.isBefore(report.LogPosition) {
			floor = report.LogPosition
		}
		if report.IsRebuilding {
			rebuildingCount++
		}
	}
	if j.isForced {
		return term, floor, len(reports) >= quorumSize
	}
	return term, floor, (len(reports) == memberCount || j.demotion.hasWitness()) && (rebuildingCount <= 1 || floor.Index == 0)
}

// listReports returns this replica's report and those that it has from its peers.
func (j *rejoin) listReports() []report {
	reports := []report{j.buildReport()}
	for _, peer := range j.group.peers {
		if peer.report != nil {
			reports = append(reports, *peer.report)
		} else if j.group.hasEarlierHistory(peer) && !j.isForced {
			reports = append(reports, report{IsRebuilding: true})
		}
	}
	return reports
}

func (j *rejoin) buildReport() report {
	state := &j.store.state
	return report{Term: state.Term, LogPosition: j.store.getLastPosition(), IsRebuilding: j.startedEmpty && !j.isDurable, IsForced: state.IsForced}
}

// mayCampaign reports whether the replica may stand for election. A new group waits until all three
// disks are initialized, because one that is still empty would later count as a lost disk.
func (j *rejoin) mayCampaign() bool {
	if !j.isCaughtUp || j.store.getLastPosition().Index > 0 || j.isForced {
		return j.isCaughtUp
	}
	return !slices.ContainsFunc(j.listReports(), func(report report) bool { return report.IsRebuilding })
}

// requestReports repeats the hellos to both peers until the replica is complete and has a report from each
// that is connected. A replica that joined through its witness is complete without the other report.
func (j *rejoin) requestReports(now clock.Time) {
	lacksReport := slices.ContainsFunc(j.group.peers, func(peer *peer) bool { return peer.link.isConnected && peer.report == nil })
	if (!j.isComplete || lacksReport) && now >= j.helloTime {
		j.helloTime = now.Add(timing.ReplicationRetryInterval)
		for _, peer := range j.group.peers {
			peer.requestHello(true)
		}
	}
	j.scheduler.requestAdvance(now, j.helloTime)
}

// handleReport keeps a peer's report if it describes the same history as this replica's log. A replica
// that a forced recovery left out gets errExcluded, unless it has no data.
func (j *rejoin) handleReport(now clock.Time, sender *peer, recoveryCount uint32, report *report) (isAccepted bool, err error) {
	if err := j.compareHistories(sender); err != nil || j.group.hasOtherHistory(sender) {
		return false, err
	}
	state := &j.store.state
	if j.wasIncluded[sender.memberIndex] && !j.isIncluded[sender.memberIndex] && recoveryCount <= state.RecoveryCount {
		j.includeNewBoot(now, sender, recoveryCount, report)
	}
	isAwaitingRecovery := state.IsForced && !j.consensus.isStarted()
	switch {
	case recoveryCount < state.RecoveryCount && !isAwaitingRecovery:
		return false, nil
	case recoveryCount <= state.RecoveryCount:
	case report.IsReceiverIncluded || isAwaitingRecovery || j.store.isEmpty():
		j.enterRecovery(now, recoveryCount, sender.status.RecoveryTime, report.IsReceiverIncluded)
		j.group.getOtherPeer(sender).report = nil // It may describe a log that the recovery has excluded.
		j.store.saveState()
	case report.IsForced:
		return false, nil
	default:
		return false, errExcluded
	}
	sender.report, j.isForced = report, j.isForced || report.IsReceiverIncluded
	return true, nil
}

// includeNewBoot lets a member of this replica's forced recovery rejoin after a restart.
func (j *rejoin) includeNewBoot(now clock.Time, peer *peer, recoveryCount uint32, report *report) {
	switch {
	case j.store.state.IsForced:
		// The order stands, and a restart of this replica would repeat the recovery too.
		j.dropAbsentReports()
		peer.report = report
		j.startForcedRecovery(now)
	case recoveryCount == j.store.state.RecoveryCount && j.group.getOtherPeer(peer).boot == 0:
		// The third member needs this replica's report to join, so this replica has been in every quorum, like a witness.
		j.isIncluded[peer.memberIndex] = true
	}
}

// dropAbsentReports precedes a forced recovery, because no running member may have the logs that they describe.
func (j *rejoin) dropAbsentReports() {
	for _, peer := range j.group.peers {
		if peer.isAbsent() {
			peer.report = nil
		}
	}
}

// enterRecovery adopts a forced recovery at unixTime, which may have lost registrations and claims.
func (j *rejoin) enterRecovery(now clock.Time, recoveryCount, unixTime uint32, isRecoverer bool) {
	j.store.state.RecoveryCount, j.store.state.RecoveryTime, j.store.state.IsSettled = recoveryCount, unixTime, false
	j.losses.recoveryTime, j.losses.isRecoverer, j.losses.continuityStart = now, isRecoverer, max(j.losses.continuityStart, now)
	j.wasIncluded = [memberCount]bool{}
	j.demotion.cancelAll()
	j.group.raiseVersionFloor()
	j.group.epochs.RepeatAnnouncements()
}

func (j *rejoin) forgetBoot(peer *peer) { j.isIncluded[peer.memberIndex] = false }

func (j *rejoin) advance(now clock.Time, hasLeader bool) error {
	if j.isCaughtUp {
		return nil
	}
	if j.startTime == clock.Never {
		j.startTime, j.warningTime = now, now.Add(timing.RejoinTimeout)
	}
	if j.consensus.isStarted() {
		j.lowerFloor()
	} else if err := j.joinRaft(now); err != nil {
		return err
	}
	if j.consensus.isStarted() && j.permitsLog(j.store.getLastPosition()) {
		j.isCaughtUp, j.store.state.IsRebuilding = true, false
		j.store.saveState()
		j.store.runWhenDurable(now, func(clock.Time) { j.isDurable, j.helloTime = true, distantPast })
		j.scheduler.hasWork = true
	} else if !hasLeader && now >= j.warningTime {
		j.logWarning()
		j.warningTime = now.Add(timing.RejoinWarningInterval)
	}
	j.scheduler.requestAdvance(now, j.warningTime)
	return nil
}

// joinRaft starts Raft if the reports permit it.
func (j *rejoin) joinRaft(now clock.Time) error {
	isOrdered := j.store.state.IsForced && now >= j.startTime.Add(timing.RejoinTimeout)
	j.isForced = j.isForced || isOrdered
	if j.store.state.IsForced {
		j.dropAbsentReports()
	}
	term, floor, ok := j.assessReports()
	if ok && j.store.mayLackRows {
		j.fetchRows(now)
	}
	if !ok || j.store.mayLackRows {
		return nil
	}
	if isOrdered {
		j.startForcedRecovery(now)
	}
	j.floor, j.helloTime, j.group.hasJoined = floor, distantPast, true
	j.losses.joinTime, j.losses.continuityStart, j.losses.isFounder = now, now, floor.Index == 0
	j.usage.start(now, j.computeEarlierBootClearTime(now, term, floor))
	if floor.Index == 0 {
		term = max(term, j.store.history.getFirstTerm())
	}
	if deriveHistoryID(term) == 0 {
		term = j.group.buildHistoryID().getFirstTerm() // See leadership.nameHistory.
	}
	return j.consensus.start(term)
}

// lowerFloor lowers the floor if a peer has restarted and lost an uncommitted suffix of its log. Every assessment is a
// valid bound.
func (j *rejoin) lowerFloor() {
	if _, floor, ok := j.assessReports(); ok && floor.isBefore(j.floor) {
		j.floor = floor
	}
}

// computeEarlierBootClearTime bounds how long the messages of this member's earlier boots stay alive.
// A replaced machine may still be running, so the bound counts from the end of its lease, not from
// this start.
func (j *rejoin) computeEarlierBootClearTime(now clock.Time, term uint64, floor logPosition) clock.Time {
	if j.isForced {
		return computeLeaseClearTime(now)
	}
	if floor.Index == 0 {
		return distantPast // No entry was ever committed, so no lease was ever granted.
	}
	for _, report := range j.listReports() {
		if report.IsLeader && report.Term == term {
			return now.Add(clock.Stretch(report.FenceDelay))
		}
	}
	return computeLeaseClearTime(now)
}

// startForcedRecovery excludes the members whose logs a forced recovery could not take into account.
func (j *rejoin) startForcedRecovery(now clock.Time) {
	j.enterRecovery(now, j.store.state.RecoveryCount+1, j.losses.getUnixTime(now, now), true)
	for _, peer := range j.group.peers {
		j.isIncluded[peer.memberIndex] = peer.report != nil
	}
	j.wasIncluded = j.isIncluded
	j.group.environment.Logger.Warn("recovering the group by force", "generation", j.store.state.RecoveryCount)
}

// markComplete must be called when the replica gets its first lease.
func (j *rejoin) markComplete(now clock.Time) {
	j.isComplete = true
	j.group.recordReplayedTombstones()
	if !j.startedEmpty {
		j.store.erasureTime = now // The age of the stored rows is unknown.
	}
	if j.store.state.IsForced {
		j.store.state.IsForced = false
		j.store.saveState()
	}
	j.group.environment.Logger.Info("rejoined the group", "bindings", j.store.table.getRowCount(), "duration", now.Sub(j.startTime))
}

func (j *rejoin) logWarning() {
	var names []string
	for _, peer := range j.group.peers {
		if peer.isAbsent() || peer.report.IsRebuilding {
			names = append(names, peer.router.Name)
		}
	}
	j.group.environment.Logger.Warn("cannot rejoin while a member is absent or two have lost their disks; "+
		"start the absent member, with an empty disk if need be, or else stop a member that has its data and run the command there",
		logging.KeyNeighbor, strings.Join(names, ","), logging.KeyCommand, RecoverCommand)
}
