package phone

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The directory's portals are encrypted, and every reply to a member's registration has their key. A phone that cannot choose its
// region without it first sends a *key request*, which binds nothing. See journal/directory-for-members.md.

// urgentEncryptedShare is the inverse of the share of a region's portals from which phones need their addresses within seconds.
const urgentEncryptedShare = 4

func (p *Phone) needsKeyRequest() bool {
	needsKey := p.host.config.NeedsDirectoryKey
	return needsKey != nil && p.host.config.Enrollment == nil && p.registration.state != StateLoggingOut && needsKey()
}

// drawLighthouseKey returns the group of a key request. The phone may have no topology.MemberPass yet, so its own group's
// outage would leave its attachments unregistered, and show the portals that group.
func (p *Phone) drawLighthouseKey() topology.GroupKey {
	groups := p.findHome(p.directory).Lighthouses
	if len(groups) == 0 {
		return topology.GroupKey{}
	}
	return groups[p.host.config.Random.IntN(len(groups))]
}

// reportDirectoryKey passes on the key in reply. A key request continues until the driver moves the phone.
func (g *registration) reportDirectoryKey(reply *signaling.RegistrationReply) {
	g.request.needsOtherGroup = g.request.isKeyRequest
	if g.request.isKeyRequest || reply.DirectoryKey != g.phone.host.config.Directory.Key {
		g.phone.emitEvent(Event{Kind: EventDirectoryKey, Data: slices.Clone(reply.DirectoryKey[:])})
	}
}

// scheduleKeyFetch follows a change of the directory from previous, which may be nil.
func (p *Phone) scheduleKeyFetch(now clock.Time, previous *topology.Directory) {
	g := &p.registration
	awaitsReply := g.request != nil && !g.request.isCommitted
	if p.directory.NeedsKey && previous != nil && previous.Version != p.directory.Version && !awaitsReply {
		g.scheduleRequest(now.Add(p.host.drawBetween(0, min(p.getKeyFetchWindow(), p.directory.HandleEpoch/4))))
	}
}

// getKeyFetchWindow is the same in all regions, unless the phone has to replace its portals and knows no others.
func (p *Phone) getKeyFetchWindow() time.Duration {
	switch {
	case p.visit.isAwaitingPortals():
		return timing.ReplacementJitter
	case slices.ContainsFunc(p.directory.Regions, func(region topology.Region) bool {
		return urgentEncryptedShare*region.EncryptedCount > len(region.Portals)
	}):
		return timing.KeyRefreshWindow
	default:
		return timing.MoveRefreshWindow
	}
}

// isAwaitingPortals reports whether all listed portals of the region are encrypted.
func (v *portalConnections) isAwaitingPortals() bool {
	region := getRegion(v.phone.directory, v.region)
	return len(region.Portals) == 0 && region.EncryptedCount > 0
}
