package push

import (
	"cmp"
	"net/netip"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	protocol "github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Sender sends datagram, which is valid only during the call, without blocking. It reports whether it did.
type Sender func(gateway netip.AddrPort, datagram []byte) bool

// Gateways exchanges datagrams with the gateways, and knows which of them answer.
type Gateways struct {
	environment node.Environment
	send        Sender
	view        *topology.View
	states      []gatewayState
	output      [protocol.RequestSize]byte
}

type gatewayState struct {
	// silenceStart is the first request since the gateway's latest reply, or zero.
	silenceStart clock.Time
	probeTime    clock.Time
}

// SetSender sets the function that sends the requests.
func (g *Gateways) SetSender(send Sender) { g.send = send }

// SetView installs the view that lists the gateways.
func (g *Gateways) SetView(view *topology.View) {
	g.view = view
	if view.Push == nil {
		g.states = nil
	} else if len(g.states) != len(view.Push.Gateways) {
		g.states = make([]gatewayState, len(view.Push.Gateways))
	}
}

func (g *Gateways) isConfigured() bool { return g.send != nil && len(g.states) > 0 }

// selectGateway returns the first gateway from firstIndex on that has not been silent for timing.PushFailoverTimeout.
// It probes those that it skips.
func (g *Gateways) selectGateway(now clock.Time, firstIndex int) (index int, isUp bool) {
	for offset := range g.states {
		index = (firstIndex + offset) % len(g.states)
		gateway := &g.states[index]
		if gateway.silenceStart == 0 || now.Sub(gateway.silenceStart) < timing.PushFailoverTimeout {
			return index, true
		}
		if now >= gateway.probeTime {
			gateway.probeTime = now.Add(timing.PushPollInterval)
			g.sendRequest(now, &protocol.Request{GatewayIndex: uint8(index)})
		}
	}
	return 0, false
}

// getProbeTime returns when selectGateway sends its next probe, if all gateways are down.
func (g *Gateways) getProbeTime() clock.Time {
	probeTime := clock.Never
	for _, gateway := range g.states {
		probeTime = min(probeTime, gateway.probeTime)
	}
	return probeTime
}

func (g *Gateways) sendRequest(now clock.Time, request *protocol.Request) {
	gateway := &g.states[request.GatewayIndex]
	gateway.silenceStart, request.Time = cmp.Or(gateway.silenceStart, now), g.environment.ReadWallClock().Unix()
	if !g.send(g.view.Push.Gateways[request.GatewayIndex], request.Seal(g.output[:0], g.view.Push.RequestKey)) {
		g.environment.Metrics.CountDrop("no_push_gateway")
	}
	clear(g.output[:])
}

func (g *Gateways) openReply(datagram []byte) (reply protocol.Reply, isValid bool) {
	if g.view.Push == nil || !reply.Open(datagram, g.view.Push.RequestKey) || int(reply.GatewayIndex) >= len(g.states) {
		g.environment.Metrics.CountDrop("invalid_push_reply")
		return reply, false
	}
	g.states[reply.GatewayIndex].silenceStart = 0
	return reply, true
}
