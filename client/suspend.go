package client

import (
	"cmp"
	"context"
	"encoding/base64"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
)

// Errors of [Phone.Suspend] and [Phone.SetPushSubscription].
var (
	ErrNoPushGateway       = phone.ErrNoPushGateway
	ErrUnlistedPushService = push.ErrUnlistedService
	ErrSubscriptionGone    = phone.ErrSubscriptionGone
	ErrCallInProgress      = phone.ErrCallInProgress
	ErrSuspendAbandoned    = lifecycle.ErrSuspendAbandoned
)

// PushSubscription is what a Web Push or UnifiedPush service issues to an application. Only the network's
// push gateway can read it.
type PushSubscription struct {
	Endpoint string
	// PublicKey and AuthSecret are the subscription's "p256dh" and "auth", in base64.
	PublicKey, AuthSecret string
}

// GetVAPIDKey returns the network's application server key in base64url, for the application to subscribe
// with. It needs one earlier login. Subscribe again whenever the key changes.
func (p *Phone) GetVAPIDKey() (key string, err error) {
	err = p.runStep(func(clock.Time) error {
		if !p.store.isComplete() {
			return ErrNotOnline
		}
		if p.getHome().Push == nil {
			return ErrNoPushGateway
		}
		key = base64.RawURLEncoding.EncodeToString(p.getHome().Push.VAPIDKey)
		return nil
	})
	return key, err
}

// SetPushSubscription makes each call that finds the phone suspended or silent send push messages to
// subscription, until a logout, a takeover or the next subscription. On a push message, call [Phone.Resume],
// in this process or a new one. Call SetPushSubscription after each login, so that a call also starts an
// application that was killed before its first [Phone.Suspend]. The message is repeated while the caller waits.
//
// It wakes a suspended phone first, and returns when the network holds the subscription. If ctx ends first,
// a phone that was online keeps trying. It fails with ErrSubscriptionGone if the push service has ended the subscription. Subscribe
// again then. The next call of either method accepts the result even if it is the same endpoint, which some services issue again.
func (p *Phone) SetPushSubscription(ctx context.Context, subscription PushSubscription) error {
	parsed, err := push.ParseSubscription(subscription.Endpoint, subscription.PublicKey, subscription.AuthSecret)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	return p.runLifecycleOperation(ctx, func(now clock.Time, handleResult lifecycle.ResultHandler) *lifecycle.Operation {
		return p.lifecycle.Subscribe(now, *parsed, handleResult)
	})
}

// Suspend is [Phone.SetPushSubscription], after which the phone sleeps. When it returns nil, the phone has
// closed its sockets and saved its state in the profile, and the process may exit. After the next push
// message and [Phone.Resume], the attempt that caused it rings.
//
// It first completes a download of the directory, and gives a renewal of the membership and a due check of the listed portals up to 20 s or half of
// the time that ctx has left. It also waits until a hang-up or rejection has reached the peer's lighthouse, and an operator's state its hotline, for up to 60 s or half of the rest.
// It fetches the waiting reports, and sends the acknowledgments that the application has made by its end.
// It does not complete while ScreenCall returns VerdictDefer for a caller who waits.
//
// Suspend fails with ErrCallInProgress during a call or if one comes in, with ErrSuspendAbandoned after a later call of Login, Resume or Dial, and
// with the errors of SetPushSubscription. The phone then stays awake, as it does if ctx ends first. Overlapping calls of Suspend share one suspension,
// unless the network has already confirmed that and a call has another subscription or a later acknowledgment to send.
func (p *Phone) Suspend(ctx context.Context, subscription PushSubscription) error {
	parsed, err := push.ParseSubscription(subscription.Endpoint, subscription.PublicKey, subscription.AuthSecret)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	var increment int32
	defer func() { p.suspendCallCount.Add(-increment) }()
	return p.runLifecycleOperation(ctx, func(now clock.Time, handleResult lifecycle.ResultHandler) *lifecycle.Operation {
		increment = 1
		if p.suspendCallCount.Add(increment) > 1 && p.lifecycle.IsSuspendedWith(*parsed) {
			handleResult(nil) // An earlier call has its result, and has yet to return.
			return nil
		}
		return p.lifecycle.Suspend(now, *parsed, getDeadline(ctx, now), handleResult)
	})
}
