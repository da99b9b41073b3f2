package node

import "github.com/vanterra/mist/internal/protocol/topology"

// KeyMonitor is the part of a Network that compares the key generations which the members of a group advertise.
type KeyMonitor interface {
	// SetRolloutState states whether this router's update has yet to reach the retirement of keys, and which
	// neighbors are as far with updates as this router.
	SetRolloutState(isRetirementPending bool, isCurrent func(topology.RouterID) bool)
	// HasStaleKeys reports whether most neighbors say that this router cannot open its group's handles.
	// One seized member could advertise any generations.
	HasStaleKeys() bool
}
