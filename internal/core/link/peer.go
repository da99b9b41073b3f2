package link

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// peer is one neighbor.
type peer struct {
	router *topology.Router
	// isActive reports that the peer is in Mesh.active. The next step serves it if hasChanged is set or
	// timer has expired.
	isActive, hasChanged bool
	timer                clock.Time
	// isDegraded is set by Mesh.SetDegraded.
	isDegraded bool
	// isTransitLink is set between a regional lighthouse and the core. A large home has thousands of those links on its uplink, and some
	// frame is always a retransmission. Only a search for the link's own group therefore probes it, and sets isSearchSuspended until the next refresh.
	isTransitLink, isSearchSuspended bool
	clockHistory
	session
}

// session is the state of one link. None of it outlives the link, because the next one may reach a
// rebooted machine with another clock.
type session struct {
	// isBehind reports that the neighbor has missed a key rotation, and reportsBehind that it says so of this router.
	isBehind, reportsBehind bool
	// open reports that the link has keys, connected that the neighbor's clock is known, and confirmed
	// that the neighbor has acknowledged a packet.
	open, connected, confirmed bool
	isDialer                   bool
	remoteIndex                uint16
	// bootID is Session.PeerBootID.
	bootID uint32

	sender
	receiver
	health
	// sentCosts and receivedCosts are the latest tables on a link to a sibling.
	sentCosts, receivedCosts costTable
	peerClock                peerClock
	continuity               continuity
	notices                  quarantineNotices
	stopNotices              stopNotices
	// reportedStop is the latest stop of the local clock that a notice on this link has shown.
	reportedStop stopNotice
	// status and delays are the neighbor's latest advertisement.
	status node.Status
	delays delays
}

// sender is the outgoing half of a link.
type sender struct {
	sendKey    ratchet
	nextNumber packetNumber
	scheduler
	recovery

	// probePending makes the next packet request an immediate acknowledgment.
	probePending bool
	sentDelays   delays
}

// receiver is the incoming half of a link.
type receiver struct {
	receiveKey ratchet
	// keyAge counts the refreshes since receiveKey advanced.
	keyAge int
	acknowledger
	assembler
}
