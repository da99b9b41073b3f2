package tombstone

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// optionType is that of the optional field that holds one record. A control frame consists only of these.
	optionType = codec.OptionBit | 0x38
	optionSize = 2 + recordSize
	// A link carries about batchSize old records per batchInterval.
	batchInterval = time.Second
	batchSize     = 64
	// maxReceivedCount bounds the records of one neighbor per batchInterval, because control frames have the highest priority.
	// A frame counts as at least minFrameCost records, because it costs a pass over the set.
	maxReceivedCount = 64 * batchSize
	minFrameCost     = 16
	// bucketCount is the number of values of a record's first byte.
	bucketCount = 256
)

// Store holds the records of a lighthouse's group, or at a spine those of all groups. It sends them on each new link between
// the two levels, and a lighthouse also sends each record that it builds.
type Store struct {
	environment node.Environment
	self        topology.Router
	sets        map[topology.GroupID]recordSet
	links       []link
	outbox      outbox
	// ownerDevices holds the devices for which this process has built a record, the latest last.
	ownerDevices map[ownerKey][]recordIndex
	batchTime    clock.Time
	// fetchDeadline is clock.Never until the first FetchRecords.
	fetchDeadline clock.Time
	receivedCount uint64
}

// link is the state of the exchange with one neighbor about the records of group.
type link struct {
	neighbor  topology.RouterID
	group     topology.GroupID
	startTime clock.Time
	// sentBucketCount counts from startTime, and receivedCount from the latest batch.
	sentBucketCount, receivedCount int
	// unconfirmed holds at a lighthouse the records that only this spine has sent. They may be forged, so they evict no
	// others and go to no other spine.
	unconfirmed recordSet
	fetchState
}

// NewStore returns the empty store of the spine or lighthouse view.Self.
func NewStore(environment node.Environment, view *topology.View) *Store {
	s := &Store{environment: environment, fetchDeadline: clock.Never, ownerDevices: map[ownerKey][]recordIndex{}}
	s.SetView(view)
	return s
}

// SetView forgets the neighbors and groups that view lacks.
func (s *Store) SetView(view *topology.View) {
	var links []link
	sets := map[topology.GroupID]recordSet{}
	for _, neighbor := range view.Neighbors {
		added := link{neighbor: neighbor.ID, group: neighbor.Group}
		if neighbor.Level == topology.Relay || neighbor.Level == view.Self.Level {
			continue
		}
		if view.Self.Level == topology.Lighthouse {
			added.group = view.Self.Group
		}
		if previous := s.findLink(neighbor.ID); previous != nil && previous.group == added.group {
			added = *previous
		}
		if set := s.sets[added.group]; set != nil {
			sets[added.group] = set
		}
		links = append(links, added)
	}
	s.self, s.links, s.sets = view.Self, links, sets
}

func (s *Store) findLink(neighbor topology.RouterID) *link {
	if index := slices.IndexFunc(s.links, func(l link) bool { return l.neighbor == neighbor }); index >= 0 {
		return &s.links[index]
	}
	return nil
}

func (l *link) removeUnconfirmed(removed []record) {
	if len(l.unconfirmed) == 0 {
		return
	}
	if l.unconfirmed = l.unconfirmed.removeRecords(removed); len(l.unconfirmed) == 0 {
		l.unconfirmed = nil
	}
}

// iterateOwnSets yields the sets of a lighthouse.
func (s *Store) iterateOwnSets(yield func(recordSet) bool) {
	for index := range s.links {
		if set := s.links[index].unconfirmed; len(set) > 0 && !yield(set) {
			return
		}
	}
	yield(s.sets[s.self.Group])
}

// GetReceivedCount returns how many records the spines have sent that were new to this lighthouse.
func (s *Store) GetReceivedCount() uint64 { return s.receivedCount }

// HandleFrame returns false unless frame holds records, confirms them or belongs to FetchRecords. It ignores unknown optional fields after records.
func (s *Store) HandleFrame(frame *node.Frame) bool {
	if frame.Class != wire.ClassControl {
		return false
	}
	sender := s.findLink(frame.From.ID)
	if sender == nil {
		return false
	}
	isSpine := s.self.Level == topology.Spine
	added, unread := splitRecords(frame.Payload, optionType)
	if len(added) == 0 {
		if id := codec.GetUint32Option(frame.Payload, optionBatchID); id != 0 && !isSpine {
			s.outbox.finishBatch(id)
			return true
		}
		return s.handleFetchFrame(sender, frame.Payload)
	}
	s.environment.Metrics.GetEventCounter("tombstones_received").Inc()
	removed, unread := splitRecords(unread, optionRemoval)
	freeCount, count := max(maxReceivedCount-sender.receivedCount, 0), len(added)+len(removed)
	sender.receivedCount += min(max(count, minFrameCost), freeCount)
	if count > freeCount {
		s.environment.Metrics.CountDrop("tombstone_rate")
		added, removed, unread = added[:min(len(added), freeCount)], nil, nil
	}
	switch {
	case len(added) == 0:
	case isSpine:
		s.sets[sender.group] = s.sets[sender.group].mergeRecords(added).removeRecords(removed).evictRecords()
		if id := codec.GetUint32Option(unread, optionBatchID); id != 0 {
			s.sendPayload(sender, appendBatchID(nil, id))
		}
	default:
		s.insertFromSpine(sender, added)
	}
	return true
}

// splitRecords returns the records of the optional fields of recordOption at the start of payload, and the rest of payload.
func splitRecords(payload []byte, recordOption byte) (records []record, rest []byte) {
	for ; len(payload) >= optionSize && payload[0] == recordOption && payload[1] == recordSize; payload = payload[optionSize:] {
		records = append(records, record(payload[2:]))
	}
	return records, payload
}

// insertFromSpine adds each of received to the group's set once two spines have sent it.
func (s *Store) insertFromSpine(sender *link, received []record) {
	set, wallTime := s.sets[sender.group], s.environment.ReadWallClock()
	received = slices.DeleteFunc(received, func(r record) bool {
		// A record of a future week would evict authentic ones until then.
		return r.isFromFutureWeek(wallTime) || set.contains(r) || sender.unconfirmed.contains(r)
	})
	var confirmed []record
	for index := range s.links {
		other, start := &s.links[index], len(confirmed)
		received = slices.DeleteFunc(received, func(r record) bool {
			isConfirmed := other.unconfirmed.contains(r)
			if isConfirmed {
				confirmed = append(confirmed, r)
			}
			return isConfirmed
		})
		other.removeUnconfirmed(confirmed[start:])
	}
	s.sets[sender.group] = set.insertRecords(confirmed...) // The key marks a store that has records.
	sender.unconfirmed = sender.unconfirmed.insertRecords(received...)
	s.receivedCount += uint64(len(received))
}

// Advance sends the due batches, and returns when it must run again. That time does not date any frame.
func (s *Store) Advance(now clock.Time) clock.Time {
	if len(s.sets) == 0 {
		return clock.Never
	}
	isBatchDue := now >= s.batchTime
	if isBatchDue {
		s.batchTime = now.Add(batchInterval - time.Duration(now)%batchInterval)
		for index := range s.links {
			s.links[index].receivedCount = 0
			s.sendBuckets(&s.links[index])
		}
	}
	return min(s.batchTime, s.sendUpdates(now, isBatchDue))
}

func isUsable(peer node.Peer) bool { return peer.Connected && peer.StartTime != clock.Never }

// sendBuckets sends the next buckets. Routers start at different buckets, so that their batches add up.
func (s *Store) sendBuckets(l *link) (isSent bool) {
	peer := s.environment.Network.GetPeer(l.neighbor)
	if !isUsable(peer) {
		return false
	}
	if peer.StartTime != l.startTime {
		l.startTime, l.sentBucketCount = peer.StartTime, 0
	}
	var payload []byte
	for ; l.sentBucketCount < bucketCount && len(payload) < batchSize*optionSize; l.sentBucketCount++ {
		const stride = 157 // It is odd, and near bucketCount divided by the golden ratio.
		bucket := []byte{byte(int(s.self.ID)*stride + l.sentBucketCount)}
		payload = appendRecords(appendRecords(payload, s.sets[l.group].selectPrefix(bucket)), l.unconfirmed.selectPrefix(bucket))
	}
	return payload == nil || s.sendPayload(l, payload)
}

// sendPayload makes the link send all buckets again if it fails.
func (s *Store) sendPayload(l *link, payload []byte) (isSent bool) {
	network := s.environment.Network
	isSent = isUsable(network.GetPeer(l.neighbor)) && network.Send(l.neighbor, wire.ClassControl, clock.Never, payload)
	if !isSent {
		l.sentBucketCount = 0
	}
	return isSent
}

func appendRecords(payload []byte, records []record) []byte {
	for index := range records {
		payload = codec.AppendOption(payload, optionType, records[index][:])
	}
	return payload
}
