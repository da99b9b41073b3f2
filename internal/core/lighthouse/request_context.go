package lighthouse

import (
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// requestContext describes the frame in which a phone's envelope arrived.
type requestContext struct {
	// route leads back to the phone. Its Key is set once the envelope is opened. After wire.Up.OmitsRoute it has only that, unless the
	// binding has the same key.
	route    registry.Route
	class    wire.Class
	flags    wire.Flags
	deadline clock.Time
	// priority is wire.PriorityNewCall or wire.PriorityAdmittedCall in a spine's frame, and zero after a referral.
	priority wire.Priority
	// payload is that of the spine's frame, or nil after a referral.
	payload []byte
	// isFromMember is set if another member of this group has passed the envelope or its contents on.
	isFromMember bool
	// isUnauthorized is set if a registration's credentials are not a member's.
	isUnauthorized bool
	// referralCount is zero unless another group has opened the envelope.
	referralCount uint8
	// resume is that of a referred registration, or zero.
	resume handle.Resume
}

// getReplyFraming returns the framing with which a refusal looks like any other reply.
func (o *requestContext) getReplyFraming(now clock.Time) downlink.Framing {
	if o.class != wire.ClassRegister {
		return downlink.NewCallFraming(now, o.flags.GetReplyFlags(o.class))
	}
	reply := downlink.NewRegistrationFraming(now, o.flags)
	if o.isUnauthorized || o.flags.Has(wire.FlagNoMemberPass) {
		reply.Flags &^= wire.FlagRegistered
	}
	return reply
}

// refuseEnvelope answers an envelope whose key the lighthouse may not have.
func (l *Lighthouse) refuseEnvelope(now clock.Time, origin *requestContext, refusal wire.Refusal, metricReason string) {
	l.Metrics.CountRefusal(metricReason)
	l.downlink.SendEnvelopeRefusal(&origin.route, refusal, origin.getReplyFraming(now))
}
