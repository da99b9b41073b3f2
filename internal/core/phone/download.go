package phone

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// maxDirectorySize bounds what a portal can make a phone download.
	maxDirectorySize = 4 << 20
	// downloadWindow is the number of chunks requested at once.
	downloadWindow = 8
)

// download is a transfer of the signed directory from one portal. Every phone fetches the same difference, or else
// the whole directory, so the transfer shows neither its lighthouse group nor its version.
type download struct {
	version uint64
	// chunks has one element per chunk to fetch, nil until it arrives. Its length is 1 until the size is known.
	chunks [][]byte
	// size is that of the whole directory.
	size    int
	isWhole bool
	// The chunks before windowEnd have been requested.
	windowEnd       int
	attachmentIndex int
	timer           clock.Time
	timeoutCount    int
}

// IsDownloading reports whether the phone is fetching a newer directory.
func (p *Phone) IsDownloading() bool { return p.visit.download != nil }

// CheckDirectory asks a portal for its directory version. A newer one starts a download.
func (p *Phone) CheckDirectory(now clock.Time) { p.visit.probeDirectory(now) }

// RecordRegionRetirement reports that the driver has added the phone's region to a directory that lacks it. The phone registers
// again as all others do, so that a lighthouse cannot tell which phones are there.
func (p *Phone) RecordRegionRetirement(now clock.Time) {
	window := min(timing.KeyRefreshWindow, p.host.config.Directory.HandleEpoch/4)
	p.registration.scheduleRequest(now.Add(p.host.drawBetween(0, window)))
}

// handleDirectoryVersion starts a download if a portal announces a newer directory, or an older one that the phone needs. A failed or
// rejected download is repeated at the next announcement.
func (v *portalConnections) handleDirectoryVersion(now clock.Time, index int, version uint64) {
	current, older := v.phone.host.config.Directory, &v.phone.registration.login.olderDirectoryAttachments
	*older &^= 1 << index
	if current.FallbackVersion != 0 && version >= current.FallbackVersion && version < current.Version {
		*older |= 1 << index
	}
	needsWhole := isBootstrap(current) || v.needsOlderDirectory(index)
	if v.phone.host.config.FetchDirectory && v.download == nil && (version > current.Version || needsWhole) {
		v.startDownload(now, index, needsWhole)
	}
}

// needsOlderDirectory reports whether the phone takes the directory of the portal at index although it is older. The other portal must
// announce an older one too, or be absent, so that one seized portal cannot return the phone to replaced keys.
func (v *portalConnections) needsOlderDirectory(index int) bool {
	older, other := v.phone.registration.login.olderDirectoryAttachments, &v.attachments[1-index]
	switch {
	case v.phone.host.config.Directory.FallbackVersion == 0 || older&(1<<index) == 0:
		return false
	case other.isEstablished:
		return older == bothAttachments
	default:
		return other.unansweredCount > 1 || len(getPortals(v.phone.host.config.Directory, v.region)) == 1
	}
}

// UpdateDirectory returns the result of an EventDirectoryFetched or EventDirectoryKey for cache, which may be nil before the former. current
// states the trusted authorities and the oldest acceptable version. If a difference does not suffice, the phone fetches the
// whole directory, and the result is cache.
func (e *Event) UpdateDirectory(now clock.Time, cache *topology.DirectoryCache, current *topology.Directory) (*topology.DirectoryCache, error) {
	if e.Kind == EventDirectoryKey {
		return cache.WithKey(topology.DirectoryKey(e.Data))
	}
	oldestVersion := current.Version
	if e.Version < current.Version && current.FallbackVersion != 0 && (e.Phone.visit.needsOlderDirectory(0) || e.Phone.visit.needsOlderDirectory(1)) {
		oldestVersion = current.FallbackVersion
	}
	next, err := cache.Update(e.Data, current.Authorities)
	switch {
	case e.isPartial && errors.Is(err, topology.ErrIncompleteDirectory):
		e.Phone.visit.fetchWholeDirectory(now)
		return cache, nil
	case err == nil && next.Directory.Version < oldestVersion:
		return nil, fmt.Errorf("directory has version %d, which is older than version %d", next.Directory.Version, oldestVersion)
	case err == nil && oldestVersion < current.Version && next.Directory.Version >= current.Version:
		return nil, fmt.Errorf("directory has version %d, but its portal has announced version %d", next.Directory.Version, e.Version)
	default:
		return next, err
	}
}

func (v *portalConnections) fetchWholeDirectory(now clock.Time) {
	if index := int(v.preferredIndex); v.attachments[index].isEstablished {
		v.startDownload(now, index, true)
	} else if v.attachments[1-index].isEstablished {
		v.startDownload(now, 1-index, true)
	}
}

func (v *portalConnections) startDownload(now clock.Time, index int, isWhole bool) {
	v.download = &download{chunks: make([][]byte, 1), windowEnd: 1, attachmentIndex: index, isWhole: isWhole}
	v.requestChunks(now)
}

func (v *portalConnections) advanceDownload(now clock.Time) {
	d := v.download
	if d == nil || now < d.timer {
		return
	}
	d.timeoutCount++
	if d.timeoutCount == len(timing.DownloadSchedule) {
		v.download = nil
		v.probeAttachment(now, 1-d.attachmentIndex)
		return
	}
	v.requestChunks(now)
}

// restartDownloadTimer allows for a chunk being ten times as long as the packets that were timed.
func (v *portalConnections) restartDownloadTimer(now clock.Time) {
	v.download.timer = now.Add(timing.DownloadSchedule[v.download.timeoutCount] + min(10*v.estimate.roundTrip, v.estimate.roundTrip+timing.SlowRoundTrip))
}

func (v *portalConnections) requestChunks(now clock.Time) {
	d := v.download
	v.restartDownloadTimer(now)
	for index, chunk := range d.chunks[:d.windowEnd] {
		if chunk == nil {
			request := access.Request{Kind: access.MessageDirectory, Offset: uint32(index * access.DirectoryChunkSize)}
			v.sendRequest(&v.attachments[d.attachmentIndex], &request)
		}
	}
}

func countChunks(size int) int {
	return (size + access.DirectoryChunkSize - 1) / access.DirectoryChunkSize
}

func (v *portalConnections) handleDirectoryChunk(now clock.Time, attachmentIndex int, reply *access.Reply) {
	d := v.download
	size, offset := int(reply.DirectorySize), int(reply.Offset)
	if d == nil || d.attachmentIndex != attachmentIndex || size > maxDirectorySize || offset >= size ||
		offset%access.DirectoryChunkSize != 0 || len(reply.Payload) != min(access.DirectoryChunkSize, size-offset) {
		return
	}
	if reply.DirectoryVersion > d.version || d.size == 0 {
		// The first chunk, or the portal has loaded a newer directory during the transfer.
		d.version, d.size, d.windowEnd = reply.DirectoryVersion, size, 0
		d.chunks = make([][]byte, countChunks(size))
	}
	index := offset / access.DirectoryChunkSize
	if reply.DirectoryVersion != d.version || size != d.size || index >= len(d.chunks) || d.chunks[index] != nil {
		return
	}
	if index == 0 && !d.isWhole {
		d.chunks = d.chunks[:countChunks(topology.GetDifferenceSize(reply.Payload, size))]
		d.windowEnd = min(d.windowEnd, len(d.chunks))
	}
	d.chunks[index], d.timeoutCount = slices.Clone(reply.Payload), 0
	v.restartDownloadTimer(now) // On a thin link, the rest of the window is still queued.
	switch missingIndex := slices.IndexFunc(d.chunks, func(chunk []byte) bool { return chunk == nil }); {
	case missingIndex < 0:
		v.download = nil
		v.phone.emitEvent(Event{Kind: EventDirectoryFetched, Version: d.version, Data: slices.Concat(d.chunks...), isPartial: len(d.chunks) < countChunks(size)})
	case missingIndex >= d.windowEnd:
		d.windowEnd = min(missingIndex+downloadWindow, len(d.chunks))
		v.requestChunks(now)
	}
}
