// Package push has a leader's pushes accepted by a gateway. It merges the pushes for one identity, keeps them within the
// gateways' limit for a subscription, and tells a gateway nothing but the sealed token.
//
// The leader keeps each phone within the gateway's limit:
//
//   - Each attempt gets a first push of its own. For 2 to 3 s, a push also serves repeated pushes, attempts of low priority
//     and bursts of calls, unless the phone has registered or suspended meanwhile.
//   - The first three pushes of an attempt that does not have low priority are urgent. Those have a budget of 10, and all others
//     one of 4. Each budget gains a push every 10 s, whatever the other has used. A member who calls without pause therefore causes
//     one push every 10 s, and no caller who waits has to wait longer than that.
//   - If the caller has left, and the push would have to wait more than about 7 s for the limit, none is sent. The attempt
//     is reported at the next wake.
//
// A new leader pushes again for the attempts that are undecided, or were cancelled in the last 11 s. It spreads all but the
// newest of those pushes over 3 s. It also continues the older pushes that no gateway has accepted, until their lifetime ends.
package push

import (
	"container/list"
	"encoding/binary"
	"time"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	protocol "github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxTargetCount bounds a Client at about 50 MiB.
	maxTargetCount = 1 << 17
	// maxUnmergedCount is the part of protocol.UrgentBurstSize that pushes may use although a recent one has been accepted.
	maxUnmergedCount = 4
	// backlogBatchSize per timing.PushBacklogInterval is about what one CPU of a gateway sends.
	backlogBatchSize = 12
)

// Cause is why a phone is pushed. It names the event that counts the accepted pushes.
type Cause string

// The causes.
const (
	CauseSuspended       Cause = "push_suspended"
	CauseUnresponsive    Cause = "push_unresponsive"
	CausePresenceUnknown Cause = "push_presence_unknown"
	CauseRepeated        Cause = "push_repeated"
)

// target is an identity that is being pushed, or has been recently.
type target struct {
	timer.Timer
	id                           identity.ID
	urgentBudget, ordinaryBudget budget
	// mergeEndTime is a multiple of timing.RetainedTimeStep.
	mergeEndTime clock.Time
	// request is repeated until a gateway reports a result, and is then zero.
	request request
	// acceptingGateway has had the latest push accepted, and so can repeat it without a public-key operation. Cancel clears it.
	acceptingGateway *gatewayState
	// cancelledID and cancelledTokenID are those of the latest request that Cancel has ended. Its result may still arrive.
	cancelledID      protocol.AttemptID
	cancelledTokenID protocol.TokenID
}

// budget is a token bucket that gains one push per timing.PushRefillInterval.
type budget struct {
	// refillTime is when the bucket is full. It is a multiple of timing.RetainedTimeStep.
	refillTime clock.Time
}

// getPermitTime returns when a bucket of burstSize pushes permits the next one.
func (b *budget) getPermitTime(burstSize int) clock.Time {
	return b.refillTime.Add(-time.Duration(burstSize-1) * timing.PushRefillInterval)
}

func (b *budget) chargePush(now clock.Time) {
	b.refillTime = max(b.refillTime, timer.RoundUp(now)).Add(timing.PushRefillInterval)
}

type request struct {
	cause      Cause
	expiryTime clock.Time
	id         protocol.AttemptID
	tokenID    protocol.TokenID
	startTime  clock.Time
	assignment assignment
	// element is in Client.backlog, or nil.
	element *list.Element
	// isUnread is set while the request counts in Client.window.
	isUnread bool
	// isRetry is set from a failure until another attempt's first push joins the request.
	isRetry bool
}

// Client has at most one push in progress for each identity.
type Client struct {
	environment node.Environment
	getToken    func(*identity.ID) *protocol.SealedToken
	Gateways    Gateways
	targets     erasable.Map[identity.ID, *target]
	byRequest   erasable.Map[protocol.AttemptID, *target]
	timers      timer.Queue[*target]
	// backlog lists the requests that found every gateway down, or that an earlier leader has left, the oldest first. They cost nothing until one answers a probe.
	backlog     list.List
	backlogTime clock.Time
	window      window

	group         Group
	isServing     bool
	pendingPushes erasable.Map[identity.ID, *pendingPush]
	pendingTimers timer.Queue[*pendingPush]
}

// NewClient returns a client that reads each identity's current token, or nil, from getToken.
func NewClient(environment node.Environment, getToken func(*identity.ID) *protocol.SealedToken) *Client {
	return &Client{environment: environment, getToken: getToken, Gateways: Gateways{environment: environment}}
}

// Request makes a later Advance push id, unless another push serves the purpose, and returns zero. If the identity's budget
// does not permit that, it returns when it will. Urgent pushes and the others have separate budgets, so neither kind delays the other.
func (c *Client) Request(now clock.Time, id *identity.ID, cause Cause, isUrgent bool) (retryTime clock.Time) {
	t := c.getTarget(now, id)
	selected, burstSize := &t.ordinaryBudget, protocol.OrdinaryBurstSize
	if isUrgent {
		selected, burstSize = &t.urgentBudget, protocol.UrgentBurstSize
	}
	switch budgetTime := selected.getPermitTime(burstSize); {
	case t.isRequested():
		t.request.isRetry = t.request.isRetry && cause == CauseRepeated
		if isUrgent && t.request.element == nil {
			// The backoff of an earlier push must not delay a caller who waits now.
			t.request.startTime = now
			c.timers.Set(t, now)
		}
	case now < t.mergeEndTime && !t.maySkipMerge(now, cause, isUrgent):
		return 0
	case now < budgetTime:
		return budgetTime
	default:
		selected.chargePush(now)
		c.start(now, t, cause)
	}
	t.request.expiryTime = timer.RoundUp(now.Add(timing.PushLifetime))
	c.keepPending(id, t.request.expiryTime, now.Add(timing.AdoptedPushAge))
	return 0
}

// maySkipMerge reports whether an attempt's first push follows a recent one, because a push service may delay each by seconds.
func (t *target) maySkipMerge(now clock.Time, cause Cause, isUrgent bool) bool {
	return isUrgent && cause != CauseRepeated && now >= t.urgentBudget.getPermitTime(maxUnmergedCount)
}

// isRequested is false for a target that is only kept until its budgets are full again.
func (t *target) isRequested() bool { return t.request.cause != "" }

// Cancel ends the push of a phone that has shown that it runs. The next Request is not merged with an earlier one.
func (c *Client) Cancel(now clock.Time, id *identity.ID) {
	c.completePending(now, id)
	t := c.targets.Get(*id)
	if t == nil {
		return
	}
	cancelled := t.request
	c.stopRequest(t)
	t.mergeEndTime, t.acceptingGateway = 0, nil
	if cancelled.tokenID != 0 { // A gateway has been asked, and may yet report that the token is gone.
		c.byRequest.Delete(t.cancelledID)
		t.cancelledID, t.cancelledTokenID = cancelled.id, cancelled.tokenID
		c.byRequest.Set(t.cancelledID, t)
	}
}

// getTarget creates the target of id if it is absent. It evicts one that is idle or backs off, if it must, so that the outage of one
// push service does not stop the others.
func (c *Client) getTarget(now clock.Time, id *identity.ID) *target {
	if t := c.targets.Get(*id); t != nil {
		return t
	}
	if c.targets.Len() == maxTargetCount {
		c.environment.Metrics.CountDrop("pending_pushes_full")
		evicted := c.timers.GetLateElement()
		c.completePending(now, &evicted.id)
		c.remove(evicted)
	}
	t := &target{id: *id}
	c.targets.Set(*id, t)
	return t
}

// finish ends the push of t at all members.
func (c *Client) finish(now clock.Time, t *target) {
	c.completePending(now, &t.id)
	c.stopRequest(t)
}

func (c *Client) stopRequest(t *target) {
	c.leaveBacklog(t)
	c.window.remove(&t.request)
	t.request.assignment.setState(stateUnassigned)
	c.byRequest.Delete(t.request.id)
	t.request = request{}
	c.timers.Set(t, max(t.urgentBudget.refillTime, t.ordinaryBudget.refillTime, t.mergeEndTime))
}

func (c *Client) remove(t *target) {
	c.stopRequest(t)
	c.timers.Stop(t)
	c.byRequest.Delete(t.cancelledID)
	c.targets.Delete(t.id)
	*t = target{}
}

func (c *Client) enterBacklog(t *target) {
	t.request.element = c.backlog.PushBack(t)
	c.window.remove(&t.request)
	c.timers.Set(t, t.request.expiryTime)
}

func (c *Client) leaveBacklog(t *target) {
	if t.request.element != nil {
		c.backlog.Remove(t.request.element)
		t.request.element = nil
	}
}

// Advance sends the requests that are due, and returns when it must run again.
func (c *Client) Advance(now clock.Time) clock.Time {
	next := clock.Never
	if now >= c.pendingTimers.GetNextTime() {
		c.advancePending(now)
		next = now // The replica must send the notices.
	}
	for t := range c.timers.IterateDue(now) {
		switch {
		case !t.isRequested():
			c.remove(t)
		case now >= t.request.expiryTime:
			c.environment.Metrics.CountDrop("push_expired")
			c.finish(now, t)
		default:
			c.sendRequest(now, t)
		}
	}
	return min(next, c.advanceBacklog(now), c.timers.GetNextTime(), c.pendingTimers.GetNextTime())
}

func (c *Client) start(now clock.Time, t *target, cause Cause) {
	t.request.cause = cause
	c.environment.Random.Fill(t.request.id[:])
	t.request.startTime, t.request.assignment = now, assignment{seed: binary.BigEndian.Uint64(t.request.id[:])}
	if cause == CauseRepeated {
		t.request.assignment.preferred = t.acceptingGateway
	}
	t.acceptingGateway = nil
	c.byRequest.Set(t.request.id, t)
	t.request.isUnread = true
	c.window.unreadCount++
	c.timers.Set(t, now)
}

// sendRequest repeats a request to the same gateway, which merges the copies, unless that one is late, silent or has failed.
func (c *Client) sendRequest(now clock.Time, t *target) {
	c.leaveBacklog(t)
	token := c.getToken(&t.id)
	status := token.GetStatus()
	if status.ID == 0 || status.IsGone {
		c.environment.Metrics.CountDrop("push_without_token")
		c.finish(now, t)
		return
	}
	if !c.Gateways.isConfigured() {
		c.environment.Metrics.CountDrop("no_push_gateway")
		c.finish(now, t)
		return
	}
	assigned := &t.request.assignment
	if !c.Gateways.updateAssignment(now, assigned, float64(c.window.getSize(now))/timing.MaxPushQueueDelay.Seconds()) {
		c.enterBacklog(t)
		return
	}
	t.request.tokenID = status.ID
	c.timers.Set(t, assigned.getPollTime(now, max(timing.PushPollInterval, now.Sub(t.request.startTime)/4)))
	c.Gateways.sendAssigned(now, assigned, &protocol.Request{Attempt: t.request.id, Token: *token, IsRetry: t.request.isRetry})
}

// advanceBacklog starts with the latest requests, whose callers may still wait.
func (c *Client) advanceBacklog(now clock.Time) clock.Time {
	if c.backlog.Len() == 0 {
		return clock.Never
	}
	if now < c.backlogTime {
		return c.backlogTime
	}
	if c.Gateways.isConfigured() && !c.Gateways.probeGateways(now) {
		return c.Gateways.getProbeTime()
	}
	for range min(c.backlog.Len(), backlogBatchSize) {
		t := c.backlog.Back().Value.(*target)
		t.request.startTime = now
		c.sendRequest(now, t)
	}
	c.backlogTime = now.Add(timing.PushBacklogInterval)
	return c.backlogTime
}

// HandleReply processes a gateway's datagram. If goneTokenID is not zero, the push service no longer knows that token of id.
func (c *Client) HandleReply(now clock.Time, datagram []byte) (id identity.ID, goneTokenID protocol.TokenID) {
	reply, isValid := c.Gateways.openReply(now, datagram)
	t := c.byRequest.Get(reply.Attempt)
	if !isValid || t == nil {
		return id, 0
	}
	if reply.Attempt == t.cancelledID {
		if reply.Status == protocol.StatusGone {
			return t.id, t.cancelledTokenID
		}
		return id, 0
	}
	c.window.recordReply(now, &t.request)
	isAssigned := t.request.assignment.recordReply(now, &reply)
	switch reply.Status {
	case protocol.StatusPending:
	case protocol.StatusFailed:
		if isAssigned && t.request.element == nil {
			t.request.isRetry = true
			c.timers.Set(t, now.Add(max(timing.PushRetryInterval, now.Sub(t.request.startTime)/2)))
		}
	case protocol.StatusAccepted:
		c.environment.Metrics.Events.Get(string(t.request.cause)).Inc()
		t.acceptingGateway = c.Gateways.states[reply.GatewayIndex]
		t.mergeEndTime = timer.RoundUp(t.request.startTime.Add(timing.PushMergeTime))
		c.finish(now, t)
	case protocol.StatusGone:
		id, goneTokenID = t.id, t.request.tokenID
		c.finish(now, t)
	case protocol.StatusRefused:
		c.environment.Metrics.CountDrop("push_refused")
		c.finish(now, t)
	}
	return id, goneTokenID
}
