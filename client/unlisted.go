package client

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// unlistedPortals is the part of a Phone that moves between the listed portals and those of its links. The core knows no difference:
// its directory has the set in use as the portals of that set's region. See journal/unlisted-portals.md.
type unlistedPortals struct {
	// recordMutex guards record, which is the stored form of links. It is acquired before Phone.mutex.
	recordMutex sync.Mutex
	record      []byte
	// links has the one that was added last first.
	links []*portallink.Link
	// current is the link of the latest route, or nil if that has listed portals.
	current        *portallink.Link
	blockCheckTime clock.Time
	// listedReply, unless it is nil, is a route to listed portals which the phone takes once it is idle, if it still has replySockets.
	listedReply  *transport.Reply
	replySockets *transport.Sockets
}

// savedBlock is what the profile records of a failure of the listed portals.
type savedBlock struct {
	// Set is that of the portals which a search tries first. It is zero once the phone has registered through listed ones.
	Set portallink.SetID `json:"set,omitempty"`
	// CheckUnix is when the phone next probes the listed portals, and CheckInterval the interval before that.
	CheckUnix     int64         `json:"check_unix,omitempty"`
	CheckInterval time.Duration `json:"check_interval,omitempty"`
}

// scheduleCheck doubles the interval. That continues after a return to listed portals which fail again, unless they have worked for
// timing.MaxListedCheckInterval.
func (b *savedBlock) scheduleCheck(now time.Time) {
	if b.Set == 0 && now.Sub(time.Unix(b.CheckUnix, 0)) > timing.MaxListedCheckInterval {
		b.CheckInterval = 0
	}
	b.CheckInterval = min(max(2*b.CheckInterval, timing.MinListedCheckInterval), timing.MaxListedCheckInterval)
	b.CheckUnix = now.Add(b.CheckInterval - rand.N(b.CheckInterval/4)).Unix()
}

// isCheckDue also holds after the wall clock has been set back.
func (b *savedBlock) isCheckDue(now time.Time) bool {
	remaining := time.Unix(b.CheckUnix, 0).Sub(now)
	return remaining <= 0 || remaining > b.CheckInterval
}

func (u *unlistedPortals) findLink(set portallink.SetID) *portallink.Link {
	if index := slices.IndexFunc(u.links, func(link *portallink.Link) bool { return link.Set == set }); index >= 0 {
		return u.links[index]
	}
	return nil
}

// getLinkRegion returns the region of link, without the portals that directory revokes.
func getLinkRegion(link *portallink.Link, directory *topology.Directory) topology.Region {
	region := link.GetRegion()
	region.Portals = slices.DeleteFunc(region.Portals, func(portal topology.PortalEntry) bool {
		return slices.Contains(directory.RevokedPortals, topology.HashPortalKey(portal.PublicKey))
	})
	return region
}

// replacePortals puts the portals of the current link in place of the listed ones of its region.
func (u *unlistedPortals) replacePortals(directory *topology.Directory) {
	if u.current == nil {
		return
	}
	region := getLinkRegion(u.current, directory)
	directory.Regions = slices.Clone(directory.Regions)
	if index := slices.IndexFunc(directory.Regions, func(listed topology.Region) bool { return listed.ID == region.ID }); index >= 0 {
		directory.Regions[index].Portals = region.Portals
	} else {
		directory.Regions = append(directory.Regions, region)
	}
}

// listUnlistedSets returns the sets that have a portal and a region, the preferred one first. Options.Region does not apply, because the user has chosen them.
func (p *Phone) listUnlistedSets() (sets []transport.UnlistedSet) {
	for _, link := range p.unlisted.links {
		region := getLinkRegion(link, p.store.directory)
		if len(region.Portals) == 0 || p.store.isComplete() && findRegionName(p.store.directory, topology.Home(link.Region.ID)) == "" {
			continue
		}
		index := len(sets)
		if link.Set == p.store.state.Block.Set {
			index = 0
		}
		sets = slices.Insert(sets, index, transport.UnlistedSet{ID: link.Set, Region: region})
	}
	return sets
}

// addUnlistedSets completes a query that has the listed portals.
func (p *Phone) addUnlistedSets(query *transport.Query) {
	query.Unlisted = p.listUnlistedSets()
	if p.options.UnlistedOnly {
		query.Regions = nil
	}
	if len(query.Unlisted) == 0 {
		return
	}
	if p.route.Set != 0 {
		query.Preferred = 0 // The head start would show listed portals the region of the set.
	}
	hasListedPortal := slices.ContainsFunc(query.Regions, func(region topology.Region) bool { return len(region.Portals) > 0 })
	query.PrefersUnlisted = !hasListedPortal || query.Unlisted[0].ID == p.store.state.Block.Set
	// The portals in use have answered probes but given no attachment, so they would win the search again.
	switch stage := p.failedRouteCount % fallbackCount; {
	case stage >= fallbackWebSocket && query.Unlisted[0].ID == p.route.Set:
		query.Unlisted, query.PrefersUnlisted, query.SkipUDP = append(query.Unlisted[1:], query.Unlisted[0]), !hasListedPortal, false
	case stage == fallbackOtherRegion && p.route.Set == 0:
		query.PrefersUnlisted = true
	}
}

// selectPortalSet gives the core the portals of set, or the listed ones for zero. It returns false if the link has been removed.
func (p *Phone) selectPortalSet(set portallink.SetID) bool {
	link := p.unlisted.findLink(set)
	if link == nil && set != 0 {
		return false
	}
	if link != p.unlisted.current {
		p.unlisted.current = link
		p.host.SetDirectory(p.getPermittedDirectory())
	}
	if set != 0 {
		p.savePreferredSet(set)
	}
	return true
}

// confirmListedPortals must follow each registration. Only that ends a block, because a firewall may pass probes and nothing else.
func (p *Phone) confirmListedPortals() {
	if p.unlisted.current == nil {
		p.savePreferredSet(0)
	}
}

func (p *Phone) savePreferredSet(set portallink.SetID) {
	block := &p.store.state.Block
	if block.Set == set {
		return
	}
	if block.Set == 0 {
		block.scheduleCheck(time.Now())
	}
	block.Set = set
	p.store.saveState()
}

// setPortalLinks replaces the phone's links. Portals that work stay in use, unless their link is gone.
func (p *Phone) setPortalLinks(now clock.Time, links []*portallink.Link) {
	u := &p.unlisted
	u.links, u.blockCheckTime = links, now
	if u.current != nil {
		u.current = u.findLink(u.current.Set)
		p.host.SetDirectory(p.getPermittedDirectory())
	}
	if len(links) == 0 && p.store.state.Block != (savedBlock{}) {
		p.store.state.Block = savedBlock{}
		p.store.saveState()
		p.forgetRoute()
	}
	switch {
	case p.sockets == nil:
	case p.route.Set != 0 && u.current == nil:
		p.changeNetwork()
	case len(links) > 0 && p.cancelSearch != nil && !p.isSearchOptional:
		if p.searchError != nil { // All other portals have failed.
			p.savePreferredSet(links[0].Set)
		}
		p.failedRouteCount, p.searchDelay = 0, 0
		p.startSearch(false)
	default:
		p.core.Advance(now)
	}
}

// advanceBlockCheck notices a block sooner than the keepalives would. Its period does not depend on traffic, and so dates no call.
func (p *Phone) advanceBlockCheck(now clock.Time) {
	u := &p.unlisted
	if len(u.links) == 0 || p.sockets == nil {
		u.blockCheckTime = 0
		return
	}
	if u.blockCheckTime != 0 && now >= u.blockCheckTime {
		for _, portal := range p.core.GetPortals() {
			p.core.ProbePortal(now, portal)
		}
	}
	if now >= u.blockCheckTime {
		u.blockCheckTime = now.Add(timing.BlockCheckInterval - rand.N(timing.KeepaliveJitter))
	}
}

func (p *Phone) mayLeaveUnlistedPortals() bool {
	return p.route.Set != 0 && !p.options.UnlistedOnly && p.getState() == lifecycle.StateOnline
}

// isListedCheckPending reports whether a check of the listed portals is due, runs, or has found a route that the phone has yet to take.
func (p *Phone) isListedCheckPending() bool {
	return p.mayLeaveUnlistedPortals() && (p.isSearchOptional || p.unlisted.listedReply != nil || p.store.state.Block.isCheckDue(time.Now()))
}

// advanceListedCheck probes the listed portals in the background, and moves to them between calls. Its schedule is in the profile and a
// suspension waits for it, so a phone that is awake only briefly returns too.
func (p *Phone) advanceListedCheck(now clock.Time) {
	u, block := &p.unlisted, &p.store.state.Block
	if p.route.Set == 0 || p.sockets != u.replySockets {
		u.listedReply, u.replySockets = nil, nil
	}
	switch {
	case !p.mayLeaveUnlistedPortals() || p.cancelSearch != nil:
	case u.listedReply != nil && p.core.IsIdle():
		p.finishSearch(now, *u.listedReply, nil)
	case block.isCheckDue(time.Now()):
		block.scheduleCheck(time.Now())
		p.store.saveState()
		if query, err := p.buildQuery(); err == nil {
			query.Unlisted, query.PrefersUnlisted, u.listedReply = nil, false, nil
			p.runOptionalSearch(query, p.recordListedReply)
		}
	}
}

func (p *Phone) recordListedReply(_ clock.Time, reply transport.Reply, err error) {
	if err == nil {
		p.unlisted.listedReply, p.unlisted.replySockets = &reply, p.sockets
	}
}
