package simnet

import (
	"encoding/binary"
	"time"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// heldDatagramShare is the share of datagrams that a partition delivers when it heals. It loses the others.
const heldDatagramShare = 0.5

// linkEnd is one end of a link: a TCP connection, which reliably signals the link's start and end, and
// the datagrams that belong to it, which may be lost, reordered or delivered long after its end.
type linkEnd struct {
	process *process
	peer    *linkEnd
	// openTime is the time of kernel at the start of the link.
	kernel   *kernel
	openTime clock.Time
}

// HasLinkTo reports whether the running router has a link to neighbor.
func (r *Router) HasLinkTo(neighbor *Router) bool { return r.process.links[neighbor.ID] != nil }

// IsLinkQuarantined reports whether the running router has quarantined its link to neighbor.
func (r *Router) IsLinkQuarantined(neighbor *Router) bool {
	return r.process.mesh.GetPeer(neighbor.ID).IsQuarantined
}

// getDeadlineReduction returns by how much stops of the clock shorten a frame that the process sends to a neighbor now. A
// link translates deadlines as if neither clock had stood still since linkStart, so stops of both ends cancel out. A lease
// from before such a stop still dates its frames to phones from before it. A frame to another lighthouse relies on no lease.
func (p *process) getDeadlineReduction(to topology.RouterID, linkStart clock.Time) time.Duration {
	k := p.router.kernel
	reduction := k.getStoppedTime(linkStart)
	if end := p.links[to]; end != nil {
		peer := end.peer.kernel
		reduction = max(0, k.removeDrift(reduction)-peer.removeDrift(peer.getStoppedTime(end.peer.openTime)))
	}
	if p.replica != nil && p.network.GetRouter(to).Level == topology.Spine {
		reduction = max(reduction, k.getStoppedTime(max(linkStart, p.replica.GetLeaseStart(), p.router.readClock().Add(-timing.ReadLease))))
	}
	return reduction
}

// scheduleDial connects to a neighbor after a pause, if this router is the one that dials.
func (p *process) scheduleDial(id topology.RouterID) {
	n, listener := p.network, p.network.GetRouter(id)
	if link.IsDialer(&p.router.view.Self, &listener.view.Self) {
		n.Schedule(drawDelay(n.routerRandom, 6*n.Conditions.LinkDelay, timing.LinkRedialInterval), func() { p.dial(listener) })
	}
}

// dial completes a handshake, whose duration has already passed.
func (p *process) dial(listener *Router) {
	dialer, n := p.router, p.network
	switch {
	case dialer.process != p:
	case dialer.paused || listener.paused || !listener.IsRunning() || !listener.process.isNeighbor[dialer.ID] ||
		n.isBlocked(dialer, listener) || n.isBlocked(listener, dialer):
		p.scheduleDial(listener.ID)
	default:
		var session link.Session
		binary.LittleEndian.PutUint64(session.Secret[:], n.routerRandom.Uint64())
		end := &linkEnd{process: p}
		end.peer = &linkEnd{process: listener.process, peer: end}
		end.peer.open(&session)
		end.open(&session)
	}
}

func (e *linkEnd) getPeerID() topology.RouterID { return e.peer.process.router.ID }

func (e *linkEnd) isOpen() bool { return e.process.links[e.getPeerID()] == e }

// open makes e the process's link to its peer, in place of any earlier one.
func (e *linkEnd) open(session *link.Session) {
	e.kernel, e.openTime = e.process.router.kernel, e.process.router.readClock()
	e.process.closeLink(e.getPeerID())
	e.process.links[e.getPeerID()] = e
	session.PeerBootID = e.peer.process.router.bootID
	e.process.mesh.Connect(e.getPeerID(), session)
	e.process.wake()
}

// Write implements link.Transport.
func (p *process) Write(to topology.RouterID, datagram []byte) {
	n, receiver := p.network, p.links[to].peer
	if loss := n.getPathConditions(p.router, receiver.process.router).Loss; loss > 0 && n.routerRandom.Float64() < loss {
		return
	}
	if queueDelay, isCarried := n.crossUplinks(p.router, receiver.process.router, len(datagram)); isCarried {
		receiver.scheduleInput(datagram, queueDelay)
	}
}

// Close implements link.Transport.
func (p *process) Close(id topology.RouterID, cause link.CloseCause) {
	neighbor := p.network.GetRouter(id)
	p.network.Logf(p.router, "link to %s closed: %s", neighbor, cause)
	if cause == link.CauseMalformed {
		p.network.AddViolation(RuleRouterFailed, "%s cannot parse a packet from %s", p.router, neighbor)
	}
	p.closeLink(id)
	p.scheduleDial(id)
}

func (p *process) closeLink(id topology.RouterID) {
	end := p.links[id]
	delete(p.links, id)
	if end != nil && p.router.powered {
		end.peer.scheduleInput(nil, 0)
	}
}

// linkInput is a datagram on its way to receiver or, if datagram is empty, the end of the TCP connection.
// The network reuses it, since most of a run's actions are these.
type linkInput struct {
	receiver    *linkEnd
	datagram    []byte
	arrivalTime clock.Time
	// These hold arrive and read, since a method value allocates.
	arriveFunc, readFunc func()
}

// scheduleInput sends a copy of datagram from the peer to e. It arrives queueDelay later than the path alone would deliver it.
func (e *linkEnd) scheduleInput(datagram []byte, queueDelay time.Duration) {
	n := e.process.network
	if len(n.freeInputs) == 0 {
		input := new(linkInput)
		input.arriveFunc, input.readFunc = input.arrive, input.read
		n.freeInputs = append(n.freeInputs, input)
	}
	input := n.freeInputs[len(n.freeInputs)-1]
	n.freeInputs = n.freeInputs[:len(n.freeInputs)-1]
	input.receiver, input.datagram = e, append(input.datagram[:0], datagram...)
	path := n.getPathConditions(e.peer.process.router, e.process.router)
	n.Schedule(drawDelay(n.routerRandom, queueDelay+path.Delay, path.Jitter), input.arriveFunc)
}

// arrive queues the input in the receiver's socket. A partition holds it, or may lose it if it is a datagram.
func (i *linkInput) arrive() {
	e := i.receiver
	n, router := e.process.network, e.process.router
	switch partition := n.findPartition(e.peer.process.router, router); {
	case !e.isOpen():
	case partition == nil:
		i.arrivalTime = router.readClock()
		router.execute(i.readFunc)
	case n.routerRandom.Float64() < heldDatagramShare || len(i.datagram) == 0:
		partition.heldInput = append(partition.heldInput, i.arriveFunc)
	}
}

func (i *linkInput) read() {
	if !i.receiver.isOpen() {
		return
	}
	p, sender := i.receiver.process, i.receiver.getPeerID()
	if len(i.datagram) > 0 {
		p.mesh.Receive(sender, i.datagram, max(0, p.router.readClock().Sub(i.arrivalTime)))
	} else {
		p.mesh.Disconnect(sender)
		p.Close(sender, "closed by peer")
	}
	p.wake()
	p.network.freeInputs = append(p.network.freeInputs, i)
}
