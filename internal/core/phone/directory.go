package phone

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func isBootstrap(directory *topology.Directory) bool {
	return len(directory.Spines) == 0 && len(directory.Homes) == 0 || len(directory.Slots) != topology.SlotCount
}

// lacksRequestKeys reports whether the phone must wait for another directory before it sends a request in its region. After a revocation
// in the core, a regional member keeps only the keys of the regional homes.
func (p *Phone) lacksRequestKeys() bool {
	return isBootstrap(p.directory) || len(p.directory.Spines) == 0 && len(p.visit.getRegionalSpines()) == 0
}

func getRegion(directory *topology.Directory, id topology.GroupID) topology.Region {
	for index := range directory.Regions {
		if directory.Regions[index].ID == id {
			return directory.Regions[index]
		}
	}
	return topology.Region{}
}

func getPortals(directory *topology.Directory, region topology.GroupID) []topology.PortalEntry {
	return getRegion(directory, region).Portals
}

func findGroupKey(keys []topology.GroupKey, group topology.GroupID) (topology.GroupKey, bool) {
	index := slices.IndexFunc(keys, func(key topology.GroupKey) bool { return key.ID == group })
	if index < 0 {
		return topology.GroupKey{}, false
	}
	return keys[index], true
}

// getLighthouseKey returns the key of the member's lighthouse group. If the directory does not list the
// group or its home, encapsulation to the zero key fails.
func getLighthouseKey(directory *topology.Directory, member identity.Address) topology.GroupKey {
	home, isListed := directory.GetHome(member.Home)
	if !isListed {
		return topology.GroupKey{}
	}
	key, _ := findGroupKey(home.Lighthouses, home.Slots[member.ID.GetSlot()])
	return key
}

// adoptDirectory retires the portals and keys that the host's directory no longer lists.
func (p *Phone) adoptDirectory(now clock.Time) {
	isUrgent := p.directory != nil && invalidatesHandles(p.directory, p.host.config.Directory)
	affectsAll := isUrgent || p.directory != nil && changesLighthouses(p.directory, p.host.config.Directory)
	previous := p.directory
	p.directory = p.host.config.Directory
	if g := &p.registration; affectsAll {
		g.resumption.isOutdated = true
		if g.request != nil {
			g.request.isOutdated = true
		}
	}
	portals := getPortals(p.directory, p.visit.region)
	for index := range p.visit.attachments {
		a := &p.visit.attachments[index]
		if !a.isEstablished {
			continue
		}
		portalIndex := slices.IndexFunc(portals, func(portal topology.PortalEntry) bool {
			return portal.ID == a.portal.ID && portal.PublicKey == a.portal.PublicKey
		})
		if portalIndex < 0 {
			p.visit.scheduleRetirement(now, a)
		} else {
			a.portal = &portals[portalIndex]
		}
	}
	if isBootstrap(p.directory) {
		return
	}
	p.scheduleKeyFetch(now, previous)
	p.ResumePostponedInvites(now) // The directory may list a new signer.
	if p.calls.hasUnverifiedRecord {
		p.calls.hasUnverifiedRecord = false
		p.calls.incoming.StartFetch()
	}
	window := min(timing.KeyRefreshWindow, p.directory.HandleEpoch/4)
	for _, c := range p.calls.entries {
		if affectsAll {
			c.recordRotation()
		}
		if c.isProbing() {
			// The peer's handle for this phone may be sealed under a key that is about to be retired.
			c.timer = min(c.timer, now.Add(p.host.drawBetween(0, window)))
		}
	}
	if affectsAll {
		p.resumeEnds(now) // Their boxes may have had retired keys.
	}
	if g := &p.registration; g.request != nil && !g.request.isCommitted && (affectsAll || g.hasStaleKeys(&g.request.route)) {
		g.restartRequest(now)
	} else if g.binding.attachments != 0 && (affectsAll || g.hasStaleKeys(&g.binding)) {
		g.scheduleRequest(now.Add(p.host.drawBetween(0, g.getRefreshWindow(now, isUrgent))))
	}
}

// getRefreshWindow returns the time within which the phone replaces its binding after a new directory. isUrgent is the result of invalidatesHandles.
func (g *registration) getRefreshWindow(now clock.Time, isUrgent bool) time.Duration {
	switch limit := g.phone.directory.HandleEpoch / 4; {
	case !isUrgent && !g.hasStaleKeys(&g.binding):
		return min(timing.MoveRefreshWindow, limit)
	case g.phone.visit.mayHaveMissedRetirement(now):
		return 0
	default:
		return min(timing.KeyRefreshWindow, limit)
	}
}

// changesLighthouses is true for a change of any lighthouse group of any home. If only that group's phones registered
// again, their portals would learn the group, or the home.
func changesLighthouses(previous, next *topology.Directory) bool {
	return !slices.EqualFunc(previous.ListHomes(), next.ListHomes(), func(a, b topology.HomeDirectory) bool {
		return slices.Equal(a.Lighthouses, b.Lighthouses) && slices.Equal(a.Slots, b.Slots)
	})
}

// ReplacesKeys reports whether a member of home may fail to register with next where the routers still have the keys of previous.
// Every such change makes the member register again. One new global spine key does not count, because the phone has other groups.
func ReplacesKeys(previous, next *topology.Directory, home topology.Home) bool {
	old, wasListed := previous.GetHome(home)
	current, isListed := next.GetHome(home)
	if !wasListed || !isListed {
		return wasListed
	}
	hasSameSpineKey := slices.ContainsFunc(old.Spines, func(key topology.GroupKey) bool { return slices.Contains(current.Spines, key) })
	return !slices.Equal(old.Lighthouses, current.Lighthouses) || !slices.Equal(old.Slots, current.Slots) || hasNewRegionKey(previous, next) ||
		!hasSameSpineKey || home.IsRegional() && hasNewKey(old.Spines, current.Spines)
}

func hasNewRegionKey(previous, next *topology.Directory) bool {
	return slices.ContainsFunc(previous.Regions, func(old topology.Region) bool {
		region := getRegion(next, old.ID)
		return region.ID != old.ID || region.KeyGeneration != old.KeyGeneration
	})
}

// hasNewKey reports whether a group that is in both lists has changed its key.
func hasNewKey(previous, next []topology.GroupKey) bool {
	return slices.ContainsFunc(previous, func(old topology.GroupKey) bool {
		key, isListed := findGroupKey(next, old.ID)
		return isListed && key != old
	})
}

// invalidatesHandles reports whether the handles of any region, or of any lighthouse group that remains, will soon
// stop opening. If only that region's phones registered again, the lighthouses would learn who is there.
func invalidatesHandles(previous, next *topology.Directory) bool {
	hasNewLighthouseKey := slices.ContainsFunc(previous.ListHomes(), func(old topology.HomeDirectory) bool {
		home, isListed := next.GetHome(old.ID)
		// The phones of a regional spine group would show their portals that they have that home.
		return isListed && (hasNewKey(old.Lighthouses, home.Lighthouses) || old.ID.IsRegional() && hasNewKey(old.Spines, home.Spines))
	})
	return next.HandleEpoch < previous.HandleEpoch || hasNewLighthouseKey || hasNewRegionKey(previous, next)
}

func (g *registration) hasStaleKeys(r *route) bool {
	spine, isListed := g.phone.visit.findSpineKey(r.spineGroup)
	return !isListed || spine.Generation != r.spineGeneration || getRegion(g.phone.directory, g.phone.visit.region).KeyGeneration != r.relayGeneration
}

// probeDirectory asks a portal for its directory version, after a router refused a key as retired.
func (v *portalConnections) probeDirectory(now clock.Time) {
	v.probeAttachment(now, int(v.preferredIndex))
}
