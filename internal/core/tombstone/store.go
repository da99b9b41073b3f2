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
	// A link carries about batchSize old records and at most batchSize new ones per batchInterval.
	batchInterval = time.Second
	batchSize     = 64
	// maxReceivedCount bounds the records of one neighbor per batchInterval, because control frames have the highest priority.
	maxReceivedCount = 8 * batchSize
	// bucketCount is the number of values of a record's first byte.
	bucketCount = 256
)

// DeliveryDelay is the time in which a lighthouse's new record reaches the spines, unless more than batchSize records wait.
// It covers the next batch, and a retransmission on the link.
const DeliveryDelay = batchInterval + 300*time.Millisecond

// Store holds the records of a lighthouse's group, or at a spine those of all groups. It sends them on each new link between
// the two levels, and a lighthouse also sends each record that it builds.
type Store struct {
	environment node.Environment
	self        topology.Router
	sets        map[topology.GroupID]recordSet
	links       []link
	unsent      []record
	batchTime   clock.Time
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
	s := &Store{environment: environment, fetchDeadline: clock.Never}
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

func (s *Store) addRecord(id *[32]byte, device uint64, content event) {
	added := buildRecord(id, device, content, s.environment.ReadWallClock())
	s.sets[s.self.Group] = s.sets[s.self.Group].insertRecord(added)
	if len(s.unsent) < maxRecordCount {
		s.unsent = append(s.unsent, added)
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

// HandleFrame returns false unless frame holds records or belongs to FetchRecords. It ignores any other optional fields after them.
func (s *Store) HandleFrame(frame *node.Frame) bool {
	if frame.Class != wire.ClassControl {
		return false
	}
	sender := s.findLink(frame.From.ID)
	if sender == nil {
		return false
	}
	if !startsWithRecord(frame.Payload) {
		return s.handleFetchFrame(sender, frame.Payload)
	}
	s.environment.Metrics.GetEventCounter("tombstones_received").Inc()
	for unread := frame.Payload; startsWithRecord(unread); unread = unread[optionSize:] {
		if sender.receivedCount >= maxReceivedCount {
			s.environment.Metrics.CountDrop("tombstone_rate")
			break
		}
		sender.receivedCount++
		if received := record(unread[2:optionSize]); s.self.Level == topology.Spine {
			s.sets[sender.group] = s.sets[sender.group].insertRecord(received)
		} else if !received.isFromFutureWeek(s.environment.ReadWallClock()) { // It would evict authentic records until that week.
			s.insertFromSpine(sender, received)
		}
	}
	return true
}

// insertFromSpine adds received to the group's set once two spines have sent it.
func (s *Store) insertFromSpine(sender *link, received record) {
	confirmed := s.sets[sender.group]
	s.sets[sender.group] = confirmed // The key marks a store that has records.
	_, isConfirmed := confirmed.findPrefix(received[:])
	if _, isRepeated := sender.unconfirmed.findPrefix(received[:]); isConfirmed || isRepeated {
		return
	}
	for index := range s.links {
		other := &s.links[index]
		if other.unconfirmed, isConfirmed = other.unconfirmed.removeRecord(received); isConfirmed {
			if len(other.unconfirmed) == 0 {
				other.unconfirmed = nil
			}
			s.sets[sender.group] = confirmed.insertRecord(received)
			return
		}
	}
	sender.unconfirmed = sender.unconfirmed.insertRecord(received)
	s.receivedCount++
}

func startsWithRecord(payload []byte) bool {
	return len(payload) >= optionSize && payload[0] == optionType && payload[1] == recordSize
}

// Advance sends the due batches, and returns when it must run again. That time does not date any frame.
func (s *Store) Advance(now clock.Time) clock.Time {
	if len(s.sets) == 0 {
		return clock.Never
	}
	if now >= s.batchTime {
		s.batchTime = now.Add(batchInterval - time.Duration(now)%batchInterval)
		count := min(len(s.unsent), batchSize)
		for index := range s.links {
			s.links[index].receivedCount = 0
			s.sendBatch(&s.links[index], s.unsent[:count])
		}
		s.unsent = slices.Delete(s.unsent, 0, count)
	}
	return s.batchTime
}

// sendBatch sends newRecords and the next buckets. Routers start at different buckets, so that their batches add up.
func (s *Store) sendBatch(l *link, newRecords []record) (isSent bool) {
	peer := s.environment.Network.GetPeer(l.neighbor)
	if !peer.Connected || peer.StartTime == clock.Never {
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
	if payload = appendRecords(payload, newRecords); payload != nil && !s.environment.Network.Send(l.neighbor, wire.ClassControl, clock.Never, payload) {
		l.sentBucketCount = 0
		return false
	}
	return true
}

func appendRecords(payload []byte, records []record) []byte {
	for index := range records {
		payload = codec.AppendOption(payload, optionType, records[index][:])
	}
	return payload
}
