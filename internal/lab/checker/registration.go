package checker

import (
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// An identity's devices share a shard, so the rules in this file need no allowance for clock skew.

// getLastAcknowledgment rebuilds the acknowledgment of the highest version of a registered identity.
func (c *Checker) getLastAcknowledgment(identity history.Identity) history.Event {
	binding := c.state.GetBinding(identity)
	return history.Event{
		Time: binding.AckTime, Kind: history.KindRegisterAck,
		Identity: identity, Incarnation: binding.Incarnation, Version: binding.Version,
	}
}

// checkAcknowledgment allows gaps between versions, since a registration may commit without being
// acknowledged. It allows no reordering: the fence outlasts every acknowledgment of an earlier tenure,
// and a phone ignores an acknowledgment older than one it has.
func (c *Checker) checkAcknowledgment(event *history.Event) {
	binding := c.state.GetBinding(event.Identity)
	ring, hasRing := c.earlyRings[event.Identity]
	switch {
	case !binding.IsRegistered() || c.isWaived(event.Identity, event.Time):
	case event.Version < binding.Version:
		c.addViolation(RuleVersionRegression, c.getLastAcknowledgment(event.Identity), *event)
	case event.Version == binding.Version && event.Incarnation != binding.Incarnation:
		c.addViolation(RuleVersionShared, c.getLastAcknowledgment(event.Identity), *event)
	case hasRing && event.Version == ring.Version && event.Incarnation != ring.Incarnation:
		c.addViolation(RuleVersionShared, ring, *event)
	}
	if hasRing && event.Version >= ring.Version {
		delete(c.earlyRings, event.Identity)
	}
}

// checkRing allows a version above the acknowledged one: a phone takes calls while a roam awaits its
// acknowledgment, and so does the next process of the acknowledged device. It also allows the old device to ring until a
// takeover is acknowledged.
func (c *Checker) checkRing(event *history.Event) {
	binding := c.state.GetBinding(event.Identity)
	phone := c.state.GetPhone(replay.PhoneID{Identity: event.Identity, Incarnation: event.Incarnation})
	isNextProcess := binding.IsRegistered() && phone.Device != 0 && event.Version > binding.Version &&
		phone.Device == c.state.GetPhone(c.state.GetCurrentPhoneID(event.Identity)).Device
	switch {
	case !phone.WasAcknowledged && !isNextProcess:
		c.addViolation(RuleUnacknowledgedRing, *event)
	case event.Version > binding.Version && event.Version <= c.losses[event.Identity].version:
		binding.Version, binding.Incarnation = event.Version, event.Incarnation // A refresh has restored it.
	case c.isWaived(event.Identity, event.Time):
	case event.Incarnation != binding.Incarnation && !isNextProcess:
		c.addViolation(RuleSupersededRing, c.getLastAcknowledgment(event.Identity), *event)
	case event.Version < binding.Version:
		c.addViolation(RuleStaleRing, c.getLastAcknowledgment(event.Identity), *event)
	case phone.PowerOffTime < event.Time:
		powerOff := history.Event{
			Time: phone.PowerOffTime, Kind: history.KindPowerOff, Identity: event.Identity, Incarnation: event.Incarnation,
		}
		c.addViolation(RulePoweredOffRing, powerOff, *event)
	case phone.ExitTime < event.Time:
		c.addViolation(RulePoweredOffRing, *event)
	case event.Version > binding.Version:
		c.earlyRings[event.Identity] = *event
	}
}

// loss describes the losses of an identity's binding from all disks of its group.
type loss struct {
	// version is the highest that has been lost.
	version uint64
	times   []time.Duration
	holders []holder
}

// holder is the incarnation that had an identity's highest acknowledged version at a loss.
type holder struct {
	incarnation, version uint64
	lossTime             time.Duration
}

func (c *Checker) observeLoss(event *history.Event) {
	binding, previous := c.state.GetBinding(event.Identity), c.losses[event.Identity]
	holders := previous.holders
	if binding.Version != 0 {
		holders = append(holders, holder{binding.Incarnation, binding.Version, event.Time})
	}
	c.losses[event.Identity] = loss{max(binding.Version, previous.version), append(previous.times, event.Time), holders}
	binding.Version = 0
	delete(c.earlyRings, event.Identity)
}

// isWaived reports whether the identity's devices may not all have presented their versions since its latest loss.
func (c *Checker) isWaived(identity history.Identity, now time.Duration) bool {
	times := c.losses[identity].times
	return len(times) > 0 && now < times[len(times)-1]+timing.BindingRecoveryTime
}
