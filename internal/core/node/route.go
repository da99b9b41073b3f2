package node

import "github.com/vanterra/mist/internal/protocol/topology"

// Destination names the routers of which any one can take a frame: a group, or a single portal.
type Destination struct {
	Level topology.Level
	// ID is the topology.RouterID of a portal, and the topology.GroupID at every other level.
	ID uint32
}

// NewGroupDestination returns the destination of a relay, spine or lighthouse group.
func NewGroupDestination(level topology.Level, group topology.GroupID) Destination {
	return Destination{level, uint32(group)}
}

// NewPortalDestination returns the destination of one portal.
func NewPortalDestination(id topology.RouterID) Destination {
	return Destination{topology.Portal, uint32(id)}
}

// GetDestination returns the destination that includes router.
func GetDestination(router *topology.Router) Destination {
	if router.Level == topology.Portal {
		return NewPortalDestination(router.ID)
	}
	return NewGroupDestination(router.Level, router.Group)
}

// Route is the next hop toward a Destination.
type Route struct {
	// Neighbor is a member of Destination, unless IsDetour is set.
	Neighbor topology.RouterID
	// IsDetour reports that Neighbor is another member of this router's own group, which has a much better
	// path. It passes the frame on unchanged, to the member of Destination that it selects by Policy.
	IsDetour    bool
	Destination Destination
	Policy      Policy
	// IsAdmitted is the sender's mark of a registration or an invite that belongs to an admitted call. A full link sheds new work, and
	// queues such a frame with the in-call ones.
	IsAdmitted bool
	// IsDeferrable is the result of wire.Flags.IsDeferrable. On a long link such a frame waits for a packet to share.
	IsDeferrable bool
	// IsRetransmission marks a phone's repetition of a message, or the peer's response to one. A link that has just ended an outage drops it in an overflow.
	IsRetransmission bool
}
