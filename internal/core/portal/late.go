package portal

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A portal that cannot keep up gives up its work in steps, as the wait in its socket grows. Each step costs less for a
// packet than the one before, so the wait settles at the first that the portal can afford.
const (
	// maxRefusalWait is the wait up to which it still refuses new work explicitly. Sending costs more than opening.
	maxRefusalWait = 2 * timing.MaxSocketWait
	// maxOpenWait is the wait up to which it opens every packet.
	maxOpenWait = 3 * timing.MaxSocketWait
	// maxShortFrameWait is the wait up to which it opens those that have the size of a hang-up. Such a frame must still
	// have timing.CoreLifetime at a spine, after a second on its path.
	maxShortFrameWait = timing.MaxFrameLifetime - timing.CoreLifetime - time.Second
)

// HandleLatePacket replaces HandlePacket for a packet that has waited for longer than timing.MaxSocketWait, because the portal
// lacks CPU time. It serves admitted calls, keeps attachments, and admits nothing new.
func (p *Portal) HandleLatePacket(now clock.Time, from access.Endpoint, data []byte, wait time.Duration) {
	var packet access.Packet
	var entry *attachment
	switch {
	case wait > maxShortFrameWait || !packet.Parse(data):
	case packet.Kind == access.PacketData && (wait <= maxOpenWait || packet.HasShortFrameSize()):
		entry = p.attachments.findByID(packet.ID)
	case packet.Kind != access.PacketInitiation:
	case packet.Priority == wire.PriorityAdmittedCall && wait <= maxOpenWait:
		p.handleInitiation(now, from, &packet)
		return
	case wait <= maxRefusalWait:
		p.refuseHandshakeForOverload(now, from, &packet)
		return
	}
	if entry == nil {
		p.Metrics.CountDrop("udp_stale")
		return
	}
	var request access.Request
	hasMoved, hasRequest := p.openRequest(now, from, entry, &packet, &request)
	switch {
	case !hasRequest:
	case request.Kind == access.MessageDetach, request.Kind == access.MessageFrame && request.Class == wire.ClassInCall,
		request.Kind == access.MessageFrame && request.Priority == wire.PriorityAdmittedCall && wait <= maxOpenWait:
		p.serveRequest(now, from, entry, &request, hasMoved)
	case request.Kind == access.MessageFrame && wait <= maxRefusalWait:
		if request.Class == wire.ClassInvite {
			p.throttle.Record(now, false)
		}
		p.refuse(now, entry, &request, p.relayGate.NewRefusal(now, newFrameRequest(&request)), "portal_overload")
	default:
		p.Metrics.CountDrop("udp_stale")
	}
}
