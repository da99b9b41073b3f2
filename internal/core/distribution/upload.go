package distribution

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// direction classifies a transfer by the link that it crosses.
type direction uint8

const (
	// towardCore leaves the region in which an operator submitted the document.
	towardCore direction = iota
	// withinCore joins the spines and lighthouses of one home.
	withinCore
	intoRegion
	withinRegion
	directionCount
)

// directionLimits holds the bytes per second of one transfer, and the offers that a router has open at once. A
// region's uplink carries one transfer toward the core or one to each relay: about 4 Mbit/s either way, which is
// a fifth of the thinnest uplink that the network is designed for.
var directionLimits = [directionCount]struct{ rate, offerCount int }{
	towardCore:   {512 << 10, 1},
	withinCore:   {4 << 20, 2},
	intoRegion:   {128 << 10, 16},
	withinRegion: {512 << 10, 4},
}

const (
	// chunkSize occupies a 20 Mbit/s link for 1.6 ms.
	chunkSize = 4 << 10
	// A transfer runs congestedSlowdown times slower while its link has a backlog, and fails below a rate that is
	// maxSlowdown times lower.
	congestedSlowdown, maxSlowdown = 4, 8
	// A neighbor that has been sent a document maxCopyCount times gets more only excessSlowdown times slower.
	maxCopyCount, excessSlowdown = 2, 6
	// congestedPathDelay is the queueing on a link's path from which it has a backlog.
	congestedPathDelay = timing.DistributionTick
)

func getDirection(source, destination *topology.Router) direction {
	switch {
	case min(source.Level, destination.Level) >= topology.Spine && source.Home == destination.Home:
		return withinCore
	case destination.IsInCore() || source.Level == topology.Portal:
		return towardCore
	case source.IsInCore():
		return intoRegion
	}
	return withinRegion
}

func (d direction) getTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(directionLimits[d].rate)
}

// findBlock returns the first index from start of a block that source sends to destination, or the number of
// blocks. A document travels whole until it has reached the core.
func findBlock(blocks []topology.Block, start int, source, destination *topology.Router) int {
	for index := start; index < len(blocks); index++ {
		if source.Level < destination.Level || document.IsInScope(blocks[index].Audience, destination) {
			return index
		}
	}
	return len(blocks)
}

// upload is the offer of the held version of one kind to one neighbor, and its transfer.
type upload struct {
	// An offer is never withdrawn. It counts as open until offerExpiry.
	isOffered   bool
	offerExpiry clock.Time
	// remainingBytes is what may still be sent at the full rate.
	remainingBytes int

	isActive, isManifestSent bool
	blockIndex, offset       int
	sendTime                 clock.Time
}

// canOffer reports whether n lacks the held document, and this router has the blocks that n stores.
func (d *Distributor) canOffer(n *neighbor, kind topology.DocumentKind) bool {
	held := d.documents[kind]
	if !n.hasReported || n.reported.Documents[kind].Version >= held.GetVersion() {
		return false
	}
	if d.view.Self.Level < n.router.Level {
		return held.IsWhole()
	}
	return n.router.Level >= topology.Spine || findBlock(held.Blocks, 0, &d.view.Self, n.router) < len(held.Blocks)
}

// extendOffers offers the document to further neighbors, as earlier ones get it, disconnect or take too long.
func (d *Distributor) extendOffers(now clock.Time, kind topology.DocumentKind) {
	var openCounts [directionCount]int
	for _, n := range d.neighbors {
		// An offer toward the core stays open after it is accepted, because the core reaches the other neighbors
		// without the region's uplink.
		if way := getDirection(&d.view.Self, n.router); now < n.uploads[kind].offerExpiry && (d.canOffer(n, kind) || way == towardCore && n.isConnected) {
			openCounts[way]++
		}
	}
	for _, n := range d.neighbors {
		way := getDirection(&d.view.Self, n.router)
		if n.uploads[kind].isOffered || openCounts[way] >= directionLimits[way].offerCount || !d.canOffer(n, kind) {
			continue
		}
		openCounts[way]++
		size := d.getTransferSize(n, d.documents[kind])
		expiry := now.Add(2*timing.TransferTimeout + congestedSlowdown*way.getTransferTime(size)).GetNextMultiple(timing.DistributionPollInterval)
		n.uploads[kind] = upload{isOffered: true, offerExpiry: expiry, remainingBytes: maxCopyCount * size}
	}
}

func (d *Distributor) getTransferSize(n *neighbor, held *document.Document) int {
	size := len(held.SignedManifest)
	for index := 0; ; index++ {
		index = findBlock(held.Blocks, index, &d.view.Self, n.router)
		if index == len(held.Blocks) {
			return size
		}
		size += held.Blocks[index].Size
	}
}

// handleRequest keeps the upload's pacing state, so repeated requests gain a neighbor nothing.
func (d *Distributor) handleRequest(n *neighbor, request *message) {
	if u := &n.uploads[request.Kind]; u.isOffered && request.Version == d.documents[request.Kind].Version {
		u.isActive, u.isManifestSent, u.blockIndex, u.offset = request.Type == typeRequest, false, int(request.BlockIndex), 0
	}
}

// advanceUpload sends what the rate permits, and reports whether more remains.
func (d *Distributor) advanceUpload(now clock.Time, n *neighbor, kind topology.DocumentKind) bool {
	u, way := &n.uploads[kind], getDirection(&d.view.Self, n.router)
	for u.isActive = u.isActive && n.isConnected; u.isActive && u.sendTime <= now; {
		next := u.takeMessage(d.documents[kind], &d.view.Self, n.router)
		interval := way.getTransferTime(len(next.Data))
		if peer := d.environment.Network.GetPeer(n.router.ID); u.remainingBytes == 0 {
			interval *= excessSlowdown
		} else if peer.SendDelay > 0 || peer.PathDelay > congestedPathDelay {
			interval *= congestedSlowdown
		}
		d.sendMessage(n, &next)
		// A late tick makes up for at most one other.
		u.sendTime = max(u.sendTime, now.Add(-2*timing.DistributionTick)).Add(interval)
		u.remainingBytes = max(0, u.remainingBytes-len(next.Data))
	}
	return u.isActive
}

// takeMessage returns the manifest or the next chunk, and ends the transfer after the last.
func (u *upload) takeMessage(held *document.Document, source, destination *topology.Router) message {
	next := message{Type: typeManifest, Kind: held.Kind, Version: held.Version, Data: held.SignedManifest}
	if u.isManifestSent {
		rest := held.Contents[u.blockIndex][u.offset:]
		next.Type, next.BlockIndex, next.Offset, next.Data = typeChunk, uint16(u.blockIndex), uint16(u.offset), rest[:min(len(rest), chunkSize)]
		u.offset += chunkSize
		if len(rest) <= chunkSize {
			u.blockIndex, u.offset = u.blockIndex+1, 0
		}
	}
	u.blockIndex = findBlock(held.Blocks, u.blockIndex, source, destination)
	u.isManifestSent, u.isActive = true, u.blockIndex < len(held.Blocks)
	return next
}
