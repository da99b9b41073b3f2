package lifecycle

import (
	"errors"
	"fmt"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// phase is the progress of an operation with a subscription. Only a kindSuspend has the four in the middle, which complete the work that
// a phone that wakes only briefly would never finish.
type phase uint8

const (
	// phaseWaking lasts until the phone is online.
	phaseWaking phase = iota
	// phaseDownloading may last until the deadline, because a new directory may have a push key without which no push wakes the phone.
	phaseDownloading
	// phaseRenewing gets half of the remaining time, so that an issuer which is down does not keep the phone awake.
	phaseRenewing
	// phaseReporting gets half of the remaining time too. A hotline would otherwise count a sleeping operator as busy.
	phaseReporting
	// phaseClosingCalls lets the peers of ended calls confirm. Their end records would be delivered later.
	phaseClosingCalls
	// phaseSubmitted means that the phone has the subscription. After half of the remaining time, a suspension stops waiting for receipts.
	phaseSubmitted
)

// Subscribe wakes a suspended phone, and succeeds when the network holds subscription.
func (l *Lifecycle) Subscribe(now clock.Time, subscription push.Subscription, handleResult ResultHandler) *Operation {
	return l.startSubscriber(now, l.addOperation(kindSubscribe, handleResult), subscription)
}

// Suspend is Subscribe, and succeeds when the phone is suspended and its state is saved. Overlapping operations share one
// suspension. deadline is when the application will cancel the operation, or clock.Never.
func (l *Lifecycle) Suspend(now clock.Time, subscription push.Subscription, deadline clock.Time, handleResult ResultHandler) *Operation {
	operation := l.addOperation(kindSuspend, handleResult)
	operation.deadline = deadline
	return l.startSubscriber(now, operation, subscription)
}

// IsSuspendedWith reports whether a Suspend has succeeded, and another one with subscription would have nothing to send.
func (l *Lifecycle) IsSuspendedWith(subscription push.Subscription) bool {
	return l.state == StateSuspended && l.core.IsSuspendedWith(subscription)
}

func (l *Lifecycle) startSubscriber(now clock.Time, operation *Operation, subscription push.Subscription) *Operation {
	operation.subscription, operation.followsRefusal = subscription, l.saved.IsSubscriptionRefused
	if l.canWake() {
		l.startLogin(now)
	} else {
		l.setState(now, l.state, l.cause) // It fails the operation of a phone that is offline or logging out.
	}
	return operation
}

func (l *Lifecycle) advanceSubscribers(now clock.Time) {
	if l.pendingRecord != nil {
		return
	}
	for _, operation := range l.listOperations(kindSubscribe, kindSuspend) {
		l.advanceSubscriber(now, operation)
	}
	if l.state == StateSuspending {
		for _, operation := range l.listOperations(kindSubscribe, kindSuspend) {
			l.advanceSubscriber(now, operation) // It joins a suspension that a later operation has just started.
		}
	}
}

func (l *Lifecycle) advanceSubscriber(now clock.Time, operation *Operation) {
	switch {
	case operation.phase == phaseSubmitted:
	case l.state == StateSuspending || l.state == StateOnline && operation.kind == kindSubscribe:
		l.recordSubmission(now, operation, l.setSubscription(now, operation))
	case operation.kind == kindSuspend && l.abandonWake(now, operation.subscription):
		return
	case operation.kind == kindSuspend:
		l.prepareSuspension(now, operation)
	}
	switch {
	case operation.phase == phaseSubmitted && operation.kind == kindSubscribe && !l.core.IsSubscriptionPending():
		l.finishOperation(now, operation, nil)
	case operation.phase == phaseSubmitted && now >= operation.timer:
		operation.timer = clock.Never
		l.core.StopAwaitingReceipts(now)
	}
}

// abandonWake completes a lone Suspend if the network has refused the wake, and so still holds the suspension.
func (l *Lifecycle) abandonWake(now clock.Time, subscription push.Subscription) bool {
	if l.state != StateLoggingIn || l.login.needsRegion || len(l.operations) > 1 || !l.core.AbandonWake(subscription) {
		return false
	}
	l.driver.Disconnect()
	l.finishOperations(now, nil, kindSuspend)
	l.setState(now, StateSuspended, nil)
	return true
}

// prepareSuspension passes the phases that have nothing to wait for, and then starts the suspension.
func (l *Lifecycle) prepareSuspension(now clock.Time, operation *Operation) {
	if !l.state.IsRegistered() || l.core.GetState() != phone.StateRegistered {
		operation.enterPhase(now, phaseWaking)
		return
	}
	for !l.isPhasePending(now, operation) {
		if operation.phase == phaseClosingCalls {
			l.recordSubmission(now, operation, l.startSuspension(now, operation))
			return
		}
		operation.enterPhase(now, operation.phase+1)
	}
}

func (l *Lifecycle) isPhasePending(now clock.Time, operation *Operation) bool {
	switch {
	case operation.phase == phaseWaking:
		return l.state != StateOnline
	case now >= operation.timer || l.core.GetCallCount() > 0:
		return false
	case operation.phase == phaseDownloading:
		return l.core.IsDownloading()
	case operation.phase == phaseRenewing:
		return l.driver.IsRenewing()
	case operation.phase == phaseReporting:
		return l.driver.IsReportPending()
	default:
		return !l.core.IsIdle()
	}
}

func (o *Operation) enterPhase(now clock.Time, next phase) {
	halfTime := clock.Never
	if o.deadline != clock.Never {
		halfTime = now.Add(o.deadline.Sub(now) / 2)
	}
	o.phase = next
	switch next {
	case phaseWaking:
		o.timer = clock.Never
	case phaseDownloading:
		o.timer = now.Add(timing.EnrollmentTimeout)
	case phaseRenewing:
		o.timer = min(now.Add(timing.SuspendRenewalTimeout), halfTime)
	case phaseReporting:
		o.timer = min(now.Add(timing.SuspendReportTimeout), halfTime)
	case phaseClosingCalls:
		o.timer = now.Add(timing.SuspendCloseTimeout)
	case phaseSubmitted:
		o.timer = halfTime
	}
}

// setSubscription refuses a subscription that is gone only once, because some services issue the same endpoint again.
func (l *Lifecycle) setSubscription(now clock.Time, operation *Operation) error {
	if err := l.core.CheckSubscription(operation.subscription); err != nil && !operation.followsRefusal {
		return err
	}
	err := l.core.SetSubscription(now, operation.subscription)
	if err == nil {
		l.saved.IsSubscriptionRefused = false
	}
	return err
}

func (l *Lifecycle) startSuspension(now clock.Time, operation *Operation) error {
	if l.core.IsSubscriptionGone() {
		if err := l.setSubscription(now, operation); err != nil {
			return err
		}
	}
	err := l.core.Suspend(now, operation.subscription)
	if err == nil {
		l.setState(now, StateSuspending, nil)
	}
	return err
}

// recordSubmission takes the phone's response to the subscription of operation.
func (l *Lifecycle) recordSubmission(now clock.Time, operation *Operation, err error) {
	if err == nil {
		operation.enterPhase(now, phaseSubmitted)
		return
	}
	l.recordRefusal(err)
	l.finishOperation(now, operation, err)
}

func (l *Lifecycle) recordRefusal(err error) {
	if errors.Is(err, phone.ErrSubscriptionGone) {
		l.saved.IsSubscriptionRefused = true
	}
}

// handleSuspensionAbandoned follows a phone that has given up its suspension by itself, and registers again.
func (l *Lifecycle) handleSuspensionAbandoned(now clock.Time, cause error) {
	if l.state == StateSuspending {
		l.recordRefusal(cause)
		l.finishOperations(now, cause, kindSuspend)
		l.setState(now, StateReconnecting, nil)
	}
}

func (l *Lifecycle) handleSuspended(now clock.Time, event *phone.Event) {
	l.saved.IsSubscriptionRefused = false
	l.saveRecord(now, event)
	if l.login.needsRegion { // That login wakes the phone.
		return
	}
	l.saveChanges()
	l.driver.Disconnect()
	for _, operation := range l.operations {
		operation.timer = clock.Never
	}
	record := l.saved.Record
	l.state, l.pendingRecord = StateSuspending, record
	l.driver.FlushState(func(now clock.Time, err error) {
		if l.pendingRecord == record {
			l.handleSuspensionSaved(now, err)
		}
	})
}

// handleSuspensionSaved wakes the phone if the write has failed, or if an operation that has started during it has something to send.
func (l *Lifecycle) handleSuspensionSaved(now clock.Time, err error) {
	if err != nil {
		l.finishOperations(now, fmt.Errorf("save the suspension: %w", err), kindSuspend)
		l.startLogin(now)
		return
	}
	for _, operation := range l.listOperations(kindSubscribe, kindSuspend) {
		if operation.phase == phaseSubmitted || l.core.IsSuspendedWith(operation.subscription) {
			l.finishOperation(now, operation, nil)
		}
	}
	l.setState(now, StateSuspended, nil)
	if len(l.operations) > 0 {
		l.startLogin(now)
	}
}
