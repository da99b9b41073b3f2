package tombstone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/codec"
)

// eventKind is ordered: of two events with one version, the higher kind is the later.
type eventKind uint8

const (
	// kindReturn says that the device is logged in again.
	kindReturn eventKind = iota + 1
	kindLogout
	kindDisplacement
)

const eventSize = 1 + 3*8

// Displacement is the replacement of one device of an identity by another. The zero value is none.
type Displacement struct {
	// Version is the successor's.
	Version uint64
	// CappedVersion is Version, or less if that may exceed the version of a login after a later loss of data.
	CappedVersion uint64
	// Successor is the device that took over.
	Successor uint64
}

// Logout is the end of a device's login. The zero value is none.
type Logout struct {
	Device, Version uint64
	// History names the history of the group that has committed it.
	History uint64
}

// event is the sealed content of a record. Only kindDisplacement uses other fields than Version, but a kindLogout has its
// Logout.History in place of Successor.
type event struct {
	kind eventKind
	Displacement
}

func (e *event) transcode(c *codec.Codec) {
	codec.Uint8(c, &e.kind)
	codec.Uint64(c, &e.Version)
	codec.Uint64(c, &e.CappedVersion)
	codec.Uint64(c, &e.Successor)
}

func (e *event) isAfter(other *event) bool {
	return e.Version > other.Version || e.Version == other.Version && e.kind > other.kind
}

// RecordDisplacement notes at a lighthouse that a committed version of the identity id has replaced device.
func (s *Store) RecordDisplacement(id *[32]byte, device uint64, displacement Displacement) {
	s.addRecord(id, device, event{kindDisplacement, displacement})
}

// RecordReturn notes at a lighthouse that device is logged in at the committed version of the identity id. It adds a
// record only to cancel an earlier displacement or logout.
func (s *Store) RecordReturn(id *[32]byte, device, version uint64) {
	if latest, _ := s.resolveLatestEvent(id, device); latest.kind > kindReturn && latest.Version < version {
		s.addRecord(id, device, event{kindReturn, Displacement{Version: version}})
	}
}

// RecordLogout notes at a lighthouse that the committed version of the identity id is a logout of device. It adds a
// record only if device has displaced another.
func (s *Store) RecordLogout(id *[32]byte, device, version, history uint64) {
	tag := deriveSuccessorTag(id, device)
	for set := range s.iterateOwnSets {
		if set.hasSuccessor(tag) {
			s.addRecord(id, device, event{kindLogout, Displacement{Version: version, Successor: history}})
			return
		}
	}
}

// FindDisplacement returns at a lighthouse the latest displacement of device, unless that has registered since.
func (s *Store) FindDisplacement(id *[32]byte, device uint64) Displacement {
	if latest, _ := s.resolveLatestEvent(id, device); latest.kind == kindDisplacement {
		return latest.Displacement
	}
	return Displacement{}
}

// FindLogout follows the successors from displacement. It returns the logout of the last one, or none if
// that is not known to have logged out.
func (s *Store) FindLogout(id *[32]byte, displacement Displacement) Logout {
	for {
		switch latest, _ := s.resolveLatestEvent(id, displacement.Successor); {
		case latest.kind == kindLogout && latest.Version >= displacement.Version:
			return Logout{displacement.Successor, latest.Version, latest.Successor}
		case latest.kind == kindDisplacement && latest.Version > displacement.Version:
			displacement = latest.Displacement
		default:
			return Logout{}
		}
	}
}

// HasRecord reports at a lighthouse whether device has been displaced, or has logged out after displacing another.
func (s *Store) HasRecord(id *[32]byte, device uint64) bool {
	latest, _ := s.resolveLatestEvent(id, device)
	return latest.kind != 0
}

// HasLoggedOut reports at a lighthouse whether the latest event of device is a logout at heldVersion or later.
func (s *Store) HasLoggedOut(id *[32]byte, device, heldVersion uint64) bool {
	latest, _ := s.resolveLatestEvent(id, device)
	return latest.kind == kindLogout && latest.Version >= heldVersion
}

// addRecord replaces the record of device, unless that has the same or a later event.
func (s *Store) addRecord(id *[32]byte, device uint64, content event) {
	previous, previousRecord := s.resolveLatestEvent(id, device)
	if !content.isAfter(&previous) {
		return
	}
	added := update{added: buildRecord(id, device, content, s.environment.ReadWallClock())}
	if previous.kind != 0 {
		added.removed = []record{previousRecord}
	}
	owner := deriveOwnerKey(id)
	if content.kind == kindDisplacement {
		added.owner = owner
	}
	s.recordDevice(owner, added.added.getIndex())
	s.replaceOwnRecords(added)
}

// replaceOwnRecords applies change at a lighthouse, and queues it for the spines.
func (s *Store) replaceOwnRecords(change update) {
	s.applyUpdate(&change)
	s.outbox.addOwnUpdate(change)
}

func (s *Store) applyUpdate(change *update) {
	for index := range s.links {
		s.links[index].removeUnconfirmed(append(slices.Clip(change.removed), change.added))
	}
	s.sets[s.self.Group] = s.sets[s.self.Group].removeRecords(change.removed).insertRecords(change.added)
}

// resolveLatestEvent returns the latest authentic event of device and its record, or the zero event. It removes the device's other
// records, here and at the spines, so that the next lookup opens only one. Those come from a move, or from a spine that has
// missed a removal.
func (s *Store) resolveLatestEvent(id *[32]byte, device uint64) (latest event, latestRecord record) {
	if len(s.sets) == 0 {
		return latest, latestRecord
	}
	secret := deriveSecret(id, device)
	var candidates []record
	for set := range s.iterateOwnSets {
		candidates = append(candidates, set.selectPrefix(secret[:indexSize])...)
	}
	for _, candidate := range candidates {
		opened := candidate.openEvent(secret)
		if opened.isAfter(&latest) || opened.kind != 0 && !latest.isAfter(&opened) && compareAges(&candidate, &latestRecord) > 0 {
			latest, latestRecord = opened, candidate
		}
	}
	if obsolete := slices.DeleteFunc(candidates, func(r record) bool { return r == latestRecord }); len(obsolete) > 0 && latest.kind != 0 {
		s.applyUpdate(&update{added: latestRecord, removed: obsolete})
		for removed := range slices.Chunk(obsolete, bulkBatchSize) {
			s.outbox.addBulkUpdate(update{added: latestRecord, removed: removed})
		}
	}
	return latest, latestRecord
}
