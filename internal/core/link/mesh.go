package link

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Transport carries the datagrams of a Mesh. It may lose, duplicate and reorder them. Its methods must
// not call the Mesh.
type Transport interface {
	// Write sends a copy of datagram to the neighbor.
	Write(to topology.RouterID, datagram []byte)
	// Close ends the link to the neighbor. The Mesh already regards it as disconnected.
	Close(id topology.RouterID, cause CloseCause)
}

// CloseCause tells an operator why a Mesh closed a link.
type CloseCause string

// The causes.
const (
	CauseTimeout        CloseCause = "timed out"
	CauseNoDatagrams    CloseCause = "the handshake succeeded but no datagram was acknowledged; the link port must pass UDP datagrams in both directions"
	CauseMalformed      CloseCause = "the neighbor sent a malformed packet"
	CauseClockStopped   CloseCause = "the clock of one end has stood still"
	CauseIsolationEnded CloseCause = "this spine had no link to a relay, and its clock may have stood still meanwhile"
	CauseRemoved        CloseCause = "the neighbor was removed or changed its group"
)

// Config is everything outside a Mesh that it uses.
type Config struct {
	Transport Transport
	ReadClock func() clock.Time
	Random    *crypt.Random
	Metrics   *metrics.Set
}

// Session is the result of a handshake.
type Session struct {
	// Secret is new for each link, and known only to its two ends.
	Secret crypt.Key
	// RemoteIndex starts every datagram to the neighbor, which chose it.
	RemoteIndex uint16
	// PeerBootID identifies the boot of the neighbor's machine, and so its clock. It is zero if unknown.
	PeerBootID uint32
}

// Mesh is all the links of one router. It is not safe for concurrent use.
type Mesh struct {
	config Config
	self   *topology.Router
	localClock
	peerSet
	selector
	advertiser
	costs costMonitor
	// hasPeerChanged reports a change of a node.Peer since the core's last Advance.
	hasPeerChanged bool

	pool    pool
	inbound inbox
	worker  Worker
	output  transmitter
	counts  Counts

	nextStep, nextRefresh clock.Time
	// quarantineTimer is when a quarantine next starts or ends.
	quarantineTimer clock.Time
	// stopNotice is the latest stop of the local clock. Links carry it until stopNoticeExpiry.
	stopNotice                             stopNotice
	stopNoticeExpiry, nextUnprovenStopTime clock.Time
	hasDueStopNotices                      bool
	// isStopNoticeForwarded reports that only the neighbors' notices have shown stopNotice. It does not return to their level.
	isStopNoticeForwarded bool
	nextForwardedStopTime clock.Time
	// detourFrame is where a detour is assembled. It is all zeros in between.
	detourFrame [node.MaxSignalingPayload]byte
}

// Counts holds the numbers of frames, by class, since the Mesh was created.
type Counts struct {
	Received, Sent [wire.ClassCount]uint64
	// Output is indexed by the neighbor's level and the kind of the link.
	Output [topology.Lighthouse + 1][topology.LinkKindCount]Output
}

// Output counts what was sent. Bytes counts UDP payload, and includes repairs, as Packets does.
type Output struct{ Frames, Packets, Bytes uint64 }

// NewMesh returns a Mesh in which every neighbor is disconnected.
func NewMesh(config Config, view *topology.View) *Mesh {
	m := &Mesh{config: config, localClock: newLocalClock(config.ReadClock), pool: pool{metrics: config.Metrics}, nextStep: clock.Never}
	m.quarantineTimer = clock.Never
	m.output = transmitter{
		transport: config.Transport, pool: &m.pool, advertiser: &m.advertiser, counts: &m.counts,
		repairCounter: config.Metrics.GetEventCounter("link_packet_repeated"),
	}
	m.nextRefresh = m.now.Add(timing.LinkRefreshInterval/2 + time.Duration(config.Random.Int64N(int64(timing.LinkRefreshInterval/2))))
	m.SetView(view)
	return m
}

// IsDialer reports whether self opens the link to neighbor. The lower level dials, so a portal needs
// no link listener; within a level the lower ID does.
func IsDialer(self, neighbor *topology.Router) bool {
	return self.Level < neighbor.Level || self.Level == neighbor.Level && self.ID < neighbor.ID
}

// SetView installs the neighbors of view, and closes the link of every neighbor that was removed or
// changed its level or group. The driver passes the same view to the core.
func (m *Mesh) SetView(view *topology.View) {
	removed := m.setNeighbors(&view.Self, view.Neighbors)
	m.self, m.selector = &view.Self, newSelector(&view.Self, m.peers)
	m.output.self = m.self
	m.isInHomeRegion = !m.self.IsInCore() && slices.ContainsFunc(m.peers, func(p *peer) bool { return p.router.Home.IsRegional() })
	for _, p := range removed {
		if p.open {
			m.closeLink(p, CauseRemoved)
		}
	}
}

// Connect reports a new link to a neighbor, which replaces any earlier one. It returns false if id is
// not a neighbor. The caller must erase established.
func (m *Mesh) Connect(id topology.RouterID, established *Session) bool {
	p := m.peersByID[id]
	if p == nil {
		return false
	}
	m.resetLink(p)
	p.open, p.isDialer, p.remoteIndex, p.awaitingSince = true, IsDialer(m.self, p.router), established.RemoteIndex, m.GetTime()
	p.sendKey.initialize(&established.Secret, "link dialer")
	p.receiveKey.initialize(&established.Secret, "link listener")
	if !p.isDialer {
		p.sendKey, p.receiveKey = p.receiveKey, p.sendKey
	}
	p.recovery, p.bootID = newRecovery(), established.PeerBootID
	p.retainsFrames = mayLoseAcknowledgedFrames(m.self, p.router)
	if m.endsOutage(p) {
		p.remainingRefreshCount = outageRefreshCount
	}
	m.sendProbe(p)
	return true
}

// Disconnect reports the end of the link to a neighbor.
func (m *Mesh) Disconnect(id topology.RouterID) {
	if p := m.peersByID[id]; p != nil {
		p.releaseDelivered(&m.pool, m.GetTime())
		m.redirectQueue(p, &p.delivered)
		m.redirectFrames(p)
		m.resetLink(p)
	}
}

func (m *Mesh) closeLink(p *peer, cause CloseCause) {
	switch cause {
	case CauseTimeout, CauseNoDatagrams:
		m.config.Metrics.GetEventCounter("link_timed_out").Inc()
	case CauseClockStopped:
		m.config.Metrics.GetEventCounter("link_clock_stopped").Inc()
	case CauseMalformed:
		m.config.Metrics.CountDrop("link_malformed")
	case CauseRemoved, CauseIsolationEnded:
	}
	m.resetLink(p)
	m.config.Transport.Close(p.router.ID, cause)
}

func (m *Mesh) resetLink(p *peer) {
	p.dropQueuedFrames(&m.pool, "link_disconnected")
	m.pool.releaseAll(&p.inFlight)
	m.pool.releaseAll(&p.delivered)
	p.releaseFragments(&m.pool)
	p.recordLinkEnd(m.GetTime(), &p.peerClock.Bounds, p.peerClock.GetConfirmationTime(), p.bootID)
	p.session, m.hasPeerChanged = session{}, true
}

// Step hands queued frames to core for up to timing.DeliverySlice, runs the core's and the links'
// timers, and writes the output that may leave. It returns the time of the next Step, or the core's error.
func (m *Mesh) Step(core node.Core) (clock.Time, error) {
	m.readClock()
	m.stalls.addStep(m.now, m.now.Sub(m.nextStep))
	deliveryTime := m.deliverFrames(core)
	if m.now >= m.nextRefresh {
		m.refreshLinks()
	}
	m.advanceStopNotices()
	quarantineTime := m.advanceQuarantines()
	if m.hasPeerChanged {
		m.redirectFromSuspects()
	}
	costTime := m.maintainCosts()
	m.hasPeerChanged = false
	next, err := core.Advance(m.now)
	if err != nil {
		return clock.Never, err
	}
	if len(m.active) > 0 {
		m.readClock()
	}
	next = min(next, deliveryTime, costTime, quarantineTime, m.serveActivePeers(m.now, m.serveLink), m.nextRefresh, m.getSampleTime(m.now))
	m.nextStep, m.isTimeCurrent = max(next, m.now), false
	if m.hasPeerChanged {
		m.nextStep = m.now
	}
	return m.nextStep, nil
}

// serveLink writes what is due on one link, and returns its next timer.
func (m *Mesh) serveLink(p *peer) clock.Time {
	lateness := max(0, m.now.Sub(p.timer))
	switch {
	case !p.open:
		return clock.Never
	case !p.connected && !p.isDialer:
		return m.checkHealth(p, lateness) // The dialer's first packet tells the driver its address.
	case m.now >= p.timer:
		m.correctDelays(m.now, p)
	}
	next := m.output.sendPackets(m.now, p)
	next = min(next, getCorrectionTime(m.now, max(p.sentDelays[delayQueue], p.sentDelays[delaySend])))
	return min(next, m.checkHealth(p, lateness))
}

// GetPeer implements node.Network.
func (m *Mesh) GetPeer(id topology.RouterID) node.Peer {
	p := m.peersByID[id]
	if p == nil {
		return node.Peer{}
	}
	if !p.connected {
		return node.Peer{LocalStop: p.localStop}
	}
	isQuarantined := p.isQuarantined(m.now)
	status := p.status
	status.Ready = status.Ready && !p.isDegraded
	return node.Peer{
		Status: status, Connected: true, StartTime: max(p.peerClock.GetStartTime(), m.provenStopTime), Healthy: !p.suspected && !isQuarantined && m.now >= p.notices.receivedEndTime,
		Stalling: p.delays[delayStall] > timing.LinkSlownessTolerance, QueueDelay: p.delays[delayQueue],
		SendDelay: p.getSendDelay(m.now), ReceiveDelay: p.delays[delaySend], PathDelay: p.roundTrip.getSettledPathDelay(),
		HasStandingQueue: p.roundTrip.hasStandingQueue(), PathJitter: p.roundTrip.jitter,
		LossRate: p.getLossRate(), IsTooNarrow: p.isTooNarrow(), ConfirmationTime: p.peerClock.GetConfirmationTime(),
		PathCost: p.getPathCost(), IsQuarantined: isQuarantined, LocalStop: p.localStop,
	}
}

// GetCounts returns the frame counts.
func (m *Mesh) GetCounts() Counts { return m.counts }
