package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Errors of [Phone.Suspend] and [Phone.SetPushSubscription].
var (
	ErrNoPushGateway       = phone.ErrNoPushGateway
	ErrUnlistedPushService = push.ErrUnlistedService
	ErrSubscriptionGone    = phone.ErrSubscriptionGone
	ErrCallInProgress      = phone.ErrCallInProgress
	ErrSuspendAbandoned    = errors.New("a login or logout started before the phone had suspended")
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
		if p.store.directory.Push == nil {
			return ErrNoPushGateway
		}
		key = base64.RawURLEncoding.EncodeToString(p.store.directory.Push.VAPIDKey)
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
// a phone that was online keeps trying.
func (p *Phone) SetPushSubscription(ctx context.Context, subscription PushSubscription) error {
	parsed, err := p.prepareSubscription(ctx, subscription)
	if err != nil {
		return err
	}
	err = p.runStep(func(now clock.Time) error {
		err := p.core.SetSubscription(now, *parsed)
		if err == nil && p.status.State == StateSuspended { // An overlapping Suspend has completed.
			p.startLogin(false)
		}
		return err
	})
	for err == nil {
		status, changed := p.GetStatus()
		if status.State == StateOffline || status.State == StateLoggingOut {
			return cmp.Or(status.Err, ErrNotOnline)
		}
		if !status.IsSubscriptionPending {
			_ = p.store.flushState()
			return nil
		}
		err = waitForSignal(ctx, changed)
	}
	return err
}

// prepareSubscription parses subscription, and waits until the phone is awake and online.
func (p *Phone) prepareSubscription(ctx context.Context, subscription PushSubscription) (*push.Subscription, error) {
	parsed, err := push.ParseSubscription(subscription.Endpoint, subscription.PublicKey, subscription.AuthSecret)
	if err != nil {
		return nil, err
	}
	return parsed, p.wakeAndWaitOnline(ctx)
}

// wakeAndWaitOnline wakes the phone again after each overlapping Suspend that completes during the wait.
func (p *Phone) wakeAndWaitOnline(ctx context.Context) error {
	for previousCount := -1; ; {
		err := p.runStep(func(clock.Time) error {
			if p.suspensionCount == previousCount {
				return ErrNotOnline
			}
			previousCount = p.suspensionCount
			if ctx.Err() == nil && p.isAsleep() && p.sockets == nil {
				p.startLogin(false)
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		if err := p.WaitOnline(ctx); !errors.Is(err, ErrNotOnline) {
			return err
		}
	}
}

// Suspend is [Phone.SetPushSubscription], after which the phone sleeps. When it returns nil, the phone has
// closed its sockets and saved its state in the profile, and the process may exit. After the next push
// message and [Phone.Resume], the attempt that caused it rings.
//
// It first completes a download of the directory, and gives a renewal of the membership up to 20 s or half of
// the time that ctx has left. It also waits until a hang-up or rejection has reached the peer's lighthouse, for up to 60 s or half of the rest.
// It fetches the waiting reports, and sends the acknowledgments that the application has made by its end.
// It does not complete while ScreenCall returns VerdictDefer for a caller who waits.
//
// Suspend fails with ErrCallInProgress during a call or if one comes in, with ErrSuspendAbandoned after a later call of Login, Resume or Dial, and
// with ErrSubscriptionGone if the push service has ended the subscription. Subscribe again then. The next call accepts the
// result even if it is the same endpoint, which some services issue again.
// The phone then stays awake, as it does if ctx ends first. Of overlapping calls of Suspend, none returns nil before all have finished.
func (p *Phone) Suspend(ctx context.Context, subscription PushSubscription) error {
	p.mutex.Lock()
	previousLoginCount := p.loginCount
	p.mutex.Unlock()
	return p.suspendInGroup(ctx, subscription, previousLoginCount)
}

func (p *Phone) suspendInGroup(ctx context.Context, subscription PushSubscription, previousLoginCount int) error {
	p.mutex.Lock()
	if p.suspendGroup == nil {
		p.suspendGroup = &suspendGroup{finished: make(chan struct{}), semaphore: make(chan struct{}, 1)}
		p.suspendGroup.semaphore <- struct{}{}
	}
	group := p.suspendGroup
	group.activeCount++
	p.mutex.Unlock()

	err := waitForSignal(ctx, group.semaphore)
	holdsSemaphore := err == nil
	if holdsSemaphore {
		err = p.runSuspension(ctx, subscription, previousLoginCount)
		if errors.Is(err, ErrSubscriptionGone) {
			p.recordSubscriptionRefusal()
		}
	}

	p.mutex.Lock()
	if holdsSemaphore {
		group.semaphore <- struct{}{}
	}
	group.activeCount--
	isLast := group.activeCount == 0
	if isLast {
		group.isSuspended = err == nil || p.status.State == StateSuspended
		p.suspendGroup = nil
		close(group.finished)
	}
	p.mutex.Unlock()
	if err != nil || isLast {
		return err
	}
	if err := waitForSignal(ctx, group.finished); err != nil || group.isSuspended {
		return err
	}
	return p.suspendInGroup(ctx, subscription, previousLoginCount) // A later call has woken the phone, and failed.
}

// recordSubscriptionRefusal makes the next call of Suspend, in this or a later process, upload its subscription again.
func (p *Phone) recordSubscriptionRefusal() {
	_ = p.runStep(func(clock.Time) error {
		p.store.state.IsSubscriptionRefused = true
		p.store.saveState()
		return nil
	})
	_ = p.store.flushState()
}

// suspendGroup is a set of overlapping calls of Suspend. Each wakes the phone that an earlier one has suspended.
type suspendGroup struct {
	activeCount int
	// semaphore holds a value unless one of the calls is in runSuspension.
	semaphore chan struct{}
	// isSuspended is valid once finished is closed.
	isSuspended bool
	finished    chan struct{}
}

func (p *Phone) runSuspension(ctx context.Context, subscription PushSubscription, previousLoginCount int) error {
	parsed, err := p.prepareSubscription(ctx, subscription)
	if err != nil {
		return err
	}
	if err := p.waitForMaintenance(ctx); err != nil {
		return err
	}
	p.waitForEndedCalls(ctx)
	result := make(chan error, 1)
	err = p.runStep(func(now clock.Time) error {
		if p.isLoginPending || p.loginCount > previousLoginCount {
			return ErrSuspendAbandoned
		}
		if p.store.state.IsSubscriptionRefused && p.core.IsSubscriptionGone() {
			_ = p.core.SetSubscription(now, *parsed) // Suspend returns the same error.
		}
		err := p.core.Suspend(now, *parsed)
		if err == nil {
			p.suspendResult = result
			p.setState(StateSuspending, nil)
		}
		return err
	})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() {
		_ = p.runStep(func(clock.Time) error {
			if p.suspendResult == result {
				p.abandonSuspension(ctx.Err())
			}
			return nil
		})
	})()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		defer time.AfterFunc(time.Until(deadline)/2, func() {
			_ = p.runStep(func(now clock.Time) error {
				if p.suspendResult == result {
					p.core.StopAwaitingReceipts(now)
				}
				return nil
			})
		}).Stop()
	}
	return <-result
}

// waitForEndedCalls gives their peers time to confirm. Otherwise the suspension must start a new tenure.
func (p *Phone) waitForEndedCalls(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, timing.SuspendCloseTimeout)
	defer cancel()
	var signals []chan struct{}
	p.mutex.Lock()
	for _, call := range p.calls {
		if call.endReason != "" {
			signals = append(signals, call.released)
		}
	}
	p.mutex.Unlock()
	for _, released := range signals {
		_ = waitForSignal(ctx, released)
	}
}

// finishSuspend makes the call of Suspend in progress, if there is one, return err.
func (p *Phone) finishSuspend(err error) {
	if p.suspendResult != nil {
		p.suspendResult <- err
		p.suspendResult = nil
	}
}

// checkSuspendInterrupted ends a call of Suspend after anything else has changed the state.
func (p *Phone) checkSuspendInterrupted() {
	if p.status.State == StateSuspending && p.core.GetState() != phone.StateSuspending && !p.isShuttingDown {
		p.finishSuspend(ErrCallInProgress) // The core has abandoned the suspension for an invite.
		p.setState(StateReconnecting, nil)
	}
	if p.status.State != StateSuspending {
		p.finishSuspend(cmp.Or(p.publishedStatus.Err, ErrSuspendAbandoned))
	}
}

func (p *Phone) abandonSuspension(cause error) {
	p.finishSuspend(cause)
	p.startLogin(false)
}

// handleSuspended waits for its write, which delays nothing, because the core is offline.
func (p *Phone) handleSuspended(event *phone.Event) {
	p.store.state.IsSubscriptionRefused = false
	p.saveRecord(event)
	switch err := p.store.flushState(); {
	case p.isLoginPending: // That login wakes the phone.
	case err != nil:
		p.abandonSuspension(fmt.Errorf("save the suspension: %w", err))
	default:
		p.stopSearch()
		p.closeSockets() // It sends the last packets, which must precede the return of Suspend.
		p.finishSuspend(nil)
		p.suspensionCount++
		p.setStatus(Status{State: StateSuspended})
	}
}

// handleSubscriptionGone handles phone.EventSubscriptionGone. The core has already abandoned any suspension.
func (p *Phone) handleSubscriptionGone() {
	if p.status.State == StateSuspending {
		p.finishSuspend(ErrSubscriptionGone)
		p.setState(StateReconnecting, nil)
	}
}
