package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// FrameRetention is the time after a frame from which nothing below the lighthouses may show that it passed.
const FrameRetention = 10 * time.Second

// portalsPerPhone is the number of portals that the audit's phones are offered. They attach to all of them.
const portalsPerPhone = 2

// callCheck does what an adversary would who calls a person and then seizes a router: it places calls
// between its own phones, waits for FrameRetention, and searches the routers on their path.
type callCheck struct {
	phones     *testPhones
	region     topology.GroupID
	isUnlisted bool
	// nextDirectory, if set, makes the phones replace one portal after their logins.
	nextDirectory *topology.Directory
	// path holds the portals, then the relays and the spines.
	path, portals, lighthouses []*dump
	// coversAllGroups records that lighthouses has a member of every group, and so every phone's binding.
	coversAllGroups bool

	window callWindow
	frames *frameIndex
	// hasInnermostLayer records that a caller and a callee saw the same bytes, for a control.
	hasInnermostLayer bool

	suspendedCount int
	// secretFindings are those of push tokens and delivery secrets.
	secretFindings []Finding
}

// checkCalls adds the findings of a callCheck to the result, or an omission if the network does not
// permit one.
func (a *auditor) checkCalls(ctx context.Context, options Options, issuer *authority.Authority, targets, lighthouses []*target) error {
	directory, err := options.readDirectory()
	if err != nil {
		return err
	}
	c := &callCheck{isUnlisted: options.UsesUnlistedPortals}
	err = c.selectRouters(directory, targets, lighthouses, options.UsesRedirects)
	if err == nil {
		c.phones, err = enrollPhones(ctx, issuer, directory, drawSourceAddresses(c.portals[0], options.Secrets, testPhoneCount), len(transports)*callCount)
	}
	if err == nil {
		err = c.callAndDump(ctx)
		if err == nil && options.UsesRedirects {
			err = c.searchDeliverySecrets(ctx)
		} else if err == nil && directory.Push != nil {
			if pushErr := c.checkPushTokens(ctx, directory); pushErr != nil {
				a.result.Omissions = append(a.result.Omissions, fmt.Sprintf("%s of the audit's phones: %v", PushTokens, pushErr))
			}
		}
		c.phones.close(ctx)
	}
	if err != nil {
		a.result.Omissions = append(a.result.Omissions, fmt.Sprintf("traces of calls: %v", err))
	} else {
		c.report(&a.result)
	}
	return ctx.Err()
}

// selectPortals reduces directory to running portals of this machine in one random region, and returns those.
func selectPortals(directory *topology.Directory, targets []*target) ([]*dump, error) {
	return selectPortalsUpTo(directory, targets, portalsPerPhone)
}

func selectPortalsUpTo(directory *topology.Directory, targets []*target, maxCount int) (portals []*dump, err error) {
	running := make(map[topology.RouterID]*target)
	for _, router := range targets {
		router.pid, _ = router.ReadPID()
		if router.pid != 0 {
			running[router.ID] = router
		}
	}
	var region topology.Region
	for _, index := range rand.Perm(len(directory.Regions)) {
		candidate := directory.Regions[index]
		candidate.Portals = slices.DeleteFunc(candidate.Portals, func(portal topology.PortalEntry) bool {
			return running[portal.ID] == nil || len(portal.Addresses) == 0 && !portal.IsUnlisted || portal.WebSocketURL == ""
		})
		candidate.Portals = candidate.Portals[:min(len(candidate.Portals), maxCount)]
		if len(candidate.Portals) > len(region.Portals) {
			region = candidate
		}
	}
	if len(region.Portals) == 0 {
		return nil, errors.New("no portal with UDP and WebSocket is running on this machine")
	}
	directory.Regions = []topology.Region{region}
	for _, portal := range region.Portals {
		portals = append(portals, &dump{target: running[portal.ID]})
	}
	return portals, nil
}

// selectRouters calls selectPortals, and selects the routers that the frames of their phones can pass through.
func (c *callCheck) selectRouters(directory *topology.Directory, targets, lighthouses []*target, usesRedirects bool) (err error) {
	if !usesRedirects {
		c.portals, err = selectPortals(directory, targets)
	} else if c.portals, err = selectPortalsUpTo(directory, targets, portalsPerPhone+1); err == nil {
		err = c.prepareRedirects(directory)
	}
	if err != nil {
		return err
	}
	c.region, c.path = directory.Regions[0].ID, slices.Clone(c.portals)
	for _, router := range slices.Backward(targets) {
		switch {
		case router.pid == 0:
		case router.Level == topology.Spine, router.Level == topology.Relay && router.Group == c.region:
			c.path = append(c.path, &dump{target: router})
		case slices.Contains(lighthouses, router):
			c.lighthouses = append(c.lighthouses, &dump{target: router})
		}
	}
	c.coversAllGroups = hasRunningMemberOfEachGroup(directory, lighthouses)
	return nil
}

func hasRunningMemberOfEachGroup(directory *topology.Directory, lighthouses []*target) bool {
	return !slices.ContainsFunc(directory.Lighthouses, func(group topology.GroupKey) bool {
		return !slices.ContainsFunc(lighthouses, func(router *target) bool { return router.Group == group.ID && router.pid != 0 })
	})
}

func (c *callCheck) callAndDump(ctx context.Context) error {
	for index, caller := range c.phones.parties[:len(c.phones.parties)/2] {
		caller.delay = minDelay + time.Duration(index)*delayStep
	}
	if err := c.phones.logIn(ctx, c.region); err != nil {
		return err
	}
	if c.nextDirectory != nil {
		if err := c.phones.replacePortal(ctx, c.nextDirectory); err != nil {
			return err
		}
	}
	state := newStateIndex(c.phones.all)
	readDumps := func(dumps []*dump, frames *frameIndex) error {
		return forEach(ctx, dumps, func(ctx context.Context, d *dump) error { return d.readMemory(ctx, state, frames) })
	}
	if err := readDumps(slices.Concat(c.path, c.lighthouses), nil); err != nil {
		return err
	}
	if err := c.phones.exchangeKeepalives(ctx); err != nil {
		return err
	}
	before := c.takeObservations()
	c.window = callWindow{start: clock.Now(), wallTime: time.Now()}
	if err := c.phones.placeCalls(ctx); err != nil {
		return err
	}
	c.window.duration = c.phones.lastPacketTime.Sub(c.window.start)
	c.indexFrames(before, c.takeObservations())
	// The phones stay silent from here on, so no dump catches a packet in transit.
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(c.phones.lastPacketTime.Add(FrameRetention).Sub(clock.Now())):
	}
	return errors.Join(readDumps(c.path, c.frames), readDumps(c.lighthouses, nil))
}

func (c *callCheck) takeObservations() map[*testPhone][][]byte {
	observations := make(map[*testPhone][][]byte)
	for _, p := range c.phones.parties {
		observations[p] = p.takeObservations()
	}
	return observations
}

func (c *callCheck) indexFrames(before, during map[*testPhone][][]byte) {
	c.frames = newFrameIndex(before, during)
	caller := c.phones.parties[0]
	for _, data := range during[caller] {
		c.frames.findPatterns(data, func(number uint32, _ int) {
			c.hasInnermostLayer = c.hasInnermostLayer || c.frames.owners[number] == caller.peer
		})
	}
}

func (c *callCheck) report(result *Result) {
	findings := slices.Concat(compareRecords(c.portals, c.phones.all, c.window), findRoundTrips(c.lighthouses, c.window), c.secretFindings)
	for _, d := range c.path {
		findings = append(findings, d.findResidue(c.window)...)
	}
	for _, finding := range findings {
		result.addMatch(finding)
	}
	c.applyControls(result)
	result.CallCount = len(c.phones.parties) / 2
	result.addCheck("%d calls over UDP and %[1]d over WebSocket with %d-byte descriptions; %v later, %d portals, relays and spines "+
		"for %d pieces of their frames, and for times and stale copies", callCount, phone.MaxDescriptionSize, FrameRetention, len(c.path), len(c.frames.owners))
	result.addCheck("the portals' records of the callees against those of %d control phones, and %d lighthouses for the callers' round trips",
		len(c.phones.all)-len(c.phones.parties), len(c.lighthouses))
	if c.nextDirectory != nil {
		c.reportRedirects(result)
	}
	if c.suspendedCount > 0 {
		result.hasPushTokens = true
		result.addCheck("the same routers for the push tokens of %d suspended phones", c.suspendedCount)
	}
}

// applyControls requires that the recording reaches the phone-phone layer, and that the dumps show the
// state which the routers need.
func (c *callCheck) applyControls(result *Result) {
	result.applyControl(Finding{Level: topology.Portal, Category: CallFrames, Example: "the audit's phones recorded no phone-phone layer"}, c.hasInnermostLayer)
	check := func(level topology.Level, dumps []*dump, category Category, kind stateKind) {
		isSeen := slices.ContainsFunc(dumps, func(d *dump) bool { return d.hasCopy(kind) })
		result.applyControl(Finding{Level: level, Category: category, Example: fmt.Sprintf("no %s shows any %s of the audit's phones", level, kind)}, isSeen)
	}
	check(topology.Portal, c.portals, StaleCopies, stateKey)
	check(topology.Portal, c.portals, StaleCopies, stateToken)
	// Only the kernel has the address of a WebSocket.
	if c.phones.all[0].sockets.address.IsValid() && !c.isUnlisted {
		check(topology.Portal, c.portals, StaleCopies, stateAddress)
	}
	if c.coversAllGroups {
		check(topology.Lighthouse, c.lighthouses, RoundTrips, stateKey)
	}
}
