// Package probe places test calls through every region, spine group and lighthouse group, and finds the
// groups that fail. It is an ordinary member: it reaches only portals, and no router treats it specially.
package probe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Prober runs one round at a time, and is a prometheus.Collector of the last.
type Prober struct {
	credentials                 *Credentials
	profiles                    []*client.Profile
	timeout                     time.Duration
	startTime, membershipExpiry time.Time
	// directory is the newest that a portal has supplied, or nil.
	directory        *topology.Directory
	encodedDirectory []byte

	// turnCredentials maps a topology.Home to the client.ICEServer of one of its phones of the current round.
	turnCredentials       sync.Map
	lastResult            atomic.Pointer[Result]
	pathFailureRoundCount atomic.Uint64
}

// New returns a Prober for the JSON encoding of Credentials. timeout bounds each call with its logins.
func New(encodedCredentials []byte, timeout time.Duration) (*Prober, error) {
	credentials, err := parseCredentials(encodedCredentials)
	if err != nil {
		return nil, err
	}
	p := &Prober{credentials: credentials, timeout: timeout, startTime: time.Now()}
	for address, records := range credentials.Profiles {
		profile, err := client.OpenProfileWith(client.ProfileOptions{Storage: newMemoryStorage(records)})
		var membership client.Membership
		if err == nil {
			membership, err = profile.ReadMembership()
		}
		if err != nil {
			return nil, fmt.Errorf("profile %s: %w", address, err)
		}
		p.profiles, p.membershipExpiry = append(p.profiles, profile), membership.Expiry
	}
	return p, nil
}

// RunRound tests every group that the current directory lists. It fails only if ctx ends.
func (p *Prober) RunRound(ctx context.Context) (*Result, error) {
	result, directoryErr := new(Result), p.refreshDirectory(ctx)
	if p.directory != nil {
		result = p.testGroups(ctx)
		result.endpointFailures = reachability.ListFailures(ctx, p.listEndpoints())
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	result.directoryErr, result.endTime = directoryErr, time.Now()
	if len(result.pathFailures) > 0 {
		p.pathFailureRoundCount.Add(1)
	}
	p.lastResult.Store(result)
	return result, nil
}

// refreshDirectory tries one member of each home, the global one first, because during a cut a phone uses only the portals on its home's side.
func (p *Prober) refreshDirectory(ctx context.Context) (err error) {
	members := map[topology.Home]client.Address{}
	for _, profile := range p.profiles {
		members[getAddress(profile).Home] = profile.GetAddress()
	}
	for _, home := range slices.Sorted(maps.Keys(members)) {
		if err = p.downloadDirectory(ctx, members[home]); err == nil {
			break
		}
	}
	return err
}

// downloadDirectory starts member as a new phone. The phones of a call end too soon for a download.
func (p *Prober) downloadDirectory(ctx context.Context, member client.Address) error {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	storage := newMemoryStorage(p.credentials.Profiles[member])
	storage.handleDirectory = func(encoded []byte) {
		if cache, err := topology.ParseDirectoryCache(encoded, p.credentials.Authorities); err != nil || !cache.Directory.NeedsKey {
			cancel()
		}
	}
	profile, err := client.OpenProfileWith(client.ProfileOptions{Storage: storage})
	if err != nil {
		return err
	}
	phone, err := client.Start(profile, client.Options{})
	if err != nil {
		return err
	}
	loginErr := cmp.Or(phone.Resume(ctx), phone.Close())
	encoded, err := storage.Read(client.DirectoryRecord)
	if err != nil {
		return cmp.Or(loginErr, err)
	}
	cache, err := topology.ParseDirectoryCache(encoded, p.credentials.Authorities)
	switch {
	case err != nil:
		return err
	case cache.Directory.NeedsKey:
		return cmp.Or(loginErr, errors.New("no lighthouse has sent the key of the directory's portals"))
	case p.directory == nil || cache.Directory.Version > p.directory.Version:
		p.directory, p.encodedDirectory = cache.Directory, encoded
	}
	return nil
}

// profilePool holds the idle identities of one lighthouse group. Every call takes a caller before a
// callee, so calls cannot deadlock.
type profilePool struct{ callers, callees chan *client.Profile }

func (p *Prober) buildPools() map[topology.GroupID]profilePool {
	pools := map[topology.GroupID]profilePool{}
	for _, profile := range p.profiles {
		address := getAddress(profile)
		home, hasHome := p.directory.GetHome(address.Home)
		if !hasHome {
			continue
		}
		id := home.Slots[address.ID.GetSlot()]
		if _, exists := pools[id]; !exists {
			pools[id] = profilePool{make(chan *client.Profile, len(p.profiles)), make(chan *client.Profile, len(p.profiles))}
		}
		if pool := pools[id]; len(pool.callers) > len(pool.callees) {
			pool.callees <- profile
		} else {
			pool.callers <- profile
		}
	}
	return pools
}

func (p *Prober) testGroups(ctx context.Context) *Result {
	pools := p.buildPools()
	r := round{placeCall: func(call *testCall) {
		callers, callees := pools[call.caller[kindLighthouse].id].callers, pools[call.callee[kindLighthouse].id].callees
		profiles := [2]*client.Profile{<-callers, <-callees}
		p.placeCall(ctx, call, profiles)
		callers <- profiles[0]
		callees <- profiles[1]
	}}
	var untested []groupResult
	for _, home := range p.directory.ListHomes() {
		groups := p.credentials.listGroups(p.directory, &home)
		hasIdentities := func(g group) bool { return len(pools[g.id].callees) > 0 }
		isTestable := slices.ContainsFunc(groups[kindLighthouse], hasIdentities)
		for _, kind := range []groupKind{kindSpine, kindLighthouse} {
			groups[kind] = slices.DeleteFunc(groups[kind], func(g group) bool {
				isUntested := !isTestable || kind == kindLighthouse && !hasIdentities(g)
				if isUntested {
					untested = append(untested, groupResult{group: g, state: stateUnknown, cause: causeNoIdentity})
				}
				return isUntested
			})
		}
		if home.ID == topology.GlobalHome {
			r.groups = groups
		} else {
			r.homes = append(r.homes, groups)
		}
	}
	r.placeAllCalls()
	result := r.buildResult()
	result.groups = append(result.groups, untested...)
	return result
}
