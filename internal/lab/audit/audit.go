package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// tokenSampleSize is about the number of portals' tokens that are searched for.
const tokenSampleSize = 4096

// Options selects what to audit.
type Options struct {
	// Cluster is examined as far as it runs on this machine.
	Cluster *cluster.Manifest
	Secrets *Secrets
	// SampleSize, if positive, limits the audit to that many random routers of each level.
	SampleSize int
	// PlaceCalls makes the audit enroll phones, call and wake them, and search for what that leaves. It takes
	// about 2 minutes.
	PlaceCalls bool
	// ComparesWakes adds the comparison of phones that wake on slow and cellular links with idle ones. It takes 2 more minutes.
	ComparesWakes bool
	// UsesUnlistedPortals attaches those phones to unlisted portals.
	UsesUnlistedPortals bool
	// UsesRedirects makes each of them replace one portal before the calls.
	UsesRedirects bool
}

// auditor is the state of one audit.
type auditor struct {
	patterns   *patterns
	comparison comparison
	// comparedPortals are the portals whose bytes the comparison is offered.
	comparedPortals []*target

	mutex  sync.Mutex
	result Result
}

// Run examines the routers while they keep running. A finding is part of the result, not an error.
func Run(ctx context.Context, options Options) (*Result, error) {
	issuer, err := options.Cluster.ReadAuthority()
	if err != nil {
		return nil, err
	}
	network := issuer.GetNetwork()
	// The keys of every group are searched for, also those of routers outside the sample.
	allTargets, err := readTargets(options.Cluster, issuer)
	if err != nil {
		return nil, err
	}
	targets := sampleTargets(allTargets, options.SampleSize)
	tokens, err := collectTokens(ctx, targets[topology.Lighthouse], allTargets)
	if err != nil {
		return nil, err
	}
	a := &auditor{patterns: newPatterns(options.Secrets, network, allTargets, tokens)}
	a.result.TokenCount = len(tokens)
	a.comparedPortals = targets[topology.Portal][:min(len(targets[topology.Portal]), maxComparedPortals)]
	if err := forEach(ctx, targets[topology.Portal], a.examinePortal); err != nil {
		return nil, err
	}
	a.comparison.buildIndex()
	a.result.ComparedPortalCount = a.comparison.portalCount
	if err := a.markPublicBytes(allTargets); err != nil {
		return nil, err
	}
	relaysAndSpines := slices.Concat(targets[topology.Spine], targets[topology.Relay])
	if err := forEach(ctx, relaysAndSpines, a.examineRelayOrSpine); err != nil {
		return nil, err
	}
	a.countFurtherHolders(ctx, allTargets, relaysAndSpines)
	if err := forEach(ctx, targets[topology.Lighthouse], a.examineLighthouse); err != nil {
		return nil, err
	}
	a.result.describeSearch(options.Secrets, a.patterns)
	a.result.applyControls(a.patterns)
	if !options.PlaceCalls {
		a.result.Omissions = append(a.result.Omissions, "traces of calls: no calls were placed")
	} else if err := a.checkOwnPhones(ctx, options, issuer, allTargets, targets[topology.Lighthouse]); err != nil {
		return nil, err
	}
	a.result.Omissions = append(a.result.Omissions, a.patterns.omissions...)
	a.result.completeSummary()
	return &a.result, nil
}

// checkOwnPhones runs the checks that need the audit's phones. The others fill the time that the erasure of call records takes.
func (a *auditor) checkOwnPhones(ctx context.Context, options Options, issuer *authority.Authority, targets, lighthouses []*target) error {
	if options.UsesRedirects {
		return a.checkRedirects(ctx, options, issuer, targets, lighthouses)
	}
	a.result.Omissions = append(a.result.Omissions, "the relays' redirects and the phones' delivery secrets: repeat the audit with --redirects")
	if options.UsesUnlistedPortals {
		return a.checkUnlistedPortals(ctx, options, issuer, targets, lighthouses)
	}
	if a.result.hasUnlistedPortals {
		a.result.Omissions = append(a.result.Omissions, "traces of calls at unlisted portals: repeat the audit with --unlisted")
	}
	records := a.checkRecordContents(ctx, options, issuer, targets, lighthouses)
	if err := a.checkCalls(ctx, options, issuer, targets, lighthouses); err != nil {
		return err
	}
	if err := a.checkArrivals(ctx, options, issuer, targets); err != nil {
		return err
	}
	if err := a.checkSilence(ctx, options, issuer, targets, lighthouses); err != nil {
		return err
	}
	a.checkHomes(ctx, options, issuer, targets, lighthouses)
	if options.ComparesWakes {
		a.checkWakes(ctx, options, issuer, targets)
	} else {
		a.result.Omissions = append(a.result.Omissions, "wakes on slow and cellular links: repeat the audit with --wakes")
	}
	a.checkRecordErasure(ctx, records)
	return ctx.Err()
}

func readTargets(manifest *cluster.Manifest, issuer *authority.Authority) (targets []*target, err error) {
	for _, router := range manifest.Routers {
		target, err := newTarget(router, issuer.GetNetwork().HandleEpoch)
		if err != nil {
			return nil, err
		}
		targets = append(targets, target)
	}
	return targets, nil
}

// sampleTargets groups targets by level, and keeps sampleSize of each if that is positive.
func sampleTargets(targets []*target, sampleSize int) map[topology.Level][]*target {
	byLevel := make(map[topology.Level][]*target)
	for _, index := range rand.Perm(len(targets)) {
		if level := targets[index].Level; sampleSize <= 0 || len(byLevel[level]) < sampleSize {
			byLevel[level] = append(byLevel[level], targets[index])
		}
	}
	return byLevel
}

// forEach processes one target per CPU at a time, and stops at the first error.
func forEach[T any](ctx context.Context, targets []T, process func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, target := range targets {
		group.Go(func() error { return process(ctx, target) })
	}
	return group.Wait()
}

// collectTokens opens routes on the lighthouses' disks with the keys of the spines, and then of the relays,
// until it has tokenSampleSize tokens. A portal's token is the form in which a frame would reveal the
// portal to a spine or a lighthouse.
func collectTokens(ctx context.Context, lighthouses, targets []*target) (map[wire.Token]bool, error) {
	// Any member of a group has its keys.
	members := map[topology.Level]map[topology.GroupID]*target{topology.Spine: {}, topology.Relay: {}}
	for _, router := range targets {
		if groups := members[router.Level]; groups != nil {
			groups[router.Group] = router
		}
	}
	tokens := make(map[wire.Token]bool)
	openRelayHandle := func(_ topology.Level, route []byte, _ int) {
		for _, relay := range members[topology.Relay] {
			// The phone chooses the second token, and may leave it zero.
			relay.openHandles(route, func(_ topology.Level, contents []byte, _ int) { tokens[wire.Token(contents)] = true })
		}
	}
	for _, lighthouse := range lighthouses {
		if len(tokens) >= tokenSampleSize {
			break
		}
		// The examination of the lighthouse reports any error.
		_ = lighthouse.readSource(ctx, Disk, func(chunk chunk) {
			for _, spine := range members[topology.Spine] {
				if len(tokens) < tokenSampleSize && ctx.Err() == nil {
					spine.openHandles(chunk.data, openRelayHandle)
				}
			}
		})
	}
	return tokens, ctx.Err()
}

// examineRouter also calls visit for each chunk of the router.
func (a *auditor) examineRouter(ctx context.Context, target *target, visit func(*examination)) error {
	examination := &examination{target: target, patterns: a.patterns}
	if err := examination.examineSources(ctx, visit); err != nil {
		return err
	}
	examination.applyStatisticalTests()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.result.addExamination(examination)
	return nil
}

func (a *auditor) examinePortal(ctx context.Context, portal *target) error {
	if !slices.Contains(a.comparedPortals, portal) {
		return a.examineRouter(ctx, portal, func(*examination) {})
	}
	var windows portalWindows
	err := a.examineRouter(ctx, portal, func(e *examination) {
		windows.addChunk(e.chunk.data, a.patterns.addresses)
		if e.source == Metrics {
			windows.constants = append(windows.constants, computeMetricStates(e.chunk.data)...)
		}
	})
	a.comparison.addPortal(&windows)
	return err
}

func (a *auditor) examineRelayOrSpine(ctx context.Context, target *target) error {
	var numbers []uint32
	err := a.examineRouter(ctx, target, func(e *examination) { numbers = a.comparison.appendMatches(numbers, e.chunk.data) })
	if target.pid != 0 {
		a.comparison.countHolder(numbers)
	}
	return err
}

// countFurtherHolders reads relays and spines outside the sample, if the examined ones are too few to show
// which bytes every router has.
func (a *auditor) countFurtherHolders(ctx context.Context, targets, examined []*target) {
	for _, router := range targets {
		if a.comparison.examinedCount > maxHoldersPerFrame {
			return
		}
		if router.Level != topology.Relay && router.Level != topology.Spine || slices.Contains(examined, router) {
			continue
		}
		var numbers []uint32
		if router.readSource(ctx, Memory, func(chunk chunk) { numbers = a.comparison.appendMatches(numbers, chunk.data) }) == nil {
			a.comparison.countHolder(numbers)
		}
	}
}

func (a *auditor) examineLighthouse(ctx context.Context, lighthouse *target) error {
	var reported [sourceCount]windowSet
	for source := range reported {
		reported[source] = make(windowSet)
	}
	return a.examineRouter(ctx, lighthouse, func(e *examination) { e.compareWithPortals(&a.comparison, reported[e.source]) })
}

// markPublicBytes exempts from the comparison what the authority has published, and the executable.
func (a *auditor) markPublicBytes(targets []*target) error {
	var directory []byte
	pid := 0
	for _, target := range targets {
		a.comparison.markPublic(target.contents.View)
		a.comparison.markPublic(target.contents.Certificate)
		if target.Level == topology.Portal && !slices.Equal(directory, target.contents.Directory) {
			directory = target.contents.Directory
			a.comparison.markPublic(directory)
		}
		pid = max(pid, target.pid)
	}
	a.markUpdatesPublic(a.comparedPortals)
	return readFile(fmt.Sprintf("/proc/%d/exe", pid), "", func(chunk chunk) { a.comparison.markPublic(chunk.data) })
}
