package explorer

import (
	"errors"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

var errDiskFull = errors.New("no space left on the simulated device")

// drawReplica returns a lighthouse of member's group, and most often its leader.
func (a actor) drawReplica(member *simnet.Identity) *simnet.Router {
	if leader := a.network.GetLeader(member.Group); leader != nil && a.drawBool(0.4) {
		return leader
	}
	return drawElement(a.random, a.network.GetGroup(topology.Lighthouse, member.Group))
}

func (a actor) shuffleReplicas(member *simnet.Identity) (first, second, third *simnet.Router) {
	group := a.network.GetGroup(topology.Lighthouse, member.Group)
	order := a.Perm(len(group))
	return group[order[0]], group[order[1]], group[order[2]]
}

// drawRouter favors lighthouses, since only they have state that the promises depend on.
func (a actor) drawRouter() *simnet.Router {
	if a.drawBool(0.5) {
		return a.drawReplica(a.drawIdentity())
	}
	return drawElement(a.random, a.network.Routers)
}

// listPeers returns the other members of the router's group.
func (a actor) listPeers(router *simnet.Router) []*simnet.Router {
	return slices.DeleteFunc(a.network.GetGroup(router.Level, router.Group), func(peer *simnet.Router) bool { return peer == router })
}

// steerMessages drops, delays or replays some of the messages of one hop for a while.
func (a actor) steerMessages() {
	hop, duration := drawElement(a.random, simnet.CallPath), a.drawFaultDuration()
	class, share := wire.Class(a.IntN(int(wire.ClassCount))), drawElement(a.random, []float64{0.2, 0.5, 1, 1})
	if class == wire.ClassControl {
		hop = drawElement(a.random, []simnet.Hop{simnet.PhoneToPortal, simnet.PortalToPhone, simnet.LighthouseToLighthouse})
	}
	filters := []simnet.Filter{simnet.AtHop(hop), simnet.OfClass(class), func(*simnet.Message) bool { return a.drawBool(share) }}
	a.logf("steer a share of %.1f of class %d at %s for %s", share, class, hop, duration)
	switch choice := a.IntN(4); {
	// A link never reorders or duplicates replication, though it loses frames when it reconnects.
	case choice == 0 || hop == simnet.LighthouseToLighthouse && class == wire.ClassControl:
		a.schedule(duration, a.network.Drop(filters...).Remove)
	case choice == 1:
		a.schedule(duration, a.network.Delay(a.drawFaultDuration(), filters...).Remove)
	case choice == 2:
		a.schedule(duration, a.network.Hold(filters...).Release)
	default:
		a.schedule(duration, a.network.Copy(filters...).Release)
	}
}

// partition cuts a router off from its group, from one peer, from a level or from a random set.
func (a actor) partition() {
	router := a.drawRouter()
	side, others := simnet.ToNodes(router), a.network.GetOtherNodes(router)
	switch a.IntN(6) {
	case 0:
		others = simnet.ToNodes(a.listPeers(router)...)
	case 1:
		others = simnet.ToNodes(drawElement(a.random, a.listPeers(router)))
	case 2:
		others = slices.DeleteFunc(others, func(simnet.Node) bool { return a.drawBool(0.5) })
	case 3:
		side = simnet.ToNodes(a.network.GetGroup(router.Level, router.Group)...)
		others = a.network.GetOtherNodes(side...)
	case 4:
		side = append(side, slices.DeleteFunc(others, func(simnet.Node) bool { return a.drawBool(0.5) })...)
		others = a.network.GetOtherNodes(side...)
	}
	a.cutPaths(side, others, a.drawFaultDuration())
}

// cutPaths blocks both directions, or either one.
func (a actor) cutPaths(side, others []simnet.Node, duration time.Duration) {
	switch a.IntN(4) {
	case 0:
		a.schedule(duration, a.network.Block(side, others).Heal)
	case 1:
		a.schedule(duration, a.network.Block(others, side).Heal)
	default:
		a.schedule(duration, a.network.Separate(side, others).Heal)
	}
}

func (a actor) pauseMachine(machine *simnet.Machine, duration time.Duration) {
	drawElement(a.random, []func(){machine.Pause, machine.Suspend})()
	a.schedule(duration, machine.Resume)
}

// slewClocks makes NTP correct many machines at once, as after an outage of their time server.
func (a actor) slewClocks() {
	slew := func(machine *simnet.Machine) {
		machine.SlewClock(int64(a.IntN(3)-1) * simnet.MaxSlewPPM)
		a.schedule(a.drawUniform(time.Second, 30*time.Second), func() { machine.SlewClock(0) })
	}
	for _, router := range a.network.Routers {
		slew(&router.Machine)
	}
	for _, p := range a.network.Phones {
		slew(&p.Machine)
	}
}

func (a actor) pauseRouter() {
	if router := a.drawRouter(); router.IsRunning() {
		a.pauseMachine(&router.Machine, a.drawFaultDuration())
	}
}

// stopHostClocks pauses the virtual machine of router, and in half of the cases those of other routers on the same host. It
// returns the function that resumes them all.
func (a actor) stopHostClocks(router *simnet.Router) (resume func()) {
	stopped := []*simnet.Router{router}
	for range drawElement(a.random, []int{0, 0, 0, 1, 2, 4}) {
		neighbors := slices.DeleteFunc(slices.Clone(a.network.Routers), func(other *simnet.Router) bool {
			return !other.IsRunning() || slices.Contains(stopped, other) || !stopped[len(stopped)-1].HasLinkTo(other)
		})
		if len(neighbors) > 0 {
			stopped = append(stopped, drawElement(a.random, neighbors))
		}
	}
	for _, member := range stopped {
		member.StopClock()
	}
	endWindow := a.trackUnwitnessedStop(stopped)
	return func() {
		endWindow()
		for _, member := range stopped {
			member.Resume()
		}
	}
}

func (a actor) stopRouterClock() {
	if router := a.drawRouter(); router.IsRunning() {
		a.schedule(a.drawFaultDuration(), a.stopHostClocks(router))
	}
}

func (a actor) stopRouter() { a.stopForDuration(a.drawRouter(), a.drawFaultDuration()) }

func (a actor) stopEachLevel() {
	for _, level := range topology.Levels {
		a.stopForDuration(drawElement(a.random, a.network.GetLevel(level)), a.drawFaultDuration())
	}
}

// stopForDuration crashes a router or cuts its power, and restarts it after downtime.
func (a actor) stopForDuration(router *simnet.Router, downtime time.Duration) {
	drawElement(a.random, []func(){router.Crash, router.CutPower})()
	a.scheduleRestart(router, downtime)
}

func (a actor) scheduleRestart(router *simnet.Router, downtime time.Duration) {
	a.schedule(downtime, func() {
		if !router.IsRunning() {
			router.Restart()
		}
	})
}

func (a actor) drainRouter() {
	router := a.drawRouter()
	if !router.IsRunning() {
		return
	}
	router.Drain()
	a.drained[router] = true
	a.schedule(a.drawLogUniform(100*time.Millisecond, 5*time.Second), func() {
		delete(a.drained, router)
		a.stopForDuration(router, a.drawLogUniform(50*time.Millisecond, 2*time.Second))
	})
}

// cutGroupPower stops a whole group at once. One member may come back with a stale disk.
func (a actor) cutGroupPower() {
	first := a.drawRouter()
	if first.Level == topology.Lighthouse && a.drawBool(0.5) {
		a.replaceDisk(first)
	}
	a.cutPowerOf(a.network.GetGroup(first.Level, first.Group))
}

func (a actor) cutPowerOf(routers []*simnet.Router) {
	for _, router := range routers {
		router.CutPower()
		a.scheduleRestart(router, a.drawLogUniform(100*time.Millisecond, 8*time.Second))
	}
}

func (a actor) saveDisk() { a.saveDiskOf(a.drawReplica(a.drawIdentity())) }

func (a actor) saveDiskOf(replica *simnet.Router) {
	a.backups[replica] = append(a.backups[replica], replica.SaveDisk())
}

func (a actor) loseDisk() {
	if replica := a.drawReplica(a.drawIdentity()); a.replaceDisk(replica) {
		a.scheduleRestart(replica, a.drawLogUniform(10*time.Millisecond, 8*time.Second))
	}
}

// restartWithAnyDisk crashes replica, and soon restarts it with a current, old or empty disk.
func (a actor) restartWithAnyDisk(replica *simnet.Router) {
	replica.Crash()
	if a.drawBool(0.3) {
		a.replaceDisk(replica)
	}
	a.scheduleRestart(replica, a.drawLogUniform(10*time.Millisecond, time.Second))
}

// replaceDisk stops replica and gives it an empty or old disk. It refuses to while another member has
// not rejoined with such a disk, because the design tolerates only one stale disk in a group.
func (a actor) replaceDisk(replica *simnet.Router) bool {
	if slices.ContainsFunc(a.listPeers(replica), func(peer *simnet.Router) bool { return a.staleReplicas[peer] }) {
		return false
	}
	if backups := a.backups[replica]; len(backups) > 0 && a.drawBool(0.7) {
		a.counts["old disk"]++
		replica.RestoreDisk(drawElement(a.random, backups))
	} else {
		a.counts["empty disk"]++
		replica.WipeDisk()
	}
	a.markStale(replica)
	return true
}

// markStale keeps replica in staleReplicas until it has a lease.
func (r *run) markStale(replica *simnet.Router) {
	r.staleReplicas[replica] = !replica.HasLease()
	if r.staleReplicas[replica] {
		r.network.Schedule(50*time.Millisecond, func() { r.markStale(replica) })
	}
}

func (a actor) stallDisk() { a.drawReplica(a.drawIdentity()).StallDisk(a.drawFaultDuration()) }

// slowDownDisks lengthens every fsync of one replica, or of its whole group, for a while.
func (a actor) slowDownDisks() {
	replicas, delay := []*simnet.Router{a.drawReplica(a.drawIdentity())}, a.drawLogUniform(100*time.Millisecond, 1500*time.Millisecond)
	if a.drawBool(0.5) {
		replicas = a.network.GetGroup(topology.Lighthouse, replicas[0].Group)
	}
	duration := a.drawFaultDuration()
	for _, replica := range replicas {
		a.logf("each fsync of %s takes %s longer for %s", replica, delay, duration)
		replica.ExtraSyncDelay = delay
		a.schedule(duration, func() { replica.ExtraSyncDelay = 0 })
	}
}

func (a actor) failDisk() {
	if replica := a.drawReplica(a.drawIdentity()); replica.IsRunning() && !replica.IsPaused() {
		replica.FailDisk(errDiskFull)
		a.scheduleRestart(replica, a.drawFaultDuration())
	}
}
