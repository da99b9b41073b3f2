package lighthouse

import (
	"slices"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxStandbyRequests exceeds the wakes and roams of one group in twice timing.StandbyRequestLifetime at the design load.
const maxStandbyRequests = 4096

// standbyRequest is a registration that the followers keep, so that the winner of an election processes it without
// waiting for the phone's retransmission. To the registry it is a duplicate that the network may always produce.
type standbyRequest struct {
	spineGroup topology.GroupID
	// payload is the wire.Up from the spine.
	payload []byte
	// deadline is that of the frame, and is not encoded.
	deadline clock.Time
}

func (s *standbyRequest) transcode(c *codec.Codec) {
	kind := signaling.KindStandbyRequest
	codec.Uint8(c, &kind)
	c.Require(kind == signaling.KindStandbyRequest)
	codec.Uint16(c, &s.spineGroup)
	c.Rest(&s.payload)
}

func (s *standbyRequest) parse(source []byte) bool {
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { s.transcode(c) })
}

// shareRequest passes the registration of origin to the other members, and keeps it unless this member leads.
func (l *Lighthouse) shareRequest(now clock.Time, origin *requestContext) {
	if origin.isFromMember || origin.payload == nil {
		return
	}
	request := standbyRequest{origin.route.SpineGroup, origin.payload, origin.deadline}
	encoded := codec.Append(l.buffers.output[:0], func(c *codec.Codec) { request.transcode(c) })
	for _, member := range l.otherMembers {
		if l.isResponsive(member) {
			l.Network.Send(member, wire.ClassRegister, request.deadline, encoded)
		}
	}
	if !l.replica.IsLeader() {
		l.keepRequest(now, request)
	}
}

// handleStandbyRequest reports whether frame is a well-formed standbyRequest.
func (l *Lighthouse) handleStandbyRequest(now clock.Time, frame *node.Frame) bool {
	request := standbyRequest{deadline: frame.Deadline}
	if frame.Class != wire.ClassRegister || frame.From.Group != l.view.Self.Group || !request.parse(frame.Payload) {
		return false
	}
	l.keepRequest(now, request)
	return true
}

func (l *Lighthouse) keepRequest(now clock.Time, request standbyRequest) {
	if len(l.standbyRequests) < maxStandbyRequests {
		request.payload, request.deadline = slices.Clone(request.payload), min(request.deadline, now.Add(timing.StandbyRequestLifetime))
		l.standbyRequests = append(l.standbyRequests, request)
	}
}

// advanceStandbyRequests processes the kept requests if this member leads, and erases the expired ones. It returns
// when Advance must run again.
func (l *Lighthouse) advanceStandbyRequests(now clock.Time) clock.Time {
	next := clock.Never
	for len(l.standbyRequests) > 0 {
		request := &l.standbyRequests[0]
		if now < request.deadline {
			if !l.replica.IsLeader() {
				// Erasing in batches saves a follower one wake-up for each request.
				return request.deadline.Add(timing.StandbyRequestLifetime)
			}
			l.handleEnvelope(now, requestContext{class: wire.ClassRegister, deadline: request.deadline, payload: request.payload, isFromMember: true}, request.spineGroup)
			next = now
		}
		clear(request.payload)
		*request, l.standbyRequests = standbyRequest{}, l.standbyRequests[1:]
	}
	return next
}
