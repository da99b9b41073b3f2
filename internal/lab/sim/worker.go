package sim

import (
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/sim/accessnet"
	"github.com/vanterra/mist/internal/lab/sim/population"
	"github.com/vanterra/mist/internal/lab/sim/wheel"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/router/udp"
)

const (
	// maxWorkers bounds the workers of a shard. It spaces the call numbers of different workers.
	maxWorkers = 256
	// publishInterval is how often a worker hands its events to the recorder. It also bounds a sleep,
	// and therefore the wait of a command.
	publishInterval = 25 * time.Millisecond
	// These bound the work between two reads of the socket to a few milliseconds.
	timerBatchSize = 32
	startBatchSize = 4
)

// worker runs a fixed set of users on one goroutine and one socket. Other goroutines reach it only
// through commands and inbox.
type worker struct {
	*world
	index    int
	random   *rand.Rand
	socket   *udp.Socket
	sleeper  sleeper
	network  *accessnet.Network
	host     *phone.Host
	commands chan func()
	inbox    inbox
	// isStopped ends the loop.
	isStopped atomic.Bool

	// now is read again before each operation on a phone, and stamps the events that it causes. A
	// cause on one worker therefore has an earlier time than its effect on another.
	now         clock.Time
	timers      *wheel.Wheel[timer]
	events      []history.Event
	nextPublish clock.Time

	directory *topology.Directory
	cache     *topology.DirectoryCache
	users     []user
	devices   []*device
	idle      idleSet
	calls     map[callKey]call
	// callers draws any user, and hotCallers one who started in the largest country.
	callers, hotCallers population.Distribution
	// notices holds the recent attempts to each user, oldest first.
	notices map[uint32][]incomingAttempt
	// unsettledAttempts holds the callee of each announced attempt that has neither rung nor been reported.
	unsettledAttempts map[phone.CallID]uint32
	// delayedPushes is keyed by the value that pushCount had for each.
	delayedPushes map[uint32]delayedPush
	pushCount     uint32

	setup      setupState
	generators []generator
	isDraining bool
	rollCall   rollCall
	collection collection

	// departureTimes holds, by address number from 1, when the address fell silent, or zero.
	departureTimes []clock.Time

	callCount   uint64
	description []byte
	counters    counters
}

func newWorker(world *world, index int, identities []history.Identity) (*worker, error) {
	socket, err := udp.Listen(netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	if err != nil {
		return nil, err
	}
	w := &worker{
		world: world, index: index, socket: socket, directory: world.initialDirectory, cache: world.initialCache,
		random:   population.NewRandom(world.load.Seed, population.StreamWorker, uint64(index*world.shardCount+world.shardIndex)),
		commands: make(chan func(), 1), timers: wheel.New[timer](clock.Now()), calls: make(map[callKey]call),
		notices: make(map[uint32][]incomingAttempt), delayedPushes: make(map[uint32]delayedPush), unsettledAttempts: make(map[phone.CallID]uint32),
	}
	if err := w.inbox.open(); err != nil {
		socket.Close()
		return nil, err
	}
	w.sleeper = newSleeper(socket, &w.inbox, world.load.Network)
	w.network = accessnet.New(socket, world.load.Network, w.random, w.deliverPacket)
	if HasAction(world.load, workload.ActionCut) {
		w.network.IsPathCut = w.isPathCut
	}
	if world.load.Network.WebSocket > 0 {
		w.network.EnableStreams(accessnet.StreamConfig{UsesWebSocket: w.usesWebSocket, RunTask: w.inbox.addTask, HandleDisconnect: w.handleDisconnect})
	}
	w.host = phone.NewHost(phone.HostConfig{
		Directory: w.directory, Random: crypt.NewRandom(), FetchDirectory: true, ReadWallClock: time.Now,
		SendPacket: func(sender *phone.Phone, portal *topology.PortalEntry, class wire.Class, packet []byte) {
			// workload.Population.RegisterOnce applies from the end of the initial registration.
			if class != wire.ClassRegister || !w.load.Population.RegisterOnce || w.isInSetup() {
				w.network.Send(w.now, sender.GetIndex(), portal, packet)
			}
		},
		UsesWebSocket: func(sender *phone.Phone) bool { return w.network.UsesWebSocket(sender.GetIndex()) },
		SendMappingProbe: func(sender *phone.Phone, portal *topology.PortalEntry, packet []byte) bool {
			if w.network.UsesWebSocket(sender.GetIndex()) {
				return false
			}
			w.network.Send(w.now, sender.GetIndex(), portal, packet)
			return true
		},
		TrackAttachment: func(owner *phone.Phone, id access.AttachmentID, isOpen bool) {
			w.network.TrackAttachment(owner.GetIndex(), id, isOpen)
		},
	})
	w.addUsers(identities)
	w.setup.pacer = newPacer(clock.Now(), setupQueueingDelay, world.load.Network)
	return w, nil
}

// close must follow runLoop, and every other goroutine's last use of the inbox.
func (w *worker) close() {
	w.network.Close()
	w.socket.Close()
	w.inbox.close()
}

func (w *worker) usesWebSocket(deviceIndex uint32) bool {
	return w.population.UsesWebSocket(w.users[w.devices[deviceIndex].user].identity)
}

func (w *worker) handleDisconnect(deviceIndex uint32, portal topology.RouterID) {
	w.now = clock.Now()
	w.devices[deviceIndex].phone.ProbePortal(w.now, portal)
	w.processDeviceEvents(w.devices[deviceIndex])
}

// runLoop serves packets, then timers, then new work, in strict priority. Real phones do not share a
// CPU, so a worker that is short of one must not make its phones time out on replies that have already
// arrived: they would replace their portals, and that work would keep the worker behind for good
// (journal/simulator-scheduling.md). It starts new work late instead, which it reports as lag.
func (w *worker) runLoop() {
	for !w.isStopped.Load() {
		hasBacklog := w.servePackets() || w.serveTimers() || w.startWork()
		select {
		case command := <-w.commands:
			w.now = clock.Now()
			command()
		default:
		}
		w.socket.Flush()
		if w.now >= w.nextPublish {
			w.publishEvents(min(w.now, w.getNextArrival(), w.timers.GetHorizon()))
		}
		if !hasBacklog {
			w.sleeper.sleep(w.timers.GetNextExpiry(w.network.GetNextRelease(min(w.nextPublish, w.getNextArrival()))))
		}
	}
	w.publishEvents(clock.Never)
}

// servePackets handles one batch of packets, and reports whether more are waiting.
func (w *worker) servePackets() bool {
	datagrams, wait := w.socket.Receive()
	now := clock.Now()
	w.now = now
	w.sleeper.countPackets(now, len(datagrams))
	w.counters.maxSocketWait = max(w.counters.maxSocketWait, wait)
	for index := range datagrams {
		w.network.Receive(now, &datagrams[index])
	}
	w.network.ReleasePackets(now, 2*udp.BatchSize)
	w.socket.Flush()
	return len(datagrams) == udp.BatchSize || w.network.GetNextRelease(now+1) <= now
}

// serveTimers handles one batch of timers, and reports whether more are due.
func (w *worker) serveTimers() bool {
	for _, task := range w.inbox.takeTasks() {
		task()
	}
	now := w.now
	w.timers.Expire(now, timerBatchSize, w.handleTimer)
	return w.timers.GetNextExpiry(now+1) <= now
}

// startWork starts one batch of each kind of work, and reports whether it could start more at once.
func (w *worker) startWork() bool {
	w.runGenerators()
	return w.continueSetup() || w.continueRollCall() || w.continueCollection()
}

// publishEvents hands the buffered events to the recorder. No later event may precede watermark.
func (w *worker) publishEvents(watermark clock.Time) {
	w.recorder.submitBatch(w.index, w.events, watermark)
	w.events = make([]history.Event, 0, len(w.events)+len(w.events)/2)
	w.nextPublish = w.now.Add(publishInterval)
}

// recordEvent adds an event at the current time.
func (w *worker) recordEvent(event history.Event) { w.recordEventAt(w.now, event) }

func (w *worker) recordEventAt(at clock.Time, event history.Event) {
	event.Time = at.Sub(w.origin)
	w.events = append(w.events, event)
}

func (w *worker) deliverPacket(deviceIndex uint32, packet []byte) {
	if device := w.devices[deviceIndex]; device.isRunning() {
		w.now = clock.Now()
		device.phone.HandlePacket(w.now, packet)
		w.processDeviceEvents(device)
	}
}

// processDeviceEvents follows every operation on a phone. It handles the events, which may cause further
// operations on the same phone, and then brings the phone's timer and the idle set up to date.
func (w *worker) processDeviceEvents(device *device) {
	w.pollEvents(device)
	if device.waitingAttempt != nil {
		w.placeWaitingAttempt(device)
		w.pollEvents(device)
	}
	if next := device.phone.GetNextTimer(); next < device.timerDue {
		device.timerDue = next
		w.addDeviceTimer(next, timerAdvance, device)
	}
	w.updateLinger(device)
	w.updateIdleSet(device.user)
}

func (w *worker) pollEvents(device *device) {
	for event, found := w.host.PollEvent(); found; event, found = w.host.PollEvent() {
		w.handleEvent(device, &event)
	}
}

func (w *worker) addDeviceTimer(due clock.Time, kind timerKind, device *device) {
	*w.timers.Add(due) = timer{kind: kind, key: callKey{device: device.phone.GetIndex()}}
}

// timerKind is what a timer does.
type timerKind uint8

const (
	timerAdvance timerKind = iota
	timerAnswer
	// timerEndCall rejects, cancels or hangs up, according to the state of the call.
	timerEndCall
	timerCancel
	timerRedial
	timerReboot
	timerRetryRollCall
	// These start the attempt of a prepared caller: an arrival, a redial, or one of the roll call.
	timerDial
	timerDialAgain
	timerDialRollCall
	// timerPollDevice causes only the processing that follows every timer.
	timerPollDevice
	timerEndLinger
	timerRetrySuspend
	timerDeliverPush
	timerExpireNotice
)

// timer is a scheduled action of a device. Timers are never removed: one that is obsolete does nothing.
type timer struct {
	kind timerKind
	key  callKey
	// target is the callee's identity for timerRedial and timerDialAgain, its user index in the roll call,
	// the phase for timerDial, and the key in delayedPushes for timerDeliverPush.
	target uint32
}

func (w *worker) handleTimer(due clock.Time, timer *timer) {
	w.now = clock.Now()
	device := w.devices[timer.key.device]
	switch timer.kind {
	case timerAdvance:
		if due != device.timerDue {
			return
		}
		device.timerDue = clock.Never
		device.phone.Advance(w.now)
	case timerAnswer, timerEndCall, timerCancel:
		w.actOnCall(timer.kind, timer.key)
	case timerRedial:
		w.redial(due, device.user, history.Identity(timer.target))
	case timerReboot:
		w.rebootUser(due, device)
	case timerRetryRollCall:
		w.rollCall.queue = append(w.rollCall.queue, timer.target)
		w.rollCall.retryingCount--
	case timerDial:
		w.dialArrival(due, device.user, int(timer.target))
	case timerDialAgain:
		if w.releaseCaller(device.user) {
			w.startCall(due, device.user, history.Identity(timer.target), false)
		}
	case timerDialRollCall:
		w.dialRollCall(due, device.user, timer.target)
	case timerPollDevice:
	case timerEndLinger:
		w.endLinger(due, device)
	case timerRetrySuspend:
		w.suspendPhone(device)
	case timerDeliverPush:
		w.deliverPush(device, timer.target)
	case timerExpireNotice:
		w.expireOldestNotice(device.user)
	}
	w.processDeviceEvents(device)
}
