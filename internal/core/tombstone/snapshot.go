package tombstone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// Export returns the records of each group, sorted by their bytes, and their total size.
func (s *Store) Export() (exported map[topology.GroupID][]byte, size int) {
	exported = make(map[topology.GroupID][]byte, len(s.sets))
	for group, set := range s.sets {
		encoded := encodeRecords(set)
		exported[group], size = encoded, size+len(encoded)
	}
	return exported, size
}

// Import adds the records of a result of Export, for the groups that the view has.
func (s *Store) Import(exported map[topology.GroupID][]byte) {
	for group, encoded := range exported {
		if slices.ContainsFunc(s.links, func(l link) bool { return l.group == group }) {
			s.sets[group] = s.sets[group].insertRecords(decodeRecords(encoded)...)
		}
	}
}
