package portal

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// HandleFrame implements node.Core.
func (p *Portal) HandleFrame(now clock.Time, frame node.Frame) {
	if frame.Class == wire.ClassControl {
		p.handleControl(now, &frame)
		return
	}
	var down wire.Down
	if !down.Parse(frame.Payload, topology.Portal) {
		p.Metrics.CountDrop("malformed_frame")
		return
	}
	p.spineDelay.Record(now, down.Delay)
	p.loginBacklog.Record(now, down.Flags)
	p.yield.Update(now, down.Flags.Has(wire.FlagLoginBacklog) && p.AreCPUsFull())
	token := (*wire.Token)(down.Route)
	entry := p.attachments.findByDelivery(token.GetDelivery())
	if entry == nil {
		if token.GetBoot() == wire.UnknownBoot && down.Flags.Has(wire.FlagRegistered) {
			p.awaitedDeliveries.addDelivery(token.GetDelivery())
		}
		p.Metrics.CountDrop("unknown_attachment")
		return
	}
	if entry.awaitsRedirect && !down.Flags.Has(wire.FlagRegistered) && !down.Flags.Has(wire.FlagRefusal) {
		p.Metrics.CountDrop("unknown_attachment")
		return
	}
	reply := access.Reply{Kind: access.MessageFrame, Flags: down.Flags &^ wire.FlagLoginBacklog, Deadline: frame.Deadline, Payload: down.Payload}
	if down.Flags.Has(wire.FlagRegistered) {
		p.markRegistered(entry)
		reply.LostPortals = p.lostPortals
	}
	if frame.Class == wire.ClassInvite && !p.admitInvite(now, entry, reply.Flags) {
		return
	}
	p.sendFrame(now, entry, &reply)
}

// HasLoginBacklog implements node.BacklogObserver.
func (p *Portal) HasLoginBacklog(now clock.Time) bool { return p.loginBacklog.IsActive(now) }
