package lighthouse

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxPendingPushes bounds the pushes that a member requests at one time.
const maxPendingPushes = 4096

// PushSender sends datagram, which is valid only during the call, without blocking. It reports whether it did.
type PushSender func(gateway netip.AddrPort, datagram []byte) bool

// SetPushSender lets the lighthouse wake sleeping phones. The driver passes replies to HandlePushReply.
func (l *Lighthouse) SetPushSender(send PushSender) { l.pushes.send = send }

// pendingPush is a push that no gateway has completed.
type pendingPush struct {
	// attempt names the push to the gateway, and heldAttempt its invite. They differ for a second or final push.
	attempt, heldAttempt push.AttemptID
	callee               identity.ID
	// tokenID is that of the latest request.
	tokenID push.TokenID
	// gatewayIndex is taken modulo the number of gateways. It starts alike at all members, so that one
	// gateway merges their requests.
	gatewayIndex     int
	startTime, timer clock.Time
	presence         registry.Presence
	// hasFailed is set once a gateway has reported push.StatusFailed.
	hasFailed bool
}

// gatewayState is a member's view of one gateway.
type gatewayState struct {
	// silenceStart is the first request since the gateway's latest reply, or zero.
	silenceStart clock.Time
	probeTime    clock.Time
}

func (g *gatewayState) isDown(now clock.Time) bool {
	return g.silenceStart != 0 && now.Sub(g.silenceStart) >= timing.PushFailoverTimeout
}

// pushClient requests one push for each attempt. It repeats a request to the same gateway, which merges the copies,
// and changes gateway only if that one is silent or has failed.
type pushClient struct {
	send     PushSender
	pending  []*pendingPush
	gateways []gatewayState
	// nextTime is no later than every timer in pending.
	nextTime clock.Time
	// recent has push.StatusPending for the attempts in pending, and push.StatusAccepted for completed ones.
	recent push.RecentAttempts
	// decided has the attempts whose callee has sent a verdict. A retransmission can make the group hold their invites again.
	decided push.RecentAttempts
	// rotationTime is zero while recent and decided are empty.
	rotationTime clock.Time
	// verdictDeadlines, finalDeadlines and queryDeadlines are sorted by time.
	verdictDeadlines, finalDeadlines, queryDeadlines []verdictDeadline
	// advanceTime is that of the latest Advance. resumeTime is the end of the latest pause of this member, or zero.
	advanceTime, resumeTime clock.Time
}

// startPush makes the next Advance request the push of attempt for the invite of header, unless this member knows of it. At
// maxPendingPushes it replaces a failed push, so that the outage of one push service does not stop the others.
func (l *Lighthouse) startPush(now clock.Time, attempt push.AttemptID, header *recentDelivery, binding *registry.Binding) {
	c := &l.pushes
	if c.isKnown(attempt) {
		return
	}
	if len(c.pending) == maxPendingPushes {
		l.Metrics.CountDrop("pending_pushes_full")
		if c.evictFailedPush(now); len(c.pending) == maxPendingPushes {
			return
		}
	}
	// The attempt selects the first gateway, so that a redial can avoid one whose host the push service refuses.
	gatewayIndex := int(binary.BigEndian.Uint16(attempt[:]))
	c.setStatus(now, attempt, push.StatusPending)
	c.pending, c.nextTime = append(c.pending, &pendingPush{
		attempt: attempt, heldAttempt: header.attempt, callee: header.recipient, gatewayIndex: gatewayIndex,
		startTime: now, timer: now, presence: binding.Presence,
	}), now
}

// adoptPendingPushes starts the pushes that another member has not reported as complete. It must be called when the link to a
// member ends. If that member still runs, the gateway merges the requests.
func (l *Lighthouse) adoptPendingPushes(now clock.Time) {
	for invite := range l.heldInvites.iterateInvites() {
		if header := &invite.header; invite.hasRemotePush && invite.pushedVersion == 0 && invite.hasFirstFragment() {
			if binding, _ := l.replica.Lookup(&header.recipient); binding.Version <= header.delivery.Version {
				l.startPush(now, header.attempt, header, &binding)
			}
		}
	}
}

// evictFailedPush removes the oldest push that has failed, if there is one. A retransmission of its invite starts it again.
func (c *pushClient) evictFailedPush(now clock.Time) {
	if index := slices.IndexFunc(c.pending, func(p *pendingPush) bool { return p.hasFailed }); index >= 0 {
		c.setStatus(now, c.pending[index].attempt, 0)
		c.removePending(index)
	}
}

func (c *pushClient) removePending(index int) {
	*c.pending[index] = pendingPush{}
	c.pending = slices.Delete(c.pending, index, index+1)
}

func (c *pushClient) isKnown(attempt push.AttemptID) bool { return c.recent.GetStatus(attempt) != 0 }

func (c *pushClient) setStatus(now clock.Time, attempt push.AttemptID, status push.Status) {
	c.recent.SetStatus(attempt, status)
	c.rotationTime = cmp.Or(c.rotationTime, now.Add(timing.PushMemory))
}

func (c *pushClient) markDecided(now clock.Time, attempt push.AttemptID) {
	c.decided.SetStatus(attempt, push.StatusAccepted)
	c.rotationTime = cmp.Or(c.rotationTime, now.Add(timing.PushMemory))
}

func (c *pushClient) hasVerdict(attempt push.AttemptID) bool {
	return c.decided.GetStatus(attempt) != 0
}

func (c *pushClient) findPending(attempt push.AttemptID) int {
	if c.recent.GetStatus(attempt) != push.StatusPending {
		return -1
	}
	return slices.IndexFunc(c.pending, func(p *pendingPush) bool { return p.attempt == attempt })
}

func (c *pushClient) complete(now clock.Time, attempt push.AttemptID) {
	if index := c.findPending(attempt); index >= 0 {
		c.removePending(index)
	}
	c.setStatus(now, attempt, push.StatusAccepted)
}

// advancePushes sends the requests that are due, and returns when it must run again.
func (l *Lighthouse) advancePushes(now clock.Time) clock.Time {
	c, nextDeadline := &l.pushes, min(l.advanceQueryDeadlines(now), l.advanceVerdictDeadlines(now), l.advanceFinalDeadlines(now))
	c.detectPause(now)
	if c.rotationTime != 0 && now >= c.rotationTime {
		c.rotationTime = 0
		if hasDecided := c.decided.Rotate(); c.recent.Rotate() || hasDecided {
			c.rotationTime = now.Add(timing.PushMemory)
		}
	}
	if now >= c.nextTime {
		c.nextTime = clock.Never
		c.pending = slices.DeleteFunc(c.pending, func(p *pendingPush) bool {
			if now >= p.timer && !l.requestPush(now, p) {
				*p = pendingPush{}
				return true
			}
			c.nextTime = min(c.nextTime, p.timer)
			return false
		})
	}
	return min(c.nextTime, nextDeadline, cmp.Or(c.rotationTime, clock.Never))
}

// requestPush passes the callee's token to a gateway, and nothing else about the invite. It returns false if the
// push is no longer needed or possible.
func (l *Lighthouse) requestPush(now clock.Time, p *pendingPush) bool {
	binding, _ := l.replica.Lookup(&p.callee)
	token, invite := binding.PushToken.GetStatus(), l.heldInvites.byAttempt.Get(p.heldAttempt)
	if invite == nil || token.ID == 0 || token.IsGone {
		return false
	}
	if l.view.Push == nil || len(l.view.Push.Gateways) == 0 || l.pushes.send == nil {
		l.Metrics.CountDrop("no_push_gateway")
		return false
	}
	if l.queryPushAfterPause(now, p, invite) {
		return true
	}
	p.gatewayIndex = l.selectGateway(now, p.gatewayIndex)
	p.tokenID, p.timer = token.ID, now.Add(max(timing.PushPollInterval, now.Sub(p.startTime)/4))
	l.sendPushRequest(now, &push.Request{GatewayIndex: uint8(p.gatewayIndex), Attempt: p.attempt, Token: *binding.PushToken})
	return true
}

// selectGateway returns the first gateway from firstIndex on that is not down, or else that one. It
// probes those that it skips.
func (l *Lighthouse) selectGateway(now clock.Time, firstIndex int) int {
	gatewayCount := len(l.view.Push.Gateways)
	if len(l.pushes.gateways) != gatewayCount {
		l.pushes.gateways = make([]gatewayState, gatewayCount)
	}
	for offset := range gatewayCount {
		index := (firstIndex + offset) % gatewayCount
		gateway := &l.pushes.gateways[index]
		if !gateway.isDown(now) {
			return index
		}
		if now >= gateway.probeTime {
			gateway.probeTime = now.Add(timing.PushProbeInterval)
			l.sendPushRequest(now, &push.Request{GatewayIndex: uint8(index)})
		}
	}
	return firstIndex % gatewayCount
}

func (l *Lighthouse) sendPushRequest(now clock.Time, request *push.Request) {
	gateway := &l.pushes.gateways[request.GatewayIndex]
	gateway.silenceStart, request.Time = cmp.Or(gateway.silenceStart, now), l.ReadWallClock().Unix()
	if !l.pushes.send(l.view.Push.Gateways[request.GatewayIndex], request.Seal(l.buffers.output[:0], l.view.Push.RequestKey)) {
		l.Metrics.CountDrop("no_push_gateway")
	}
}

// pushEventNames counts completed pushes by the presence that caused them.
var pushEventNames = [...]string{
	registry.PresenceAwake: "push_unresponsive", registry.PresenceSuspended: "push_suspended", registry.PresenceUnknown: "push_presence_unknown",
}

// HandlePushReply processes a datagram from a push gateway. The driver must call Advance next.
func (l *Lighthouse) HandlePushReply(now clock.Time, datagram []byte) {
	var reply push.Reply
	c := &l.pushes
	if l.view.Push == nil || !reply.Open(datagram, l.view.Push.RequestKey) || int(reply.GatewayIndex) >= len(c.gateways) {
		l.Metrics.CountDrop("invalid_push_reply")
		return
	}
	c.gateways[reply.GatewayIndex].silenceStart = 0
	var p pendingPush
	index := c.findPending(reply.Attempt)
	if index >= 0 {
		p = *c.pending[index]
	}
	switch {
	case reply.Status == push.StatusPending || c.recent.GetStatus(reply.Attempt) != push.StatusPending:
	case reply.Status != push.StatusFailed:
		if index >= 0 && reply.Status == push.StatusGone {
			l.broadcastNotice(now, &notice{kind: noticeTokenGone, phone: p.callee, tokenID: p.tokenID})
		}
		if index >= 0 && reply.Status == push.StatusAccepted {
			l.Metrics.Events.Get(pushEventNames[p.presence]).Inc()
		}
		l.broadcastNotice(now, &notice{kind: noticePushed, attempt: reply.Attempt})
	case index >= 0 && p.gatewayIndex == int(reply.GatewayIndex):
		c.pending[index].gatewayIndex++
		c.pending[index].hasFailed = true
		c.pending[index].timer = now.Add(max(timing.PushRetryInterval, now.Sub(p.startTime)/2))
	}
}
