package admission

import (
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// MaxRefreshSize bounds the payload of an invite's refresh or CANCEL, and is below that of any invite that can ring.
	MaxRefreshSize = 256
	// MaxPlainRegistrationSize bounds the payload of a registration that carries neither an invite nor a push token.
	MaxPlainRegistrationSize = 448
)

// Request describes one piece of work that a router may refuse.
type Request struct {
	Priority wire.Priority
	// Source groups the requests that have one fair share.
	Source uint8
	// Tag is the same, and not zero, for requests that are useful only together. They get one decision.
	Tag uint32
	// Cost approximates what the request takes of the protected resource, in calls between awake phones.
	Cost float64
	// BackgroundShare, unless it is zero, replaces defaultBackgroundShare.
	BackgroundShare float64
	// MaxSourceShare, unless it is zero, is the share of all work up to which the priorities of Source are honored.
	MaxSourceShare float64
}

// FrameCosts holds the values of Request.Cost at one level. An invite costs 1.
type FrameCosts struct {
	Registrations [wire.PriorityCount]float64
	// Refresh is for a frame of an admitted attempt that is too short to start another.
	Refresh float64
}

// ContinuesCall reports whether a frame of wire.ClassRegister or wire.ClassInvite belongs to an admitted call, and is too short to start another.
func ContinuesCall(class wire.Class, priority wire.Priority, payloadSize int) bool {
	return priority == wire.PriorityAdmittedCall && (payloadSize <= MaxRefreshSize || class == wire.ClassRegister && payloadSize <= MaxPlainRegistrationSize)
}

// NewRequest returns the request for a frame of wire.ClassRegister or wire.ClassInvite. A false priority
// does not lower the cost of an invite.
func (c *FrameCosts) NewRequest(class wire.Class, priority wire.Priority, tag uint32, payloadSize int) Request {
	switch {
	case class == wire.ClassRegister && payloadSize > MaxPlainRegistrationSize:
		return Request{Priority: priority, Tag: tag, Cost: max(c.Registrations[priority], 1)}
	case class == wire.ClassRegister:
		return Request{Priority: priority, Tag: tag, Cost: c.Registrations[priority]}
	case ContinuesCall(class, priority, payloadSize):
		return Request{Priority: priority, Tag: tag, Cost: c.Refresh}
	default:
		return Request{Priority: max(priority, wire.PriorityNewCall), Tag: tag, Cost: 1}
	}
}
