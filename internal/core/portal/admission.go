package portal

import (
	"encoding/binary"
	"time"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxSourceShare is the share of a portal's capacity that one source address can take by a false priority.
const maxSourceShare = 0.25

// maxEarlyFrameOverhead bounds the header and the authentication tag of access.Packet.EarlyFrame.
const maxEarlyFrameOverhead = 64

var (
	// handshakeCosts charges the first handshake of a login or a call for most of the steps that follow it.
	handshakeCosts = [wire.PriorityCount]float64{wire.PriorityBackground: 5, wire.PriorityNewCall: 4, wire.PriorityAdmittedCall: 0.5}
	frameCosts     = admission.FrameCosts{Registrations: [...]float64{0.3, 0.3, 0.3}, Refresh: 0.05}
)

// newHandshakeRequest charges a whole call for an initiation that is long enough to carry an invite, whatever its priority.
func newHandshakeRequest(initiation *access.Packet) admission.Request {
	request := admission.Request{Priority: initiation.Priority, Cost: handshakeCosts[initiation.Priority]}
	if len(initiation.EarlyFrame) > admission.MaxPlainRegistrationSize+maxEarlyFrameOverhead {
		request.Cost = max(request.Cost, handshakeCosts[wire.PriorityNewCall])
	}
	return request
}

func newFrameRequest(frame *access.Request) admission.Request {
	return frameCosts.NewRequest(frame.Class, frame.Priority, frame.Tag, len(frame.Payload))
}

// admitHandshake decides on a login or a sleeping phone's call as a whole.
func (p *Portal) admitHandshake(now clock.Time, from access.Endpoint, initiation *access.Packet) bool {
	isAdmitted := p.admit(now, from, newHandshakeRequest(initiation), uint32(initiation.ID))
	if !isAdmitted {
		p.refuseHandshakeForOverload(now, from, initiation)
	}
	return isAdmitted
}

func (p *Portal) refuseHandshakeForOverload(now clock.Time, from access.Endpoint, initiation *access.Packet) {
	// A cookie without a delay would ask for the initiation again.
	retryAfter := max(p.relayGate.NewRefusal(now, newHandshakeRequest(initiation)).RetryAfter, timing.MinRetryAfter)
	p.refuseHandshake(now, from, initiation, retryAfter, "handshake_overload")
}

// admitFrame decides on a registration or an invite.
func (p *Portal) admitFrame(now clock.Time, from access.Endpoint, frame *access.Request) (wire.Refusal, bool) {
	request := newFrameRequest(frame)
	if frame.Class == wire.ClassRegister {
		request.Priority = wire.PriorityAdmittedCall // This portal has decided at the handshake.
	}
	isAdmitted := p.admit(now, from, request, frame.Tag)
	if request.Priority == wire.PriorityNewCall {
		p.throttle.Record(now, isAdmitted)
	}
	if isAdmitted {
		return wire.Refusal{}, true
	}
	return p.relayGate.NewRefusal(now, request), false
}

// admit decides by the queueing delay of the whole path to the lighthouses. yieldTag is random, and the same for the fragments of an invite.
func (p *Portal) admit(now clock.Time, from access.Endpoint, request admission.Request, yieldTag uint32) bool {
	if request.Priority == wire.PriorityNewCall && !p.yield.Admit(yieldTag) {
		return false
	}
	request.Source, request.MaxSourceShare = p.hashSource(from), maxSourceShare
	p.relayGate.SetCPUsFull(p.AreCPUsFull())
	p.relayGate.SetLoginBacklog(p.HasLoginBacklog(now))
	return p.relayGate.Limiter.Admit(now, p.getPathDelay(now), request)
}

func (p *Portal) getPathDelay(now clock.Time) time.Duration {
	return p.Network.GetQueueDelay() + p.relayGate.GetDelay() + p.spineDelay.Get(now)
}

// isRetransmissionFutile reports whether frame is a speculative retransmission of an admitted registration whose original probably still
// waits in a queue. No limiter refuses such work, and each copy would lengthen that queue. A frame of wire.ClassInvite may be a CANCEL, which has few copies.
func (p *Portal) isRetransmissionFutile(now clock.Time, frame *access.Request) bool {
	return frame.Flags.IsSpeculative() && frame.Class == wire.ClassRegister && frame.Priority == wire.PriorityAdmittedCall &&
		p.relayGate.IsLimiting() && p.getPathDelay(now) > timing.AdmissionTarget
}

// hashSource assigns an IPv4 address or an IPv6 /64 to a fair share, by multiply-shift hashing. No
// address has a fixed limit, so the phones behind one carrier NAT can use all spare capacity.
func (p *Portal) hashSource(from access.Endpoint) uint8 {
	prefix := binary.BigEndian.Uint64(from.IP[:])
	if prefix == 0 {
		prefix = binary.BigEndian.Uint64(from.IP[8:])
	}
	return uint8(prefix * p.sourceSeed >> 56)
}
