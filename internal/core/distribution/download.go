package distribution

import (
	"bytes"
	"time"

	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// download is the one transfer of a kind to this router. It holds at most one unverified block.
type download struct {
	// completedVersion is the newest that is held, or that the driver is storing or has refused.
	completedVersion uint64
	// partial holds the verified blocks. It outlives a failed source.
	partial *document.Document

	// source is nil between transfers.
	source                   *neighbor
	version                  uint64
	hasManifest, hasProgress bool
	blockIndex               int
	block                    []byte
	// deadline advances with each byte, at the lowest acceptable rate.
	deadline clock.Time
}

// advanceDownload ends a late transfer and starts the next. It reports whether a document is still to be fetched.
func (d *Distributor) advanceDownload(now clock.Time, kind topology.DocumentKind) bool {
	current := &d.downloads[kind]
	if source := current.source; source != nil {
		switch {
		case source.reported.Documents[kind].Version != current.version:
			d.failDownload(now, kind, "the neighbor disconnected or has another version")
		case now >= current.deadline:
			d.failDownload(now, kind, "timed out")
		default:
			return true
		}
	}
	source, hasOffer := d.selectSource(now, kind)
	if source == nil {
		return hasOffer
	}
	*current = download{
		completedVersion: current.completedVersion, partial: current.partial,
		source: source, version: source.reported.Documents[kind].Version, deadline: now.Add(timing.TransferTimeout),
	}
	if current.partial.GetVersion() == current.version {
		current.skipHeldBlocks(&d.view.Self)
	}
	d.sendMessage(source, &message{Type: typeRequest, Kind: kind, Version: current.version, BlockIndex: uint16(current.blockIndex)})
	return true
}

// selectSource prefers the neighbor with the fewest failures to the one with the highest version, which is only
// a claim until its manifest arrives.
func (d *Distributor) selectSource(now clock.Time, kind topology.DocumentKind) (best *neighbor, hasOffer bool) {
	for _, n := range d.neighbors {
		offer := n.reported.Documents[kind]
		if !offer.IsOffered || offer.Version <= d.downloads[kind].completedVersion {
			continue
		}
		hasOffer = true
		if now >= n.retryTime && (best == nil || n.failureCount < best.failureCount ||
			n.failureCount == best.failureCount && offer.Version > best.reported.Documents[kind].Version) {
			best = n
		}
	}
	return best, hasOffer
}

func (d *download) skipHeldBlocks(self *topology.Router) {
	for d.seekBlock(self); d.blockIndex < len(d.partial.Blocks) && d.partial.Contents[d.blockIndex] != nil; d.seekBlock(self) {
		d.blockIndex++
	}
}

// seekBlock moves blockIndex past the blocks that the source does not send.
func (d *download) seekBlock(self *topology.Router) {
	d.blockIndex = findBlock(d.partial.Blocks, d.blockIndex, d.source.router, self)
}

// handleData ignores, at no cost, what was not requested, and the remainder of a replaced request.
func (d *Distributor) handleData(now clock.Time, n *neighbor, m *message) {
	current := &d.downloads[m.Kind]
	var failure string
	switch {
	case n != current.source || m.Version != current.version:
		return
	case m.Type == typeManifest && !current.hasManifest:
		failure = current.addManifest(m, d.view)
	case m.Type == typeChunk && current.hasManifest:
		failure = current.addChunk(m)
	default:
		return
	}
	if failure != "" {
		d.failDownload(now, m.Kind, failure)
		return
	}
	// The deadline is capped, so that fast earlier chunks do not extend the timeout of a source that goes silent.
	credit := maxSlowdown * getDirection(n.router, &d.view.Self).getTransferTime(len(m.Data))
	current.deadline = min(current.deadline, now.Add(timing.TransferTimeout)).Add(credit)
	current.seekBlock(&d.view.Self)
	if current.blockIndex == len(current.partial.Blocks) {
		completed := current.partial
		if !completed.IsWhole() { // An earlier source may have sent other regions' blocks.
			completed.RestrictToScope(&d.view.Self)
		}
		*current, n.failureCount = download{completedVersion: completed.Version}, 0
		d.environment.Metrics.GetEventCounter("update_received").Inc()
		d.driver.StoreDocument(completed)
	}
}

// addManifest returns the cause of a failure, if any.
func (d *download) addManifest(m *message, view *topology.View) string {
	if d.partial.GetVersion() != d.version || !bytes.Equal(m.Data, d.partial.SignedManifest) {
		verified, err := document.VerifyManifest(m.Data, m.Kind, view)
		if err != nil || verified.Version != d.version {
			return "the manifest is not authentic"
		}
		d.partial = verified
		if d.blockIndex > 0 {
			return "two neighbors have different manifests of one version"
		}
	}
	d.hasManifest = true
	return ""
}

// addChunk returns the cause of a failure, if any.
func (d *download) addChunk(chunk *message) string {
	// The link repairs losses and keeps the order, so a gap means that a frame has expired or a queue has overflowed.
	if int(chunk.BlockIndex) != d.blockIndex || int(chunk.Offset) != len(d.block) {
		return "a chunk is missing"
	}
	size := d.partial.Blocks[d.blockIndex].Size
	if len(d.block)+len(chunk.Data) > size {
		return "a chunk exceeds its block"
	}
	if d.block == nil {
		d.block = make([]byte, 0, size)
	}
	d.block = append(d.block, chunk.Data...)
	if len(d.block) < size {
		return ""
	}
	if !d.partial.AddBlock(d.blockIndex, d.block) {
		return "a block does not match its digest"
	}
	d.blockIndex, d.block, d.hasProgress = d.blockIndex+1, nil, true
	return ""
}

func (d *Distributor) failDownload(now clock.Time, kind topology.DocumentKind, cause string) {
	source, delay := d.downloads[kind].source, timing.TransferRetryDelay
	source.failureCount++
	if !d.downloads[kind].hasProgress {
		delay = min(time.Duration(source.failureCount)*delay, timing.MaxTransferRetryDelay)
	}
	source.retryTime = now.Add(delay).GetNextMultiple(timing.DistributionPollInterval)
	d.environment.Metrics.GetEventCounter("update_transfer_failed").Inc()
	d.environment.Logger.Warn("download of an update failed", logging.KeyNeighbor, source.router.Name, logging.KeyCause, cause)
	d.cancelDownload(kind)
}

func (d *Distributor) cancelDownload(kind topology.DocumentKind) {
	current := &d.downloads[kind]
	if current.source != nil && current.source.isConnected {
		d.sendMessage(current.source, &message{Type: typeCancellation, Kind: kind, Version: current.version})
	}
	current.source = nil
}
