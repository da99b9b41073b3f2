package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Errors of [Phone.RequestCallback].
var (
	ErrCallerIDRequired = errors.New("a callback needs your address, which this call withholds; hang up first")
	ErrCallbacksFull    = errors.New("the hotline has no room for another callback request")
)

// RequestCallback asks a hotline to call back when an operator is free, and so gives it this phone's address. It returns when the
// hotline has stored the request durably, and keeps trying until ctx ends. The hotline may have the request even after an error. It also
// returns nil if the user rejects the callback, or reaches an operator, before the confirmation.
//
// A call that waits at that hotline passes its position to the request, and ends with ReasonCallbackRequested. A member has at most
// one request, so a repetition is harmless. The callback is an incoming call for which [Call.IsCallback] is true.
//
// Until the request has ended, the phone keeps a copy in memory, with which it restores the request at a hotline that has lost its
// disk. The profile has no copy, because it would show the request on a seized device.
func (p *Phone) RequestCallback(ctx context.Context, address Address) error {
	pending := &callbackRequest{address: address, startTime: clock.Now()}
	p.mutex.Lock()
	p.hotline.callbackRequests = append(p.hotline.callbackRequests, pending)
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.hotline.callbackRequests = slices.DeleteFunc(p.hotline.callbackRequests, func(other *callbackRequest) bool { return other == pending })
	}()
	for {
		result := make(chan error, 1)
		err := p.runAwake(ctx, timing.MaxAttempt, func(now clock.Time) error { return p.startCallbackRequest(now, pending, result) })
		if err != nil {
			return err
		}
		select {
		case err = <-result:
		case <-ctx.Done():
			return ctx.Err()
		}
		if !errors.Is(err, errNoVerdict) {
			return err
		}
		select {
		case <-time.After(timing.QueueRetryInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

// callbackRequest is one call of RequestCallback. Its callback can ring before the verdict, which waits for the hotline's standby.
type callbackRequest struct {
	address   Address
	startTime clock.Time
	// isEnded prevents a repetition and a receipt, each of which could revive the request. Phone.mutex guards it.
	isEnded bool
}

// endCallbackRequests follows the rejection or the connection of a call that began at startTime. A later request outlasts it.
func (p *Phone) endCallbackRequests(address Address, startTime clock.Time) {
	for _, pending := range p.hotline.callbackRequests {
		pending.isEnded = pending.isEnded || pending.address == address && pending.startTime <= startTime
	}
	if r := p.hotline.receipts[address]; r != nil && r.requestTime <= startTime {
		delete(p.hotline.receipts, address)
	}
}

func (p *Phone) startCallbackRequest(now clock.Time, pending *callbackRequest, result chan<- error) error {
	if pending.isEnded {
		result <- nil
		return nil
	}
	address := pending.address
	request := hotline.Message{Kind: hotline.KindCallbackRequest, Data: []byte{1}}
	var call *Call
	if index := slices.IndexFunc(p.hotline.queuedCalls, func(call *Call) bool { return call.peer.Address == address }); index >= 0 {
		if call = p.hotline.queuedCalls[index]; call.invitation.isWithheld {
			return ErrCallerIDRequired
		}
		request.Ticket = call.queue.ticket
	}
	_, err := p.startRequest(now, address, request, func(now clock.Time, reply hotline.Message, err error) {
		if err == nil && reply.Verdict != hotline.VerdictAccepted {
			err = ErrCallbacksFull
		}
		if err == nil && !pending.isEnded {
			p.keepReceipt(now, pending, reply.Data)
		}
		if err == nil && call != nil && call.queue != nil {
			call.endInQueue(now, OutcomeRejected, ReasonCallbackRequested)
		}
		result <- err
	})
	return err
}

// receipt is a phone's copy of its callback request, which only the hotline can read.
type receipt struct {
	hotline.Receipt
	requestTime clock.Time
	// sendTime is clock.Never while the receipt is in flight. backoff is the interval from which it was drawn.
	sendTime clock.Time
	backoff  time.Duration
}

// scheduleSend draws the time, so that it does not date the request.
func (r *receipt) scheduleSend(now clock.Time) {
	r.backoff = min(max(2*r.backoff, r.Interval, timing.MinReceiptInterval), timing.MaxReceiptInterval)
	r.sendTime = now.Add(r.backoff - rand.N(r.backoff/2))
}

func (p *Phone) keepReceipt(now clock.Time, request *callbackRequest, data []byte) {
	if p.hotline.receipts == nil {
		p.hotline.receipts = map[Address]*receipt{}
	}
	p.hotline.receipts[request.address] = &receipt{Receipt: hotline.ParseReceipt(bytes.Clone(data)), requestTime: request.startTime}
	p.hotline.receipts[request.address].scheduleSend(now)
}

// advanceReceipts returns each receipt that is due to its hotline. It never wakes the phone.
func (p *Phone) advanceReceipts(now clock.Time) {
	for address, r := range p.hotline.receipts {
		if now < r.sendTime || p.getState() != lifecycle.StateOnline || p.hotline.operator.isClosing {
			continue
		}
		r.sendTime = clock.Never
		_, err := p.startRequest(now, address, hotline.Message{Kind: hotline.KindCallbackReceipt, Data: r.Data}, func(now clock.Time, reply hotline.Message, err error) {
			switch {
			case errors.Is(err, errNoVerdict) || p.hotline.receipts[address] != r:
			case err == nil && reply.Verdict == hotline.VerdictAccepted:
				r.Receipt = hotline.ParseReceipt(bytes.Clone(reply.Data))
			default:
				delete(p.hotline.receipts, address)
			}
			r.scheduleSend(now)
		})
		if err != nil {
			r.scheduleSend(now)
		}
	}
}

// IsCallback reports whether an incoming call is a hotline's response to [Phone.RequestCallback]. It has no description. Use
// [Call.AcceptCallback] in place of Answer. Reject withdraws the request, and after any other end the hotline tries again.
func (c *Call) IsCallback() bool { return c.isCallback }

// AcceptCallback ends the incoming callback, and is then [Phone.Dial] to its hotline, which holds an operator for the new call.
// If overload refuses that call, the phone repeats it for 15 s.
func (c *Call) AcceptCallback(ctx context.Context, offer []byte) (*Call, error) {
	if !c.isCallback {
		return nil, ErrCallState
	}
	answerCtx, cancel := context.WithTimeout(ctx, timing.CallbackDialTimeout)
	defer cancel()
	// The hotline has the request whether or not it has got the answer.
	if err := c.Answer(answerCtx, nil); errors.Is(err, ErrCallState) || errors.Is(err, ErrClosed) {
		return nil, err
	}
	cancel()
	_ = c.HangUp(answerCtx) // Its only error is that of the context.
	return c.phone.dialCallee(ctx, c.peer.Address, offer, DialOptions{}, timing.CallbackDialTimeout)
}
