package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A probe can succeed where an attachment cannot, so the search changes with connection.failedRouteCount.
// One failure may be an outage that has ended. A second suggests a firewall that passes only a few
// datagrams, and a third a broken region.
const (
	fallbackWebSocket   = 2
	fallbackOtherRegion = 3
	fallbackCount       = 4
)

func (p *Phone) stopSearch() {
	if p.cancelSearch != nil {
		p.cancelSearch()
		p.cancelSearch, p.isSearchOptional = nil, false
	}
}

func (p *Phone) startSearch(skipUDP bool) {
	p.stopSearch()
	query, err := p.buildQuery()
	if err != nil {
		p.lifecycle.GoOffline(p.stepTime, err)
		return
	}
	query.SkipUDP, p.udpRetry.trialEnd = query.SkipUDP || skipUDP, 0
	p.runSearch(query, p.finishSearch)
}

// runSearch calls finish within a step, unless stopSearch comes first.
func (p *Phone) runSearch(query transport.Query, finish func(clock.Time, transport.Reply, error)) {
	ctx, cancel := context.WithCancel(context.Background())
	p.cancelSearch = cancel
	sockets := p.sockets
	p.goroutines.Go(func() {
		reply, err := sockets.FindRoute(ctx, query)
		_ = p.runStep(func(now clock.Time) error {
			if ctx.Err() == nil {
				p.stopSearch()
				finish(now, reply, err)
			}
			return nil
		})
	})
}

// runOptionalSearch is runSearch for a better route than one that works. A failure of that route ends it.
func (p *Phone) runOptionalSearch(query transport.Query, finish func(clock.Time, transport.Reply, error)) {
	p.runSearch(query, finish)
	p.isSearchOptional = true
}

func (p *Phone) buildQuery() (transport.Query, error) {
	query := transport.Query{Regions: p.store.directory.Regions, Home: p.core.GetHome(), Preferred: p.route.Region, Delay: p.searchDelay}
	// A WebSocket on a slow link does not open within the first search.
	query.MayBeSlow = p.searchDelay > 0 || p.roundTrip > timing.SearchTimeout/(2*transport.WebSocketProbeRoundTrips)
	query.PreferredPortals = p.listPreferredPortals()
	if p.options.Region != "" {
		switch region, err := p.findUsableRegion(); {
		case err != nil && p.store.isComplete():
			return query, err
		case (err != nil || len(region.Portals) == 0) && p.store.isFirstLogin():
			// A bootstrap file lists only some regions. Any of them can supply the directory.
		case p.lacksRegionPortals(): // The phone waits for a file that lists the region.
			query.Regions = nil
		case p.searchDelay > 0 && p.store.isBootstrapAhead(region) && !p.store.hasEndedPortals():
			isChosen := func(listed topology.Region) bool { return listed.ID == region.ID }
			query.Regions = append(slices.DeleteFunc(p.store.listBootstrapRegions(), isChosen), *region)
		default:
			query.Regions = []topology.Region{*region}
		}
	}
	switch p.failedRouteCount % fallbackCount {
	case fallbackWebSocket:
		query.SkipUDP = true
	case fallbackOtherRegion:
		isExcluded := func(region topology.Region) bool { return region.ID == p.route.Region || len(region.Portals) == 0 }
		if others := slices.DeleteFunc(slices.Clone(query.Regions), isExcluded); len(others) > 0 {
			query.Regions = others
		}
	}
	p.addUnlistedSets(&query)
	return query, nil
}

// lacksRegionPortals reports whether only a bootstrap file can give the phone a listed portal of Options.Region.
func (p *Phone) lacksRegionPortals() bool {
	if p.options.Region == "" || p.store.isComplete() || p.store.isFirstLogin() {
		return false
	}
	region, err := p.findUsableRegion()
	return err != nil || len(region.Portals) == 0 && p.store.hasEndedPortals() // A file names each region with a home, even without portals.
}

func (p *Phone) findRegion(name string) (*topology.Region, error) {
	var names []string
	for index := range p.store.directory.Regions {
		region := &p.store.directory.Regions[index]
		if strings.EqualFold(region.Name, name) {
			return region, nil
		}
		names = append(names, region.Name)
	}
	return nil, fmt.Errorf("%w: %q is not one of %s", ErrUnknownRegion, name, strings.Join(names, ", "))
}

// getPermittedDirectory applies Options.SpineGroup to the directory, and adds a retained region and the unlisted portals in use.
func (p *Phone) getPermittedDirectory() *topology.Directory {
	directory := *p.store.directory
	if p.isRegionRetained() {
		directory.Regions = append(slices.Clone(directory.Regions), *p.getRetainedRegion())
	}
	p.unlisted.replacePortals(&directory)
	if p.options.SpineGroup != 0 {
		p.restrictSpines(&directory)
	}
	return &directory
}

// restrictSpines removes all spine groups but Options.SpineGroup. If that is a regional one, the global ones stay for other regions.
func (p *Phone) restrictSpines(directory *topology.Directory) {
	isOther := func(key topology.GroupKey) bool { return uint16(key.ID) != p.options.SpineGroup }
	isRegional := false
	directory.Homes = slices.Clone(directory.Homes)
	for index := range directory.Homes {
		home := &directory.Homes[index]
		home.Spines = slices.DeleteFunc(slices.Clone(home.Spines), isOther)
		isRegional = isRegional || len(home.Spines) > 0
	}
	if !isRegional {
		directory.Spines = slices.DeleteFunc(slices.Clone(directory.Spines), isOther)
	}
}

// getHome returns the phone's home in the directory, which is empty if that does not list it.
func (p *Phone) getHome() *topology.HomeDirectory {
	if home, isListed := p.store.directory.GetHome(p.core.GetHome()); isListed {
		return home
	}
	return new(topology.HomeDirectory)
}

func (p *Phone) finishSearch(now clock.Time, reply transport.Reply, err error) {
	if err != nil {
		p.retrySearch(p.refineSearchError(err))
		return
	}
	p.recordSearchResult(reply)
	p.useRoute(now, reply)
}

// refineSearchError replaces err if a bootstrap file has limited the search in Options.Region.
func (p *Phone) refineSearchError(err error) error {
	switch {
	case p.options.Region == "" || p.options.UnlistedOnly || errors.Is(err, ErrRegionIsolated):
		return err
	case p.lacksRegionPortals():
		return ErrRegionPortalsUnknown
	case p.knowsOnlyBootstrapPortals() && errors.Is(err, ErrUnreachable):
		return ErrBootstrapPortalsUnreachable
	default:
		return err
	}
}

// knowsOnlyBootstrapPortals reports whether only a bootstrap file supplies the portals of Options.Region.
func (p *Phone) knowsOnlyBootstrapPortals() bool {
	if !p.store.isFirstLogin() {
		return p.store.hasEndedPortals()
	}
	region, err := p.findUsableRegion()
	return err == nil && len(region.Portals) > 0
}

func (p *Phone) useRoute(now clock.Time, reply transport.Reply) {
	if !p.selectPortalSet(reply.Set) {
		p.startSearch(false)
		return
	}
	var err error
	previous, route := p.route, reply.Route
	if route != previous && !p.lifecycle.NeedsRegion() {
		p.core.LeavePortals() // New sockets have already closed the attachments of another address.
	}
	p.route, p.routeTime, p.roundTrip, p.searchDelay = route, now, reply.RoundTrip, 0
	p.isRouteProvisional, p.answeringPortal = p.isProvisional(route), reply.Portal
	if route.Kind == transport.WebSocket {
		reply.RoundTrip /= transport.WebSocketProbeRoundTrips
	}
	p.core.AssumeRoundTrip(reply.RoundTrip)
	switch {
	case p.lifecycle.NeedsRegion():
		err = p.lifecycle.UseRegion(now, route.Region)
	case route != previous:
		err = p.core.ChangeNetwork(now, route.Region)
	}
	if errors.Is(err, phone.ErrUnknownRegion) { // A new directory arrived during the search.
		p.startSearch(false)
		return
	}
	p.describeRoute()
}

func (p *Phone) isSearchRefused() bool { return errors.Is(p.searchError, ErrRegionIsolated) }

// repeatRefusedSearch ends the pause after a refused search, so that a new attempt does not fail for a cut that has been repaired since.
func (p *Phone) repeatRefusedSearch() {
	if p.isSearchRefused() && p.cancelSearch != nil && p.searchDelay > 0 {
		p.searchDelay = 0
		p.startSearch(false)
	}
}

func (p *Phone) retrySearch(cause error) {
	// A search without any reply does not show that the route has failed, unless that search skipped UDP.
	p.failedRouteCount++
	if p.failedRouteCount%fallbackCount != fallbackOtherRegion {
		p.failedRouteCount = 0
	}
	if p.getState() != lifecycle.StateOnline {
		p.searchDelay = min(p.searchDelay+timing.SearchBackoff, timing.MaxSearchBackoff)
		p.searchError = cause
		p.startSearch(false)
	}
}
