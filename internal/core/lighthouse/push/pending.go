package push

import (
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A push outlasts its leader. Every member keeps the pushes that no gateway has accepted after timing.AdoptedPushAge, and the
// next leader continues them. Only a request within the budget creates one, so a caller cannot use them to schedule a late wake.

// Group connects a Client to the other members. Its functions take id by value, because a pointer would move the whole request of
// a phone to the heap, where its call ID and handle would outlast the call.
type Group struct {
	// SendNotice passes its arguments to HandleNotice at the other members.
	SendNotice func(now clock.Time, id identity.ID, lifetime time.Duration)
	// NeedsPush reports whether id has a call that its phone may not know of.
	NeedsPush func(now clock.Time, id identity.ID) bool
}

// pendingPush is a push that this member or another has requested, and that no gateway is known to have accepted.
type pendingPush struct {
	timer.Timer
	id identity.ID
	// expiryTime is a multiple of timing.RetainedTimeStep.
	expiryTime clock.Time
	// isShared is set once other members may have it.
	isShared bool
}

// SetGroup must precede the first request.
func (c *Client) SetGroup(group Group) { c.group = group }

// SetServing reports whether this member leads and has a lease. Without that it sends no request, because another member may have
// completed the push.
func (c *Client) SetServing(now clock.Time, isServing bool) {
	if isServing == c.isServing {
		return
	}
	c.isServing = isServing
	if !isServing {
		for _, t := range c.timers.ListElements() {
			c.stopRequest(t)
		}
		return
	}
	for _, pending := range c.pendingTimers.ListElements() {
		if !c.hasRequest(&pending.id) {
			c.pendingTimers.Set(pending, now)
		}
	}
}

// HandleNotice keeps a push of id for lifetime, in case this member leads next. A lifetime of zero ends it.
func (c *Client) HandleNotice(now clock.Time, id *identity.ID, lifetime time.Duration) {
	switch pending := c.pendingPushes.Get(*id); {
	case c.hasRequest(id):
	case lifetime > 0:
		if pending = c.keepPending(id, timer.RoundDown(now.Add(min(lifetime, timing.PushLifetime))), now); pending != nil {
			pending.isShared = true
		}
	case pending != nil:
		c.removePending(pending)
	}
}

func (c *Client) hasRequest(id *identity.ID) bool {
	t := c.targets.Get(*id)
	return t != nil && t.isRequested()
}

// keepPending extends the pending push of id to expiryTime, or creates one that is due at dueTime. It returns nil if there is no room.
func (c *Client) keepPending(id *identity.ID, expiryTime, dueTime clock.Time) *pendingPush {
	pending := c.pendingPushes.Get(*id)
	if pending == nil {
		if c.pendingPushes.Len() == maxTargetCount {
			c.environment.Metrics.CountDrop("pending_pushes_full")
			return nil
		}
		pending = &pendingPush{id: *id}
		c.pendingPushes.Set(*id, pending)
		c.pendingTimers.Set(pending, timer.RoundUp(dueTime))
	}
	pending.expiryTime = max(pending.expiryTime, expiryTime)
	return pending
}

// completePending ends the pending push of id, if it has one, at all members.
func (c *Client) completePending(now clock.Time, id *identity.ID) {
	if pending := c.pendingPushes.Get(*id); pending != nil {
		if pending.isShared {
			c.group.SendNotice(now, *id, 0)
		}
		c.removePending(pending)
	}
}

func (c *Client) removePending(pending *pendingPush) {
	c.pendingTimers.Stop(pending)
	c.pendingPushes.Delete(pending.id)
	*pending = pendingPush{}
}

// advancePending makes a leader continue the pushes of earlier ones, and repeat its notices for the members that have restarted.
func (c *Client) advancePending(now clock.Time) {
	for pending := range c.pendingTimers.IterateDue(now) {
		switch id := &pending.id; {
		case now >= pending.expiryTime:
			c.removePending(pending)
		case !c.isServing:
			c.pendingTimers.Set(pending, pending.expiryTime)
		case c.hasRequest(id):
			c.sharePending(now, pending)
		case c.group.NeedsPush(now, *id):
			c.resumeRequest(now, pending)
		default:
			c.completePending(now, id)
		}
	}
}

func (c *Client) sharePending(now clock.Time, pending *pendingPush) {
	pending.isShared = true
	c.group.SendNotice(now, pending.id, pending.expiryTime.Sub(now))
	c.scheduleNotice(now, pending)
}

// scheduleNotice draws a delay that keeps the repeated notices below about one per timing.PushNoticeSpacing.
func (c *Client) scheduleNotice(now clock.Time, pending *pendingPush) {
	spread := time.Duration(c.environment.Random.Int64N(int64(c.pendingPushes.Len()))) * 2 * timing.PushNoticeSpacing
	c.pendingTimers.Set(pending, min(timer.RoundUp(now.Add(timing.AdoptedPushAge+spread)), pending.expiryTime))
}

// resumeRequest uses the backlog, which paces the requests. The budget was charged for the original one.
func (c *Client) resumeRequest(now clock.Time, pending *pendingPush) {
	t := c.getTarget(now, &pending.id)
	c.start(now, t, CauseRepeated)
	t.request.expiryTime = pending.expiryTime
	c.enterBacklog(t)
	c.scheduleNotice(now, pending)
}
