package simnet

import (
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/lighthouse"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	pushService      = "https://push.example.org"
	pushGatewayCount = 2
	// pushGatewayDelay is the one-way delay between a lighthouse and a gateway.
	pushGatewayDelay = time.Millisecond
)

var (
	pushSpec = topologyfile.PushSpec{
		Services: []string{pushService}, Contact: "mailto:operator@example.org",
		Gateways: []topologyfile.PushGatewaySpec{{Address: netip.MustParseAddrPort("192.0.2.2:1")}, {Address: netip.MustParseAddrPort("192.0.2.2:2")}},
	}
	// pushKeys are those of a deployment, whose seed stays zero.
	pushKeys = push.DeriveKeys(crypt.Key{})
)

// PushGateway stands for a gateway and the push service behind it, which accepts each message at once.
type PushGateway struct {
	// LostRequestCount and LostReplyCount are the numbers of next datagrams that the network loses.
	LostRequestCount, LostReplyCount int
	// FailureCount is the number of next messages for which the push service fails.
	FailureCount int
	// RequestCount counts the requests that were sent to the gateway, without probes.
	RequestCount int
	// ResponseTime is the network time before which the push service delivers messages, but does not respond.
	ResponseTime time.Duration

	isDown   bool
	attempts map[push.AttemptID]push.Status
}

// Crash stops the gateway and erases its memory.
func (g *PushGateway) Crash() { g.isDown, g.attempts = true, nil }

// Restart starts a gateway that has crashed.
func (g *PushGateway) Restart() { g.isDown = false }

// consumeFault decrements a positive count, and reports whether it did.
func consumeFault(count *int) bool {
	isDue := *count > 0
	*count = max(*count-1, 0)
	return isDue
}

// sendPushRequest implements lighthouse.PushSender for core.
func (p *process) sendPushRequest(core *lighthouse.Lighthouse, address netip.AddrPort, datagram []byte) bool {
	n, home := p.network, p.router.Home
	gateway, keys := &n.GetPushGateways(home)[(address.Port()-1)%pushGatewayCount], getPushKeys(home)
	var request push.Request
	if !request.Open(datagram, keys.Request) {
		n.AddViolation(RuleCorruptCall, "%s sends a push request that does not open", p.router)
		return true
	}
	if request.Attempt != (push.AttemptID{}) {
		gateway.RequestCount++
	}
	n.Schedule(pushGatewayDelay, func() {
		if gateway.isDown || consumeFault(&gateway.LostRequestCount) {
			return
		}
		reply := push.Reply{Status: n.handlePushRequest(home, gateway, &request), GatewayIndex: request.GatewayIndex, Attempt: request.Attempt}
		sendReply := func(delay time.Duration, reply push.Reply) {
			n.Schedule(delay+pushGatewayDelay, func() {
				if p.router.process == p && !p.router.IsPaused() && !consumeFault(&gateway.LostReplyCount) {
					core.HandlePushReply(p.router.readClock(), reply.Seal(nil, keys.Request))
					p.wake()
				}
			})
		}
		if n.now < gateway.ResponseTime {
			sendReply(gateway.ResponseTime-n.now, reply)
			reply.Status = push.StatusPending
		}
		reply.Echo = request.Echo
		sendReply(0, reply)
	})
	return true
}

func (n *Network) handlePushRequest(home topology.Home, gateway *PushGateway, request *push.Request) push.Status {
	if request.Attempt == (push.AttemptID{}) {
		return push.StatusRefused
	}
	if status, isMerged := gateway.attempts[request.Attempt]; isMerged {
		return status
	}
	if consumeFault(&gateway.FailureCount) {
		return push.StatusFailed
	}
	subscription, isOpened := request.Token.Open(getPushKeys(home).Token)
	index := slices.IndexFunc(n.Phones, func(p *Phone) bool { return p.getSubscription() == subscription })
	status := push.StatusAccepted
	switch {
	case !isOpened:
		n.AddViolation(RuleCorruptCall, "a push request holds a token that does not open")
	case index < 0:
		status = push.StatusGone
	case n.isCutBetween(home.GetRegion(), n.Phones[index].Location):
		n.Logf(n.Phones[index], "push lost in a cut")
	default:
		n.Phones[index].acceptPush()
	}
	if gateway.attempts == nil {
		gateway.attempts = map[push.AttemptID]push.Status{}
	}
	gateway.attempts[request.Attempt] = status
	return status
}

// hasPushToken reports whether the binding of p's identity holds the current subscription of p. Its group must have a leader.
func (n *Network) hasPushToken(p *Phone) bool {
	binding, _ := n.GetLeader(p.Identity.Group).GetReplica().Lookup(&p.Identity.ID)
	if binding.PushToken == nil {
		return false
	}
	subscription, _ := binding.PushToken.Open(getPushKeys(p.Identity.Home).Token)
	return subscription == p.getSubscription()
}
