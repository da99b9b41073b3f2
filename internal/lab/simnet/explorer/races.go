package explorer

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A promise breaks only if three or four rare things meet at one binding, which independent steps seldom
// achieve. Each race aims its ingredients at one identity, and leaves their kind and timing random.

// raceDuration outlasts the longest fence, with time for a call afterward.
const raceDuration = timing.ReadLease + 3*timing.FrameLifetime

// downwardHops are the hops of an invite after its callee was looked up.
var downwardHops = simnet.CallPath[slices.Index(simnet.CallPath, simnet.LighthouseToSpine):]

// replaceBinding replaces the binding of member. Mostly the old phone does not learn of it, and so would ring.
func (a actor) replaceBinding(member *simnet.Identity) {
	if old := a.drawOnlinePhone(member); old != nil && a.drawBool(0.8) {
		a.schedule(raceDuration, a.network.Drop(simnet.To(old), simnet.OfClass(wire.ClassInCall), func(message *simnet.Message) bool { return !simnet.IsGrant(message) }).Remove)
	}
	drawElement(a.random, []func(*simnet.Identity){
		a.takeOverIdentity, a.takeOverIdentity, a.takeOverIdentity, a.replaceProcess, a.rebootIdentity, a.roamIdentity,
	})(member)
}

// raceInviteWithMove keeps invites in flight while their callee moves.
func (a actor) raceInviteWithMove() {
	member, delay := a.drawIdentity(), a.drawFaultDuration()
	hop := drawElement(a.random, drawElement(a.random, [][]simnet.Hop{downwardHops, downwardHops, simnet.CallPath}))
	a.schedule(delay, a.network.Hold(simnet.AtHop(hop), simnet.OfClass(wire.ClassInvite)).Release)
	a.callIdentity(member)
	a.schedule(a.drawLogUniform(20*time.Millisecond, 2*time.Second), func() { a.replaceBinding(member) })
}

// raceDeadline holds a call's invites at one hop between routers, so that each arrives just after its deadline.
// Only the margin for clock drift then keeps the receiver from accepting it.
func (a actor) raceDeadline() {
	hop := drawElement(a.random, simnet.CallPath[1:len(simnet.CallPath)-1])
	a.schedule(2*time.Second, a.network.Hold(simnet.AtHop(hop), simnet.OfClass(wire.ClassInvite), func(message *simnet.Message) bool {
		remaining := message.Deadline - a.network.GetTime() - a.Conditions.LinkDelay
		a.schedule(max(remaining, 0)+a.drawLogUniform(time.Microsecond, time.Millisecond), message.Send)
		return true
	}).Remove)
	a.startRandomCall()
}

// raceRetransmissionWithMove hides a ring from its caller, which retransmits the invite to the next tenure.
func (a actor) raceRetransmissionWithMove() {
	member := a.drawIdentity()
	a.callWithoutResponses(member)
	a.awaitEvent(member, phone.EventRing, func() { a.replaceBinding(member) })
}

// raceStaleReplica cuts a replica off from its group but not from the spines, and keeps calling across
// a move.
func (a actor) raceStaleReplica() {
	member := a.drawIdentity()
	replica := a.drawReplica(member)
	a.cutPaths(simnet.ToNodes(replica), simnet.ToNodes(a.listPeers(replica)...), raceDuration)
	if a.drawBool(0.7) {
		a.dropInvitesToPeers(replica)
	}
	a.schedule(a.drawLogUniform(10*time.Millisecond, 2*time.Second), func() { a.replaceBinding(member) })
	a.awaitEvent(member, phone.EventRegistered, func() { a.callIdentity(member) })
	for range 2 {
		a.schedule(a.drawUniform(timing.FrameLifetime, raceDuration), func() { a.callIdentity(member) })
	}
}

// dropInvitesToPeers leaves replica as the only member of its group that gets to ring anyone.
func (a actor) dropInvitesToPeers(replica *simnet.Router) {
	a.schedule(raceDuration, a.network.Drop(simnet.OfClass(wire.ClassInvite), func(message *simnet.Message) bool {
		return message.To.Level == topology.Lighthouse && message.To.Group == replica.Group && message.To != &replica.Machine
	}).Remove)
}

// raceStoppedLease stops the clock of a leader across a move. It then meets the spines before its peers.
// Its link to one spine may outlast the stop.
func (a actor) raceStoppedLease() {
	member := a.drawIdentity()
	replica := cmp.Or(a.network.GetLeader(member.Group), a.drawReplica(member))
	// A leader that finds its peers' links closed stops serving at once.
	a.schedule(raceDuration, a.network.Separate(simnet.ToNodes(replica), simnet.ToNodes(a.listPeers(replica)...)).Heal)
	if a.drawBool(0.5) {
		spine := drawElement(a.random, a.network.GetLevel(topology.Spine))
		a.schedule(raceDuration, a.network.Separate(simnet.ToNodes(replica), simnet.ToNodes(spine)).Heal)
	}
	a.stopClockAcrossMove(member, replica, func() {
		a.dropInvitesToPeers(replica)
		a.cutPaths(simnet.ToNodes(a.listPeers(replica)...), a.network.GetOtherNodes(simnet.ToNodes(a.listPeers(replica)...)...), a.drawFaultDuration())
		for range 6 {
			a.schedule(a.drawLogUniform(time.Millisecond, timing.ReadLease/4), func() { a.callIdentity(member) })
		}
	})
}

// raceStoppedDeadline stops the clock of a router across a move, with an invite on its way to it.
// The invite may arrive only after the router has met the level below again, and just before a roam.
func (a actor) raceStoppedDeadline() {
	member, isStarted := a.drawIdentity(), false
	hops := []simnet.Hop{simnet.SpineToLighthouse, simnet.LighthouseToSpine, simnet.SpineToRelay}
	watch := a.network.Copy(simnet.AtHop(drawElement(a.random, hops)), simnet.OfClass(wire.ClassInvite), func(message *simnet.Message) bool {
		if !isStarted {
			partition := a.network.Separate(simnet.ToNodes(message.From), simnet.ToNodes(message.To))
			a.schedule(raceDuration, partition.Heal)
			index := slices.IndexFunc(a.network.Routers, func(router *simnet.Router) bool { return &router.Machine == message.To })
			a.schedule(0, func() {
				a.stopClockAcrossMove(member, a.network.Routers[index], func() {
					a.schedule(a.drawUniform(0, 2*time.Second), func() {
						partition.Heal()
						if message.To.Level == topology.Lighthouse {
							a.roamIdentity(member)
						}
					})
				})
			})
		}
		isStarted = true
		return false
	})
	a.schedule(timing.FrameLifetime, watch.Remove)
	a.callIdentity(member)
}

// raceStoppedRedelivery stops the clock of the callee's lighthouse until an invite on its way there has expired. The invite
// arrives once the lighthouse has new links, and the callee roams, which makes the lighthouse deliver it again.
func (a actor) raceStoppedRedelivery() {
	member, isStarted := a.drawIdentity(), false
	replicas := a.network.GetGroup(topology.Lighthouse, member.Group)
	watch := a.network.Copy(simnet.OfClass(wire.ClassInvite), func(message *simnet.Message) bool {
		index := slices.IndexFunc(replicas, func(replica *simnet.Router) bool { return &replica.Machine == message.To })
		if isStarted || index < 0 || !replicas[index].IsRunning() {
			return false
		}
		isStarted = true
		partition := a.network.Separate(simnet.ToNodes(message.From), simnet.ToNodes(message.To))
		stopDuration := a.drawUniform(timing.FrameLifetime, timing.MaxFrameLifetime)
		a.schedule(stopDuration, a.stopHostClocks(replicas[index]))
		a.schedule(stopDuration+a.drawUniform(500*time.Millisecond, 2*time.Second), func() {
			partition.Heal()
			a.roamIdentity(member)
		})
		return false
	})
	a.schedule(timing.FrameLifetime, watch.Remove)
	a.callIdentity(member)
}

// stopClockAcrossMove calls atResume when the move is acknowledged and the router resumes.
func (a actor) stopClockAcrossMove(member *simnet.Identity, router *simnet.Router, atResume func()) {
	if !router.IsRunning() {
		return
	}
	resume := a.stopHostClocks(router)
	a.schedule(raceDuration, resume)
	a.replaceBinding(member)
	a.awaitEvent(member, phone.EventRegistered, func() {
		atResume()
		resume()
	})
}

// raceForgottenCommit lets two replicas commit a registration, then replaces the disk of one and makes
// the other unreachable. The two that remain form a majority that has never seen it.
func (a actor) raceForgottenCommit() {
	member := a.drawIdentity()
	lagging, restored, current := a.shuffleReplicas(member)
	a.forgetCommit(member, lagging, restored, current)
}

// raceDemotion cuts a replica off until the other two have demoted it, and then tries a forgotten commit
// without the one whose report admits the other.
func (a actor) raceDemotion() {
	member := a.drawIdentity()
	witness, restored, demoted := a.shuffleReplicas(member)
	partition := a.network.Separate(simnet.ToNodes(demoted), simnet.ToNodes(witness, restored))
	absence := a.drawUniform(timing.DemotionDelay, 3*timing.DemotionDelay)
	for range a.IntN(3) {
		a.schedule(absence, func() { a.restartWithAnyDisk(drawElement(a.random, []*simnet.Router{restored, restored, witness})) })
		absence += a.drawLogUniform(100*time.Millisecond, 4*time.Second)
	}
	a.schedule(absence, partition.Heal)
	a.schedule(absence+a.drawLogUniform(time.Millisecond, time.Second), func() { a.forgetCommit(member, witness, restored, demoted) })
}

// raceRepeatedElections stops each new leader before its first fences have passed.
func (a actor) raceRepeatedElections() {
	member, period := a.drawIdentity(), a.drawUniform(time.Second, timing.ReadLease+timing.FrameLifetime)
	for round := range 4 {
		a.schedule(time.Duration(round)*period, func() {
			if leader := a.network.GetLeader(member.Group); leader != nil {
				a.restartWithAnyDisk(leader)
			}
		})
		a.schedule(a.drawUniform(0, 3*period), func() {
			a.callIdentity(member)
			a.schedule(a.drawLogUniform(50*time.Millisecond, time.Second), func() { a.replaceBinding(member) })
		})
	}
}

func (a actor) forgetCommit(member *simnet.Identity, lagging, restored, current *simnet.Router) {
	a.saveDiskOf(restored)
	partition := a.network.Separate(simnet.ToNodes(lagging), simnet.ToNodes(restored, current))
	a.schedule(raceDuration, partition.Heal)
	a.replaceBinding(member)
	a.awaitEvent(member, phone.EventRegistered, func() {
		if !a.replaceDisk(restored) {
			return
		}
		a.scheduleRestart(restored, a.drawLogUniform(10*time.Millisecond, time.Second))
		if absence := a.drawFaultDuration(); a.drawBool(0.5) {
			a.stopForDuration(current, absence)
		} else {
			a.cutPaths(simnet.ToNodes(current), simnet.ToNodes(lagging, restored), absence)
		}
		a.schedule(a.drawLogUniform(time.Millisecond, time.Second), partition.Heal)
	})
}

// raceUnsyncedCommit stalls a group's disks during a registration, and cuts its power at the
// acknowledgment.
func (a actor) raceUnsyncedCommit() {
	member := a.drawIdentity()
	group := a.network.GetGroup(topology.Lighthouse, member.Group)
	for _, replica := range group {
		replica.StallDisk(a.drawLogUniform(200*time.Millisecond, 10*time.Second))
	}
	a.replaceBinding(member)
	a.awaitEvent(member, phone.EventRegistered, func() { a.cutPowerOf(group) })
}

// racePendingFence disturbs a registration whose fence a recent invite delays.
func (a actor) racePendingFence() {
	member := a.drawIdentity()
	a.callIdentity(member)
	a.schedule(a.drawLogUniform(50*time.Millisecond, time.Second), func() { a.replaceBinding(member) })
	for range 1 + a.IntN(3) {
		a.schedule(a.drawUniform(0, timing.FrameLifetime), func() {
			switch a.IntN(4) {
			case 0:
				a.replaceBinding(member)
			case 1:
				a.roamIdentity(member)
			default:
				a.stopForDuration(a.drawReplica(member), a.drawLogUniform(10*time.Millisecond, timing.ReadLease))
			}
		})
	}
}
