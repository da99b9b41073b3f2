package topology

import (
	"cmp"
	"fmt"
	"slices"
)

// LineageLength bounds the revisions of a Lineage. A router that has missed that many publications accepts no further one.
const LineageLength = 2048

// Revision identifies one publication. An authority that was restored from a backup signs a version
// number for the second time, but draws another Tag.
type Revision struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	Tag     uint32
}

// String returns the version and the tag, as in "7-0a1b2c3d".
func (r Revision) String() string { return fmt.Sprintf("%d-%08x", r.Version, r.Tag) }

// Lineage lists the publications whose changes a view includes, oldest first. The last is its own.
type Lineage []Revision

// GetNewest returns the last revision, or zero if the lineage is empty.
func (l Lineage) GetNewest() Revision {
	if len(l) == 0 {
		return Revision{}
	}
	return l[len(l)-1]
}

// Includes reports whether revision is in the lineage.
func (l Lineage) Includes(revision Revision) bool { return slices.Contains(l, revision) }

// Merge returns the latest LineageLength revisions of the union of the lineage and revisions.
func (l Lineage) Merge(revisions ...Revision) Lineage {
	merged := slices.Concat(l, revisions)
	slices.SortFunc(merged, func(a, b Revision) int { return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Tag, b.Tag)) })
	merged = slices.Compact(merged)
	return merged[max(len(merged)-LineageLength, 0):]
}
