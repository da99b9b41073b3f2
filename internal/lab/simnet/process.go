package simnet

import (
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/core/distribution"
	"github.com/vanterra/mist/internal/core/keyclock"
	"github.com/vanterra/mist/internal/core/lighthouse"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/portal"
	"github.com/vanterra/mist/internal/core/relay"
	"github.com/vanterra/mist/internal/core/spine"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// process is one run of a router: the simulated counterpart of the production driver.
type process struct {
	router  *Router
	network *Network
	metrics *metrics.Set
	mesh    *link.Mesh
	core    node.Core
	// distributor wraps the core of the level, and is core, if Config.DistributesUpdates is set.
	distributor     *distribution.Distributor
	directoryServer node.DirectoryServer // Portals and relays only
	keyring         handle.Keyring
	keyClock        *keyclock.Clock   // All but portals. It wraps the distributor, and is core.
	portal          *portal.Portal    // Portals only
	replica         *registry.Replica // Lighthouses only

	links      map[topology.RouterID]*linkEnd
	isNeighbor map[topology.RouterID]bool
	// syncEnd is the true time at which the fsync in progress completes, or zero.
	syncEnd time.Duration

	// These hold step, wake and the intercepted core, since each conversion would allocate.
	stepFunc, wakeFunc func()
	intercepted        node.Core
}

func (r *Router) startProcess() {
	n := r.network
	p := &process{
		router: r, network: n, metrics: metrics.NewSet(),
		links: map[topology.RouterID]*linkEnd{}, isNeighbor: map[topology.RouterID]bool{},
	}
	random := n.newRandom()
	p.mesh = link.NewMesh(link.Config{Transport: p, ReadClock: r.readClock, Random: random, Metrics: p.metrics}, r.view)
	environment := node.Environment{
		Network: interceptedNetwork{p.mesh, p}, Random: random, Metrics: p.metrics, Logger: slog.New(n.newLogHandler(r)),
		ReadWallClock: r.readWallClock,
	}
	var enforcer node.RevocationEnforcer
	switch r.Level {
	case topology.Portal:
		p.portal = portal.New(environment, r.view, portal.Config{StaticKey: n.deployment.staticKeys[r.ID], Socket: p})
		p.core, p.directoryServer = p.portal, p.portal
	case topology.Relay:
		core := relay.New(environment, r.view, &p.keyring)
		p.core, p.directoryServer = core, core
	case topology.Spine:
		core := spine.New(environment, r.view, &p.keyring)
		core.LoadSnapshot(r.readClock(), snapshotFile{p, "spine"})
		p.core = core
	case topology.Lighthouse:
		var err error
		p.replica, err = registry.New(environment, r.view, r.disk)
		if err != nil {
			n.AddViolation(RuleRouterFailed, "%s does not start: %v", r, err)
			return
		}
		core := lighthouse.New(environment, r.view, &p.keyring, p.replica)
		core.SetPushSender(func(gateway netip.AddrPort, datagram []byte) bool { return p.sendPushRequest(core, gateway, datagram) })
		p.core, enforcer = core, core
		if r.ID%2 == 0 { // Each group then has members with and without tasks.
			p.mesh.SetWorker(inlineWorker{core})
		}
	}
	if n.config.DistributesUpdates {
		p.distributor = distribution.New(environment, r.view, p.core, enforcer, p)
		p.distributor.SetStage(r.GetStage())
		p.core = p.distributor
		if r.update != nil {
			p.distributor.SetDocument(r.update)
		}
	}
	if p.portal == nil {
		p.keyClock = keyclock.New(r.readClock(), environment, r.view, p.core, keyclock.Config{
			Keyring: &p.keyring, Store: snapshotFile{p, "key clock"}, RetireKeys: p.retireKeys,
		})
		p.core = p.keyClock
	}
	r.process, p.stepFunc, p.wakeFunc, p.intercepted = p, p.step, p.wake, interceptedCore{p.core, p}
	p.installKeys()
	p.addNeighbors()
	p.wake()
}

// addNeighbors dials the routers that the view has added.
func (p *process) addNeighbors() {
	for _, neighbor := range p.router.view.Neighbors {
		if !p.isNeighbor[neighbor.ID] {
			p.isNeighbor[neighbor.ID] = true
			p.scheduleDial(neighbor.ID)
		}
	}
}

// wake runs a step after the other input of this instant, so that input arrives in batches.
func (p *process) wake() {
	if p.router.process == p {
		p.router.wakeByTrueTime(p.network.now, p.stepFunc)
	}
}

func (p *process) step() {
	r, n := p.router, p.network
	next, err := p.mesh.Step(p.intercepted)
	if err != nil {
		if r.diskError == nil || !errors.Is(err, r.diskError) {
			n.AddViolation(RuleRouterFailed, "%s stopped: %v", r, err)
		}
		r.Crash()
		return
	}
	p.scheduleSync()
	r.wakeBy(next, p.stepFunc)
}

func (p *process) scheduleSync() {
	r, n := p.router, p.network
	if p.syncEnd != 0 || !r.disk.IsSyncPending() {
		return
	}
	p.syncEnd = n.now + r.drawSyncDelay()
	n.Schedule(p.syncEnd-n.now, func() {
		if r.process == p && p.syncEnd == n.now {
			p.syncEnd = 0
			r.disk.Complete()
			p.wake()
		}
	})
}

func (p *process) reload() {
	p.installKeys()
	p.mesh.SetView(p.router.view)
	p.core.SetView(p.router.readClock(), p.router.view)
	if p.distributor != nil {
		p.distributor.SetStage(p.router.GetStage())
	}
	p.addNeighbors()
	p.wake()
}

// installKeys gives a router the directory and its group's keys.
func (p *process) installKeys() {
	r, selection := p.router, p.router.getSelection()
	if p.directoryServer != nil {
		p.directoryServer.SetDirectory(selection.DirectoryVersion, selection.Directory)
	}
	if p.keyClock != nil {
		p.loadKeyring()
		p.keyClock.Update(r.readClock())
	}
}

func (p *process) retireKeys(keyTime time.Time) {
	if bundle.GetOldestEpoch(keyTime, p.router.view.HandleEpoch) > p.keyring.GetOldestEpoch() {
		p.loadKeyring()
	}
}

func (p *process) loadKeyring() {
	r := p.router
	if err := p.keyring.Load(r.contents.ListSecrets(), r.getSelection().KeyGeneration, bundle.GetEpoch(p.keyClock.GetKeyTime(), r.view.HandleEpoch)); err != nil {
		panic(err)
	}
}

func (p *process) drain() {
	p.mesh.Drain()
	if p.portal != nil {
		p.portal.Drain()
	}
	if p.replica != nil {
		p.replica.Drain()
	}
	p.wake()
}

// frameKey identifies a signaling frame. A link may change the receiver, and a detour the sender, within their groups.
type frameKey struct {
	sender  node.Destination
	payload string
}

// expectFrame keeps, of the duplicates that the process sends, the one that expires last. Their bytes are equal,
// so the receiver may be handling any of them.
func (p *process) expectFrame(message *Message) {
	key := frameKey{p.router.GetDestination(), string(message.Data)}
	if duplicate := p.network.expectedFrames[key]; duplicate == nil || message.Deadline >= duplicate.Deadline {
		p.network.expectedFrames[key] = message
	}
}

// interceptedNetwork applies the rules to the frames that a core sends. A frame that a rule holds is
// like one in the link's output queue: it keeps its deadline, and is lost if the process ends.
type interceptedNetwork struct {
	*link.Mesh
	process *process
}

func (i interceptedNetwork) Send(to topology.RouterID, class wire.Class, deadline clock.Time, payload []byte) bool {
	return i.Forward(node.Route{Neighbor: to}, class, deadline, payload)
}

// Forward shows a detour to the rules as one message, to the first member of its destination.
func (i interceptedNetwork) Forward(route node.Route, class wire.Class, deadline clock.Time, payload []byte) bool {
	p, to, isQueued := i.process, route.Neighbor, true
	receiver := p.network.GetRouter(to)
	if route.IsDetour {
		receiver = p.network.Routers[slices.IndexFunc(p.network.Routers, func(router *Router) bool {
			return router.GetDestination() == route.Destination
		})]
	}
	message := &Message{
		From: &p.router.Machine, To: &receiver.Machine, Class: class,
		Deadline: p.router.toTrueTime(deadline), Data: slices.Clone(payload),
	}
	linkStart := i.GetPeer(to).StartTime
	message.Deadline -= p.getDeadlineReduction(to, linkStart)
	message.transmit = func() {
		if p.router.process != p {
			return
		}
		p.router.execute(func() {
			if p.router.HasClockStopped() && i.GetPeer(to).StartTime != linkStart {
				return // The link has dropped its queue, and the next one would extend the deadline.
			}
			isQueued = i.Mesh.Forward(route, class, deadline, message.Data)
			if isQueued && class != wire.ClassControl {
				p.expectFrame(message)
			}
		})
	}
	// The link decides on such a frame by the one that the core is handling, so a rule must not defer it.
	message.wakeSender, message.bypassesRules = p.wakeFunc, p.router.HasClockStopped() && linkStart > i.GetConfirmationTime()
	p.network.send(message)
	return isQueued
}

// interceptedCore tells the network which message a core is handling.
type interceptedCore struct {
	node.Core
	process *process
}

func (i interceptedCore) HandleFrame(now clock.Time, frame node.Frame) {
	var message *Message
	if frame.Class != wire.ClassControl {
		message = i.process.network.expectedFrames[frameKey{node.GetDestination(frame.From), string(frame.Payload)}]
	}
	sender, receiver := &i.process.network.GetRouter(frame.From.ID).Machine, &i.process.router.Machine
	if message != nil && (message.From != sender || message.To != receiver) {
		// The link has redirected the frame to this member, or the frame has taken a detour.
		message = new(*message)
		message.To, message.Via = receiver, sender
	}
	i.process.network.deliver(message, func() {
		if !i.process.shedFrame(&frame) {
			i.Core.HandleFrame(now, frame)
		}
	})
}
