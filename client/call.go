package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/sdpfilter"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// MaxDescriptionSize bounds a session description: 16,384 bytes.
const MaxDescriptionSize = phone.MaxDescriptionSize

// DialOptions configures one call attempt.
type DialOptions struct {
	// Timeout is the time until OutcomeTimedOut. Zero means the maximum, two minutes. It ends when a hotline queues the call.
	Timeout time.Duration
	// WithholdCallerID shows the callee only that the caller is a member. The description still reaches
	// the callee, and its contents can identify the caller.
	WithholdCallerID bool
}

// Call is one call, from its first invite to its end.
type Call struct {
	phone *Phone
	// firstID is that of the invite. It differs from id after a hotline's queue.
	firstID    CallID
	peer       Peer
	isCallback bool
	// ringTime is set for an incoming call.
	ringTime clock.Time

	ringing, decided, done chan struct{}
	// released is closed when the peer knows of the end, or the core has given up telling it.
	released chan struct{}
	offers   chan []byte
	reverted chan struct{}

	// Phone.mutex guards the fields below.
	id        phone.CallID
	result    Result
	endReason Reason
	isCutOff  bool
	// description must pass filterIncoming before the application gets it.
	description []byte
	filter      sdpfilter.Filter
	// heldMessages are the candidates that wait for Answer.
	heldMessages [][]byte
	// queuedEvents and uncheckedMessage wait for a directoryCheck.
	queuedEvents     []queuedEvent
	uncheckedMessage *queuedEvent
	// isUnanswered is set for an incoming call until Answer.
	isUnanswered bool
	// keepsCallbackRequest is set by Ignore and ReportGone, whose local result is that of Reject.
	keepsCallbackRequest bool
	// isRingConfirmed is set by ConfirmRinging.
	isRingConfirmed bool
	// silenceChanged is closed and replaced when isPeerSilent changes.
	isPeerSilent   bool
	silenceChanged chan struct{}
	// messageArrived is closed and replaced for each message of the peer.
	messageArrived chan struct{}
	// offer is the peer's latest description update, and previousDescription what its answer replaced.
	offer, previousDescription []byte
	// hasWithdrawnOffer is set if the peer withdrew an offer that the application had read, until the
	// application responds to a later one.
	hasWithdrawnOffer bool
	// updateResult receives the end of the pending Update.
	updateResult chan *phone.Event
	// invitation is set at a caller until the outcome, and queue while it waits at a hotline.
	invitation *invitation
	queue      *queue
	// queueChanged is closed and replaced when queueStatus changes.
	queueStatus  QueueStatus
	queueChanged chan struct{}
	// referralKey names the call to the hotline of peer.
	referralKey hotline.Key
}

func (p *Phone) addCall(id phone.CallID, peer Peer) *Call {
	call := &Call{
		phone: p, id: id, firstID: CallID(id), peer: peer, offers: make(chan []byte, 1), reverted: make(chan struct{}, 1),
		silenceChanged: make(chan struct{}), messageArrived: make(chan struct{}), queueChanged: make(chan struct{}),
		ringing: make(chan struct{}), decided: make(chan struct{}), done: make(chan struct{}), released: make(chan struct{}),
	}
	p.calls[id] = call
	return call
}

// Dial starts a call attempt that offers description, and returns at once. If ctx ends before the attempt
// has an outcome, it is cancelled; a connected call does not depend on ctx.
//
// It wakes a suspended phone, which then stays awake until the next [Phone.Suspend]. The attempt waits for that wake, and its
// timeout starts again when the phone has woken, or has reconnected after the loss of its portals.
//
// Like every method that sends to the peer, it returns ErrRevealsAddress for SDP with an address that is
// not a TURN server's. See [Phone.GetICEServers].
func (p *Phone) Dial(ctx context.Context, callee Address, description []byte, options DialOptions) (*Call, error) {
	return p.dialCallee(ctx, callee, description, options, 0)
}

// dialCallee is Dial for a call that, for retryDuration, repeats an invite that overload has refused.
func (p *Phone) dialCallee(ctx context.Context, callee Address, description []byte, options DialOptions, retryDuration time.Duration) (*Call, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var call *Call
	var filter sdpfilter.Filter
	err := p.runAwake(ctx, cmp.Or(max(options.Timeout, 0), timing.MaxAttempt), p.addFilter(&filter, description, func(now clock.Time, description []byte) error {
		id, err := p.core.Call(now, phone.Attempt{
			Callee: callee.value.ID, CalleeHome: callee.value.Home, Description: description, Timeout: options.Timeout, WithholdCallerID: options.WithholdCallerID,
		})
		if err != nil {
			return err
		}
		p.repeatRefusedSearch()
		call = p.addCall(id, Peer{Address: callee})
		if call.filter = filter; !hotline.IsMessage(description) {
			call.invitation = &invitation{offer: bytes.Clone(description), isWithheld: options.WithholdCallerID, retryDeadline: now.Add(retryDuration)}
		}
		p.goroutines.Go(func() {
			if waitForSignal(ctx, call.decided) != nil {
				_ = call.Cancel() // It fails if the outcome came first, which then stands.
			}
		})
		return nil
	}))
	return call, err
}

// GetID returns the ID that the peer has too, and that a [CallReport] of this attempt would have.
func (c *Call) GetID() CallID { return c.firstID }

// GetPeer returns the other party. For an outgoing call only its Address is set.
func (c *Call) GetPeer() Peer { return c.peer }

// GetPeerDescription returns the peer's description that is in effect: that of the invite or answer, or
// of the last completed update. The caller must not modify it.
func (c *Call) GetPeerDescription() []byte {
	c.phone.mutex.Lock()
	defer c.phone.mutex.Unlock()
	return c.filterIncoming(c.description) // The directory may list more relays than when the description arrived.
}

// Ringing returns a channel that is closed once the callee's phone has rung.
func (c *Call) Ringing() <-chan struct{} { return c.ringing }

// Decided returns a channel that is closed once the call is connected, or can no longer connect.
func (c *Call) Decided() <-chan struct{} { return c.decided }

// Done returns a channel that is closed when the call has ended, whether or not it was connected.
func (c *Call) Done() <-chan struct{} { return c.done }

// GetResult returns the call's only Result once Decided is closed, and the zero value before.
func (c *Call) GetResult() Result {
	c.phone.mutex.Lock()
	defer c.phone.mutex.Unlock()
	return c.result
}

// WaitOutcome waits until Decided is closed and returns the Result. It fails only if ctx ends.
func (c *Call) WaitOutcome(ctx context.Context) (Result, error) {
	if err := waitForSignal(ctx, c.decided); err != nil {
		return Result{}, err
	}
	return c.GetResult(), nil
}

// GetEndReason returns why the call ended once Done is closed, and the empty string before.
func (c *Call) GetEndReason() Reason {
	c.phone.mutex.Lock()
	defer c.phone.mutex.Unlock()
	return c.endReason
}

// GetPeerSilence reports whether the peer has stopped responding, and returns a channel that is closed at
// the next change. Silence never ends a connected call, because its media may still flow: hang up if it does not.
// A call whose peer is silent does not count toward Options.MaxCalls.
func (c *Call) GetPeerSilence() (isSilent bool, changed <-chan struct{}) {
	c.phone.mutex.Lock()
	defer c.phone.mutex.Unlock()
	return c.isPeerSilent, c.silenceChanged
}

// Acknowledge tells the network that the application has an incoming call, so that no later login reports it. It is needed only
// with Options.DeferAcknowledgment, and is valid after the end of the call too. Answer includes it.
func (c *Call) Acknowledge() error {
	return c.phone.runStep(func(now clock.Time) error {
		c.phone.core.AcknowledgeCall(now, c.id)
		return nil
	})
}

// ConfirmRinging tells the caller that an incoming call rings. It has no effect unless
// Options.DeferRinging is set, or the second time. While GetPeerSilence reports the caller as silent, start no ring:
// the caller may have left, so ConfirmRinging ends the call and returns ErrCallEnded.
func (c *Call) ConfirmRinging() error {
	return c.runOperation(func(core *phone.Phone, now clock.Time, id phone.CallID) error {
		c.isRingConfirmed = true
		return core.ConfirmRinging(now, id)
	})
}

// Ignore ends a ringing incoming call without telling the caller, who gets OutcomeTimedOut.
func (c *Call) Ignore() error { return c.endWithoutRejection((*phone.Phone).Ignore) }

// Answer accepts a ringing incoming call with description, and waits until the caller confirms it. It
// returns ErrCallEnded if the caller gave up first. If ctx ends first, it hangs up. Nothing else
// ends the wait for a caller that stays silent.
func (c *Call) Answer(ctx context.Context, description []byte) error {
	err := c.phone.runFilteredStep(&c.filter, description, func(now clock.Time, description []byte) error {
		err := c.phone.core.Answer(now, c.id, description)
		c.isUnanswered = c.isUnanswered && err != nil
		return err
	})
	if err != nil {
		return err
	}
	result, err := c.WaitOutcome(ctx)
	if err != nil {
		_ = c.runOperation((*phone.Phone).Hangup)
		return err
	}
	if result.Outcome != OutcomeConnected {
		return fmt.Errorf("%w: %s", ErrCallEnded, result.Reason)
	}
	return nil
}

// Reject declines a ringing incoming call. The caller gets OutcomeRejected.
func (c *Call) Reject() error { return c.runOperation((*phone.Phone).Reject) }

// RejectBusy declines a ringing incoming call. The caller gets OutcomeBusy.
func (c *Call) RejectBusy() error { return c.runOperation((*phone.Phone).RejectBusy) }

// RejectMedia declines a ringing incoming call whose description the application cannot use. The caller
// gets OutcomeRejected with ReasonUnsupportedMedia.
func (c *Call) RejectMedia() error { return c.runOperation((*phone.Phone).RejectMedia) }

// ReportGone ends a ringing incoming call that nobody has declined, but whose ringing device has failed. The
// caller gets OutcomeTimedOut with ReasonGone. The local result is that of Ignore.
func (c *Call) ReportGone() error { return c.endWithoutRejection((*phone.Phone).ReportGone) }

func (c *Call) endWithoutRejection(endCall func(*phone.Phone, clock.Time, phone.CallID) error) error {
	return c.runOperation(func(core *phone.Phone, now clock.Time, id phone.CallID) error {
		c.keepsCallbackRequest = true
		return endCall(core, now, id)
	})
}

// Cancel abandons an outgoing attempt. It returns ErrCallState if the call has connected meanwhile.
func (c *Call) Cancel() error {
	return c.runOperation(func(core *phone.Phone, now clock.Time, id phone.CallID) error {
		if c.queue != nil {
			return c.hangUp(core, now, id)
		}
		if c.result.Outcome == "" && len(c.queuedEvents) > 0 { // Only the core knows of the answer.
			c.queuedEvents = nil
			c.handleEvent(&phone.Event{Kind: phone.EventOutcome, Outcome: phone.OutcomeRejected, Reason: phone.ReasonCancelled})
			return core.Hangup(now, id)
		}
		return core.Cancel(now, id)
	})
}

// HangUp ends the call in any state, and is harmless if it has ended. The call ends at once; HangUp then
// waits until the peer has acknowledged that, or the retransmissions have ended, which takes 4 s if only the peer is silent.
// If ctx ends first, they continue in the background.
//
// Nil therefore does not mean that the peer knows. The network stores the end, and a peer that has missed it gets it when it next sends,
// which it does at least every 50 s, also after Close, Logout or Suspend of this phone.
func (c *Call) HangUp(ctx context.Context) error {
	_ = c.runOperation(c.hangUp) // It fails only for a call that has ended.
	return waitForSignal(ctx, c.released)
}

func (c *Call) hangUp(core *phone.Phone, now clock.Time, id phone.CallID) error {
	if c.queue == nil {
		return core.Hangup(now, id)
	}
	c.endInQueue(now, OutcomeRejected, ReasonCancelled)
	return nil
}

func (c *Call) runOperation(operation func(*phone.Phone, clock.Time, phone.CallID) error) error {
	return c.phone.runStep(func(now clock.Time) error { return operation(&c.phone.core, now, c.id) })
}
