package push

import (
	"cmp"
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	protocol "github.com/vanterra/mist/internal/protocol/push"
)

// preferenceFactor exceeds the differences that chance causes between the costs of equal gateways.
const preferenceFactor = 4

type assignmentState uint8

const (
	stateUnassigned assignmentState = iota
	// stateUnread lasts until the gateway replies to the request, or until the deadline.
	stateUnread
	// stateRead means that the gateway has started the push.
	stateRead
	// stateFailed means that the push has failed at the gateway.
	stateFailed
)

// assignment gives one gateway the right to start a push. Every copy of the request tells the gateway the deadline, and the request moves
// only after that. A move therefore causes a second push only if the gateway's replies are lost or stop after it has started the first.
type assignment struct {
	state               assignmentState
	gateway             *gatewayState
	startTime, deadline clock.Time
	// preferred may be nil. It is selected unless another gateway is cheaper by preferenceFactor.
	preferred *gatewayState
	// seed is random, and breaks ties. The next push can so avoid a gateway whose host the push service refuses.
	seed uint64
}

func (a *assignment) setState(state assignmentState) {
	if a.state == stateUnread {
		a.gateway.window.unreadCount--
	}
	if a.state = state; state == stateUnread {
		a.gateway.window.unreadCount++
	}
}

// getPollTime returns when the request is repeated, normally after interval. A copy of one that is still in the queue would only lengthen that.
func (a *assignment) getPollTime(now clock.Time, interval time.Duration) clock.Time {
	if a.state != stateUnread {
		return now.Add(interval)
	}
	return min(now.Add(max(interval, a.gateway.queueDelay)), a.deadline)
}

// recordReply reports whether reply is from the gateway that has the request.
func (a *assignment) recordReply(now clock.Time, reply *protocol.Reply) bool {
	if a.state != stateUnread && a.state != stateRead || a.gateway.index != reply.GatewayIndex {
		return false
	}
	if a.state == stateUnread {
		a.gateway.window.countRead(now)
	}
	if reply.Status == protocol.StatusFailed {
		a.setState(stateFailed)
	} else {
		a.setState(stateRead)
	}
	return true
}

// drawJitter returns a number in [0, 1) from Knuth's MMIX generator.
func (a *assignment) drawJitter() float64 {
	a.seed = a.seed*6364136223846793005 + 1442695040888963407
	return float64(a.seed>>32) / (1 << 32)
}

// updateAssignment keeps or replaces the gateway of a, while all gateways read readRate requests a second. It returns false if all are down.
func (g *Gateways) updateAssignment(now clock.Time, a *assignment, readRate float64) bool {
	if g.isListed(a.gateway) {
		switch {
		case a.state == stateUnread && now < a.deadline, a.state == stateRead && a.gateway.isUp(now):
			return true
		case a.state == stateUnread:
			a.gateway.raiseQueueDelay(now, now.Sub(a.startTime))
		}
	}
	var failed *gatewayState
	if a.state == stateFailed {
		failed = a.gateway
	}
	a.setState(stateUnassigned)
	if !g.probeGateways(now) {
		return false
	}
	a.gateway = cmp.Or(g.selectGateway(now, a, failed, readRate), failed)
	a.startTime, a.deadline = now, now.Add(a.gateway.getTimeout())
	a.setState(stateUnread)
	return true
}

// selectGateway returns the gateway of the least cost that is up and is not excluded, or nil.
func (g *Gateways) selectGateway(now clock.Time, a *assignment, excluded *gatewayState, readRate float64) (selected *gatewayState) {
	upCount, bestDelay, bestCost := 0, maxQueueDelay, math.Inf(1)
	for _, gateway := range g.states {
		if gateway.isUp(now) {
			upCount, bestDelay = upCount+1, min(bestDelay, gateway.getCurrentDelay(now))
		}
	}
	for _, gateway := range g.states {
		if gateway == excluded || !gateway.isUp(now) {
			continue
		}
		cost := gateway.getCost(now, bestDelay, readRate/float64(upCount), a.drawJitter())
		if gateway == a.preferred {
			cost /= preferenceFactor
		}
		if cost < bestCost {
			selected, bestCost = gateway, cost
		}
	}
	return selected
}

// sendAssigned leaves time for the reply to arrive before the deadline. A copy that is too late for that only asks for the status.
func (g *Gateways) sendAssigned(now clock.Time, a *assignment, request *protocol.Request) {
	maxWait := a.gateway.getTimeout() // The gateway may have restarted, and lost a push that it had read.
	if a.state == stateUnread {
		maxWait = a.deadline.Sub(now)
	}
	request.MaxWaitMilliseconds = uint32(max((maxWait - a.gateway.roundTrip - negligibleQueueDelay).Milliseconds(), 1))
	g.sendRequest(now, a.gateway, request)
}
