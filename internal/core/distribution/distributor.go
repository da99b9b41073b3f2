package distribution

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Driver does a Distributor's file I/O, on another goroutine. Its methods must not block or call the Distributor.
type Driver interface {
	// StoreDocument receives a document that is verified and newer than the last. SetDocument follows unless it is refused.
	StoreDocument(downloaded *document.Document)
	// RequestStage is called until SetStage has reported the stage of GetSafeStage, and once after each change of GetOldestNeededGeneration.
	RequestStage()
}

// Distributor is a node.Core that handles the frames of distribution, and passes all else to the core of the
// router's level.
type Distributor struct {
	environment node.Environment
	levelCore   node.Core
	view        *topology.View
	driver      Driver

	documents   [topology.DocumentKindCount]*document.Document
	downloads   [topology.DocumentKindCount]download
	rollout     rollout
	retirements earlierRetirements
	clocks      *clockExchange
	// isRetirementPending keeps its value from one version's rollout until the next has begun.
	isRetirementPending bool
	neighbors           []*neighbor
	neighborsByID       map[topology.RouterID]*neighbor
	// timer is a multiple of a fixed period, so that it does not record when a phone's frame passed.
	timer clock.Time
	// enforcer is nil except at a lighthouse.
	enforcer   node.RevocationEnforcer
	listWait   listWait
	listCommit listCommit
}

type neighbor struct {
	router      *topology.Router
	isConnected bool
	// reported is the neighbor's latest announcement on this link, if hasReported.
	reported    state
	hasReported bool
	// announced is this router's latest, and queryTime the earliest time of its next query.
	announced   state
	isReplyOwed bool
	queryTime   clock.Time

	uploads [topology.DocumentKindCount]upload
	// failureCount counts the failed downloads from the neighbor since the last complete one.
	failureCount int
	retryTime    clock.Time
}

// New returns a Distributor that holds no document. enforcer is a lighthouse's core, and nil at other levels.
// The driver calls SetStage before the first Advance.
func New(environment node.Environment, view *topology.View, levelCore node.Core, enforcer node.RevocationEnforcer, driver Driver) *Distributor {
	d := &Distributor{environment: environment, levelCore: levelCore, enforcer: enforcer, driver: driver}
	d.listWait.core = enforcer
	d.installView(view)
	return d
}

// SetView implements node.Core. The driver calls SetStage before the next Advance.
func (d *Distributor) SetView(now clock.Time, view *topology.View) {
	d.levelCore.SetView(now, view)
	if d.view.Version != view.Version {
		d.keepRetirement()
	}
	d.installView(view)
}

func (d *Distributor) installView(view *topology.View) {
	if d.view == nil || d.view.Version != view.Version {
		d.rollout = rollout{isIgnored: map[*neighbor]bool{}}
	}
	previous := d.neighborsByID
	d.view, d.neighbors, d.neighborsByID, d.timer = view, nil, make(map[topology.RouterID]*neighbor), 0
	for index := range view.Neighbors {
		router := &view.Neighbors[index]
		if isRevoked := router.PublicKey == [32]byte{}; isRevoked {
			continue
		}
		n := previous[router.ID]
		if n == nil || n.router.PublicKey != router.PublicKey {
			n = new(neighbor)
		}
		n.router, d.neighbors, d.neighborsByID[router.ID] = router, append(d.neighbors, n), n
	}
	// Holders that offered in the same order would all wait for the same neighbors.
	d.environment.Random.Shuffle(len(d.neighbors), func(i, j int) { d.neighbors[i], d.neighbors[j] = d.neighbors[j], d.neighbors[i] })
}

// SetDocument starts to offer a verified document, unless one as new is held.
func (d *Distributor) SetDocument(stored *document.Document) {
	if stored.Version <= d.documents[stored.Kind].GetVersion() {
		return
	}
	d.documents[stored.Kind], d.timer = stored, 0
	if stored.Kind == topology.KindRevocations {
		d.listCommit.heldDigest = stored.ComputeDigest()
	}
	if current := &d.downloads[stored.Kind]; current.version <= stored.Version {
		d.cancelDownload(stored.Kind)
		*current = download{completedVersion: max(current.completedVersion, stored.Version)}
	} else {
		current.completedVersion = max(current.completedVersion, stored.Version)
	}
	for _, n := range d.neighbors {
		n.uploads[stored.Kind] = upload{}
	}
}

// HandleFrame implements node.Core.
func (d *Distributor) HandleFrame(now clock.Time, frame node.Frame) {
	if !IsMessage(&frame) {
		d.levelCore.HandleFrame(now, frame)
		d.advanceListWait(now) // The frame may have granted a lease.
		return
	}
	var m message
	n := d.neighborsByID[frame.From.ID]
	if n == nil || !m.parse(frame.Payload) {
		d.environment.Metrics.CountDrop("update_malformed")
		return
	}
	switch m.Type {
	case typeAnnouncement, typeQuery:
		n.reported, n.hasReported, n.isReplyOwed = m.State, true, n.isReplyOwed || m.Type == typeQuery
		d.advanceListWait(now)
		d.clocks.handleOption(frame.From.ID, frame.Payload)
	case typeRequest, typeCancellation:
		d.handleRequest(n, &m)
	case typeManifest, typeChunk:
		d.handleData(now, n, &m)
	}
	d.timer = min(d.timer, now.GetNextMultiple(timing.DistributionTick))
}

// Advance implements node.Core.
func (d *Distributor) Advance(now clock.Time) (clock.Time, error) {
	d.advanceListWait(now)
	if now >= d.timer {
		d.timer = d.serveNeighbors(now)
	}
	next, err := d.levelCore.Advance(now)
	d.advanceListWait(now) // The core may have gained a lease.
	if d.listWait.core != nil && d.listWait.startTime != 0 {
		next = min(next, now.GetNextMultiple(timing.DistributionTick))
	}
	return min(next, d.timer), err
}

// serveNeighbors sends all announcements and data, so a neighbor's messages cannot raise their rate.
func (d *Distributor) serveNeighbors(now clock.Time) clock.Time {
	for _, n := range d.neighbors {
		n.isConnected = d.environment.Network.GetPeer(n.router.ID).Connected
		if !n.isConnected {
			n.reported, n.hasReported, n.queryTime = state{}, false, 0
		}
	}
	isWaiting, isUploading := d.advanceRollout(now), false
	isWaiting = d.advanceRetirements(now) || isWaiting
	for kind := range topology.DocumentKindCount {
		isWaiting = d.advanceDownload(now, kind) || isWaiting
		d.extendOffers(now, kind)
		for _, n := range d.neighbors {
			isUploading = d.advanceUpload(now, n, kind) || isUploading
		}
	}
	d.reportRolloutState()
	d.updateListCommit()
	announcementTime := d.clocks.scheduleAnnouncements(now, d.neighbors)
	for _, n := range d.neighbors {
		isWaiting = d.announceState(now, n) || isWaiting
	}
	switch {
	case isUploading:
		return now.GetNextMultiple(timing.DistributionTick)
	case isWaiting:
		return now.GetNextMultiple(timing.DistributionPollInterval)
	}
	return announcementTime
}

// announceState sends this router's state if it has changed or was asked for, and reports whether the
// neighbor's must still change. While it must, queries repair any announcement that was lost.
func (d *Distributor) announceState(now clock.Time, n *neighbor) (isWaiting bool) {
	own := state{
		InstalledVersion: d.view.Version, Round: d.getCompletedRound(),
		CommittedListVersion: d.getAnnouncedListCommit(), IsListCommitted: d.isHeldListCommitted(), ListDigest: d.listCommit.heldDigest,
		Abstention: d.listCommit.abstention,
	}
	isWaiting = !n.hasReported || own.InstalledVersion != n.reported.InstalledVersion || own.Round != n.reported.Round ||
		own.Round > 0 && own.Round < finalRound || d.IsListUncommitted() && (d.reportsLocalCommit(n) || d.reportsGlobalCommit(n))
	for kind := range topology.DocumentKindCount {
		own.Documents[kind].Version, own.Documents[kind].IsOffered = d.documents[kind].GetVersion(), n.uploads[kind].isOffered
		isWaiting = isWaiting || d.canOffer(n, kind)
	}
	announcement := message{Type: typeAnnouncement, State: own}
	switch {
	case !n.isConnected:
		return true
	case isWaiting && now >= n.queryTime:
		announcement.Type, n.queryTime = typeQuery, now.GetNextMultiple(timing.AnnouncementInterval)
	case own == n.announced && !n.isReplyOwed:
		return isWaiting
	}
	d.sendPayload(n, append(d.clocks.encodeOption(), announcement.encode()...))
	n.announced, n.isReplyOwed = own, false
	return isWaiting
}

func (d *Distributor) sendMessage(to *neighbor, m *message) { d.sendPayload(to, m.encode()) }

// sendPayload gives the frame the longest lifetime that a link permits.
func (d *Distributor) sendPayload(to *neighbor, payload []byte) {
	d.environment.Network.Send(to.router.ID, wire.ClassControl, clock.Never, payload)
}
