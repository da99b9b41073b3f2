package client

import (
	"slices"
	"time"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// udpRetry returns a phone from WebSocket to UDP. The attachments move with it, so no call is missed.
type udpRetry struct {
	// interval is the wait after connection.routeTime, or zero before the first retry.
	interval time.Duration
	// trialEnd, unless it is zero, is when the phone falls back if datagramCount is still current. Some
	// firewalls pass only probes.
	trialEnd      clock.Time
	datagramCount uint64
}

func (r *udpRetry) getInterval() time.Duration { return max(r.interval, timing.MinUDPRetryInterval) }

func (r *udpRetry) doubleInterval() { r.interval = min(2*r.getInterval(), timing.MaxUDPRetryInterval) }

func (p *Phone) advanceUDPRetry(now clock.Time) {
	retry := &p.udpRetry
	switch {
	case p.sockets == nil || p.route.Set != 0 || p.cancelSearch != nil || now < retry.trialEnd:
	case retry.trialEnd != 0:
		retry.trialEnd = 0
		if p.sockets.GetDatagramCount() == retry.datagramCount {
			p.changeTransport(now, transport.WebSocket)
		}
	case p.route.Kind == transport.WebSocket && p.getState() == lifecycle.StateOnline && now.Sub(p.routeTime) >= retry.getInterval():
		p.routeTime = now
		retry.doubleInterval()
		isOther := func(region topology.Region) bool { return region.ID != p.route.Region }
		p.runOptionalSearch(transport.Query{Regions: slices.DeleteFunc(slices.Clone(p.store.directory.Regions), isOther), SkipWebSocket: true}, p.startUDPTrial)
	}
}

func (p *Phone) startUDPTrial(now clock.Time, reply transport.Reply, err error) {
	if err == nil {
		p.udpRetry.trialEnd, p.udpRetry.datagramCount = now.Add(timing.KeepaliveSchedule[0]+2*reply.RoundTrip), p.sockets.GetDatagramCount()
		p.changeTransport(now, reply.Kind)
	}
}

func (p *Phone) changeTransport(now clock.Time, kind transport.Kind) {
	p.route.Kind = kind
	p.core.ChangeTransport(now)
	p.describeRoute()
}

// closeSpareWebSockets keeps the connections to the attachments' portals only while the phone uses them or may fall back to them.
func (p *Phone) closeSpareWebSockets() {
	portals, isSettled := p.core.GetSettledPortals()
	if p.route.Kind != transport.WebSocket && p.udpRetry.trialEnd == 0 {
		clear(portals[:])
	}
	if isSettled {
		p.sockets.CloseSpareWebSockets(portals)
	}
}
