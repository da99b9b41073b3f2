package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// ErrNotHotline means that a request for a hotline has reached an ordinary phone.
var ErrNotHotline = errors.New("the address is not that of a hotline")

var errProbeFailed = errors.New("the probe has ended without a response of the network")

// hotlineState is a phone's state as a caller and an operator of hotlines. See journal/hotline.md.
type hotlineState struct {
	// attempts holds the handler of the events of each auxiliary attempt, until its outcome.
	attempts    map[phone.CallID]func(now clock.Time, event *phone.Event)
	queuedCalls []*Call
	operator    operator
	// receipts holds that of each hotline's pending callback.
	receipts map[Address]*receipt
	// callbackRequests holds those that wait for a verdict.
	callbackRequests []*callbackRequest
}

// CreateReferral returns the data with which a hotline lets one caller reach operator, once and without learning its address.
// The operator's phone gets note, which the caller can neither read nor change.
func (p *Phone) CreateReferral(operator Address, note [16]byte) (referral []byte, err error) {
	err = p.runStep(func(clock.Time) (err error) {
		referral, err = p.core.CreateReferral(operator.value, note)
		return err
	})
	return referral, err
}

// ProbeOperator sends operator an attempt that its phone ignores, but that wakes a sleeping one. It reports whether that member's
// lighthouses have taken the attempt, which takes 11 s if they or the phone's own are down. After an error their state is unknown.
func (p *Phone) ProbeOperator(ctx context.Context, operator Address) (isDelivered bool, err error) {
	var id phone.CallID
	var reason phone.Reason
	err = p.runStep(func(now clock.Time) error {
		referral, err := p.core.CreateReferral(operator.value, hotline.Note{}.Encode()) // No referral with the serial zero rings.
		if err != nil {
			return err
		}
		attempt := phone.Attempt{Callee: new(p.store.profile.getPrivateKey()).GetID(), Referral: referral, Timeout: timing.HotlineRequestTimeout}
		id, err = p.startAuxiliaryAttempt(now, attempt, func(_ clock.Time, event *phone.Event) { reason = event.Reason })
		return err
	})
	if err != nil {
		return false, err
	}
	p.waitWhilePending(ctx, timing.HotlineRequestTimeout, func(clock.Time) bool { return p.hotline.attempts[id] != nil && !p.core.HasInviteReceipt(id) })
	err = p.runStep(func(now clock.Time) error {
		if isDelivered = p.core.HasInviteReceipt(id); !isDelivered && reason != phone.ReasonUnavailable {
			err = errProbeFailed
		}
		_ = p.core.Hangup(now, id) // It fails for an attempt that has an outcome.
		return err
	})
	return isDelivered, err
}

// DeriveKey returns a secret for purpose, which is the same on every device of the identity and reveals nothing about its key.
func (p *Profile) DeriveKey(purpose string) [32]byte {
	return (*crypt.Key)(p.privateKey[:]).Derive("application key", []byte(purpose))
}

func adaptAdmission(admitCall func(Peer, []byte, bool) bool) func(phone.Caller, []byte, bool) bool {
	if admitCall == nil {
		return nil
	}
	return func(caller phone.Caller, description []byte, hasSpareQuota bool) bool {
		return admitCall(newPeer(caller), description, hasSpareQuota)
	}
}

// startAuxiliaryAttempt starts an attempt that the application does not see.
func (p *Phone) startAuxiliaryAttempt(now clock.Time, attempt phone.Attempt, handleEvent func(clock.Time, *phone.Event)) (phone.CallID, error) {
	attempt.IsAuxiliary = true
	id, err := p.core.Call(now, attempt)
	if err == nil {
		if p.hotline.attempts == nil {
			p.hotline.attempts = map[phone.CallID]func(clock.Time, *phone.Event){}
		}
		p.hotline.attempts[id] = handleEvent
	}
	return id, err
}

// handleHotlineEvent reports whether event belongs to an auxiliary attempt or to a queue, and so needs no other handler.
func (p *Phone) handleHotlineEvent(now clock.Time, event *phone.Event) bool {
	if handleEvent := p.hotline.attempts[event.Call]; handleEvent != nil {
		if event.Kind == phone.EventOutcome {
			delete(p.hotline.attempts, event.Call)
		}
		handleEvent(now, event)
		return true
	}
	call := p.calls[event.Call]
	if call == nil || call.endReason != "" {
		return false
	}
	isHotlineAnswer := event.Kind == phone.EventOutcome && event.Outcome == phone.OutcomeConnected && hotline.IsMessage(event.Data)
	if call.queue == nil && call.invitation != nil && (isHotlineAnswer || call.invitation.needsRetry(now, event)) {
		call.enterQueue(now)
	}
	if call.queue == nil {
		return false
	}
	call.handleQueueEvent(now, event)
	return true
}

// advanceHotline follows the events of a step, and handles those that it causes.
func (p *Phone) advanceHotline(now clock.Time) {
	for _, call := range slices.Clone(p.hotline.queuedCalls) {
		call.advanceQueue(now)
	}
	p.advanceOperator(now)
	p.advanceReceipts(now)
	p.handleEvents(now)
	p.saveAcknowledgedVersion()
}

// saveAcknowledgedVersion lets a hotline's next process answer without waiting for the fence.
func (p *Phone) saveAcknowledgedVersion() {
	var version uint64
	if p.options.ServesHotline {
		version = p.core.GetAcknowledgedVersion()
	}
	if version != p.store.state.AcknowledgedVersion {
		p.store.state.AcknowledgedVersion = version
		p.store.saveState()
	}
}

func (p *Phone) getHotlineTimer(now clock.Time) clock.Time {
	next := clock.Never
	if retryTime := p.hotline.operator.retryTime; retryTime > now {
		next = retryTime
	}
	for _, call := range p.hotline.queuedCalls {
		if call.queue.rejoinTime > now {
			next = min(next, call.queue.rejoinTime)
		}
	}
	return next
}

// errNoVerdict means that a request may or may not have reached the hotline, and can be repeated.
var errNoVerdict = errors.New("the hotline does not respond")

// errRequestOverload is the errNoVerdict of ReasonOverload.
var errRequestOverload = fmt.Errorf("%w: %s", errNoVerdict, ReasonOverload)

// startRequest sends request as an invite, and passes its answer, which is a verdict, to handleVerdict.
func (p *Phone) startRequest(now clock.Time, address Address, request hotline.Message, handleVerdict func(clock.Time, hotline.Message, error)) (phone.CallID, error) {
	attempt := phone.Attempt{Callee: address.value.ID, CalleeHome: address.value.Home, Description: request.Encode(), Timeout: timing.HotlineRequestTimeout}
	return p.startAuxiliaryAttempt(now, attempt, func(now clock.Time, event *phone.Event) {
		if event.Kind != phone.EventOutcome {
			return
		}
		reply := hotline.Parse(event.Data)
		hangUp := p.core.Hangup
		if reply.Kind == hotline.KindVerdict { // The hotline ends the call after timing.HotlineRequestTimeout anyway.
			hangUp = p.core.HangupWithoutAck
		}
		_ = hangUp(now, event.Call) // It fails unless the attempt has connected.
		switch {
		case reply.Kind == hotline.KindVerdict:
			handleVerdict(now, reply, nil)
		case event.Outcome == phone.OutcomeConnected || event.Reason == phone.ReasonUnsupportedMedia || address.value.ID == new(p.store.profile.getPrivateKey()).GetID():
			handleVerdict(now, hotline.Message{}, ErrNotHotline)
		case event.Reason == phone.ReasonOverload:
			handleVerdict(now, hotline.Message{}, errRequestOverload)
		default:
			handleVerdict(now, hotline.Message{}, fmt.Errorf("%w: %s", errNoVerdict, event.Reason))
		}
	})
}

// admitHotlineRing prepares the incoming call of event, and reports whether the application gets it.
func (p *Phone) admitHotlineRing(now clock.Time, event *phone.Event) (isAdmitted, isCallback bool) {
	if !hotline.IsMessage(event.Data) || p.options.ServesHotline {
		return true, false
	}
	if hotline.Parse(event.Data).Kind == hotline.KindCallback && !event.Caller.Withheld && event.Caller.Referral == nil {
		event.Data = nil
		return true, true
	}
	p.core.AcknowledgeCall(now, event.Call)
	_ = p.core.RejectMedia(now, event.Call) // It fails only for a call that has ended.
	return false, false
}
