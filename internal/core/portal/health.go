package portal

import (
	"bytes"
	"slices"

	"github.com/vanterra/mist/internal/core/health"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// checkHealth finds the spine groups that no relay reaches, and polls for a newer directory.
func (p *Portal) checkHealth(now clock.Time) {
	unreachable, hasRelay := health.AllGroups, false
	for index := range p.view.Neighbors {
		if relay := &p.view.Neighbors[index]; p.isInformed(now, relay) {
			unreachable, hasRelay = unreachable&topology.GroupSet(p.health.GetFaults(relay.ID)), true
		}
	}
	if p.health.DebounceFault(now, p.view.Self.Group, !hasRelay) || hasRelay {
		p.unreachableSpines = unreachable
		p.checkHomes(now)
		p.checkGroupOutage(now)
	}
	if now < p.pollTime {
		return
	}
	p.pollTime = p.health.Timer.Add(timing.DirectoryPollInterval)
	if relay, found := p.Network.Select(topology.Relay, p.view.Self.Group, node.SelectAlternate); found && p.directory != nil {
		poll := wire.Control{Kind: wire.ControlDirectoryPoll, DirectoryVersion: p.directoryVersion}
		p.Network.Send(relay, wire.ClassControl, now.Add(timing.HealthLifetime), poll.Append(p.output[:0]))
	}
}

// isInformed reports whether the silence of relay means that it has no fault. During a cut, one with a new link has yet to report.
func (p *Portal) isInformed(now clock.Time, relay *topology.Router) bool {
	peer := p.Network.GetPeer(relay.ID)
	return peer.Healthy && (!p.isCutOff() || p.health.GetFaults(relay.ID) != 0 || now.Sub(peer.StartTime) >= 2*timing.HealthInterval)
}

// checkHomes finds the homes that no relay reaches. A relay that is cut off from the core knows only about the region's own.
func (p *Portal) checkHomes(now clock.Time) {
	p.unreachableHomes = p.homeReports.FindUnreachable(now, p.view, func(relay *topology.Router, home topology.Home) bool {
		isLocal := home == topology.GlobalHome || home.GetRegion() == p.view.Self.Group
		return p.isInformed(now, relay) && (isLocal || !p.homeReports.Contains(relay.ID, topology.GlobalHome))
	})
	// Such a relay is ready, since it serves the region's home, but would refuse all other frames.
	for index := range p.view.Neighbors {
		id := p.view.Neighbors[index].ID
		p.Network.SetDegraded(id, !p.isCutOff() && p.homeReports.Contains(id, topology.GlobalHome))
	}
}

// checkGroupOutage takes the lowest count of the relays, so that no single one can cause notices while all groups are up.
func (p *Portal) checkGroupOutage(now clock.Time) {
	p.outageReports.Check(now)
	var counts []uint32
	for index := range p.view.Neighbors {
		if relay := &p.view.Neighbors[index]; p.isInformed(now, relay) {
			counts = append(counts, p.outageReports.GetFaults(relay.ID))
		}
	}
	p.groupOutage = access.GroupOutage{}
	p.returnEpoch.advance(now)
	if len(counts) > 0 && slices.Min(counts) > 0 {
		p.groupOutage = access.GroupOutage{IsActive: true, IsCountOdd: slices.Min(counts)%2 == 1, ReturnEpoch: p.returnEpoch.number}
	}
}

// returnEpoch is the source of access.GroupOutage.ReturnEpoch.
type returnEpoch struct {
	number uint8
	// isDue is set from a wire.ControlGroupReturn until number advances.
	isDue bool
	// holdExpiry is when every phone has been sent number. An earlier advance could wrap it around between two notices.
	holdExpiry clock.Time
}

func (e *returnEpoch) advance(now clock.Time) {
	if e.isDue && now >= e.holdExpiry {
		*e = returnEpoch{number: (e.number + 1) % access.ReturnEpochCount, holdExpiry: now.Add(timing.NoticePeriod)}
	}
}

// isCutOff reports whether the portal's region has a home, and no relay reaches the core.
func (p *Portal) isCutOff() bool { return p.unreachableHomes.Contains(topology.GlobalHome) }

// checkLostPortals announces each portal that all relays have lost, so that its phones need not wait for their next keepalive.
// All phones get the notice, because a portal must not know their other portals. An overloaded portal sends none.
func (p *Portal) checkLostPortals(now clock.Time) {
	lostPortals, hasRelay := p.portalReports.FindLost(now, p.Network, p.view)
	if !hasRelay {
		return
	}
	added := lostPortals
	added.RemoveAll(&p.lostPortals)
	if !added.IsEmpty() && p.throttle.GetShare(now) == 0 {
		p.announcer.remainingCount = noticeBatchCount
	}
	p.lostPortals = lostPortals
}

// IsIsolated reports whether no relay has reached a spine for timing.HealthDelay.
func (p *Portal) IsIsolated() bool { return p.unreachableSpines == health.AllGroups }

func (p *Portal) handleControl(now clock.Time, frame *node.Frame) {
	var message wire.Control
	switch isValid := message.Parse(frame.Payload); {
	case isValid && message.Kind == wire.ControlHealth:
		p.health.RecordFaults(now, frame.From.ID, message.Faults)
		if message.Faults == 0 {
			p.briefOutageExpiry = now.Add(timing.BriefOutageLifetime)
		}
	case isValid && message.Kind == wire.ControlLostPortals:
		p.portalReports.Record(now, frame.From.ID, &message.LostPortals)
	case isValid && message.Kind == wire.ControlGroupOutage:
		if message.Faults < p.outageReports.GetFaults(frame.From.ID) {
			// The peer of a phone that has stopped repeating an end may not have had the portal status of a short outage.
			p.briefOutageExpiry = now.Add(timing.BriefOutageLifetime)
		}
		p.outageReports.RecordFaults(now, frame.From.ID, message.Faults)
	case isValid && message.Kind == wire.ControlGroupReturn:
		p.returnEpoch.isDue = true
	case isValid && message.Kind == wire.ControlHomes:
		p.homeReports.Record(now, frame.From.ID, message.UnreachableHomes)
	case isValid && message.Kind == wire.ControlDirectory:
		p.adoptDirectory(message.SignedDirectory)
	default:
		p.Metrics.CountDrop("malformed_frame")
	}
}

// adoptDirectory serves a relay's directory. The phones of a portal that missed a publication would
// otherwise keep keys that the other routers retire.
func (p *Portal) adoptDirectory(signed []byte) {
	directory, err := topology.VerifyDirectory(signed, p.view.Authorities)
	if err != nil {
		p.Metrics.CountDrop("invalid_directory")
		return
	}
	p.SetDirectory(directory.Version, bytes.Clone(signed))
}
