package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// savedRecord holds a record of the core, and the time at which it was saved.
type savedRecord struct {
	Record   []byte           `json:"record"`
	UnixNano int64            `json:"unix_nano,string"`
	Route    *savedRoute      `json:"route,omitempty"`
	TURN     *savedCredential `json:"turn,omitempty"`
}

// savedRoute is the result of a search, which a wake on the same network uses again.
type savedRoute struct {
	Region    topology.GroupID `json:"region"`
	Kind      transport.Kind   `json:"kind"`
	Set       portallink.SetID `json:"set,omitempty"`
	RoundTrip time.Duration    `json:"round_trip"`
	// Network is the result of getNetworkDigest, and SearchUnix the time of the search.
	Network    uint32 `json:"network"`
	SearchUnix int64  `json:"search_unix"`
}

// getNetworkDigest changes with the phone's source addresses and with Options.Region. It is too short to show an IPv4 address.
func (p *Phone) getNetworkDigest(regionOption string) uint32 {
	digest := sha256.Sum256(fmt.Append(nil, regionOption, transport.FindSourceAddresses(p.listWatchedAddresses())))
	return uint32(digest[0])<<8 | uint32(digest[1])
}

// recordSearchResult keeps the result of a search for the next record.
func (p *Phone) recordSearchResult(reply transport.Reply) {
	p.searchResult = &savedRoute{reply.Region, reply.Kind, reply.Set, reply.RoundTrip, p.getNetworkDigest(p.options.Region), time.Now().Unix()}
}

// isSameSearch also holds if Options.Region now names the region that a search among all of them has found.
func (p *Phone) isSameSearch(saved *savedRoute) bool {
	if saved.Network == p.getNetworkDigest(p.options.Region) {
		return true
	}
	region, err := p.findRegion(p.options.Region)
	return err == nil && region.ID == saved.Region && saved.Network == p.getNetworkDigest("")
}

// reuseRoute starts a pending wake on the saved route, and reports whether it did. A route that no longer
// works causes a search like any other.
func (p *Phone) reuseRoute() bool {
	if !p.lifecycle.IsAsleep() || p.store.state.Suspension == nil || p.store.state.Suspension.Route == nil {
		return false
	}
	saved := p.store.state.Suspension.Route
	isPermitted := saved.Set == p.store.state.Block.Set && (saved.Set != 0 || !p.options.UnlistedOnly)
	if !isPermitted || time.Since(time.Unix(saved.SearchUnix, 0)).Abs() > timing.SavedRouteLifetime || !p.isSameSearch(saved) {
		return false
	}
	p.route.Region, p.roundTrip = saved.Region, saved.RoundTrip
	known := transport.Reply{Route: transport.Route{Region: saved.Region, Kind: saved.Kind, Set: saved.Set}, RoundTrip: saved.RoundTrip}
	query, err := p.buildQuery()
	if err != nil {
		return false
	}
	p.stopSearch()
	finish := func(now clock.Time, reply transport.Reply, err error) {
		if reply != known {
			p.finishSearch(now, reply, err)
			return
		}
		p.searchResult = saved
		p.useRoute(now, known)
	}
	if saved.Kind == transport.UDP4 || saved.Kind == transport.UDP6 {
		finish(p.stepTime, known, nil)
	} else { // The search opens the WebSockets, so that the handshakes' timers need not cover that.
		query.SkipUDP, query.Known = saved.Set == 0, known
		p.runSearch(query, finish)
	}
	return true
}

// forgetRoute makes the next wake search for a region.
func (p *Phone) forgetRoute() {
	if saved := p.store.state.Suspension; saved != nil && saved.Route != nil {
		changed := *saved
		changed.Route, p.store.state.Suspension = nil, &changed
		p.store.saveState()
	}
}

// runAwake is runStep that wakes a suspended phone if operation fails with ErrNotOnline, and repeats it until the wake has a route.
func (p *Phone) runAwake(ctx context.Context, wakeTimeout time.Duration, operation func(now clock.Time) error) error {
	ctx, cancel := context.WithTimeout(ctx, wakeTimeout)
	defer cancel()
	for hasWaited := false; ; hasWaited = true {
		var statusChanged, committed <-chan struct{}
		err := p.runStep(func(now clock.Time) error {
			if hasWaited && p.status.State == StateOffline {
				return cmp.Or(p.status.Err, ErrNotOnline)
			}
			if hasWaited && ctx.Err() != nil {
				return addStatusError(ctx.Err(), p.status)
			}
			err := translateError(operation(now))
			if !errors.Is(err, ErrNotOnline) || !p.lifecycle.Wake(now) {
				return err
			}
			err = translateError(operation(now)) // A saved route has started the core's wake already.
			if errors.Is(err, ErrNotOnline) {
				statusChanged, committed = p.statusChanged, p.media.credentialChanged
			}
			return err
		})
		if statusChanged == nil {
			return err
		}
		select {
		case <-statusChanged:
		case <-committed:
		case <-ctx.Done():
		}
	}
}
