package topology

import (
	"fmt"
	"strings"
)

// Level is a router's level in the tree.
type Level uint8

// The levels, from the phone upward.
const (
	Portal Level = iota + 1
	Relay
	Spine
	Lighthouse
)

// Levels lists the levels from the phone upward.
var Levels = [...]Level{Portal, Relay, Spine, Lighthouse}

var levelNames = map[Level]string{Portal: "portal", Relay: "relay", Spine: "spine", Lighthouse: "lighthouse"}

// String returns the level's name in lower case.
func (l Level) String() string {
	if name, found := levelNames[l]; found {
		return name
	}
	return fmt.Sprintf("level %d", uint8(l))
}

// ParseLevel is the inverse of [Level.String]. It ignores letter case.
func ParseLevel(name string) (Level, error) {
	for _, level := range Levels {
		if strings.EqualFold(name, level.String()) {
			return level, nil
		}
	}
	return 0, fmt.Errorf("level %q is not portal, relay, spine or lighthouse", name)
}

// MarshalText implements encoding.TextMarshaler.
func (l Level) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Level) UnmarshalText(text []byte) (err error) {
	*l, err = ParseLevel(string(text))
	return err
}

// IsNeighbor reports whether the two routers share a link. The relation is symmetric. A regional spine has no link
// that leaves its region, and two regional homes have none between them.
func (r *Router) IsNeighbor(other *Router) bool {
	lower, upper := r, other
	if lower.Level > upper.Level {
		lower, upper = upper, lower
	}
	switch {
	case lower.Level == Lighthouse:
		return r.ID != other.ID && (r.Home == other.Home || r.Home == GlobalHome || other.Home == GlobalHome)
	case upper.Level != lower.Level+1:
		return r.IsSibling(other)
	case lower.Level == Portal:
		return r.Group == other.Group
	case lower.Level == Relay:
		return upper.Home == GlobalHome || upper.Home.GetRegion() == lower.Group
	default:
		return lower.Home == GlobalHome || lower.Home == upper.Home
	}
}

// IsSibling reports whether the two routers are different members of one relay, spine or lighthouse group.
func (r *Router) IsSibling(other *Router) bool {
	return r.Level == other.Level && r.Level != Portal && r.Group == other.Group && r.ID != other.ID
}

// LighthouseGroupSize is the number of replicas in a lighthouse group. The rejoin protocol and
// its safety argument assume it.
const LighthouseGroupSize = 3
