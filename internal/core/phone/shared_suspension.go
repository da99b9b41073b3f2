package phone

import "github.com/vanterra/mist/internal/protocol/push"

// IsSuspendedWith reports whether the suspension of the latest EventSuspended has subscription, and no acknowledgment has followed it.
// It is valid only until the next Login or Wake.
func (p *Phone) IsSuspendedWith(subscription push.Subscription) bool {
	h := p.registration.pushState
	digest, err := p.getSubscriptionDigest(&subscription)
	return err == nil && h != nil && h.digest == digest && !p.calls.incoming.DelaysSuspension()
}
