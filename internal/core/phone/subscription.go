package phone

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The errors of SetSubscription and Suspend.
var (
	ErrNoPushGateway    = errors.New("the network has no push gateway")
	ErrSubscriptionGone = errors.New("the push service no longer knows the subscription; subscribe again")
)

// subscriptionDigest identifies a subscription together with the key under which it was sealed.
type subscriptionDigest [16]byte

// pushState is the state that only a phone with a push token has.
type pushState struct {
	// digest is that of the subscription in the token with tokenID, or zero if the phone does not know it.
	digest  subscriptionDigest
	tokenID push.TokenID
	// subscription is that of the latest SetSubscription in this process, or nil. A record holds only the digest.
	subscription *push.Subscription
	// upload is the token until a request with it has committed.
	upload *push.SealedToken
	isGone bool
	// acknowledged lists the records that the suspension in progress acknowledges.
	acknowledged []CallID
	// awaitsReceipts is set from Suspend to StopAwaitingReceipts.
	awaitsReceipts bool
	// hasFetched is set once the latest Suspend has started a fetch.
	hasFetched bool
	// detachTimer repeats the unconfirmed detaches. It is zero unless the phone is departing.
	detachTimer  clock.Time
	predecessors *predecessors
	// closedAttachments holds the latest ones, the newest first. resumeTime is that of the latest login or push.
	closedAttachments [4]closedAttachment
	resumeTime        clock.Time
	// recordedSecrets holds the delivery secrets of the attachments at the latest EventRecord.
	recordedSecrets [2]access.DeliverySecret
	// passAttachments holds those whose portals have answered a keepalive with access.Request.Pass.
	passAttachments attachmentSet
	// abandonedRequest lasts from a wake's first switch of portals to the next reply.
	abandonedRequest *abandonedRequest
	// abandonedHandshakes holds those of the visit that a portal may still have.
	abandonedHandshakes []abandonedHandshake
	// fallbackPortals holds the portals that restoreAbandonedRequest has left, until the next handshake response or switch of portals.
	fallbackPortals [2]topology.RouterID

	// retransmitter belongs to the latest Suspend.
	retransmitter
}

// SetSubscription makes the lighthouses send a push message to subscription whenever a call finds the phone
// suspended or silent. That lasts until a logout, a takeover or the next subscription. It is valid in every state.
func (p *Phone) SetSubscription(now clock.Time, subscription push.Subscription) error {
	digest, err := p.getSubscriptionDigest(&subscription)
	if err != nil {
		return err
	}
	g := &p.registration
	// Without a binding, or before a takeover commits, the phone cannot know whether another device has replaced its token.
	hasBinding := g.tenure != 0 && (!g.login.takeover || g.login.isCommitted)
	if h := g.pushState; h != nil && h.digest == digest && !h.isGone && (hasBinding || h.upload != nil) {
		h.subscription = &subscription
		return nil
	}
	if err := p.sealSubscription(&subscription, digest); err != nil {
		return err
	}
	if g.request != nil || g.state == StateRegistered || g.state == StateSuspending {
		g.restartRequest(now)
	}
	p.cancelDeparture(now, p.visit.region)
	return nil
}

// sealSubscription sets the token that the next request carries.
func (p *Phone) sealSubscription(subscription *push.Subscription, digest subscriptionDigest) error {
	token, err := push.SealToken(p.findHome(p.host.config.Directory).Push, *subscription, p.host.config.Random)
	if err != nil {
		return err
	}
	h := p.registration.ensurePushState()
	h.subscription, h.digest, h.tokenID, h.upload, h.isGone = subscription, digest, token.GetStatus().ID, token, false
	return nil
}

// scheduleTokenUpload repeats the upload of the phone's subscription, and reports whether it has a valid one.
func (g *registration) scheduleTokenUpload(now clock.Time) bool {
	h := g.pushState
	if h.subscription == nil || h.isGone {
		return false
	}
	digest, err := g.phone.getSubscriptionDigest(h.subscription)
	if err != nil || g.phone.sealSubscription(h.subscription, digest) != nil {
		return false
	}
	g.scheduleRequest(now)
	return true
}

// IsSubscriptionPending reports whether the lighthouses have yet to commit the latest SetSubscription.
func (p *Phone) IsSubscriptionPending() bool { return p.registration.getTokenUpload() != nil }

// IsSubscriptionGone reports whether the push service has ended the subscription that the lighthouses hold, or
// they have lost one that an earlier process set.
func (p *Phone) IsSubscriptionGone() bool {
	return p.registration.pushState != nil && p.registration.pushState.isGone
}

// CheckSubscription returns ErrSubscriptionGone if subscription is the one that the push service has ended.
func (p *Phone) CheckSubscription(subscription push.Subscription) error {
	digest, err := p.getSubscriptionDigest(&subscription)
	if err == nil && p.IsSubscriptionGone() && p.registration.pushState.digest == digest {
		return ErrSubscriptionGone
	}
	return err
}

func (p *Phone) getSubscriptionDigest(subscription *push.Subscription) (subscriptionDigest, error) {
	directory := p.findHome(p.host.config.Directory).Push
	if directory == nil {
		return subscriptionDigest{}, ErrNoPushGateway
	}
	digest := sha256.Sum256(slices.Concat(directory.PublicKey[:], subscription.PublicKey[:], subscription.AuthSecret[:], []byte(subscription.Endpoint)))
	return subscriptionDigest(digest[:]), nil
}

func (g *registration) ensurePushState() *pushState {
	if g.pushState == nil {
		g.pushState = new(pushState)
	}
	return g.pushState
}

// getTokenUpload returns the token that the next request carries, or nil.
func (g *registration) getTokenUpload() *push.SealedToken {
	if g.pushState == nil || g.state == StateLoggingOut {
		return nil
	}
	return g.pushState.upload
}

// adoptTokenStatus applies the lighthouses' report of the token that they hold. It can differ from the
// phone's after a restored backup or a loss of data. The phone uploads a missing token at once, and replaces another at the next Suspend.
func (g *registration) adoptTokenStatus(now clock.Time, held push.TokenStatus) {
	if g.pushState == nil && held.ID == 0 {
		return
	}
	h := g.ensurePushState()
	// If this login follows another device's takeover or logout, that has removed the token, and no data is lost.
	isLost := held.ID == 0 && (g.state != StateLoggingIn || !g.login.followsOtherDevice)
	switch {
	case h.tokenID == held.ID:
		h.upload = nil
	case h.upload != nil:
		return
	case isLost && g.scheduleTokenUpload(now):
		return
	case isLost && g.state != StateSuspending:
		h.digest, held.IsGone = subscriptionDigest{}, true // tokenID stays, so that a later process reports the loss too.
	default:
		h.digest, h.tokenID = subscriptionDigest{}, held.ID
	}
	if held.IsGone && !h.isGone {
		g.phone.emitEvent(Event{Kind: EventSubscriptionGone})
	}
	h.isGone = held.IsGone
}
