package tombstone

import "github.com/vanterra/mist/internal/protocol/codec"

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
	if latest := s.findLatestEvent(id, device); latest.kind > kindReturn && latest.Version < version {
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
	if latest := s.findLatestEvent(id, device); latest.kind == kindDisplacement {
		return latest.Displacement
	}
	return Displacement{}
}

// FindLogout follows the successors from displacement. It returns the logout of the last one, or none if
// that is not known to have logged out.
func (s *Store) FindLogout(id *[32]byte, displacement Displacement) Logout {
	for {
		switch latest := s.findLatestEvent(id, displacement.Successor); {
		case latest.kind == kindLogout && latest.Version >= displacement.Version:
			return Logout{displacement.Successor, latest.Version, latest.Successor}
		case latest.kind == kindDisplacement && latest.Version > displacement.Version:
			displacement = latest.Displacement
		default:
			return Logout{}
		}
	}
}

// findLatestEvent returns the zero event if device has no record.
func (s *Store) findLatestEvent(id *[32]byte, device uint64) (latest event) {
	if len(s.sets) == 0 {
		return latest
	}
	secret := deriveSecret(id, device)
	for set := range s.iterateOwnSets {
		if found := set.findLatestEvent(secret); found.isAfter(&latest) {
			latest = found
		}
	}
	return latest
}
