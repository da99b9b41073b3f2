package relay

import (
	"bytes"
	"slices"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A relay copies a sibling's redirects on each new link, so that it misses none after a restart, a pause or a partition. It requests them by buckets,
// which are the values of a delivery ID's highest byte.

const (
	bucketCount = 256
	// copyBatchCount is the usual number of redirects in a reply. A single bucket can have more, of which a reply has twice as many at most.
	copyBatchCount = 4096
)

// redirectCopy is the progress of the copy from one sibling.
type redirectCopy struct {
	sibling    topology.RouterID
	nextBucket uint16
	// linkStartTime is that of the link on which the copy has started.
	linkStartTime, retryTime clock.Time
}

func listRedirectCopies(view *topology.View) (copies []redirectCopy) {
	for index := range view.Neighbors {
		if sibling := &view.Neighbors[index]; sibling.Level == topology.Relay {
			copies = append(copies, redirectCopy{sibling: sibling.ID})
		}
	}
	return copies
}

// requestRedirects needs no timer of its own, because the health reports run every second.
func (r *Relay) requestRedirects(now clock.Time) {
	for index := range r.redirectCopies {
		progress := &r.redirectCopies[index]
		link := r.Network.GetPeer(progress.sibling)
		if link.Healthy && link.StartTime != progress.linkStartTime {
			*progress = redirectCopy{sibling: progress.sibling, linkStartTime: link.StartTime}
		}
		if link.Healthy && progress.nextBucket < bucketCount && now >= progress.retryTime {
			progress.retryTime = now.Add(timing.HealthInterval)
			request := wire.Control{Kind: wire.ControlRedirectRequest, Bucket: progress.nextBucket}
			r.Network.Send(progress.sibling, wire.ClassControl, progress.retryTime, request.Append(r.buffers.output[:0]))
		}
	}
}

// sendRedirects answers a request for the buckets from firstBucket on.
func (r *Relay) sendRedirects(now clock.Time, sibling topology.RouterID, firstBucket uint16) {
	endBucket := min(int(firstBucket)+max(bucketCount*copyBatchCount/(r.redirects.countRedirects()+1), 1), bucketCount)
	var redirects []wire.Redirect
	for _, generation := range [...]*erasable.Map[uint64, wire.Redirect]{&r.redirects.current, &r.redirects.previous} {
		for redirect := range generation.IterateValues {
			if bucket := int(redirect.GetSuccessor().GetDelivery() >> 56); bucket >= int(firstBucket) && bucket < endBucket {
				redirects = append(redirects, redirect)
			}
		}
	}
	slices.SortFunc(redirects, func(first, second wire.Redirect) int { return bytes.Compare(first[:], second[:]) }) // The table's order is random.
	reply := wire.Control{Kind: wire.ControlRedirects, Bucket: uint16(endBucket)}
	for _, redirect := range redirects[:min(len(redirects), 2*copyBatchCount)] {
		reply.Redirects = append(reply.Redirects, redirect[:]...)
	}
	r.Network.Send(sibling, wire.ClassControl, now.Add(timing.MaxFrameLifetime), reply.Append(nil))
}

// shareRedirect passes a new redirect to the siblings, of which the spine may not reach all.
func (r *Relay) shareRedirect(deadline clock.Time, redirect wire.Redirect) {
	notice := (&wire.Control{Kind: wire.ControlRedirects, Redirects: redirect[:]}).Append(r.buffers.output[:0])
	for _, progress := range r.redirectCopies {
		if r.Network.GetPeer(progress.sibling).Connected {
			r.Network.Send(progress.sibling, wire.ClassControl, deadline, notice)
		}
	}
}

// receiveRedirects prolongs no entry, so that only a phone can keep one.
func (r *Relay) receiveRedirects(sibling topology.RouterID, reply *wire.Control) {
	for encoded := range slices.Chunk(reply.Redirects, wire.RedirectSize) {
		if redirect := wire.Redirect(encoded); !r.redirects.containsRedirect(redirect) {
			r.redirects.addRedirect(redirect)
		}
	}
	for index := range r.redirectCopies {
		if progress := &r.redirectCopies[index]; progress.sibling == sibling && reply.Bucket > progress.nextBucket {
			progress.nextBucket, progress.retryTime = reply.Bucket, 0
		}
	}
}
