package mobile

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"

	"github.com/vanterra/mist/client"
)

// Peer is the other party of a call.
type Peer struct {
	// Address is authenticated end to end. It is empty if IsWithheld is set.
	Address string
	// DisplayName is certified, but several members may have the same one.
	DisplayName string
	IsWithheld  bool
	// Hotline is the address of the hotline, for a call that this phone gets as its operator.
	Hotline string
	// PreviewedCallID is set only for Previewer.PreviewCall. It is the Call.GetID of that attempt's ring.
	PreviewedCallID string
}

func convertPeer(peer client.Peer) *Peer {
	return &Peer{Address: convertAddress(peer.Address), DisplayName: peer.DisplayName, IsWithheld: peer.IsWithheld, Hotline: convertAddress(peer.Hotline)}
}

func convertAddress(address client.Address) string {
	if address.IsZero() {
		return ""
	}
	return address.String()
}

// convertDescription replaces invalid UTF-8, of which Objective-C would make a nil string.
func convertDescription(description []byte) string {
	return strings.ToValidUTF8(string(description), "\ufffd")
}

var lastCallNumber atomic.Int64

// Call is one call, from its first invite to its end.
type Call struct {
	phone  *Phone
	call   *client.Call
	number int64
	// offerResolved receives a value when the application has responded to an EventOffer.
	offerResolved chan struct{}
	hasOffer      atomic.Bool
}

func (p *Phone) newCall(call *client.Call) *Call {
	return &Call{phone: p, call: call, number: lastCallNumber.Add(1), offerResolved: make(chan struct{}, 1)}
}

// Dial starts an attempt that offers a session description, and returns at once, also while a suspended phone wakes. Its outcome is
// OutcomeTimedOut after timeoutMillis, of which zero means the maximum of two minutes.
func (p *Phone) Dial(address, offer string, withholdCallerID bool, timeoutMillis int32) (*Call, error) {
	callee, err := parseAddress(address)
	if err != nil {
		return nil, err
	}
	options := client.DialOptions{Timeout: convertTimeout(timeoutMillis), WithholdCallerID: withholdCallerID}
	return p.startCall(func() (*client.Call, error) {
		return p.phone.Dial(context.Background(), callee, []byte(offer), options)
	})
}

func (p *Phone) startCall(dial func() (*client.Call, error)) (*Call, error) {
	p.dialMutex.Lock()
	defer p.dialMutex.Unlock()
	dialed, err := dial()
	if err != nil {
		return nil, addCode(err)
	}
	call := p.newCall(dialed)
	p.goroutines.Go(func() { p.forwardOutgoingEvents(call) })
	return call, nil
}

// GetNumber identifies the call within the process. Compare this, because in Java all Call objects are equal.
func (c *Call) GetNumber() int64 { return c.number }

// GetPeer returns the other party. For an outgoing call only its Address is set.
func (c *Call) GetPeer() *Peer { return convertPeer(c.call.GetPeer()) }

// GetPeerDescription returns the peer's session description that is in effect.
func (c *Call) GetPeerDescription() string { return convertDescription(c.call.GetPeerDescription()) }

// GetOutcome returns how the setup ended, or the empty string before.
func (c *Call) GetOutcome() string { return string(c.call.GetResult().Outcome) }

// GetEndReason returns why the call or attempt ended, or the empty string before.
func (c *Call) GetEndReason() string { return string(c.call.GetEndReason()) }

// IsCutOff reports whether the attempt has ended with ReasonUnavailable because of a cut between the two parties.
func (c *Call) IsCutOff() bool { return c.call.IsCutOff() }

// ConfirmRinging tells the caller that the call rings, if PhoneOptions.DeferRinging is set.
func (c *Call) ConfirmRinging() error { return addCode(c.call.ConfirmRinging()) }

// Answer accepts a ringing call, and waits until the caller confirms. After timeoutMillis it hangs up.
func (c *Call) Answer(answer string, timeoutMillis int32) error {
	return runWithTimeout(timeoutMillis, func(ctx context.Context) error { return c.call.Answer(ctx, []byte(answer)) })
}

// Reject declines a ringing call. The caller gets OutcomeRejected.
func (c *Call) Reject() error { return addCode(c.call.Reject()) }

// ReportGone ends a ringing call that nobody has declined, but that this device cannot take. The caller gets ReasonGone.
func (c *Call) ReportGone() error { return addCode(c.call.ReportGone()) }

// RejectMedia declines a ringing call whose description the application cannot use.
func (c *Call) RejectMedia() error { return addCode(c.call.RejectMedia()) }

// RejectBusy declines a ringing call. The caller gets OutcomeBusy.
func (c *Call) RejectBusy() error { return addCode(c.call.RejectBusy()) }

// Ignore ends a ringing call without telling the caller.
func (c *Call) Ignore() error { return addCode(c.call.Ignore()) }

// Cancel abandons an outgoing attempt. It fails with ErrorCallState if the call has connected meanwhile.
func (c *Call) Cancel() error { return addCode(c.call.Cancel()) }

// HangUp ends the call in any state, and returns at once. The phone tells the peer in the background.
func (c *Call) HangUp() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = c.call.HangUp(ctx) // Its only error is that of ctx.
}

// Update offers a new session description in a connected call, and waits up to 30 s for the peer's answer.
func (c *Call) Update(offer string) (string, error) {
	answer, err := c.call.Update(context.Background(), []byte(offer))
	return convertDescription(answer), addCode(err)
}

// AnswerUpdate accepts the last EventOffer, or fails with ErrorOfferWithdrawn if that has timed out.
func (c *Call) AnswerUpdate(answer string) error {
	return c.resolveOffer(c.call.AnswerUpdate([]byte(answer)))
}

// RejectUpdate declines the last EventOffer.
func (c *Call) RejectUpdate() error { return c.resolveOffer(c.call.RejectUpdate()) }

func (c *Call) resolveOffer(err error) error {
	if (err == nil || errors.Is(err, client.ErrOfferWithdrawn)) && c.hasOffer.Swap(false) {
		c.offerResolved <- struct{}{}
	}
	return addCode(err)
}

// SendMessage queues a message for the peer, such as a trickled ICE candidate, and returns at once.
func (c *Call) SendMessage(message []byte) error {
	return addCode(c.call.SendMessage(bytes.Clone(message))) // The binding frees message after the call.
}
