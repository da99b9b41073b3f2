package registry

import (
	"slices"

	"github.com/vanterra/mist/internal/core/epoch"
	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/tombstone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	memberCount = topology.LighthouseGroupSize
	quorumSize  = memberCount/2 + 1
	// selfRaftID is this replica's Raft ID. Raft IDs are local to a process, because the link tells who
	// sent a message and votes are not stored.
	selfRaftID = 1
)

// group holds a replica's links and sessions with the other members, and its links to the spines.
type group struct {
	environment node.Environment
	store       *store
	routerID    topology.RouterID
	// boot is a random name for this run of the process.
	boot  uint64
	peers []*peer
	// receiveTime is when the latest frame of any peer arrived.
	receiveTime clock.Time
	// versionFloor, hasJoined and expectedDelay are sent in the memberStatus.
	versionFloor  uint64
	hasJoined     bool
	expectedDelay delayMilliseconds
	floorClock    floorClock

	spines     []topology.Router
	spineLinks spineLinks
	tombstones *tombstone.Store
	epochs     *epoch.Client
	frame      []byte
	// appendOptions appends the optional fields that precede a frame to a peer.
	appendOptions func(buffer []byte, now clock.Time, peer *peer) []byte
	// isDemotedByThird is the method of demotion.
	isDemotedByThird func(peer *peer) bool
}

// peer is another member of the group.
type peer struct {
	router topology.Router
	// memberIndex indexes per-member arrays, in which this replica has index 0.
	memberIndex int
	link        linkState
	// hasResponded is set if the peer has answered a leader's message since the health of link last changed. A link is unhealthy during its
	// quarantine, but still carries those.
	hasResponded bool
	// isSpare is meaningful only at a leader. See spare.go.
	isSpare bool
	// version is the protocol version of the peer's latest frame.
	version uint8

	// boot is the only run of the peer whose messages are accepted, or zero.
	boot uint64
	// bootTime is when boot was accepted, or clock.Never.
	bootTime clock.Time
	// challenge is what another boot must echo to replace boot. It changes with boot, so a delayed
	// hello cannot bring an earlier boot back.
	challenge uint64
	// echo is the peer's latest challenge.
	echo uint64
	// isHelloDue and needsReply describe the hello that the next flush sends.
	isHelloDue, needsReply bool
	// report is the peer's latest report since it accepted this boot, or nil.
	report *report
	// status is from the peer's latest frame within a session. It is nil before the first.
	status *memberStatus
	// snapshotProgress is from the same frame. It is nil for a peer that reports none.
	snapshotProgress *snapshotProgress

	// outbox holds the messages of the next frame.
	outbox []byte
}

type linkState struct{ isConnected, isHealthy, isReady, isStalling bool }

func (p *peer) getRaftID() uint64 { return uint64(selfRaftID + p.memberIndex) }

func (p *peer) isAbsent() bool { return !p.link.isHealthy || p.report == nil }

func (p *peer) requestHello(needsReply bool) {
	p.isHelloDue = true
	p.needsReply = p.needsReply || needsReply
}

func (p *peer) clearOutbox() {
	clear(p.outbox)
	p.outbox = p.outbox[:0]
}

func newGroup(environment node.Environment, store *store, view *topology.View) *group {
	g := &group{environment: environment, store: store, routerID: view.Self.ID, boot: drawNonzero(environment.Random), spines: listSpines(view)}
	g.floorClock.readTime, g.tombstones = environment.ReadWallClock, tombstone.NewStore(environment, view)
	g.epochs = epoch.NewClient(environment.Network)
	g.raiseVersionFloor()
	for index, router := range listPeerRouters(view) {
		g.peers = append(g.peers, &peer{router: router, memberIndex: index + 1, bootTime: clock.Never, challenge: drawNonzero(environment.Random)})
	}
	return g
}

// listPeerRouters returns the other members of the group of view.Self.
func listPeerRouters(view *topology.View) []topology.Router {
	var routers []topology.Router
	for _, router := range view.Neighbors {
		if router.Level == topology.Lighthouse && router.Group == view.Self.Group && router.ID != view.Self.ID {
			routers = append(routers, router)
		}
	}
	return routers
}

// setView keeps the peers, because a replaced machine keeps its router ID.
func (g *group) setView(view *topology.View) {
	g.spines = listSpines(view)
	g.tombstones.SetView(view)
	routers := listPeerRouters(view)
	if len(routers) != len(g.peers) || slices.ContainsFunc(routers, func(router topology.Router) bool { return g.findPeer(router.ID) == nil }) {
		g.environment.Logger.Error("the topology changes the router IDs of this lighthouse group; the registry keeps the old ones")
	}
}

// findPeer returns the peer with a router ID, or nil.
func (g *group) findPeer(id topology.RouterID) *peer {
	for _, peer := range g.peers {
		if peer.router.ID == id {
			return peer
		}
	}
	return nil
}

// getRaftPeer returns the peer with a Raft ID, or nil for raft.None and selfRaftID.
func (g *group) getRaftPeer(raftID uint64) *peer {
	if raftID <= selfRaftID {
		return nil
	}
	return g.peers[raftID-selfRaftID-1]
}

// getOtherPeer returns the member that is neither this replica nor peer.
func (g *group) getOtherPeer(peer *peer) *peer { return g.peers[len(g.peers)-peer.memberIndex] }

// pollLinks refreshes the state of the links to the peers and spines, and reports whether any changed.
func (g *group) pollLinks() (hasChanged bool) {
	for _, peer := range g.peers {
		state := g.environment.Network.GetPeer(peer.router.ID)
		link := linkState{state.Connected, state.Healthy, state.Ready, state.Stalling}
		if link.isConnected && !peer.link.isConnected {
			peer.requestHello(true)
		}
		hasChanged = hasChanged || link != peer.link
		peer.hasResponded = peer.hasResponded && link.isConnected && link.isHealthy == peer.link.isHealthy
		peer.link = link
	}
	previous := g.spineLinks
	g.spineLinks = readSpineLinks(g.environment.Network, g.spines)
	return hasChanged || g.spineLinks != previous
}

// hasLostInput reports whether no peer acknowledges or sends anything. A quarantined link is unhealthy too, but carries frames.
func (g *group) hasLostInput(now clock.Time) bool {
	return now.Sub(g.receiveTime) > timing.LinkSuspectTimeout && !slices.ContainsFunc(g.peers, func(p *peer) bool { return p.link.isHealthy })
}

// parseFrame returns the header and the messages of a frame from peer.
func (g *group) parseFrame(peer *peer, payload []byte) (frameHeader, []byte, error) {
	payload = codec.SkipOptions(payload)
	version, _, err := parseFixed[uint8](payload)
	if err != nil {
		return frameHeader{}, nil, err
	}
	if version != protocolVersion && version != peer.version {
		g.environment.Logger.Error("refusing a member that uses another replication protocol; run the same mist release on the whole group",
			logging.KeyNeighbor, peer.router.Name, "version", int(version), "expected_version", protocolVersion)
	}
	peer.version = version
	if version != protocolVersion {
		return frameHeader{}, nil, errMalformed
	}
	return parseFixed[frameHeader](payload)
}

// isInSession reports whether a frame was sent between the boots that both ends accept.
func (g *group) isInSession(peer *peer, header *frameHeader) bool {
	return header.SenderBoot == peer.boot && header.ReceiverBoot == g.boot
}

// send queues a message whose body appendBody appends, and returns its size.
func (g *group) send(now clock.Time, peer *peer, kind messageKind, appendBody func([]byte) []byte) int {
	start := len(peer.outbox)
	peer.outbox = appendMessage(peer.outbox, kind, appendBody)
	size := len(peer.outbox) - start
	if len(peer.outbox) >= chunkSize {
		g.flushOutbox(now, peer)
	}
	return size
}

// sendFixed queues a message whose body is a struct of fixed-size fields.
func (g *group) sendFixed(now clock.Time, peer *peer, kind messageKind, body any) {
	g.send(now, peer, kind, func(buffer []byte) []byte { return appendFixed(buffer, body) })
}

// flushOutbox sends the queued messages as one frame. Every message is retried or has a timeout.
func (g *group) flushOutbox(now clock.Time, peer *peer) {
	if len(peer.outbox) > 0 && peer.link.isConnected {
		header := frameHeader{protocolVersion, g.boot, peer.boot, g.store.state.RecoveryCount, g.buildStatus()}
		header.Status.IsReceiverSpare, header.Status.IsReceiverDemoted = peer.isSpare, g.isDemotedByThird(peer)
		g.frame = appendFixed(g.appendOptions(g.frame[:0], now, peer), &header)
		g.frame = append(g.frame, peer.outbox...)
		g.environment.Network.Send(peer.router.ID, wire.ClassControl, now.Add(timing.FrameLifetime), g.frame)
		clear(g.frame)
	}
	peer.clearOutbox()
}

func drawNonzero(random *crypt.Random) uint64 { return random.Uint64() | 1 }
