package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
// hotline has stored the request durably, and keeps trying until ctx ends. The hotline may have the request even after an error.
//
// A call that waits at that hotline passes its position to the request, and ends with ReasonCallbackRequested. A member has at most
// one request, so a repetition is harmless. The callback is an incoming call for which [Call.IsCallback] is true.
func (p *Phone) RequestCallback(ctx context.Context, address Address) error {
	for {
		result := make(chan error, 1)
		err := p.runAwake(ctx, timing.MaxAttempt, func(now clock.Time) error { return p.startCallbackRequest(now, address, result) })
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

func (p *Phone) startCallbackRequest(now clock.Time, address Address, result chan<- error) error {
	request := hotline.Message{Kind: hotline.KindCallbackRequest}
	var call *Call
	if index := slices.IndexFunc(p.hotline.queuedCalls, func(call *Call) bool { return call.peer.Address == address }); index >= 0 {
		if call = p.hotline.queuedCalls[index]; call.invitation.isWithheld {
			return ErrCallerIDRequired
		}
		request.Ticket = call.queue.ticket
	}
	_, err := p.startRequest(now, address, request, func(now clock.Time, verdict hotline.Verdict, err error) {
		if err == nil && verdict != hotline.VerdictAccepted {
			err = ErrCallbacksFull
		}
		if err == nil && call != nil && call.queue != nil {
			call.endInQueue(now, OutcomeRejected, ReasonCallbackRequested)
		}
		result <- err
	})
	return err
}

// IsCallback reports whether an incoming call is a hotline's response to [Phone.RequestCallback]. It has no description. Use
// [Call.AcceptCallback] in place of Answer. Reject withdraws the request, and after any other end the hotline tries again.
func (c *Call) IsCallback() bool { return c.isCallback }

// AcceptCallback ends the incoming callback, and is then [Phone.Dial] to its hotline, which holds an operator for the new call.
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
	return c.phone.Dial(ctx, c.peer.Address, offer, DialOptions{})
}
