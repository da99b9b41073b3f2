package client

import (
	"slices"
	"time"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// homeSearch moves a regional member to the portals of its home while that is cut off from the region that the phone uses. A cut
// of the routers' links may leave those portals reachable.
type homeSearch struct {
	// nextTime is zero before the first search of a cut on these sockets.
	nextTime clock.Time
	interval time.Duration
}

func (p *Phone) advanceHomeSearch(now clock.Time) {
	search, home := &p.homeSearch, p.core.GetHome()
	if p.getState() == lifecycle.StateOnline {
		*search = homeSearch{}
	}
	isElsewhere := home.IsRegional() && p.route.Region != 0 && p.route.Region != home.GetRegion()
	if !isElsewhere || p.options.Region != "" || p.sockets == nil || p.cancelSearch != nil || now < search.nextTime || p.deriveCut(false) != CutFromOwnHome {
		return
	}
	search.interval = min(max(2*search.interval, timing.MinHomeSearchInterval), timing.MaxHomeSearchInterval)
	search.nextTime = now.Add(search.interval)
	// It probes every region, so that the probes do not show the home.
	isWebSocket := p.route.Kind == transport.WebSocket
	query := transport.Query{Regions: p.store.directory.Regions, Home: home, IsHomeRequired: true, SkipUDP: isWebSocket, SkipWebSocket: !isWebSocket}
	p.addUnlistedSets(&query)
	query.Unlisted = slices.DeleteFunc(query.Unlisted, func(set transport.UnlistedSet) bool { return set.Region.ID != home.GetRegion() })
	query.PrefersUnlisted = false
	p.runSearch(query, func(now clock.Time, reply transport.Reply, err error) {
		if err == nil {
			p.finishSearch(now, reply, nil)
		}
	})
}
