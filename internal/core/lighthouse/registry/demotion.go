package registry

import (
	"slices"

	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// demotion is this member's commitment to one peer, its witness, to accept nothing but hellos from the
// other. The witness is then part of every quorum that this member joins, so its report alone suffices for
// this member's next boot.
//
// The commitment binds later boots too, and ends only when the witness has confirmed its withdrawal. It is
// kept in the witness's memory and on no disk, where it could be stale. journal/registry-demotion.md
// has the safety argument.
type demotion struct {
	group     *group
	store     *store
	scheduler *scheduler

	// demoted is nil if there is no commitment.
	demoted *peer
	// sequence counts this boot's offers and withdrawals.
	sequence    uint64
	isWithdrawn bool
	helloTime   clock.Time
	// peers is indexed by memberIndex.
	peers [memberCount]peerDemotion
}

// peerDemotion is what a demotion knows about one peer.
type peerDemotion struct {
	// demotionTime is when the peer will have been absent for timing.DemotionDelay, or clock.Never.
	demotionTime clock.Time
	// isProbeDue is set if the other peer has reported this one as absent.
	isProbeDue bool
	// report is from the same hello as peer.report.
	report demotionReport
	// isWitnessed is set while this replica is the witness of the peer, across the peer's boots.
	isWitnessed bool
	// sequence is the highest demotion.sequence of the peer's boot.
	sequence uint64
}

// demotionReport is the part of a hello that concerns the third member.
type demotionReport struct {
	IsThirdAbsent bool
	// IsOffered is set if the sender makes the receiver its witness. It counts only if Sequence, the
	// sender's demotion.sequence or zero, is the highest that the receiver has seen.
	Sequence  uint64
	IsOffered bool
	// IsWitness is set if the sender is the receiver's witness, having seen EchoedSequence.
	EchoedSequence uint64
	IsWitness      bool
}

func newDemotion(group *group, store *store, scheduler *scheduler) *demotion {
	d := &demotion{group: group, store: store, scheduler: scheduler, helloTime: distantPast}
	for index := range d.peers {
		d.peers[index].demotionTime = clock.Never
	}
	return d
}

func (d *demotion) getState(peer *peer) *peerDemotion { return &d.peers[peer.memberIndex] }

func (d *demotion) isDemoted(peer *peer) bool { return d.demoted == peer }

func (d *demotion) canJoinQuorum(peer *peer) bool { return peer.link.isHealthy && !d.isDemoted(peer) }

// hasWitness reports whether a peer has been part of every quorum of this member since its own log
// last covered this member's.
func (d *demotion) hasWitness() bool {
	return d.peers[1].report.IsWitness || d.peers[2].report.IsWitness
}

// isDemotedByThird reports whether this replica is the witness of a running member that has demoted peer.
func (d *demotion) isDemotedByThird(peer *peer) bool {
	third := d.group.getOtherPeer(peer)
	return d.getState(third).isWitnessed && !third.isAbsent()
}

// IsDemotionEnding reports whether this replica and a peer form no quorum, although the demoted one of them has returned. The group then
// does not survive the loss of the witness. Only a leader and its followers exchange frames regularly, so any other status may be stale.
func (r *Replica) IsDemotionEnding() bool {
	return slices.ContainsFunc(r.group.peers, func(peer *peer) bool {
		hasCurrentStatus := peer.status != nil && (r.leadership != nil || r.election.leader == peer)
		return !peer.isAbsent() && (r.demotion.isDemoted(peer) || hasCurrentStatus && peer.status.IsReceiverDemoted)
	})
}

// forgetBoot must be called after a restart of peer, whose next boot counts its offers from zero.
func (d *demotion) forgetBoot(peer *peer) { d.getState(peer).sequence = 0 }

func (d *demotion) buildReport(receiver *peer, isCaughtUp bool) demotionReport {
	state, third := d.getState(receiver), d.group.getOtherPeer(receiver)
	report := demotionReport{third.isAbsent(), d.sequence, d.demoted == third && !d.isWithdrawn, state.sequence, state.isWitnessed}
	if report.IsOffered && !isCaughtUp {
		// This log does not yet show what earlier boots did. The witness keeps what it has.
		report.Sequence, report.IsOffered = 0, false
	}
	return report
}

func (d *demotion) handleHello(sender *peer, message *hello) {
	report, state, third := &message.Demotion, d.getState(sender), d.group.getOtherPeer(sender)
	state.report = *report
	if report.Sequence != 0 && report.Sequence >= state.sequence {
		state.sequence = report.Sequence
		state.isWitnessed = report.IsOffered && (state.isWitnessed || d.coversReport(&message.Report))
	}
	if report.IsThirdAbsent && !third.isAbsent() {
		d.getState(third).isProbeDue = true // An idle link would notice the absence much later.
	}
	switch {
	case d.sequence == 0 && report.IsWitness:
		d.inheritDemotion(third)
	case d.demoted == third && d.isWithdrawn && report.EchoedSequence == d.sequence:
		d.endDemotion()
	}
}

// coversReport reports whether this replica knows every term and committed entry that a peer did.
func (d *demotion) coversReport(report *report) bool {
	return d.store.state.Term >= report.Term && !d.store.getLastPosition().isBefore(report.LogPosition)
}

// inheritDemotion keeps the commitment of an earlier boot.
func (d *demotion) inheritDemotion(peer *peer) { d.startDemotion(peer) }

func (d *demotion) startDemotion(peer *peer) {
	d.demoted, d.sequence, d.isWithdrawn, d.helloTime = peer, d.sequence+1, false, distantPast
	d.group.environment.Logger.Warn("demoted an absent member; it counts toward no quorum until it returns", logging.KeyNeighbor, peer.router.Name)
}

func (d *demotion) endDemotion() {
	if d.demoted != nil {
		d.group.environment.Logger.Info("a demoted member counts toward quorums again", logging.KeyNeighbor, d.demoted.router.Name)
		d.demoted = nil
	}
}

// cancelAll ends the demotion by this member and those that it has witnessed, because a forced recovery
// replaces the history that they describe.
func (d *demotion) cancelAll() {
	d.endDemotion()
	for index := range d.peers {
		d.peers[index].isWitnessed, d.peers[index].report = false, demotionReport{}
	}
}

func (d *demotion) advance(now clock.Time, hasLease bool) {
	for _, peer := range d.group.peers {
		state := d.getState(peer)
		state.demotionTime = min(state.demotionTime, now.Add(timing.DemotionDelay))
		if !peer.isAbsent() {
			state.demotionTime = clock.Never
		}
		if state.isProbeDue {
			state.isProbeDue = false
			d.group.sendFixed(now, peer, kindProbe, &struct{}{})
		}
		if d.demoted == nil {
			d.considerDemotion(now, peer, hasLease)
		}
	}
	if d.demoted != nil {
		d.maintainDemotion(now)
	}
}

// considerDemotion demotes a peer that is absent for both other members.
func (d *demotion) considerDemotion(now clock.Time, peer *peer, hasLease bool) {
	witness, demotionTime := d.group.getOtherPeer(peer), d.getState(peer).demotionTime
	d.scheduler.requestAdvance(now, demotionTime)
	switch report := &d.getState(witness).report; {
	case now < demotionTime || witness.isAbsent() || !hasLease:
		report.IsThirdAbsent = false // An earlier report may be of another absence.
	case report.IsThirdAbsent:
		d.startDemotion(peer)
	default:
		d.queryWitness(now, witness)
	}
}

// maintainDemotion repeats the offer until the witness accepts it, and withdraws it when the demoted
// peer returns.
func (d *demotion) maintainDemotion(now clock.Time) {
	if !d.isWithdrawn && !d.demoted.isAbsent() {
		d.isWithdrawn, d.helloTime = true, distantPast
		d.sequence++
	}
	if witness := d.group.getOtherPeer(d.demoted); d.isWithdrawn || !d.getState(witness).report.IsWitness {
		d.queryWitness(now, witness)
	}
}

func (d *demotion) queryWitness(now clock.Time, witness *peer) {
	if now >= d.helloTime {
		d.helloTime = now.Add(timing.ReplicationRetryInterval)
		witness.requestHello(true)
	}
	d.scheduler.requestAdvance(now, d.helloTime)
}
