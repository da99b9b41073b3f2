package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The kinds of call of a homeCheck. Their number is odd, so each has both transports equally often.
const (
	callFromRegional = iota
	callToRegional
	callBetweenGlobal
	homeCallKindCount
)

const homeCallCount = 24 * homeCallKindCount

// homeCallInterval separates the calls, which have a random order. Simultaneous ones would reach a lighthouse in one batch for each path, and the
// bytes that a Raft entry shares among its records would then divide the phones by their peers' homes.
const homeCallInterval = 30 * time.Millisecond

// homeCheck places calls within the global home and across the border of a regional one, and compares what they leave.
type homeCheck struct {
	directory   *topology.Directory
	phones      *testPhones
	portals     []*dump
	lighthouses []*target
}

// CheckHomes runs only the search for Homes.
func CheckHomes(ctx context.Context, options Options) (*Result, error) {
	issuer, err := options.Cluster.ReadAuthority()
	if err != nil {
		return nil, err
	}
	targets, err := readTargets(options.Cluster, issuer)
	if err != nil {
		return nil, err
	}
	a := new(auditor)
	a.checkHomes(ctx, options, issuer, targets, sampleTargets(targets, options.SampleSize)[topology.Lighthouse])
	return &a.result, ctx.Err()
}

// checkHomes adds an omission if the network has a regional home, and does not permit the check.
func (a *auditor) checkHomes(ctx context.Context, options Options, issuer *authority.Authority, targets, lighthouses []*target) {
	if err := new(homeCheck).callAndSearch(ctx, options, issuer, targets, lighthouses, &a.result); err != nil {
		a.result.Omissions = append(a.result.Omissions, fmt.Sprintf("%s: %v", Homes, err))
	}
}

// generateKey returns the key of a new member of home. All regional members share a group, so that a stored group has one value.
func generateKey(directory *topology.Directory, home topology.Home) identity.PrivateKey {
	listed, _ := directory.GetHome(home)
	for {
		key := identity.NewPrivateKey([32]byte(generateRandomBytes(32)))
		if id := key.GetID(); !home.IsRegional() || listed.Slots[id.GetSlot()] == listed.Slots[0] {
			return key
		}
	}
}

func (c *homeCheck) callAndSearch(ctx context.Context, options Options, issuer *authority.Authority, targets, lighthouses []*target, result *Result) (err error) {
	c.directory, _, err = options.Cluster.ReadDirectory()
	if err != nil || len(c.directory.Homes) == 0 {
		return err
	}
	c.directory.Regions = slices.DeleteFunc(c.directory.Regions, func(region topology.Region) bool {
		_, hasHome := c.directory.GetHome(topology.Home(region.ID))
		return !hasHome
	})
	c.portals, err = selectPortals(c.directory, targets)
	if err != nil {
		return err
	}
	c.lighthouses = slices.DeleteFunc(slices.Clone(lighthouses), func(router *target) bool { return router.pid == 0 })
	region := c.directory.Regions[0].ID
	c.phones, err = enrollMembers(ctx, issuer, c.directory, drawSourceAddresses(c.portals[0], options.Secrets, 2*homeCallCount), homeCallCount, func(index int) topology.Home {
		if kind, isCaller := index%homeCallKindCount, index < homeCallCount; isCaller && kind == callFromRegional || !isCaller && kind == callToRegional {
			return topology.Home(region)
		}
		return topology.GlobalHome
	})
	if err != nil {
		return err
	}
	defer c.phones.close(ctx)
	if err := c.ringAndCancel(ctx, region); err != nil {
		return err
	}
	if err := errors.Join(c.searchPortals(ctx, result), c.searchLighthouses(ctx, result)); err != nil {
		return err
	}
	result.HomeCallCount = homeCallCount
	result.addCheck("%d calls within and between homes: %d lighthouses for members of other homes and for the other party's home, and %d portals for the phone's",
		homeCallCount, len(c.lighthouses), len(c.portals))
	return nil
}

// ringAndCancel leaves a record of each call, and returns once the routers may keep nothing else of it.
func (c *homeCheck) ringAndCancel(ctx context.Context, region topology.GroupID) error {
	s, callers := c.phones, slices.Clone(c.phones.parties[:homeCallCount])
	rand.Shuffle(len(callers), func(a, b int) { callers[a], callers[b] = callers[b], callers[a] })
	if err := s.logIn(ctx, region); err != nil {
		return err
	}
	for _, caller := range callers {
		caller.dialTime, caller.descriptionSize, caller.peer.defersAcknowledgment = 0, arrivalDescriptionSize, true
		if err := s.runTimersFor(ctx, homeCallInterval); err != nil {
			return err
		}
	}
	if err := s.runTimersUntil(ctx, "ring", s.all, func(p *testPhone) bool { return p.role == roleCaller || p.call != phone.CallID{} }); err != nil {
		return err
	}
	for _, caller := range callers {
		_ = caller.core.Cancel(clock.Now(), caller.call) // It fails if the attempt was refused.
		caller.handleEvents()
		caller.dialTime = clock.Never
		if err := s.runTimersFor(ctx, homeCallInterval); err != nil {
			return err
		}
	}
	if err := s.runUntil(ctx, "cancel", s.all, func(p *testPhone) bool { return p.core.IsIdle() }); err != nil {
		return err
	}
	// The phones stay silent from here on, so no dump catches a packet in transit.
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(timing.AttemptRetention + timing.ErasureInterval):
		return nil
	}
}

func (c *homeCheck) searchPortals(ctx context.Context, result *Result) error {
	state, fields := newStateIndex(c.phones.all), fieldComparison{}
	for _, portal := range c.portals {
		if err := portal.readMemory(ctx, state, nil); err != nil {
			return err
		}
		for _, found := range portal.copies {
			fields.addContext(fieldAnchor{Memory, "the " + found.kind.String() + " of a phone"}, found.phone, found.context)
		}
	}
	result.applyControl(Finding{Level: topology.Portal, Category: Homes, Example: "no portal shows the audit's regional phones"},
		fields.hasPhone(func(p *testPhone) bool { return p.home.IsRegional() }))
	for _, example := range fields.findDivisions("regional phones", func(p *testPhone) bool { return p.home.IsRegional() }) {
		result.addMatch(c.portals[0].newFinding(Homes, 1, example.text))
	}
	return nil
}

func (c *homeCheck) searchLighthouses(ctx context.Context, result *Result) error {
	anchorNames := [...]string{"identity", "call ID"}
	var anchors patternIndex
	for _, p := range c.phones.all {
		anchors.addPattern(p.id[:anchorSize])
		anchors.addPattern(p.call[:])
	}
	anchors.buildTables()
	var mutex sync.Mutex
	fields, foreigners := fieldComparison{}, map[Finding]map[*testPhone]bool{}
	searchChunk := func(lighthouse *target, source Source, data []byte) {
		anchors.findPatterns(data, func(number uint32, offset int) {
			mutex.Lock()
			defer mutex.Unlock()
			p, anchorIndex := c.phones.all[int(number)/len(anchorNames)], int(number)%len(anchorNames)
			if anchorIndex == 0 && p.home != lighthouse.Home {
				finding := Finding{topology.Lighthouse, lighthouse.Name, source, Homes, 0, "the identity of a member of another home"}
				if foreigners[finding] == nil {
					foreigners[finding] = map[*testPhone]bool{}
				}
				foreigners[finding][p] = true
			}
			if !p.home.IsRegional() && lighthouse.Group == c.directory.Slots[p.id.GetSlot()] {
				context := new(stateContext)
				copy(context[max(contextRadius-offset, 0):], data[max(offset-contextRadius, 0):])
				fields.addContext(fieldAnchor{source, fmt.Sprintf("the %s of a %s", anchorNames[anchorIndex], roleNames[p.role])}, p, context)
			}
		})
	}
	err := forEach(ctx, c.lighthouses, func(ctx context.Context, lighthouse *target) error {
		for _, source := range storedSources {
			if err := lighthouse.readSource(ctx, source, func(chunk chunk) { searchChunk(lighthouse, source, chunk.data) }); err != nil {
				return fmt.Errorf("%s of %s: %w", source, lighthouse.Name, err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for finding, phones := range foreigners {
		finding.Count = len(phones)
		result.addMatch(finding)
	}
	hasRegionalPeer := func(p *testPhone) bool { return p.peer.home.IsRegional() }
	for _, example := range fields.findDivisions("global members with a regional peer", hasRegionalPeer) {
		result.addMatch(Finding{topology.Lighthouse, "the global groups", example.source, Homes, 1, example.text})
	}
	if hasRunningMemberOfEachGroup(c.directory, c.lighthouses) {
		result.applyControl(Finding{Level: topology.Lighthouse, Category: Homes, Example: "no global lighthouse shows a party of a call between homes"}, fields.hasPhone(hasRegionalPeer))
	} else {
		result.Omissions = append(result.Omissions, fmt.Sprintf("inconclusive: %s at the lighthouses, of which some global group was not examined", Homes))
	}
	return nil
}
