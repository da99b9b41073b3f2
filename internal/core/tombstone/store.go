package tombstone

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// optionType is that of the optional field that holds one record. A control frame consists only of these, so a router
	// of an earlier release drops it.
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

// Store holds the records of a lighthouse's group, or at a spine those of all groups. It sends them on each new link between
// the two levels, and a lighthouse also sends each record that it builds.
type Store struct {
	environment node.Environment
	self        topology.Router
	sets        map[topology.GroupID]recordSet
	links       []link
	unsent      []record
	batchTime   clock.Time
}

// link is the state of the exchange with one neighbor about the records of group.
type link struct {
	neighbor  topology.RouterID
	group     topology.GroupID
	startTime clock.Time
	// sentBucketCount counts from startTime, and receivedCount from the latest batch.
	sentBucketCount, receivedCount int
}

// NewStore returns the empty store of the spine or lighthouse view.Self.
func NewStore(environment node.Environment, view *topology.View) *Store {
	s := &Store{environment: environment}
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

// RecordDisplacement notes at a lighthouse that the committed version of the identity id has replaced device.
func (s *Store) RecordDisplacement(id *[32]byte, device, version uint64) {
	s.addRecord(id, device, version)
}

// RecordReturn notes at a lighthouse that the committed version of the identity id belongs to device. That cancels the
// device's earlier displacements, and adds no record if it has none.
func (s *Store) RecordReturn(id *[32]byte, device, version uint64) {
	if displacement := s.FindDisplacement(id, device); displacement != 0 && displacement < version {
		s.addRecord(id, device, version|returnFlag)
	}
}

func (s *Store) addRecord(id *[32]byte, device, version uint64) {
	added := buildRecord(deriveSecret(id, device), version, s.environment.ReadWallClock())
	s.sets[s.self.Group] = s.sets[s.self.Group].insertRecord(added)
	if len(s.unsent) < maxRecordCount {
		s.unsent = append(s.unsent, added)
	}
}

// FindDisplacement returns at a lighthouse the highest version of the identity id that is known to have replaced device. It
// returns zero if there is none, or if device has returned since.
func (s *Store) FindDisplacement(id *[32]byte, device uint64) uint64 {
	if len(s.sets) == 0 {
		return 0
	}
	return s.sets[s.self.Group].findVersion(deriveSecret(id, device))
}

// HandleFrame returns false unless frame holds records. It ignores any other optional fields after them.
func (s *Store) HandleFrame(frame *node.Frame) bool {
	if frame.Class != node.ClassControl || !startsWithRecord(frame.Payload) {
		return false
	}
	sender := s.findLink(frame.From.ID)
	if sender == nil {
		return false
	}
	s.environment.Metrics.GetEventCounter("tombstones_received").Inc()
	for unread := frame.Payload; startsWithRecord(unread); unread = unread[optionSize:] {
		if sender.receivedCount >= maxReceivedCount {
			s.environment.Metrics.CountDrop("tombstone_rate")
			break
		}
		sender.receivedCount++
		received := record(unread[2:optionSize])
		if s.self.Level == topology.Lighthouse && received.isFromFutureWeek(s.environment.ReadWallClock()) {
			continue // It would evict authentic records until that week.
		}
		s.sets[sender.group] = s.sets[sender.group].insertRecord(received)
	}
	return true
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
			s.sendBatch(&s.links[index], s.unsent[:count])
		}
		s.unsent = slices.Delete(s.unsent, 0, count)
	}
	return s.batchTime
}

// sendBatch sends newRecords and the next buckets. Routers start at different buckets, so that their batches add up.
func (s *Store) sendBatch(l *link, newRecords []record) {
	l.receivedCount = 0
	peer := s.environment.Network.GetPeer(l.neighbor)
	if !peer.Connected || peer.StartTime == clock.Never {
		return
	}
	if peer.StartTime != l.startTime {
		l.startTime, l.sentBucketCount = peer.StartTime, 0
	}
	var payload []byte
	for ; l.sentBucketCount < bucketCount && len(payload) < batchSize*optionSize; l.sentBucketCount++ {
		const stride = 157 // It is odd, and near bucketCount divided by the golden ratio.
		payload = appendRecords(payload, s.sets[l.group].selectPrefix([]byte{byte(int(s.self.ID)*stride + l.sentBucketCount)}))
	}
	if payload = appendRecords(payload, newRecords); payload != nil && !s.environment.Network.Send(l.neighbor, node.ClassControl, clock.Never, payload) {
		l.sentBucketCount = 0
	}
}

func appendRecords(payload []byte, records []record) []byte {
	for index := range records {
		payload = codec.AppendOption(payload, optionType, records[index][:])
	}
	return payload
}
