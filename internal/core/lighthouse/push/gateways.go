package push

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	protocol "github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Sender sends datagram, which is valid only during the call, without blocking. It reports whether it did.
type Sender func(gateway netip.AddrPort, datagram []byte) bool

// Gateways exchanges datagrams with the gateways, and knows which of them answer, and how soon.
type Gateways struct {
	environment node.Environment
	send        Sender
	view        *topology.View
	states      []*gatewayState
	output      [protocol.RequestSize]byte
}

// SetSender sets the function that sends the requests.
func (g *Gateways) SetSender(send Sender) { g.send = send }

// SetView installs the view that lists the gateways.
func (g *Gateways) SetView(view *topology.View) {
	g.view = view
	if view.Push == nil {
		g.states = nil
	} else if len(g.states) != len(view.Push.Gateways) {
		g.states = make([]*gatewayState, len(view.Push.Gateways))
		for index := range g.states {
			g.states[index] = &gatewayState{index: uint8(index)}
		}
	}
}

func (g *Gateways) isConfigured() bool { return g.send != nil && len(g.states) > 0 }

// isListed is false for nil, and for a gateway of an earlier view.
func (g *Gateways) isListed(gateway *gatewayState) bool {
	return gateway != nil && int(gateway.index) < len(g.states) && g.states[gateway.index] == gateway
}

// probeGateways probes those that are down or slow, because they get no requests. It reports whether any gateway is up.
func (g *Gateways) probeGateways(now clock.Time) (isAnyUp bool) {
	for _, gateway := range g.states {
		gateway.decayQueueDelay(now)
		isUp := gateway.isUp(now)
		if (!isUp || gateway.queueDelay > negligibleQueueDelay) && now >= gateway.probeTime {
			gateway.probeTime = now.Add(timing.PushPollInterval)
			g.sendRequest(now, gateway, &protocol.Request{})
		}
		isAnyUp = isAnyUp || isUp
	}
	return isAnyUp
}

// getProbeTime returns when probeGateways sends its next probe, if all gateways are down.
func (g *Gateways) getProbeTime() clock.Time {
	probeTime := clock.Never
	for _, gateway := range g.states {
		probeTime = min(probeTime, gateway.probeTime)
	}
	return probeTime
}

func (g *Gateways) sendRequest(now clock.Time, gateway *gatewayState, request *protocol.Request) {
	gateway.silenceStart = cmp.Or(gateway.silenceStart, now)
	request.GatewayIndex, request.Time, request.Echo = gateway.index, g.environment.ReadWallClock().Unix(), max(encodeEcho(now), 1)
	if !g.send(g.view.Push.Gateways[gateway.index], request.Seal(g.output[:0], g.view.Push.RequestKey)) {
		g.environment.Metrics.CountDrop("no_push_gateway")
	}
	clear(g.output[:])
}

// encodeEcho returns now in milliseconds, modulo 2^32.
func encodeEcho(now clock.Time) uint32 { return uint32(time.Duration(now).Milliseconds()) }

func (g *Gateways) openReply(now clock.Time, datagram []byte) (reply protocol.Reply, isValid bool) {
	if g.view.Push == nil || !reply.Open(datagram, g.view.Push.RequestKey) || int(reply.GatewayIndex) >= len(g.states) {
		g.environment.Metrics.CountDrop("invalid_push_reply")
		return reply, false
	}
	gateway := g.states[reply.GatewayIndex]
	gateway.silenceStart = 0
	if delay := time.Duration(int32(encodeEcho(now)-reply.Echo)) * time.Millisecond; reply.Echo != 0 && delay >= 0 {
		gateway.recordDelay(now, delay)
	}
	return reply, true
}
