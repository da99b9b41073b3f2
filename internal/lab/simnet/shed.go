package simnet

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// shedFrame reports whether the relay has refused frame by Router.ShouldShed. A limiter refuses nothing at the rates of a few phones.
func (p *process) shedFrame(frame *node.Frame) bool {
	var up wire.Up
	if p.router.ShouldShed == nil || frame.From.Level != topology.Portal || frame.Class != wire.ClassInvite && frame.Class != wire.ClassRegister ||
		!up.Parse(frame.Payload, topology.Portal) || !p.router.ShouldShed(up.Priority) {
		return false
	}
	refusal := wire.Refusal{Reason: wire.ReasonOverload, Tag: up.Tag}
	if up.Priority != wire.PriorityNewCall {
		refusal.RetryAfter = timing.MinRetryAfter
	}
	p.metrics.CountRefusal("uplink_overload")
	down := wire.Down{Flags: wire.FlagRefusal, Route: up.Route[:wire.TokenSize], Payload: refusal.Append(nil)}
	interceptedNetwork{p.mesh, p}.Send(frame.From.ID, wire.ClassInCall, frame.Deadline, down.Append(nil, topology.Portal))
	return true
}
