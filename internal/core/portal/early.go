package portal

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The initiation of a wake may carry a registration. The portal forwards it only within timing.InitiationWindow of its timestamp, and
// only if it has neither the attachment ID nor the delivery ID. The table is therefore the replay cache. See journal/first-packet.md.

// assignDelivery returns the delivery ID for hello, or zero if that is a copy of a handshake which a retry has replaced.
func (p *Portal) assignDelivery(now clock.Time, hello *access.Hello, isFresh bool) uint64 {
	if !isFresh {
		secret := hello.DeriveDatedSecret(now)
		if hello.IsSuccessor {
			secret = hello.DeriveStatedSecret()
		}
		delivery := secret.DeriveDelivery()
		switch earlier := p.attachments.findByDelivery(delivery); {
		case earlier == nil:
		case earlier.awaitsRedirect && earlier.isUnproven:
			p.removeAttachment(earlier) // Its response may be lost. It has requested no redirect, whose grant a replay could receive.
		default:
			return p.attachments.drawDelivery()
		}
		return delivery
	}
	delivery := hello.DeriveStatedSecret().DeriveDelivery()
	if earlier := p.attachments.findByDelivery(delivery); earlier != nil {
		if !hello.IsRetry {
			return 0
		}
		if earlier.isRegistered {
			p.awaitedDeliveries.addDelivery(delivery)
		}
		p.removeAttachment(earlier)
	}
	return delivery
}

// forwardEarlyFrame forwards the registration in an initiation that the portal has admitted.
func (p *Portal) forwardEarlyFrame(now clock.Time, entry *attachment, hello *access.Hello, sealed []byte) {
	var request access.Request
	if !hello.OpenEarlyFrame(p.received[:], sealed, &request) {
		p.Metrics.CountDrop("malformed_request")
		return
	}
	request.Deadline = now.Add(timing.FrameLifetime) // The phone has no sample of the portal's clock yet.
	if relay, found := p.selectRelay(now, entry, &request); found {
		p.sendUp(now, relay, entry, &request, hello.IsStandby)
	}
}
