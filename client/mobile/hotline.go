package mobile

import (
	"context"
	"math"

	"github.com/vanterra/mist/client"
)

// GetQueueState returns the call's state in the queue of a hotline, or the empty string if it is in none.
func (c *Call) GetQueueState() string {
	status, _ := c.call.GetQueueStatus()
	return string(status.State)
}

// GetQueuePosition returns 1 for the next caller of a hotline, and zero for a call that is in no queue.
func (c *Call) GetQueuePosition() int32 {
	status, _ := c.call.GetQueueStatus()
	return int32(min(status.Position, math.MaxInt32))
}

// ReplaceOffer replaces the description that a queued call offers to its next operators.
func (c *Call) ReplaceOffer(offer string) error { return addCode(c.call.ReplaceOffer([]byte(offer))) }

// RequestCallback gives the hotline this phone's address, and returns when it has stored the request to call back.
func (p *Phone) RequestCallback(hotline string, timeoutMillis int32) error {
	address, err := parseAddress(hotline)
	if err != nil {
		return err
	}
	return runWithTimeout(timeoutMillis, func(ctx context.Context) error { return p.phone.RequestCallback(ctx, address) })
}

// IsCallback reports whether an incoming call is a hotline's callback, which has no description and needs AcceptCallback.
func (c *Call) IsCallback() bool { return c.call.IsCallback() }

// AcceptCallback ends the incoming callback, and returns an outgoing call to its hotline, as Dial does.
func (c *Call) AcceptCallback(offer string) (*Call, error) {
	return c.phone.startCall(func() (*client.Call, error) { return c.call.AcceptCallback(context.Background(), []byte(offer)) })
}

// SetOperatorState signs in at a hotline, pauses or signs out, and waits for its confirmation. After a timeout the phone keeps trying.
func (p *Phone) SetOperatorState(hotline, state string, timeoutMillis int32) error {
	address, err := parseAddress(hotline)
	if err != nil {
		return err
	}
	return runWithTimeout(timeoutMillis, func(ctx context.Context) error {
		return p.phone.SetOperatorState(ctx, address, client.OperatorState(state))
	})
}

// forwardQueueEvents returns at the call's outcome.
func (p *Phone) forwardQueueEvents(c *Call) {
	for {
		status, changed := c.call.GetQueueStatus()
		if status.State != "" {
			p.queueEvent(&Event{Kind: EventQueue, Call: c})
		}
		select {
		case <-changed:
		case <-c.call.Decided():
			return
		}
	}
}
