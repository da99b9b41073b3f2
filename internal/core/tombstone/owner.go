package tombstone

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
)

// maxDeviceCount is the number of one identity's latest devices whose records are as safe from eviction as those of other identities.
const maxDeviceCount = 16

// ownerKey names an identity in the memory of a lighthouse. It is never zero, and never sent.
type ownerKey uint64

func deriveOwnerKey(id *[32]byte) ownerKey {
	hash := sha256.Sum256(append(append(make([]byte, 0, 64), "mist/1 owner"...), id[:]...))
	return ownerKey(binary.BigEndian.Uint64(hash[:]) | 1)
}

// recordDevice notes that this process has built a record for a device of owner. The records of the owner's earliest device beyond
// maxDeviceCount get week zero, so that a full set evicts those and no other identity's.
func (s *Store) recordDevice(owner ownerKey, device recordIndex) {
	devices := append(slices.DeleteFunc(s.ownerDevices[owner], func(known recordIndex) bool { return known == device }), device)
	if len(devices) > maxDeviceCount {
		for _, surplus := range slices.Clone(s.sets[s.self.Group].selectPrefix(devices[0][:])) {
			if demoted := surplus.withWeekField(0); demoted != surplus && !surplus.isImported() {
				s.replaceOwnRecords(update{added: demoted, removed: []record{surplus}})
			}
		}
		devices = slices.Delete(devices, 0, 1)
	}
	if len(s.ownerDevices) >= 2*maxRecordCount {
		maps.DeleteFunc(s.ownerDevices, func(_ ownerKey, known []recordIndex) bool { return !slices.ContainsFunc(known, s.hasOwnRecord) })
	}
	s.ownerDevices[owner] = devices
}

func (s *Store) hasOwnRecord(device recordIndex) bool {
	return slices.ContainsFunc(s.sets[s.self.Group].selectPrefix(device[:]), func(r record) bool { return !r.isImported() })
}
