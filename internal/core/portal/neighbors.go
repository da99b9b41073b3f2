package portal

import (
	"slices"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

// Two attachments with one IP address would show the wake of a killed phone. That phone asks for its neighbors, and ends those that are its own.
// The next sweep finds them, so the table needs no index by address. See journal/attachment-proofs.md.

// neighborhood holds delivery IDs of the attachments at one IP address, including one for the attachment that has asked.
type neighborhood struct {
	deliveries [access.NeighborCount + 1]uint64
	count      int
}

// neighborRequests holds the requests since the last sweep.
type neighborRequests struct {
	// ids maps each ID to itself.
	ids erasable.Map[access.AttachmentID, access.AttachmentID]
	// neighborhoods is keyed by IP address, and is empty outside answerNeighborRequests.
	neighborhoods erasable.Map[[16]byte, neighborhood]
}

// handleNeighborRequest invalidates entry.
func (p *Portal) handleNeighborRequest(entry *attachment, predecessor access.DeliverySecret) {
	if entry.endpoint.Transport != access.TransportUDP {
		return
	}
	requests := &p.attachments.neighborRequests
	requests.ids.Set(entry.session.ID, entry.session.ID)
	if earlier := p.attachments.findByDelivery(predecessor.DeriveDelivery()); earlier != nil && earlier != entry && earlier.endpoint.IP == entry.endpoint.IP {
		p.removeAttachment(earlier)
	}
}

// answerNeighborRequests also erases the requests.
func (p *Portal) answerNeighborRequests(now clock.Time) {
	requests := &p.attachments.neighborRequests
	if requests.ids.Len() == 0 {
		return
	}
	for id := range requests.ids.IterateValues {
		if entry := p.attachments.findByID(id); entry != nil {
			requests.neighborhoods.Set(entry.endpoint.IP, neighborhood{})
		}
	}
	for entry := range p.attachments.visitBatch(0, 1) {
		if n, isRequested := requests.neighborhoods.Lookup(entry.endpoint.IP); isRequested && n.count < len(n.deliveries) {
			n.deliveries[n.count] = entry.delivery
			n.count++
			requests.neighborhoods.Set(entry.endpoint.IP, n)
		}
	}
	for id := range requests.ids.IterateValues {
		if entry := p.attachments.findByID(id); entry != nil {
			n := requests.neighborhoods.Get(entry.endpoint.IP)
			p.sendReply(now, entry, &access.Reply{Kind: access.MessageNeighbors, Neighbors: p.listNeighbors(n.deliveries[:n.count], entry.delivery)})
		}
	}
	requests.ids.Clear()
	requests.neighborhoods.Clear()
}

// listNeighbors omits ownDelivery. It sorts the tags, whose positions would otherwise show the number of neighbors to one with two attachments.
func (p *Portal) listNeighbors(deliveries []uint64, ownDelivery uint64) access.Neighbors {
	deliveries = slices.DeleteFunc(deliveries, func(delivery uint64) bool { return delivery == ownDelivery })
	neighbors := access.Neighbors{Salt: p.Random.Uint64()}
	for index := range neighbors.Tags {
		if index < len(deliveries) {
			neighbors.Tags[index] = neighbors.DeriveTag(deliveries[index])
		} else {
			neighbors.Tags[index] = p.Random.Uint32()
		}
	}
	slices.Sort(neighbors.Tags[:])
	return neighbors
}
