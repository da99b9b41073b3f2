package simnet

import (
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// DefaultCallTimeout is the timeout of an attempt whose CallOptions set none.
const DefaultCallTimeout = 30 * time.Second

// CallOptions are the optional parts of an attempt.
type CallOptions struct {
	Timeout time.Duration
	// DescriptionSize is the length of the random description of each side. Zero means 48.
	DescriptionSize int
	// Description, if set, replaces each random description.
	Description      []byte
	WithholdCallerID bool
}

// Call is an attempt as an observer of both phones sees it.
type Call struct {
	// Number is the call's ID in the history and the trace.
	Number    uint64
	Caller    *Phone
	Callee    *Identity
	StartTime time.Duration
	// Rings lists the phone of every ring. The methods of the callee act on the last one.
	Rings []*Phone
	// Reports lists every phone.EventCallReport, of either state, and Misses the phone of each.
	Reports []*Event
	Misses  []*Phone
	// MayBeScreenedOut is set once the callee's application has ignored or refused the caller after the start. Such an attempt
	// needs no report.
	MayBeScreenedOut bool
	// HasReceipt is set once a lighthouse has sent the caller a receipt for the invite, and HasRecord once a replica has had the
	// attempt's call ID. Package oracle sets both.
	HasReceipt, HasRecord bool
	// Outcome is zero until the caller has one.
	Outcome phone.Outcome
	Reason  phone.Reason
	// OutcomeTime is zero until then.
	OutcomeTime time.Duration
	// EndReasons holds, by phone.Side, the reason of the side's EventCallEnd.
	EndReasons [2]phone.Reason

	id          phone.CallID
	options     CallOptions
	hasRingback bool
	// hasLostMember is set if a process of the callee's group has ended before the attempt had a record.
	hasLostMember     bool
	isCalleeConnected bool
	hasEnded          [2]bool
	// descriptions holds, by side, the descriptions that it has sent.
	descriptions [2][][]byte
	negotiations [2]negotiation
}

// Call starts an attempt to the identity of callee, and panics if the phone refuses to.
func (p *Phone) Call(callee *Phone) *Call { return must(p.StartCall(callee.Identity, CallOptions{})) }

// StartCall starts an attempt.
func (p *Phone) StartCall(callee *Identity, options CallOptions) (*Call, error) {
	n := p.network
	if options.Timeout == 0 {
		options.Timeout = DefaultCallTimeout
	}
	if options.DescriptionSize == 0 {
		options.DescriptionSize = 48
	}
	c := &Call{Number: uint64(len(n.Calls) + 1), Caller: p, Callee: callee, StartTime: n.now, options: options}
	c.descriptions[phone.SideCaller] = [][]byte{c.drawDescription()}
	c.negotiations[phone.SideCaller].setOffer(c.descriptions[phone.SideCaller][0])
	err := p.runAction(fmt.Sprintf("start %s to %s", c, callee.Name), func(now clock.Time) (err error) {
		c.id, err = p.core.Call(now, phone.Attempt{
			Callee: callee.ID, CalleeHome: callee.Home, Description: c.descriptions[phone.SideCaller][0], Timeout: options.Timeout, WithholdCallerID: options.WithholdCallerID,
		})
		if err == nil {
			n.Calls, n.callsByID[c.id] = append(n.Calls, c), c
			p.record(history.Event{
				Kind: history.KindCallStart, Call: c.Number, Callee: callee.index,
				Regions: [...]history.Region{history.Region(p.Location), history.Region(callee.location)},
				Homes:   [...]history.Region{history.Region(p.Identity.Home), history.Region(callee.Home)},
			})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}

// FindCall returns the attempt that has id, or nil.
func (n *Network) FindCall(id phone.CallID) *Call { return n.callsByID[id] }

// GetID returns the ID by which the phones know the attempt.
func (c *Call) GetID() phone.CallID { return c.id }

func (c *Call) String() string { return fmt.Sprint("call ", c.Number) }

// HasRung reports whether a phone of the callee has rung.
func (c *Call) HasRung() bool { return len(c.Rings) > 0 }

// IsReported reports whether a phone of the callee has had a report.
func (c *Call) IsReported() bool { return len(c.Reports) > 0 }

// HasRingback reports whether the caller knows that the callee has the permission to ring.
func (c *Call) HasRingback() bool { return c.hasRingback }

// HasOutcome reports whether the attempt has ended at the caller.
func (c *Call) HasOutcome() bool { return c.Outcome != 0 }

// IsConnected reports whether both sides have connected, and neither has ended.
func (c *Call) IsConnected() bool {
	return c.isCalleeConnected && c.IsActive(phone.SideCaller) && c.IsActive(phone.SideCallee)
}

// IsActive reports whether the application of side has the call in progress.
func (c *Call) IsActive(side phone.Side) bool {
	if side == phone.SideCallee {
		return c.HasRung() && !c.hasEnded[side]
	}
	return (!c.HasOutcome() || c.Outcome == phone.OutcomeConnected) && !c.hasEnded[side]
}

// HasEnded reports whether neither side has the call in progress.
func (c *Call) HasEnded() bool { return !c.IsActive(phone.SideCaller) && !c.IsActive(phone.SideCallee) }

// GetPhone returns the phone of side. The callee must have rung.
func (c *Call) GetPhone(side phone.Side) *Phone {
	if side == phone.SideCaller {
		return c.Caller
	}
	return c.Rings[len(c.Rings)-1]
}

// Answer answers at the callee.
func (c *Call) Answer() error {
	return c.sendDescription(phone.SideCallee, "answer", (*phone.Phone).Answer, (*negotiation).applyAnswer)
}

// Reject declines at the callee.
func (c *Call) Reject() error {
	return c.actAndRecord(phone.SideCallee, "reject", (*phone.Phone).Reject, history.KindReject)
}

// RejectBusy declines at the callee, as busy.
func (c *Call) RejectBusy() error {
	return c.runAction(phone.SideCallee, "reject as busy", (*phone.Phone).RejectBusy)
}

// ConfirmRinging tells the caller of a ring that Phone.DeferRinging has kept from it.
func (c *Call) ConfirmRinging() error {
	return c.runAction(phone.SideCallee, "confirm the ring", (*phone.Phone).ConfirmRinging)
}

// Ignore declines at the callee without telling the caller.
func (c *Call) Ignore() error {
	return c.actAndRecord(phone.SideCallee, "ignore", (*phone.Phone).Ignore, history.KindReject)
}

// Cancel abandons the attempt at the caller.
func (c *Call) Cancel() error { return c.runAction(phone.SideCaller, "cancel", (*phone.Phone).Cancel) }

// Hangup ends the call at side, in any state.
func (c *Call) Hangup(side phone.Side) error {
	switch {
	case side == phone.SideCaller && c.Outcome != phone.OutcomeConnected:
		return c.runAction(side, "hang up", (*phone.Phone).Hangup)
	case len(c.descriptions[side]) == 0:
		return c.actAndRecord(side, "hang up", (*phone.Phone).Hangup, history.KindReject)
	default:
		return c.actAndRecord(side, "hang up", (*phone.Phone).Hangup, history.KindHangup)
	}
}

// actAndRecord adds an event of kind to the history if method succeeds.
func (c *Call) actAndRecord(side phone.Side, verb string, method func(*phone.Phone, clock.Time, phone.CallID) error, kind history.Kind) error {
	return c.runAction(side, verb, func(core *phone.Phone, now clock.Time, id phone.CallID) error {
		err := method(core, now, id)
		if err == nil {
			c.GetPhone(side).record(history.Event{Kind: kind, Call: c.Number, Side: history.Side(side)})
		}
		return err
	})
}

// OfferUpdate sends a new description from side.
func (c *Call) OfferUpdate(side phone.Side) error {
	return c.sendDescription(side, "offer an update in", (*phone.Phone).OfferUpdate, (*negotiation).setOffer)
}

// AnswerUpdate responds at side to the peer's update, with a new description.
func (c *Call) AnswerUpdate(side phone.Side) error {
	return c.sendDescription(side, "answer the update in", (*phone.Phone).AnswerUpdate, (*negotiation).applyAnswer)
}

// RejectUpdate declines the peer's update at side.
func (c *Call) RejectUpdate(side phone.Side) error {
	return c.runAction(side, "reject the update in", (*phone.Phone).RejectUpdate)
}

// SendMessage sends an application message from side.
func (c *Call) SendMessage(side phone.Side, message []byte) error {
	return c.runAction(side, "send a message in", func(core *phone.Phone, now clock.Time, id phone.CallID) error {
		return core.SendMessage(now, id, message)
	})
}

// TakeMessages reads the application messages that have arrived at side.
func (c *Call) TakeMessages(side phone.Side) (messages [][]byte) {
	for {
		message, exists, _ := c.GetPhone(side).core.TakeMessage(c.id) // An ended call has none.
		if !exists {
			return messages
		}
		messages = append(messages, message)
	}
}

func (c *Call) sendDescription(side phone.Side, verb string, method func(*phone.Phone, clock.Time, phone.CallID, []byte) error, apply func(*negotiation, []byte)) error {
	return c.runAction(side, verb, func(core *phone.Phone, now clock.Time, id phone.CallID) error {
		description := c.drawDescription()
		err := method(core, now, id, description)
		if err == nil {
			c.descriptions[side] = append(c.descriptions[side], description)
			apply(&c.negotiations[side], description)
		}
		return err
	})
}

func (c *Call) runAction(side phone.Side, verb string, method func(*phone.Phone, clock.Time, phone.CallID) error) error {
	p := c.GetPhone(side)
	return p.runAction(fmt.Sprint(verb, " ", c), func(now clock.Time) error { return method(p.core, now, c.id) })
}

func (c *Call) drawDescription() []byte {
	if c.options.Description != nil {
		return c.options.Description
	}
	description := make([]byte, c.options.DescriptionSize)
	c.Caller.network.newRandom().Fill(description)
	return description
}
